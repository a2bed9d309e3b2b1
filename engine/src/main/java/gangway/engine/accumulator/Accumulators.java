package gangway.engine.accumulator;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.plan.node.AggregateCall;

/** Chooses the accumulator of a call. {@code DISTINCT}, {@code FILTER} and {@code ORDER BY} are left to the caller. */
public final class Accumulators {
    private Accumulators() {}

    /**
     * Returns a {@link MergeableAccumulator} if the function has state types. An ordered-set function expects each
     * group's non-null values in order, with two more arguments: the rows that have the value, and the rows of the group.
     */
    public static Accumulator create(AggregateCall call) {
        DataType type = call.resultType();
        return switch (call.function()) {
            case COUNT -> new CountAccumulator();
            case SUM -> createSum(type);
            case AVG ->
                new AverageAccumulator(call, createSum(call.getStateTypes().getFirst()));
            case ANY_VALUE ->
                call.orderBy().isEmpty()
                        ? new AnyValueAccumulator(createExtremum(type, false), new GroupPresence())
                        : new FoldAccumulator(type, (first, _) -> first);
            case MIN, BOOL_AND -> createExtremum(type, false);
            case MAX, BOOL_OR -> createExtremum(type, true);
            case BIT_AND -> new FoldAccumulator(type, (left, right) -> (Long) left & (Long) right);
            case BIT_OR -> new FoldAccumulator(type, (left, right) -> (Long) left | (Long) right);
            case BIT_XOR -> new FoldAccumulator(type, (left, right) -> (Long) left ^ (Long) right);

            case STRING_AGG -> new StringConcatenationAccumulator(type);
            case ARRAY_AGG -> new ArrayAccumulator(type);
            case PERCENTILE_CONT -> new PercentileAccumulator(type, true);
            case PERCENTILE_DISC -> new PercentileAccumulator(type, false);
            case GANGWAY_STATISTICS ->
                new StatisticsAccumulator(call.argumentTypes().getFirst());
            case APPROX_COUNT_DISTINCT ->
                new DistinctSketchAccumulator(call.argumentTypes().getFirst());
            case MODE -> new ModeAccumulator(type);
            default -> createStatistic(call);
        };
    }

    private static Accumulator createStatistic(AggregateCall call) {
        return switch (call.function().getState()) {
            case MOMENTS, BIVARIATE_MOMENTS ->
                call.resultType().kind() == TypeKind.NUMERIC
                        ? new NumericVarianceAccumulator(call)
                        : new MomentsAccumulator(call);
            case RESULT, SUM_AND_COUNT, NONE, SKETCH ->
                throw new IllegalArgumentException("no accumulator for " + call.function());
        };
    }

    static MergeableAccumulator createSum(DataType type) {
        return switch (type.getRepresentation()) {
            case LONG -> new ExactSumAccumulator(type);
            case NUMERIC ->
                type.hasFixedScale()
                        ? new ExactSumAccumulator(type)
                        : new DecimalAccumulator(type, DecimalAccumulator.Operation.SUM);
            case DOUBLE -> new FloatSumAccumulator(type);
            case OBJECT -> new IntervalSumAccumulator();
            case TEXT -> throw new IllegalArgumentException("sum cannot have type " + type);
        };
    }

    private static MergeableAccumulator createExtremum(DataType type, boolean isMaximum) {
        return switch (type.getRepresentation()) {
            case LONG, DOUBLE -> new PrimitiveExtremumAccumulator(type, isMaximum);
            case TEXT -> new TextExtremumAccumulator(type, isMaximum);
            case NUMERIC ->
                type.hasFixedScale()
                        ? new PrimitiveExtremumAccumulator(type, isMaximum)
                        : new DecimalAccumulator(
                                type, isMaximum ? DecimalAccumulator.Operation.MAX : DecimalAccumulator.Operation.MIN);
            case OBJECT ->
                type.kind() == TypeKind.INTERVAL
                        ? new IntervalExtremumAccumulator(isMaximum)
                        : PrimitiveExtremumAccumulator.createBoxedExtremum(type, isMaximum);
        };
    }
}
