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
import org.jspecify.annotations.Nullable;

/** Computes percentiles of counted longs or doubles in linear time: it orders the values by group, and selects within each. */
final class PercentileSelector implements GroupedRowConsumer {
    private static final int SAMPLE_SIZE = 128;
    private static final int SAMPLE_MARGIN = 6;

    private final Runnable checkpoint;
    /** The index of each group's first value, and the value count. Until the last value, the size of each group. */
    private final int[] groupOffsets;

    private final int[] groupByValue;
    /** The values, as longs with the same order. */
    private long[] images;

    /** Null while every value stands for one row. */
    private long @Nullable [] rowCounts;

    private int valueCount;

    /** Creates a selector that must receive exactly {@code entryCount} non-null values, whose counts total {@code rowCount}. */
    PercentileSelector(int groupCount, long entryCount, long rowCount, Runnable checkpoint) {
        // Repeating a few values costs less than moving a count with each.
        boolean repeatsValues = rowCount <= entryCount + entryCount / 4;
        int totalCount = Math.toIntExact(repeatsValues ? rowCount : entryCount);
        rowCounts = repeatsValues ? null : new long[totalCount];
        this.checkpoint = checkpoint;
        groupOffsets = new int[groupCount + 1];
        groupByValue = new int[totalCount];
        images = new long[totalCount];
    }

    /** The values must also all be in vectors of longs or doubles. */
    static boolean canCompute(AggregateCall call) {
        TypeKind.Representation representation = call.resultType().getRepresentation();
        return (call.function() == AggregateFunction.PERCENTILE_CONT
                        || call.function() == AggregateFunction.PERCENTILE_DISC)
                && representation != TypeKind.Representation.OBJECT;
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
        long[] counts = ((LongVector) columns[1]).values();

        if (rowCounts != null) {
            System.arraycopy(counts, 0, rowCounts, valueCount, count);
        }
        System.arraycopy(groups, 0, groupByValue, valueCount, count);
        int firstIndex = valueCount;
        valueCount += count;
        for (int index = 0; rowCounts == null && index < count; index++) {
            for (long copyCount = 1; copyCount < counts[index]; copyCount++) {
                images[valueCount] = images[firstIndex + index];
                groupByValue[valueCount++] = groups[index];
            }
        }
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
        // Each group is replaced by the new index of its value.
        for (int index = 0; index < valueCount; index++) {
            groupByValue[index] = --groupOffsets[groupByValue[index]];
        }
        images = scatterValues(images, groupByValue);
        rowCounts = rowCounts == null ? null : scatterValues(rowCounts, groupByValue);
    }

    private static long[] scatterValues(long[] values, int[] targets) {
        long[] scattered = new long[values.length];
        for (int index = 0; index < values.length; index++) {
            scattered[targets[index]] = values[index];
        }
        return scattered;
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
            long pivot = choosePivot(low, high, remainingRank);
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

    /** For a long range, returns a value that is probably just beyond {@code rank}, seen from the nearer end. */
    private long choosePivot(int start, int end, long rank) {
        if (end - start <= Batch.MAX_ROW_COUNT) {
            return images[ThreadLocalRandom.current().nextInt(start, end)];
        }
        long[] sample = ThreadLocalRandom.current()
                .ints(SAMPLE_SIZE, start, end)
                .mapToLong(index -> images[index])
                .sorted()
                .toArray();
        int index = (int) ((double) rank / countRows(start, end) * SAMPLE_SIZE);
        return sample[index + (index < SAMPLE_SIZE / 2 ? SAMPLE_MARGIN : -SAMPLE_MARGIN)];
    }

    /** Moves the images up to {@code maximum} to the front of the range without a branch, and returns where they end. */
    private int partitionImages(int start, int end, long maximum) {
        long[] values = images;
        long[] counts = rowCounts;
        int frontEnd = start;
        for (int index = start; index < end; index++) {
            long value = values[index];
            values[index] = values[frontEnd];
            values[frontEnd] = value;
            if (counts != null) {
                long count = counts[index];
                counts[index] = counts[frontEnd];
                counts[frontEnd] = count;
            }
            frontEnd += value <= maximum ? 1 : 0;
        }
        return frontEnd;
    }

    private long countRows(int start, int end) {
        if (rowCounts == null) {
            return (long) end - start;
        }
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
