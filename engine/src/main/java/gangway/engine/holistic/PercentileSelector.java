package gangway.engine.holistic;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.DoubleVector;
import gangway.columnar.FloatKeys;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.accumulator.GroupedRowConsumer;
import gangway.engine.accumulator.PercentileAccumulator;
import gangway.expression.AggregateFunction;
import gangway.plan.node.AggregateCall;
import java.util.concurrent.ThreadLocalRandom;

/** Computes percentiles of counted longs or doubles in linear time: it orders the values by group, and selects within each. */
final class PercentileSelector implements GroupedRowConsumer {
    private final Runnable checkpoint;
    /** The index of each group's first value, and the value count. Until the last value, the size of each group. */
    private final int[] groupOffsets;

    private final int[] groupByValue;
    /** The values, as longs with the same order. */
    private long[] images;

    private long[] rowCounts;
    private int valueCount;

    /** Creates a selector that must receive exactly {@code totalCount} non-null values. */
    PercentileSelector(int groupCount, int totalCount, Runnable checkpoint) {
        this.checkpoint = checkpoint;
        groupOffsets = new int[groupCount + 1];
        groupByValue = new int[totalCount];
        images = new long[totalCount];
        rowCounts = new long[totalCount];
    }

    static boolean canCompute(AggregateCall call) {
        TypeKind.Representation representation = call.resultType().getRepresentation();
        return (call.function() == AggregateFunction.PERCENTILE_CONT
                        || call.function() == AggregateFunction.PERCENTILE_DISC)
                && (representation == TypeKind.Representation.LONG || representation == TypeKind.Representation.DOUBLE);
    }

    @Override
    public void addValues(int[] groups, Vector[] columns, int count) {
        if (columns[0] instanceof DoubleVector doubles) {
            for (int index = 0; index < count; index++) {
                images[valueCount + index] = FloatKeys.toKey(doubles.values()[index]);
            }
        } else {
            System.arraycopy(((LongVector) columns[0]).values(), 0, images, valueCount, count);
        }
        System.arraycopy(((LongVector) columns[1]).values(), 0, rowCounts, valueCount, count);
        System.arraycopy(groups, 0, groupByValue, valueCount, count);
        valueCount += count;
        if (valueCount == images.length) {
            orderByGroup();
        }
    }

    /** Returns the results of {@code count} groups, each with its row of {@code fractions}. */
    Vector selectPercentiles(AggregateCall call, int startGroup, int count, DoubleVector fractions) {
        VectorBuilder results = new VectorBuilder(call.resultType());
        for (int index = 0; index < count; index++) {
            int start = groupOffsets[startGroup + index];
            int end = groupOffsets[startGroup + index + 1];
            results.appendValue(
                    start == end || fractions.isNull(index)
                            ? null
                            : selectPercentile(call, start, end, fractions.values()[index]));
        }
        return results.build();
    }

    private void orderByGroup() {
        if (groupOffsets.length == 2) {
            groupOffsets[1] = valueCount;
            return;
        }
        for (int group : groupByValue) {
            groupOffsets[group]++;
        }
        for (int group = 1; group < groupOffsets.length; group++) {
            groupOffsets[group] += groupOffsets[group - 1];
        }
        long[] orderedImages = new long[valueCount];
        long[] orderedCounts = new long[valueCount];
        for (int index = 0; index < valueCount; index++) {
            int target = --groupOffsets[groupByValue[index]];
            orderedImages[target] = images[index];
            orderedCounts[target] = rowCounts[index];
        }
        images = orderedImages;
        rowCounts = orderedCounts;
    }

    private Object selectPercentile(AggregateCall call, int start, int end, double fraction) {
        long rowCount = countRows(start, end);
        double position = PercentileAccumulator.computePosition(
                fraction, rowCount, call.function() == AggregateFunction.PERCENTILE_CONT);
        boolean isDescending = call.orderBy().getFirst().isDescending();
        long lowerRank = isDescending ? rowCount - 1 - (long) Math.ceil(position) : (long) position;
        int lowerEnd = selectRank(start, end, lowerRank);
        Object lower = getValue(call.resultType(), lowerEnd - 1);
        if (position % 1 == 0) {
            return lower;
        }
        Object upper = countRows(start, lowerEnd) > lowerRank + 1
                ? lower
                : getValue(call.resultType(), selectRank(lowerEnd, end, 0) - 1);
        return PercentileAccumulator.interpolateValues(
                isDescending ? upper : lower, isDescending ? lower : upper, position % 1);
    }

    /** Quickselect: reorders a range, and returns the index after the value of {@code rank}, from which on all are greater. */
    private int selectRank(int start, int end, long rank) {
        int low = start;
        int high = end;
        for (long remainingRank = rank; high - low > 1; ) {
            if (high - low > Batch.MAX_ROW_COUNT) {
                checkpoint.run();
            }
            long pivot = images[ThreadLocalRandom.current().nextInt(low, high)];
            int lessEnd = pivot == Long.MIN_VALUE ? low : partitionImages(low, high, pivot - 1);
            // Images equal to the pivot are split off only if that is needed for progress.
            int frontEnd = lessEnd > low ? lessEnd : partitionImages(low, high, pivot);
            long frontRowCount = countRows(low, frontEnd);
            if (remainingRank >= frontRowCount) {
                low = frontEnd;
                remainingRank -= frontRowCount;
            } else if (lessEnd > low) {
                high = frontEnd;
            } else {
                return frontEnd;
            }
        }
        return high;
    }

    /** Moves the images up to {@code maximum} to the front of the range without a branch, and returns where they end. */
    private int partitionImages(int start, int end, long maximum) {
        long[] values = images;
        long[] counts = rowCounts;
        int frontEnd = start;
        for (int index = start; index < end; index++) {
            long value = values[index];
            long count = counts[index];
            values[index] = values[frontEnd];
            counts[index] = counts[frontEnd];
            values[frontEnd] = value;
            counts[frontEnd] = count;
            frontEnd += value <= maximum ? 1 : 0;
        }
        return frontEnd;
    }

    private long countRows(int start, int end) {
        long rowCount = 0;
        for (int index = start; index < end; index++) {
            rowCount += rowCounts[index];
        }
        return rowCount;
    }

    private Object getValue(DataType type, int index) {
        return type.getRepresentation() == TypeKind.Representation.DOUBLE
                ? (Object) FloatKeys.toDouble(images[index])
                : Values.boxLong(type, images[index]);
    }
}
