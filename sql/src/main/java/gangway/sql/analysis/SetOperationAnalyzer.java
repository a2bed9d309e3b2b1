package gangway.sql.analysis;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.TypeCoercion;
import gangway.sql.algebra.AggregateComputation;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.ErrorBarrier;
import gangway.sql.algebra.QueryNode.Generate;
import gangway.sql.algebra.QueryNode.Union;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.syntax.QueryBody;
import gangway.sql.syntax.QueryBody.SetOperation;
import gangway.sql.syntax.QueryBody.SetOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Analyzes set operations. Each becomes a {@code UNION ALL} or a join, followed by an aggregation that removes or counts duplicates. */
final class SetOperationAnalyzer {
    private final AnalysisContext context;

    SetOperationAnalyzer(AnalysisContext context) {
        this.context = context;
    }

    AnalyzedQuery analyzeOperation(SetOperation operation, Scope scope) {
        RecursionAnalyzer recursion = context.commonTables.findRecursion(operation);
        if (recursion != null) {
            return recursion.analyzeOperation(operation, scope);
        }
        List<AnalyzedQuery> inputs = new ArrayList<>();
        for (QueryBody input : operation.inputs()) {
            appendInput(operation, input, scope, inputs);
        }
        return combineInputs(operation, inputs);
    }

    /** Analyzes the next input of {@code operation}, and appends it to {@code inputs}. */
    void appendInput(SetOperation operation, QueryBody input, Scope scope, List<AnalyzedQuery> inputs) {
        inputs.add(new QueryAnalyzer(context).analyzeBody(input, List.of(), scope));
        if (inputs.getLast().fields().size() != inputs.getFirst().fields().size()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "each " + operation.operator() + " query must have the same number of columns");
        }
    }

    AnalyzedQuery combineInputs(SetOperation operation, List<AnalyzedQuery> inputs) {
        List<List<Expression>> rows = coerceToCommonTypes(
                operation.operator().name(), coercePrefixes(operation.operator().name(), inputs));
        List<ColumnReference> columns = rows.getFirst().stream()
                .map(value -> context.allocator.createColumn(value.type()))
                .toList();
        List<Field> fields = Field.replaceValues(inputs.getFirst().fields(), columns);
        Union union =
                new Union(inputs.stream().map(AnalyzedQuery::getUnsortedNode).toList(), columns, rows);
        if (operation.operator() != SetOperator.UNION) {
            return operation.isAll() ? repeatByCounts(operation, union, fields) : joinInputs(operation, union, fields);
        }
        AnalyzedQuery result = new AnalyzedQuery(union, fields, List.of());
        return operation.isAll() ? result : result.groupByFields(context.allocator, List.of());
    }

    /** Returns the values of {@code inputs}. A chain associates to the left, so each passes through the types of the prefixes. */
    private static List<List<Expression>> coercePrefixes(String construct, List<AnalyzedQuery> inputs) {
        List<List<Expression>> rows = inputs.stream()
                .<List<Expression>>map(input -> new ArrayList<>(Field.getValues(input.fields())))
                .toList();
        for (int column = 0; column < rows.getFirst().size(); column++) {
            int columnIndex = column;
            List<Expression> values = Lists.transform(rows, row -> row.get(columnIndex));
            DataType prefixType = DataType.UNKNOWN;
            for (int index = 0; index < values.size(); index++) {
                if (Literals.isUnknown(values.get(index))) {
                    continue;
                }
                DataType type = TypeCoercion.removeModifiers(TypeCoercion.getCommonType(
                        construct, List.of(prefixType, values.get(index).type())));
                if (index > 1 && !prefixType.equals(DataType.UNKNOWN) && !type.equals(prefixType)) {
                    DataType target = TypeCoercion.getCommonTypeOf(construct, values.subList(0, index));
                    for (List<Expression> row : rows.subList(0, index)) {
                        row.set(column, TypeCoercion.coerce(row.get(column), target, CoercionContext.IMPLICIT));
                    }
                }
                prefixType = type;
            }
        }
        return rows;
    }

    static List<List<Expression>> coerceToCommonTypes(String construct, List<List<Expression>> rows) {
        List<DataType> types = IntStream.range(0, rows.getFirst().size())
                .mapToObj(index -> TypeCoercion.getCommonTypeOf(
                        construct, rows.stream().map(row -> row.get(index)).toList()))
                .toList();
        return rows.stream()
                .map(row -> IntStream.range(0, types.size())
                        .mapToObj(index ->
                                TypeCoercion.coerce(row.get(index), types.get(index), CoercionContext.IMPLICIT))
                        .toList())
                .toList();
    }

    private AnalyzedQuery joinInputs(SetOperation operation, Union inputs, List<Field> fields) {
        List<Definition<Expression>> left = new ArrayList<>();
        List<Definition<Expression>> right = new ArrayList<>();
        List<Expression> conjuncts = new ArrayList<>();
        for (ColumnReference column : inputs.columns()) {
            left.add(new Definition<>(column, inputs.rows().getFirst().get(left.size())));
            right.add(context.allocator.defineColumn(inputs.rows().getLast().get(right.size())));
            conjuncts.add(new Comparison(
                    ComparisonOperator.NOT_DISTINCT, column, right.getLast().column()));
        }
        QueryNode join = new QueryNode.Join(
                operation.operator() == SetOperator.INTERSECT ? QueryNode.Join.Kind.SEMI : QueryNode.Join.Kind.ANTI,
                QueryNodes.addColumns(inputs.inputs().getFirst(), left),
                QueryNodes.addColumns(inputs.inputs().getLast(), right),
                Expressions.combineConjuncts(conjuncts));
        return new AnalyzedQuery(addBarrierIfExcept(operation, join), fields, List.of())
                .groupByFields(context.allocator, List.of());
    }

    private AnalyzedQuery repeatByCounts(SetOperation operation, Union union, List<Field> fields) {
        ColumnReference leftMarker = context.allocator.createColumn(DataType.BOOLEAN);
        List<List<Expression>> markedRows = List.of(
                QueryNodes.concatenate(union.rows().getFirst(), List.of(Constant.TRUE)),
                QueryNodes.concatenate(union.rows().getLast(), List.of(new Constant(null, DataType.BOOLEAN))));
        Union marked =
                new Union(union.inputs(), QueryNodes.concatenate(union.columns(), List.of(leftMarker)), markedRows);
        Definition<AggregateComputation> left =
                context.allocator.defineAggregate(AggregateComputation.ofCount(leftMarker));
        Definition<AggregateComputation> total = context.allocator.defineAggregate(AggregateComputation.ofCount());
        AnalyzedQuery groups =
                new AnalyzedQuery(marked, fields, List.of()).groupByFields(context.allocator, List.of(left, total));

        Expression rightCount = FunctionRegistry.resolveOperator("-", total.column(), left.column());
        boolean isIntersection = operation.operator() == SetOperator.INTERSECT;
        Expression copyCount = isIntersection
                ? FunctionRegistry.resolveFunction("least", List.of(left.column(), rightCount))
                : FunctionRegistry.resolveOperator("-", left.column(), rightCount);
        Expression copies =
                FunctionRegistry.resolveFunction("generate_series", List.of(Literals.createInteger(1), copyCount));
        return new AnalyzedQuery(
                addBarrierIfExcept(
                        operation, new Generate(groups.node(), List.of(context.allocator.defineColumn(copies)))),
                groups.fields(),
                List.of());
    }

    /** PostgreSQL moves a condition into the inputs of every set operation but {@code EXCEPT}. */
    private static QueryNode addBarrierIfExcept(SetOperation operation, QueryNode node) {
        return operation.operator() == SetOperator.EXCEPT ? new ErrorBarrier(node) : node;
    }
}
