package gangway.engine.accumulator;

import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.DoubleVector;
import gangway.columnar.FloatKeys;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.engine.vector.Selections;
import org.jspecify.annotations.Nullable;

/**
 * Computes min or max of integers, floats or fixed-scale numerics as the maximum of an order-preserving 64-bit image,
 * which is inverted for min.
 */
final class PrimitiveExtremumAccumulator extends PrimitiveAccumulator {
    private final DataType type;
    private final long inversion;
    /** Receives the batches of numerics that do not fit in 64 bits. */
    private final DecimalAccumulator wideExtrema;

    private long[] floatImages = {};
    private double[] floatResults = {};

    PrimitiveExtremumAccumulator(DataType type, boolean isMaximum) {
        super(Long.MIN_VALUE);
        this.type = type;
        inversion = isMaximum ? 0 : -1;
        wideExtrema = new DecimalAccumulator(
                type, isMaximum ? DecimalAccumulator.Operation.MAX : DecimalAccumulator.Operation.MIN);
    }

    static FoldAccumulator createBoxedExtremum(DataType type, boolean isMaximum) {
        int sign = isMaximum ? 1 : -1;
        return new FoldAccumulator(type, (left, right) -> sign * Values.compareValues(left, right) > 0 ? left : right);
    }

    @Override
    public void growGroups(int groupCount) {
        super.growGroups(groupCount);
        wideExtrema.growGroups(groupCount);
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        if (arguments[0] instanceof LongVector longs) {
            addImages(groups, longs.values(), longs.nulls(), rowCount);
        } else if (arguments[0] instanceof DoubleVector doubles) {
            floatImages = Buffers.ensureCapacity(floatImages, rowCount);
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                floatImages[rowIndex] = FloatKeys.toKey(doubles.values()[rowIndex]);
            }
            addImages(groups, floatImages, doubles.nulls(), rowCount);
        } else {
            wideExtrema.addValues(groups, arguments, rowCount);
        }
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        long[] images = states.copyRange(startGroup, count);
        for (int index = 0; index < count; index++) {
            images[index] ^= inversion;
        }
        boolean[] nulls = presence.getNulls(startGroup, count);
        // The initial state is an extreme value, which would widen the encoding of the batch.
        for (int index = 0; nulls != null && index < count; index++) {
            images[index] &= Selections.getValueMask(nulls[index]);
        }
        if (type.getRepresentation() != TypeKind.Representation.DOUBLE) {
            return wideExtrema.combineResults(startGroup, count, new LongVector(images, nulls));
        }
        floatResults = Buffers.ensureCapacity(floatResults, count);
        for (int index = 0; index < count; index++) {
            floatResults[index] = FloatKeys.toDouble(images[index]);
        }
        return new DoubleVector(floatResults, nulls);
    }

    @Override
    public void clear() {
        super.clear();
        wideExtrema.clear();
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + wideExtrema.getRetainedBytes();
    }

    private void addImages(int[] groups, long[] images, boolean @Nullable [] nulls, int rowCount) {
        long[] maxima = states.getValues();
        presence.markGroups(groups, nulls, rowCount);
        long[] values = replaceNulls(images, nulls, rowCount, Long.MIN_VALUE ^ inversion);
        if (states.getGroupCount() == 1) {
            long maximum = maxima[0];
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                maximum = Math.max(maximum, values[rowIndex] ^ inversion);
            }
            maxima[0] = maximum;
            return;
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            maxima[groups[rowIndex]] = Math.max(maxima[groups[rowIndex]], values[rowIndex] ^ inversion);
        }
    }
}
