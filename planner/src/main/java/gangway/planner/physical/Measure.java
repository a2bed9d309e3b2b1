package gangway.planner.physical;

import com.google.common.collect.Streams;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.kernel.CastKernels;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.SortKey;
import gangway.sql.algebra.AggregateComputation;
import java.util.EnumSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * An aggregate call whose inputs are expressions.
 *
 * @param filter the {@code FILTER} condition, which is TRUE if there is none
 */
record Measure(
        AggregateFunction function,
        List<Expression> arguments,
        boolean isDistinct,
        Expression filter,
        List<Ordering> orderBy,
        DataType type) {
    record Ordering(Expression expression, boolean isDescending, boolean isNullsFirst) {}

    static Measure fromCall(AggregateComputation call) {
        // A filter only selects rows, whereas CASE also builds a vector with a NULL for each other row.
        if (call.filter().equals(Constant.TRUE)
                && call.arguments().size() == 1
                && call.orderBy().isEmpty()
                && call.function().ignoresNulls()
                && call.arguments().getFirst()
                        instanceof
                        Expression.Case(List<Expression.Case.Branch> branches, Constant otherwise, DataType _)
                && otherwise.value() == null
                && branches.size() == 1
                && (isColumn(branches.getFirst().result())
                        || countsLiteral(call, branches.getFirst().result()))) {
            Expression.Case.Branch branch = branches.getFirst();
            boolean countsRows = countsLiteral(call, branch.result());
            return fromCall(new AggregateComputation(
                    call.function(),
                    countsRows ? List.of() : List.of(branch.result()),
                    call.isDistinct(),
                    countsRows
                            ? new Expression.And(List.of(
                                    branch.condition(), new Expression.Not(new Expression.IsNull(branch.result()))))
                            : branch.condition(),
                    List.of(),
                    call.type()));
        }
        boolean ignoresDuplicates = EnumSet.of(
                        AggregateFunction.MIN,
                        AggregateFunction.MAX,
                        AggregateFunction.BOOL_AND,
                        AggregateFunction.BOOL_OR)
                .contains(call.function());
        return new Measure(
                call.function(),
                call.isDistinct()
                                && call.function() == AggregateFunction.COUNT
                                && call.orderBy().isEmpty()
                        ? unpackRow(call.arguments().getFirst())
                        : call.arguments(),
                call.isDistinct() && !ignoresDuplicates,
                call.filter(),
                call.orderBy().stream()
                        .map(key -> new Ordering(
                                findEqualArgument(call, key.expression()), key.isDescending(), key.isNullsFirst()))
                        .toList(),
                call.type());
    }

    /** Converts to a call over an input whose columns are {@code layout}. */
    AggregateCall toCall(List<Expression> layout) {
        return new AggregateCall(
                function,
                arguments.stream().map(layout::indexOf).toList(),
                getArgumentTypes(),
                isDistinct,
                hasFilter() ? layout.indexOf(filter) : AggregateCall.NO_FILTER,
                orderBy.stream()
                        .map(key -> new SortKey(layout.indexOf(key.expression), key.isDescending, key.isNullsFirst))
                        .toList(),
                type);
    }

    /** Returns a call of the function alone, without columns or clauses. */
    private AggregateCall toPlainCall() {
        return new AggregateCall(function, List.of(), getArgumentTypes(), type);
    }

    boolean hasFilter() {
        return !filter.equals(Constant.TRUE);
    }

    boolean isDecomposable() {
        return !isDistinct && orderBy.isEmpty() && toPlainCall().isDecomposable();
    }

    /** Returns whether the state is the result, so that merged states can be merged again. */
    boolean isStateResult() {
        return orderBy.isEmpty() && function.getState() == AggregateFunction.State.RESULT;
    }

    /** Returns whether the result is exactly the same for any order of the rows. */
    boolean isOrderIndependent() {
        return switch (function) {
            case COUNT, BOOL_AND, BOOL_OR -> true;
            case SUM, AVG, MIN, MAX -> type.getRepresentation() != TypeKind.Representation.DOUBLE;
            default -> false;
        };
    }

    /** Returns measures whose results are this measure's state, also with {@code DISTINCT}; none if there are none. */
    List<Measure> getStateMeasures() {
        if (isStateResult()) {
            return List.of(this);
        }
        if (function != AggregateFunction.AVG
                || !orderBy.isEmpty()
                || arguments.getFirst().type().kind() == TypeKind.REAL) {
            return List.of();
        }
        return List.of(
                new Measure(
                        AggregateFunction.SUM,
                        arguments,
                        isDistinct,
                        filter,
                        orderBy,
                        toPlainCall().getStateTypes().getFirst()),
                new Measure(AggregateFunction.COUNT, arguments, isDistinct, filter, orderBy, DataType.BIGINT));
    }

    Stream<Expression> streamInputs() {
        return Streams.concat(
                arguments.stream(),
                hasFilter() ? Stream.of(filter) : Stream.empty(),
                orderBy.stream().map(Ordering::expression));
    }

    Measure mapInputs(UnaryOperator<Expression> mapper) {
        return new Measure(
                function,
                arguments.stream().map(mapper).toList(),
                isDistinct,
                hasFilter() ? mapper.apply(filter) : filter,
                orderBy.stream()
                        .map(key -> new Ordering(mapper.apply(key.expression), key.isDescending, key.isNullsFirst))
                        .toList(),
                type);
    }

    Measure withoutDistinct() {
        return new Measure(function, arguments, false, filter, orderBy, type);
    }

    /** A counted row is an array of its fields as text. Returns TRUE, which is never NULL, and the fields; or else {@code value}. */
    private static List<Expression> unpackRow(Expression value) {
        if (!(value instanceof Expression.Call array
                && array.getName().equals("array")
                && array.type().equals(DataType.ofArray(DataType.TEXT)))) {
            return List.of(value);
        }
        Stream<Expression> fields = array.arguments().stream()
                .map(field -> field instanceof Expression.Cast cast
                                && cast.operand().type().getRepresentation() == TypeKind.Representation.LONG
                        ? cast.operand()
                        : field);
        return Stream.concat(Stream.of(Constant.TRUE), fields).distinct().toList();
    }

    /** Returns the argument that only relabels {@code key} as text, so that {@code DISTINCT} can remove rows before the sort. */
    private static Expression findEqualArgument(AggregateComputation call, Expression key) {
        return call.arguments().stream()
                .filter(argument -> argument instanceof Expression.Cast(Expression operand, DataType type, boolean _)
                        && operand.equals(key)
                        && key.type().kind() == TypeKind.VARCHAR
                        && type.equals(DataType.TEXT))
                .findFirst()
                .orElse(key);
    }

    private static boolean countsLiteral(AggregateComputation call, Expression value) {
        return call.function() == AggregateFunction.COUNT
                && !call.isDistinct()
                && (value instanceof Constant || value instanceof Expression.Parameter);
    }

    private static boolean isColumn(Expression value) {
        if (value instanceof Expression.Cast(Expression operand, DataType type, boolean _)) {
            return CastKernels.isIdentity(operand.type(), type) && isColumn(operand);
        }
        return value instanceof Expression.ColumnReference;
    }

    private List<DataType> getArgumentTypes() {
        return arguments.stream().map(Expression::type).toList();
    }
}
