package gangway.engine.aggregate;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.DoubleVector;
import gangway.columnar.FloatKeys;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.accumulator.Accumulator;
import gangway.engine.accumulator.PercentileAccumulator;
import gangway.engine.pipeline.Driver;
import gangway.expression.AggregateFunction;
import gangway.plan.node.AggregateCall;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Computes a percentile of longs or doubles in linear time: it orders the values by group, and selects within each. */
final class PercentileSelector extends BufferingAccumulator {
    private final DataType type;
    private final boolean isDouble;
    private final boolean isContinuous;
    private final long inversion;
    private final Driver driver;

    /** The values, as longs whose ascending order is the order of the call. */
    private long[] images = {};

    private int[] groupByValue = {};
    private int valueCount;
    private double[] fractionByGroup = {};

    /** The index of each group's first image, and the value count; null until the images are ordered by group. */
    private int @Nullable [] groupOffsets;

    PercentileSelector(AggregateCall call, List<DataType> boundTypes, Driver driver) {
        super(call, boundTypes, driver);
        type = call.resultType();
        isDouble = type.getRepresentation() == TypeKind.Representation.DOUBLE;
        isContinuous = call.function() == AggregateFunction.PERCENTILE_CONT;
        inversion = call.orderBy().getFirst().isDescending() ? -1 : 0;
        this.driver = driver;
    }

    static boolean canCompute(AggregateCall call) {
        TypeKind.Representation representation = call.resultType().getRepresentation();
        return (call.function() == AggregateFunction.PERCENTILE_CONT
                        || call.function() == AggregateFunction.PERCENTILE_DISC)
                && (representation == TypeKind.Representation.LONG || representation == TypeKind.Representation.DOUBLE);
    }

    @Override
    void bufferRows(int[] groups, Vector[] arguments, int rowCount) {
        images = Longs.ensureCapacity(images, valueCount + rowCount, valueCount);
        groupByValue = Ints.ensureCapacity(groupByValue, images.length, 0);
        fractionByGroup = Doubles.ensureCapacity(fractionByGroup, getGroupCount(), getGroupCount());
        Vector values = arguments[0];
        boolean[] nulls = values.nulls();
        DoubleVector fractions = (DoubleVector) arguments[1];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if ((nulls == null || !nulls[rowIndex]) && !fractions.isNull(rowIndex)) {
                long bits = isDouble
                        ? FloatKeys.toKey(((DoubleVector) values).values()[rowIndex])
                        : ((LongVector) values).values()[rowIndex];
                fractionByGroup[groups[rowIndex]] = fractions.values()[rowIndex];
                groupByValue[valueCount] = groups[rowIndex];
                images[valueCount++] = bits ^ inversion;
            }
        }
    }

    @Override
    long getBufferBytes() {
        return 2L * (Long.BYTES + Integer.BYTES) * (images.length + fractionByGroup.length);
    }

    @Override
    void moveRows(Accumulator target) {
        VectorBuilder values = new VectorBuilder(type);
        VectorBuilder fractions = new VectorBuilder(DataType.DOUBLE);
        for (int start = 0; start < valueCount; start += Batch.MAX_ROW_COUNT) {
            int end = Math.min(valueCount, start + Batch.MAX_ROW_COUNT);
            values.clear();
            fractions.clear();
            for (int index = start; index < end; index++) {
                values.appendValue(getValue(index));
                fractions.appendDouble(fractionByGroup[groupByValue[index]]);
            }
            Vector[] arguments = {values.build(), fractions.build(), values.build()};
            target.addValues(Arrays.copyOfRange(groupByValue, start, end), arguments, end - start);
            driver.checkpoint();
        }
        images = new long[0];
        groupByValue = new int[0];
        fractionByGroup = new double[0];
    }

    @Override
    Vector computeResults(int startGroup, int count) {
        if (groupOffsets == null) {
            groupOffsets = orderByGroup();
        }
        VectorBuilder results = new VectorBuilder(type);
        for (int group = startGroup; group < startGroup + count; group++) {
            int start = groupOffsets[group];
            int end = groupOffsets[group + 1];
            results.appendValue(start == end ? null : selectPercentile(start, end, fractionByGroup[group]));
        }
        return results.build();
    }

    private int[] orderByGroup() {
        if (getGroupCount() == 1) {
            return new int[] {0, valueCount};
        }
        int[] offsets = new int[getGroupCount() + 1];
        for (int index = 0; index < valueCount; index++) {
            offsets[groupByValue[index]]++;
        }
        for (int group = 1; group < offsets.length; group++) {
            offsets[group] += offsets[group - 1];
        }
        long[] ordered = new long[valueCount];
        for (int index = 0; index < valueCount; index++) {
            ordered[--offsets[groupByValue[index]]] = images[index];
        }
        images = ordered;
        return offsets;
    }

    private Object selectPercentile(int start, int end, double fraction) {
        double position = PercentileAccumulator.computePosition(fraction, end - start, isContinuous);
        int index = start + (int) position;
        selectImage(start, end, index);
        if (position % 1 == 0) {
            return getValue(index);
        }
        selectImage(index + 1, end, index + 1);
        return PercentileAccumulator.interpolateValues(getValue(index), getValue(index + 1), position % 1);
    }

    /** Quickselect: reorders a range so that no image before {@code target} is greater, and none after it is less. */
    private void selectImage(int start, int end, int target) {
        int low = start;
        int high = end;
        while (high - low > 1) {
            if (high - low > Batch.MAX_ROW_COUNT) {
                driver.checkpoint();
            }
            long pivot = images[ThreadLocalRandom.current().nextInt(low, high)];
            int lessEnd = pivot == Long.MIN_VALUE ? low : partitionImages(low, high, pivot - 1);
            if (target < lessEnd) {
                high = lessEnd;
            } else {
                // Images equal to the pivot are split off only if that is needed for progress.
                low = lessEnd > low ? lessEnd : partitionImages(low, high, pivot);
                if (target < low) {
                    return;
                }
            }
        }
    }

    /** Moves the images up to {@code maximum} to the front of the range without a branch, and returns where they end. */
    private int partitionImages(int start, int end, long maximum) {
        long[] values = images;
        int frontEnd = start;
        for (int index = start; index < end; index++) {
            long value = values[index];
            values[index] = values[frontEnd];
            values[frontEnd] = value;
            frontEnd += value <= maximum ? 1 : 0;
        }
        return frontEnd;
    }

    private Object getValue(int index) {
        long bits = images[index] ^ inversion;
        return isDouble ? (Object) FloatKeys.toDouble(bits) : Values.boxLong(type, bits);
    }
}
