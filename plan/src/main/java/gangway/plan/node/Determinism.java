package gangway.plan.node;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.WindowFunction;
import gangway.expression.function.FunctionRegistry;
import java.util.List;
import java.util.stream.Stream;

/**
 * How two evaluations of an operator can differ, given the same session values and the same input rows in any order. The
 * constants go from the strongest guarantee to the weakest, and a tree has the weakest of its operators.
 */
public enum Determinism {
    /** The rows are identical, so a statement may evaluate the operator several times, as for each split. */
    DETERMINISTIC,
    /** Each result is a valid answer for the same data, as with {@code LIMIT}. A statement must use only one of them. */
    ORDER_DEPENDENT,
    /** The result depends on more than the stored data, as with {@code random()} or a system table. */
    VOLATILE;

    /** Returns the weakest of {@code parts}. */
    public static Determinism combineParts(Stream<Determinism> parts) {
        return parts.reduce(DETERMINISTIC, Comparators::max);
    }

    public static Determinism classifyExpressions(List<? extends Expression> expressions) {
        return expressions.stream().anyMatch(FunctionRegistry::isVolatile) ? VOLATILE : DETERMINISTIC;
    }

    /** Classifies an operation that keeps any one of several equal rows of {@code types}, as a grouping does. */
    public static Determinism classifyDeduplication(List<DataType> types) {
        return fromOrderIndependence(types.stream().allMatch(DataType::areEqualValuesIdentical));
    }

    public static Determinism classifyAggregate(
            AggregateFunction function, boolean isDistinct, List<DataType> argumentTypes, DataType resultType) {
        return switch (function) {
            case COUNT, APPROX_COUNT_DISTINCT, BOOL_AND, BOOL_OR -> DETERMINISTIC;
            case MIN, MAX -> classifyDeduplication(argumentTypes);
            // The sums of floats have rounding errors. The variance of numerics comes from exact sums.
            case SUM, AVG, VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP ->
                resultType.getRepresentation() == TypeKind.Representation.DOUBLE
                        ? ORDER_DEPENDENT
                        : classifyDeduplication(isDistinct ? argumentTypes : List.of());
            default -> ORDER_DEPENDENT;
        };
    }

    /** {@code function} is a {@link WindowFunction} or an {@link AggregateFunction}. Peers may be in any order. */
    public static Determinism classifyWindowCall(
            Enum<?> function, WindowFrame frame, List<DataType> argumentTypes, DataType resultType) {
        if (function instanceof AggregateFunction aggregate) {
            return frame.mode() == WindowFrame.Mode.ROWS
                    ? ORDER_DEPENDENT
                    : classifyAggregate(aggregate, false, argumentTypes, resultType);
        }
        return switch ((WindowFunction) function) {
            case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> DETERMINISTIC;
            default -> ORDER_DEPENDENT;
        };
    }

    /** Classifies {@code node} without its inputs, and without the stage or stored result that it reads. */
    public static Determinism classifyOperator(PlanNode node) {
        return Comparators.max(classifyExpressions(PlanNodes.listExpressions(node)), classifyRowChoice(node));
    }

    /** The switch has no default, so that a new operator does not compile until it is classified. */
    private static Determinism classifyRowChoice(PlanNode node) {
        return switch (node) {
            case PlanNode.TableScan _,
                    PlanNode.ValuesList _,
                    PlanNode.ExchangeSource _,
                    PlanNode.Filter _,
                    PlanNode.Project _,
                    PlanNode.Expand _,
                    PlanNode.Join _,
                    PlanNode.UnionAll _,
                    PlanNode.WorkTable _,
                    PlanNode.Materialize _,
                    PlanNode.MaterializedScan _ -> DETERMINISTIC;
            case PlanNode.TopN _, PlanNode.Limit _, PlanNode.RankLimit _, PlanNode.AssignShard _ -> ORDER_DEPENDENT;
            case PlanNode.VirtualScan _,
                    PlanNode.ClientInput _,
                    PlanNode.ExternalSource _,
                    PlanNode.ExternalWrite _,
                    PlanNode.TableWrite _ -> VOLATILE;
            case PlanNode.ProjectSet projection -> classifyExpressions(projection.calls());
            case PlanNode.Sort sort -> fromOrderIndependence(sort.offset() == 0);
            case PlanNode.Recursion recursion ->
                classifyDeduplication(recursion.isDistinct() ? recursion.getOutputTypes() : List.of());
            case PlanNode.Window window -> combineParts(window.calls().stream().map(Determinism::classifyCall));
            case PlanNode.Aggregate aggregate ->
                Comparators.max(
                        classifyDeduplication(Lists.transform(
                                aggregate.groupColumns(), aggregate.input().getOutputTypes()::get)),
                        combineParts(aggregate.calls().stream()
                                .map(call -> classifyAggregate(
                                        call.function(), call.isDistinct(), call.argumentTypes(), call.resultType()))));
        };
    }

    private static Determinism classifyCall(WindowCall call) {
        return switch (call) {
            case WindowCall.Builtin builtin ->
                classifyWindowCall(builtin.function(), call.frame(), List.of(), call.resultType());
            case WindowCall.Aggregated(AggregateCall aggregate, WindowFrame frame) ->
                classifyWindowCall(aggregate.function(), frame, aggregate.argumentTypes(), call.resultType());
        };
    }

    private static Determinism fromOrderIndependence(boolean isOrderIndependent) {
        return isOrderIndependent ? DETERMINISTIC : ORDER_DEPENDENT;
    }
}
