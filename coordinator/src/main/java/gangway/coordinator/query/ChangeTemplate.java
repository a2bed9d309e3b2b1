package gangway.coordinator.query;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.evaluation.ConstantFolder;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableConstraint;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.RowChange;
import gangway.planner.PreparedQuery;
import gangway.sql.analysis.RowLogic;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A write with {@link RowLogic#inputValues}, compiled for many executions. What depends only on parameters is computed here for all of
 * them at once, and reaches the writers as arguments of one {@link RowChange}. Not thread-safe.
 */
final class ChangeTemplate {
    private final TableDefinition table;
    private final RowChange change;
    private final int rowCount;
    private final List<Expression> arguments = new ArrayList<>();
    private final List<Expression.Parameter> parameters = new ArrayList<>();

    /** Of the input rows, and then of the arguments. */
    private final List<DataType> valueTypes;

    private final Evaluator evaluator;

    ChangeTemplate(PreparedQuery.WriteTarget target, EvaluationContext context) {
        table = target.table();
        RowLogic logic = target.rowLogic();
        rowCount = logic.inputValues().size() / table.columns().size();
        change = requireNonNullElse(logic.change(), ChangeInput.INSERTION)
                .mapExpressions(value -> ConstantFolder.foldConstants(extractArguments(value), List.of(), context));
        List<Expression> values = Stream.concat(logic.inputValues().stream(), arguments.stream())
                .map(value -> ConstantFolder.foldConstants(
                        Expressions.rewriteBottomUp(value, this::readParameter), List.of(), context))
                .toList();
        valueTypes = Lists.transform(values, Expression::type);
        evaluator = Evaluator.compileAll(values, context);
    }

    /** Returns whether the statement has a template. */
    static boolean hasTemplate(AnalyzedQuery query) {
        PreparedQuery.WriteTarget target = query.prepared().findWriteTarget();
        return target != null
                && query.literalRows() == null
                && !target.rowLogic().inputValues().isEmpty()
                // RETURNING is evaluated after the whole batch, when currval has the value of its last statement.
                && !Iterables.any(target.rowLogic().returnedValues(), FunctionRegistry::containsSideEffect);
    }

    /**
     * Returns whether the statement is an upsert of one row that cannot fail once that row is valid, whatever the table holds. Its
     * outcome is then known before it is stored.
     */
    static boolean isPredictable(AnalyzedQuery query) {
        PreparedQuery.WriteTarget target = query.getWriteTarget();
        TableDefinition table = target.table();
        RowChange change = target.rowLogic().change();
        int columnCount = table.columns().size();
        if (change == null
                || change.kind() != RowChange.Kind.INSERT_OR_UPDATE
                || !change.condition().equals(Expression.Constant.TRUE)
                || !hasTemplate(query)
                || target.rowLogic().inputValues().size() != columnCount
                || query.returnsRows()
                || table.listEnforcedKeys().size() > 1) {
            return false;
        }
        Set<Integer> keptIds = new HashSet<>();
        Set<Integer> proposedIds = new HashSet<>();
        for (int index = 0; index < columnCount; index++) {
            ColumnDefinition column = table.columns().get(index);
            Expression value = change.newValues().get(index);
            boolean isKept = value.equals(new Expression.ColumnReference(index, column.type()));
            boolean isProposed = value.equals(new Expression.ColumnReference(columnCount + index, column.type()))
                    || (isRowIndependent(value)
                            && value.equals(target.rowLogic().inputValues().get(index)));
            boolean isKey = change.lookupKeys().getFirst().contains(column.id());
            if (!isKept && !isProposed && (isKey || !column.isNullable() || !isRowIndependent(value))) {
                return false;
            }
            if (isKept || isKey) {
                keptIds.add(column.id());
            }
            if (isProposed || isKey) {
                proposedIds.add(column.id());
            }
        }
        return Iterables.all(
                Iterables.filter(table.constraints(), TableConstraint.Check.class),
                check -> keptIds.containsAll(check.columnIds()) || proposedIds.containsAll(check.columnIds()));
    }

    /** Adds the rows of {@code statements}, the first of which has {@code firstIndex}, to {@code input}. */
    void addRows(ChangeInput input, int firstIndex, List<RowStatement> statements) {
        int changeIndex = input.addChange(change, Lists.transform(arguments, Expression::type));
        int columnCount = table.columns().size();
        int statementIndex = firstIndex;
        // A sequence must number the rows of one statement before those of the next.
        for (List<RowStatement> part :
                Lists.partition(statements, rowCount > 1 && !table.sequences().isEmpty() ? 1 : Batch.MAX_ROW_COUNT)) {
            for (List<@Nullable Object> values :
                    evaluator.evaluateAll(collectParameters(part)).toRows(valueTypes)) {
                List<@Nullable Object> argumentValues = values.subList(rowCount * columnCount, values.size());
                for (int start = 0; start < rowCount * columnCount; start += columnCount) {
                    input.addRow(new ChangeInput.Row(
                            statementIndex, changeIndex, values.subList(start, start + columnCount), argumentValues));
                }
                statementIndex++;
            }
        }
    }

    private Batch collectParameters(List<RowStatement> statements) {
        Vector[] columns = new Vector[parameters.size()];
        List<List<@Nullable Object>> rows = statements.stream()
                .map(statement -> statement.query().prepared().appendLiterals(statement.parameters()))
                .toList();
        for (int column = 0; column < columns.length; column++) {
            Expression.Parameter parameter = parameters.get(column);
            VectorBuilder values = new VectorBuilder(parameter.type());
            rows.forEach(row -> values.appendValue(row.get(parameter.index())));
            columns[column] = values.build();
        }
        return new Batch(statements.size(), columns);
    }

    private Expression extractArguments(Expression value) {
        if (value instanceof Expression.Constant || !isRowIndependent(value)) {
            return Expressions.mapChildren(value, this::extractArguments);
        }
        arguments.add(value);
        return new Expression.ColumnReference(2 * table.columns().size() + arguments.size() - 1, value.type());
    }

    private Expression readParameter(Expression node) {
        if (!(node instanceof Expression.Parameter parameter)) {
            return node;
        }
        parameters.add(parameter);
        return new Expression.ColumnReference(parameters.size() - 1, parameter.type());
    }

    private static boolean isRowIndependent(Expression value) {
        return !FunctionRegistry.isVolatile(value)
                && !Expressions.containsNode(
                        value,
                        node -> node instanceof Expression.ColumnReference || node instanceof Expression.Variable);
    }
}
