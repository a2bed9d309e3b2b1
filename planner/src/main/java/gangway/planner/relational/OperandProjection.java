package gangway.planner.relational;

import gangway.columnar.DataType;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.WindowFunction;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.SortKey;
import gangway.plan.node.WindowCall;
import gangway.planner.algebra.AggregateComputation;
import gangway.planner.algebra.OrderKey;
import gangway.planner.algebra.WindowComputation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;

/** Assigns input columns to the operands of an aggregate, window or sort, which cannot be arbitrary expressions. */
final class OperandProjection {
    private final ConvertedRel input;
    private final List<Expression> expressions = new ArrayList<>();
    private final Map<Expression, Integer> indexesByExpression = new HashMap<>();
    private final Map<Expression, Integer> indexesByFilter = new HashMap<>();
    private final List<Integer> filterIndexes = new ArrayList<>();

    OperandProjection(ConvertedRel input, List<ColumnReference> retainedColumns) {
        this.input = input;
        retainedColumns.forEach(this::addOperand);
    }

    int addOperand(Expression operand) {
        return indexesByExpression.computeIfAbsent(operand, this::appendColumn);
    }

    List<Integer> addOperands(List<? extends Expression> operands) {
        return operands.stream().map(this::addOperand).toList();
    }

    List<SortKey> addSortKeys(List<OrderKey> keys) {
        return keys.stream()
                .map(key -> new SortKey(addOperand(key.expression()), key.isDescending(), key.isNullsFirst()))
                .toList();
    }

    AggregateCall addAggregate(AggregateComputation call) {
        AggregateCall result = new AggregateCall(
                call.function(),
                call.arguments().stream().map(this::addArgument).toList(),
                call.arguments().stream().map(Expression::type).toList(),
                call.isDistinct(),
                call.filter().equals(Constant.TRUE)
                        ? AggregateCall.NO_FILTER
                        : indexesByFilter.computeIfAbsent(call.filter(), this::appendFilter),
                addSortKeys(call.orderBy()),
                call.type());
        call.arguments().forEach(this::removeIfVolatile);
        call.orderBy().forEach(key -> removeIfVolatile(key.expression()));
        removeIfVolatile(call.filter());
        return result;
    }

    /** A volatile argument gets a column of its own, which only a sort key of the same call shares. */
    private int addArgument(Expression argument) {
        removeIfVolatile(argument);
        return addOperand(argument);
    }

    private void removeIfVolatile(Expression operand) {
        if (FunctionRegistry.isVolatile(operand)) {
            indexesByExpression.remove(operand);
            indexesByFilter.remove(operand);
        }
    }

    WindowCall addWindowCall(WindowComputation call) {
        if (call.function() instanceof AggregateFunction function) {
            return new WindowCall.Aggregated(
                    addAggregate(new AggregateComputation(
                            function, call.arguments(), false, call.filter(), List.of(), call.type())),
                    call.frame());
        }
        return new WindowCall.Builtin(
                (WindowFunction) call.function(), addOperands(call.arguments()), call.frame(), call.type());
    }

    private int appendFilter(Expression filter) {
        filterIndexes.add(appendColumn(filter));
        return filterIndexes.getLast();
    }

    private int appendColumn(Expression expression) {
        expressions.add(expression);
        return expressions.size() - 1;
    }

    /** Returns the projection. A computed column has the id -1, to which nothing refers. */
    ConvertedRel build() {
        if (filterIndexes.isEmpty() && expressions.equals(input.columns())) {
            return input;
        }
        List<RexNode> projections = new ArrayList<>(input.convertExpressions(expressions));
        List<ColumnReference> columns = new ArrayList<>();
        expressions.forEach(expression -> columns.add(
                expression instanceof ColumnReference column ? column : new ColumnReference(-1, expression.type())));
        for (int index : filterIndexes) {
            // Calcite requires the filter of an aggregate to be NOT NULL.
            projections.set(index, RexBridge.REX_BUILDER.makeCall(SqlStdOperatorTable.IS_TRUE, projections.get(index)));
            columns.set(index, new ColumnReference(-1, DataType.BOOLEAN));
        }
        return new ConvertedRel(input.createProject(projections), columns);
    }
}
