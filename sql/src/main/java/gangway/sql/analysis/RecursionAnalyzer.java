package gangway.sql.analysis;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.TypeCoercion;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.Recursion;
import gangway.sql.algebra.QueryNode.Union;
import gangway.sql.algebra.QueryNode.WorkTable;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.syntax.Query.CommonTable;
import gangway.sql.syntax.QueryBody;
import gangway.sql.syntax.QueryBody.SetOperation;
import gangway.sql.syntax.QueryBody.SetOperator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Analyzes one expansion of a {@code WITH} item that may refer to itself, in the last input of its {@code UNION}. */
final class RecursionAnalyzer {
    private final AnalysisContext context;
    private final CommonTable table;
    private final int recursionId;

    /** A reference inside a nested {@code WITH} item may be expanded several times, so references count by position. */
    private final Set<Integer> referencePositions = new HashSet<>();

    /** The inputs before the last one, while the last one is being analyzed. */
    private List<AnalyzedQuery> initialInputs = List.of();

    private @Nullable AnalyzedQuery initialTerm;

    RecursionAnalyzer(AnalysisContext context, CommonTable table, int recursionId) {
        this.context = context;
        this.table = table;
        this.recursionId = recursionId;
    }

    /** Analyzes {@code operation}, which is the body of the item. */
    AnalyzedQuery analyzeOperation(SetOperation operation, Scope scope) {
        SetOperationAnalyzer operations = new SetOperationAnalyzer(context);
        List<QueryBody> bodies = operation.inputs();
        List<AnalyzedQuery> inputs = new ArrayList<>();
        bodies.subList(0, bodies.size() - 1).forEach(body -> operations.appendInput(operation, body, scope, inputs));
        initialInputs = operation.operator() == SetOperator.UNION ? List.copyOf(inputs) : List.of();
        operations.appendInput(operation, bodies.getLast(), scope, inputs);
        initialInputs = List.of();
        return initialTerm == null
                ? operations.combineInputs(operation, inputs)
                : createRecursion(initialTerm, inputs.getLast(), !operation.isAll());
    }

    /** Resolves the item's reference to itself at {@code position}. */
    AnalyzedQuery readWorkTable(int position) {
        if (initialInputs.isEmpty()) {
            throw createError("must be in the last term of the form non-recursive-term UNION [ALL] recursive-term");
        }
        referencePositions.add(position);
        if (referencePositions.size() > 1) {
            throw createError("must not appear more than once");
        }
        if (initialTerm == null) {
            AnalyzedQuery term = initialInputs.size() == 1
                    ? initialInputs.getFirst()
                    : new SetOperationAnalyzer(context)
                            .combineInputs((SetOperation) table.query().body(), initialInputs);
            initialTerm = new AnalyzedQuery(
                    term.getUnsortedNode(), Field.mapValues(term.fields(), RecursionAnalyzer::widenValue), List.of());
        }
        List<ColumnReference> columns = createColumns(initialTerm);
        return new AnalyzedQuery(
                new WorkTable(recursionId, columns), Field.replaceValues(initialTerm.fields(), columns), List.of());
    }

    /** Later iterations may give a column values of any scale or length. The length of a character(n) is its padding. */
    private static Expression widenValue(Expression untyped) {
        Expression value = Literals.resolveUnknown(untyped);
        return value.type().kind() == TypeKind.CHAR
                ? value
                : TypeCoercion.coerce(value, TypeCoercion.removeModifiers(value.type()), CoercionContext.IMPLICIT);
    }

    private AnalyzedQuery createRecursion(AnalyzedQuery initial, AnalyzedQuery step, boolean isDistinct) {
        if (!isDrivenByWorkTable(step.node())) {
            throw createError("must not appear within a subquery, an aggregate or the nullable side of an outer join");
        }
        List<Expression> stepValues = new ArrayList<>();
        for (Expression value : Field.getValues(step.fields())) {
            DataType type = initial.fields().get(stepValues.size()).value().type();
            DataType commonType = TypeCoercion.getCommonType("UNION", List.of(type, value.type()));
            if (!commonType.equals(type)) {
                throw new SqlException(
                        SqlState.DATATYPE_MISMATCH,
                        "recursive query \"%s\" column %s has type %s in non-recursive term but type %s overall"
                                .formatted(
                                        table.name(),
                                        stepValues.size() + 1,
                                        type,
                                        TypeCoercion.removeModifiers(commonType)),
                        "Cast the output of the non-recursive term to the correct type.");
            }
            stepValues.add(TypeCoercion.coerce(value, type, CoercionContext.IMPLICIT));
        }
        Union terms = new Union(
                List.of(initial.node(), step.getUnsortedNode()),
                createColumns(initial),
                List.of(Field.getValues(initial.fields()), stepValues));
        return new AnalyzedQuery(
                new Recursion(recursionId, terms, isDistinct),
                Field.replaceValues(initial.fields(), terms.columns()),
                List.of());
    }

    /** Returns whether {@code node}, or a branch of it, has no rows once the work table is empty. */
    private boolean isDrivenByWorkTable(QueryNode node) {
        return switch (node) {
            case WorkTable workTable -> workTable.recursionId() == recursionId;
            case QueryNode.Aggregate aggregate when aggregate.keys().isEmpty() -> false;
            case QueryNode.Mark mark -> isDrivenByWorkTable(mark.left());
            case QueryNode.Join join
            when join.kind() != QueryNode.Join.Kind.INNER ->
                join.kind() != QueryNode.Join.Kind.FULL && isDrivenByWorkTable(join.left());
            default -> QueryNodes.getInputs(node).stream().anyMatch(this::isDrivenByWorkTable);
        };
    }

    private List<ColumnReference> createColumns(AnalyzedQuery term) {
        return term.fields().stream()
                .map(field -> context.allocator.createColumn(field.value().type()))
                .toList();
    }

    private SqlException createError(String rule) {
        return new SqlException(
                SqlState.INVALID_RECURSION, "recursive reference to query \"%s\" %s".formatted(table.name(), rule));
    }
}
