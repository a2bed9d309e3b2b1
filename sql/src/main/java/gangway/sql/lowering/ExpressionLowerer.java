package gangway.sql.lowering;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Coalesce;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import gangway.plan.node.WindowFrame;
import gangway.sql.algebra.AggregateComputation;
import gangway.sql.algebra.OrderKey;
import gangway.sql.algebra.WindowComputation;
import gangway.sql.bound.BoundExpression;
import gangway.sql.bound.BoundExpression.AggregateCall;
import gangway.sql.bound.BoundExpression.Column;
import gangway.sql.bound.BoundExpression.GroupKey;
import gangway.sql.bound.BoundExpression.GroupingCall;
import gangway.sql.bound.BoundExpression.InputKey;
import gangway.sql.bound.BoundExpression.ResultColumn;
import gangway.sql.bound.BoundExpression.SetReturningCall;
import gangway.sql.bound.BoundExpression.SimpleCase;
import gangway.sql.bound.BoundExpression.Sublink;
import gangway.sql.bound.BoundExpression.WindowCall;
import gangway.sql.bound.BoundExpression.WindowKey;
import gangway.sql.bound.Expansions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Lowers the expressions of one block. */
final class ExpressionLowerer {
    private final LoweringContext context;
    private final Frame frame;
    private final List<Expression> resultColumns;
    private final SublinkLowerer sublinks;
    private final IdentityHashMap<Expression, Supplier<List<Expression>>> conditionalsWithSubqueries =
            new IdentityHashMap<>();
    private final Map<Expression, Expression> columnsByCall = new HashMap<>();

    ExpressionLowerer(LoweringContext context, Frame frame) {
        this(context, frame, List.of());
    }

    /** {@code resultColumns} has the value of each {@link ResultColumn}. */
    ExpressionLowerer(LoweringContext context, Frame frame, List<Expression> resultColumns) {
        this.context = context;
        this.frame = frame;
        this.resultColumns = resultColumns;
        sublinks = new SublinkLowerer(context, frame, this::lowerExpression);
    }

    List<Expression> lowerExpressions(List<Expression> expressions) {
        return expressions.stream().map(this::lowerExpression).toList();
    }

    /** Lowers a condition whose conjuncts become separate filters and joins. */
    Expression lowerCondition(Expression condition) {
        return condition instanceof And
                ? Expressions.mapChildren(condition, this::lowerCondition)
                : lowerExpression(condition);
    }

    Expression lowerExpression(Expression node) {
        context.limits.countExpressions(1);
        return switch (node) {
            case Column column -> frame.getColumn(column);
            case GroupKey key -> frame.getFrame(key.level()).groupKeys.get(key.index());
            case InputKey key -> frame.getFrame(key.level()).inputKeys.get(key.index());
            case WindowKey key -> frame.windowKeys.get(key.index());
            case ResultColumn column -> LoweredQuery.resolveUntyped(resultColumns.get(column.index()));
            case Sublink sublink -> sublinks.lowerSublink(sublink);
            case AggregateCall call -> lowerOnce(call, () -> lowerAggregate(call));
            case GroupingCall call ->
                frame.getFrame(call.level())
                        .calls
                        .groupings
                        .computeIfAbsent(
                                call.keys().stream()
                                        .map(key -> ((GroupKey) key).index())
                                        .toList(),
                                _ -> context.allocator.createColumn(call.type()));
            case WindowCall call -> lowerOnce(call, () -> lowerWindowCall(call));
            case SetReturningCall call ->
                frame.calls.setReturningCalls.computeIfAbsent(
                        lowerOperands(call.call()), _ -> context.allocator.createColumn(call.type()));
            case BoundExpression.FunctionCall call ->
                context.functions.lowerCall(lowerExpressions(call.arguments()), () -> lowerExpression(call.body()));
            case BoundExpression.FunctionArgument argument -> context.functions.getArgument(argument.index());
            case Case _, SimpleCase _, Coalesce _, And _, Or _ -> lowerConditional(node);
            case Call _ -> recordCall((Call) lowerOperands(node), node);
            default -> Expansions.expandNode(lowerOperands(node), context::bindOperand);
        };
    }

    /** Equal calls have equal ids, and so are one computation even if they are volatile. */
    private Expression lowerOnce(Expression call, Supplier<Expression> lowering) {
        Expression column = columnsByCall.get(call);
        if (column == null) {
            column = lowering.get();
            columnsByCall.put(call, column);
        }
        return column;
    }

    private Expression lowerOperands(Expression node) {
        return Expressions.mapChildren(node, this::lowerExpression);
    }

    private Expression recordCall(Call call, Expression boundCall) {
        if (call.id() != Call.NO_ID) {
            context.placements.addCall(call);
        }
        context.settings.recordCall(call, boundCall);
        return call;
    }

    /** The copies of an operand of {@code BETWEEN} are lowered once, so that their subqueries keep their conditions. */
    private Expression lowerConditional(Expression node) {
        Supplier<List<Expression>> known = conditionalsWithSubqueries.get(node);
        if (known != null) {
            return known.get().getFirst();
        }
        int caseCount = node instanceof Case || node instanceof SimpleCase ? 1 : 0;
        Expression result = context.demands.lowerConditional(frame, () -> {
            context.caseDepth += caseCount;
            Expression lowered = lowerOperands(node);
            context.caseDepth -= caseCount;
            return Expansions.expandNode(lowered, context::bindOperand);
        });
        if (context.containsSubquery(result)) {
            conditionalsWithSubqueries.put(node, context.demands.prepareReuse(List.of(result)));
        }
        return result;
    }

    private Expression lowerAggregate(AggregateCall bound) {
        AggregateComputation call = bound.computation();
        AggregateFilter filter =
                new AggregateFilter(context, frame, context.shareIfVolatile(lowerExpression(call.filter())));
        // A sort key that repeats an argument gets that argument's value.
        Map<Expression, Expression> operands = new HashMap<>();
        UnaryOperator<Expression> lowerOperand =
                operand -> operands.computeIfAbsent(operand, _ -> filter.guardOperand(() -> lowerExpression(operand)));
        List<Expression> arguments = new ArrayList<>();
        for (Expression argument : call.arguments()) {
            // The direct arguments of an ordered-set aggregate belong to the group, and not to a row.
            arguments.add(
                    call.function().isOrderedSet() && !arguments.isEmpty()
                            ? lowerExpression(argument)
                            : lowerOperand.apply(argument));
        }
        AggregateComputation lowered = new AggregateComputation(
                call.function(),
                List.copyOf(arguments),
                call.isDistinct(),
                filter.condition(),
                OrderKey.mapExpressions(call.orderBy(), lowerOperand),
                call.type());
        Frame owner = frame.getFrame(bound.level());
        // As in PostgreSQL, the columns that a WITH item reads do not count for the level.
        if (owner.level != frame.level
                && context.findUsedIds(Iterables.concat(operands.values(), List.of(filter.condition())))
                        .intersects(frame.getColumnIdsBelow(owner))) {
            throw SqlException.createUnsupported(
                    "an aggregate of an outer query that reads a correlated WITH item of an inner one");
        }
        return owner.calls.aggregates.computeIfAbsent(lowered, _ -> context.allocator.createColumn(call.type()));
    }

    private Expression lowerWindowCall(WindowCall bound) {
        WindowComputation boundCall = bound.computation();
        AggregateFilter filter =
                new AggregateFilter(context, frame, context.shareIfVolatile(lowerExpression(boundCall.filter())));
        List<Expression> arguments = boundCall.arguments().stream()
                .map(argument -> filter.guardOperand(() -> lowerExpression(argument)))
                .toList();
        WindowFrame windowFrame = WindowComputation.mapFrame(boundCall.frame(), this::lowerExpression);
        Stream.of(windowFrame.start().offset(), windowFrame.end().offset())
                .filter(Objects::nonNull)
                .forEach(context.placements::recordConstantArgument);

        return frame.calls
                .windows
                .computeIfAbsent(
                        new DeferredCalls.WindowOrder(
                                lowerExpressions(bound.partitionBy()),
                                OrderKey.mapExpressions(bound.orderBy(), this::lowerExpression)),
                        _ -> new LinkedHashMap<>())
                .computeIfAbsent(
                        new WindowComputation(
                                boundCall.function(), arguments, filter.condition(), windowFrame, boundCall.type()),
                        _ -> context.allocator.createColumn(boundCall.type()));
    }
}
