package gangway.sql.algebra;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.WindowFunction;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.node.WindowFrame;
import gangway.sql.algebra.QueryNode.Aggregate;
import gangway.sql.algebra.QueryNode.Recursion;
import gangway.sql.algebra.QueryNode.Shared;
import gangway.sql.algebra.QueryNode.Sort;
import gangway.sql.algebra.QueryNode.Window;
import java.util.List;

/** Decides whether a query that is used twice may also be evaluated twice. If not, it must be {@link Shared}. */
public final class Repeatability {
    private Repeatability() {}

    /** Returns whether all evaluations of {@code node} in one statement give the same rows, whatever the order of their input. */
    public static boolean isRepeatable(QueryNode node) {
        return isRepeatable(node, Integer.MAX_VALUE);
    }

    /**
     * Like the other overload, for the copies of the shared query {@code enclosingId}. A shared query with a greater id belongs to
     * one of those copies, so the others evaluate their own.
     */
    public static boolean isRepeatable(QueryNode node, int enclosingId) {
        return (node instanceof Shared shared && shared.id() < enclosingId)
                || (isOrderIndependent(node)
                        && QueryNodes.getExpressions(node).stream().noneMatch(FunctionRegistry::isVolatile)
                        && QueryNodes.getInputs(node).stream().allMatch(input -> isRepeatable(input, enclosingId)));
    }

    /** Returns a form of {@code query} that may occur several times in a tree, with the same rows each time. */
    public static QueryNode makeRepeatable(ColumnAllocator allocator, QueryNode query) {
        return isRepeatable(query) ? query : new Shared(allocator.createSharedId(), query);
    }

    /** Returns whether a query can tell equal values of {@code type} apart, such as '1 month' and '30 days'. */
    public static boolean hasDistinguishableEquals(DataType type) {
        return switch (type.kind()) {
            case REAL, DOUBLE, INTERVAL, JSONB -> true;
            case NUMERIC, CHAR -> type.precision() == DataType.UNSPECIFIED;
            case ARRAY -> hasDistinguishableEquals(type.requireElementType());
            default -> false;
        };
    }

    private static boolean isOrderIndependent(QueryNode node) {
        return switch (node) {
            case Sort sort -> !sort.isLimited();
            case Window window -> window.functions().stream().allMatch(call -> isOrderIndependent(call.value()));
            case Aggregate aggregate ->
                areIdenticalIfEqual(Definition.getColumns(aggregate.keys()))
                        && aggregate.aggregates().stream().allMatch(call -> isOrderIndependent(call.value()));
            case Recursion recursion ->
                !recursion.isDistinct() || areIdenticalIfEqual(recursion.terms().columns());
            default -> true;
        };
    }

    private static boolean isOrderIndependent(WindowComputation call) {
        if (call.function() instanceof AggregateFunction function) {
            return call.frame().mode() != WindowFrame.Mode.ROWS
                    && isOrderIndependent(AggregateComputation.of(
                            function, call.type(), call.arguments().toArray(Expression[]::new)));
        }
        return switch ((WindowFunction) call.function()) {
            case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> true;
            default -> false;
        };
    }

    private static boolean isOrderIndependent(AggregateComputation call) {
        return switch (call.function()) {
            case COUNT, BOOL_AND, BOOL_OR -> true;
            case MIN, MAX -> areIdenticalIfEqual(call.arguments());
            case SUM, AVG ->
                call.type().getRepresentation() != TypeKind.Representation.DOUBLE
                        && (!call.isDistinct() || areIdenticalIfEqual(call.arguments()));
            // The variance of numerics comes from exact sums.
            default ->
                call.function().getState() == AggregateFunction.State.MOMENTS
                        && call.type().kind() == TypeKind.NUMERIC
                        && !call.isDistinct();
        };
    }

    private static boolean areIdenticalIfEqual(List<? extends Expression> values) {
        return values.stream().noneMatch(value -> hasDistinguishableEquals(value.type()));
    }
}
