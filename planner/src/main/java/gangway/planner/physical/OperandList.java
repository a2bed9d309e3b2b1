package gangway.planner.physical;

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
import gangway.sql.algebra.AggregateComputation;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.OrderKey;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.WindowComputation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Assigns input positions to the operands of a window or sort, which cannot be arbitrary expressions. */
final class OperandList {
    private final List<Expression> expressions = new ArrayList<>();
    private final Map<Expression, Integer> indexesByExpression = new HashMap<>();

    OperandList(List<ColumnReference> retainedColumns) {
        retainedColumns.forEach(this::addOperand);
    }

    /** Gives each volatile operand a column of its own, which only a sort key of the same call shares. */
    static QueryNode.Aggregate precomputeVolatileOperands(QueryNode.Aggregate aggregate, ColumnAllocator allocator) {
        List<Definition<Expression>> definitions = new ArrayList<>();
        UnaryOperator<Expression> definer = operand -> {
            if (!FunctionRegistry.isVolatile(operand)) {
                return operand;
            }
            definitions.add(allocator.defineColumn(operand));
            return definitions.getLast().column();
        };
        var keys = Definition.mapValues(aggregate.keys(), definer);
        var calls = Definition.mapValues(aggregate.aggregates(), call -> {
            List<Expression> arguments = call.arguments().stream().map(definer).toList();
            List<OrderKey> orderBy = OrderKey.mapExpressions(
                    call.orderBy(),
                    key -> call.arguments().contains(key)
                            ? arguments.get(call.arguments().indexOf(key))
                            : definer.apply(key));
            return new AggregateComputation(
                    call.function(), arguments, call.isDistinct(), definer.apply(call.filter()), orderBy, call.type());
        });
        return new QueryNode.Aggregate(new QueryNode.Extend(aggregate.input(), definitions), keys, calls);
    }

    List<Expression> getExpressions() {
        return expressions;
    }

    List<Integer> addOperands(List<? extends Expression> operands) {
        return operands.stream().map(this::addOperand).toList();
    }

    /** Omits a repeated key, which cannot affect the order. */
    List<SortKey> addSortKeys(List<OrderKey> keys) {
        Map<Integer, SortKey> keysByColumn = new LinkedHashMap<>();
        for (OrderKey key : keys) {
            keysByColumn.computeIfAbsent(
                    addOperand(key.expression()),
                    column -> new SortKey(column, key.isDescending(), key.isNullsFirst()));
        }
        return List.copyOf(keysByColumn.values());
    }

    WindowCall addWindowCall(WindowComputation call) {
        List<Integer> arguments = addOperands(call.arguments());
        if (!(call.function() instanceof AggregateFunction function)) {
            return new WindowCall.Builtin((WindowFunction) call.function(), arguments, call.frame(), call.type());
        }
        int filterColumn = call.filter().equals(Constant.TRUE) ? AggregateCall.NO_FILTER : addOperand(call.filter());
        List<DataType> types = call.arguments().stream().map(Expression::type).toList();
        return new WindowCall.Aggregated(
                new AggregateCall(function, arguments, types, false, filterColumn, List.of(), call.type()),
                call.frame());
    }

    private int addOperand(Expression operand) {
        return FunctionRegistry.isVolatile(operand)
                ? appendColumn(operand)
                : indexesByExpression.computeIfAbsent(operand, this::appendColumn);
    }

    private int appendColumn(Expression expression) {
        expressions.add(expression);
        return expressions.size() - 1;
    }
}
