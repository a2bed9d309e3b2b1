package gangway.storage;

import com.google.common.math.LongMath;
import gangway.columnar.Buffers;
import gangway.columnar.LongVector;
import java.util.Arrays;

/** Chooses the narrowest {@link IntegerBlock} for a run of integers, and writes it. */
final class IntegerBlockEncoder {
    private final ExtentWriter writer;
    private long[] distances = {};
    private byte[] packed = {};

    IntegerBlockEncoder(ExtentWriter writer) {
        this.writer = writer;
    }

    IntegerBlock writeBlock(LongVector vector, int startRow, int endRow) {
        long[] values = vector.values();
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        boolean hasNulls = false;
        for (int rowIndex = startRow; rowIndex < endRow; rowIndex++) {
            if (vector.isNull(rowIndex)) {
                hasNulls = true;
            } else {
                minimum = Math.min(minimum, values[rowIndex]);
                maximum = Math.max(maximum, values[rowIndex]);
            }
        }
        if (minimum > maximum) {
            return new IntegerBlock(writer.writeBytes(packed, 0, 0), 0, minimum, maximum, 1, true, minimum);
        }

        // Below 2^62, neither the range nor the NULL marker's distance from the minimum overflows.
        long range = maximum - minimum;
        boolean isRangeSafe = range >>> 62 == 0;
        long step = isRangeSafe && range > 0xFF ? findCommonStep(vector, startRow, endRow, minimum) : 1;
        if (range / step >= Integer.MAX_VALUE) {
            step = 1;
        }
        int bitWidth = isRangeSafe ? BitStream.getBitWidth(range / step + (hasNulls ? 1 : 0)) : Long.SIZE;
        long nullMarker = range == -1 ? findUnusedValue(values, startRow, endRow) : maximum + step;

        int rowCount = endRow - startRow;
        distances = Buffers.ensureCapacity(distances, rowCount);
        for (int index = 0; index < rowCount; index++) {
            long difference = (vector.isNull(startRow + index) ? nullMarker : values[startRow + index]) - minimum;
            distances[index] = step == 1 ? difference : difference / step;
        }
        packed = Buffers.ensureCapacity(packed, (rowCount + 1) * Long.BYTES);
        Extent extent = writer.writeBytes(packed, 0, BitStream.packValues(distances, rowCount, bitWidth, packed));
        return new IntegerBlock(extent, bitWidth, minimum, maximum, step, hasNulls, nullMarker);
    }

    /** Returns the greatest common divisor of the differences: 1,000,000 for timestamps in whole seconds. */
    private static long findCommonStep(LongVector vector, int startRow, int endRow, long minimum) {
        long step = 0;
        for (int rowIndex = startRow; rowIndex < endRow && step != 1; rowIndex++) {
            long difference = vector.values()[rowIndex] - minimum;
            if (!vector.isNull(rowIndex) && (step == 0 || difference % step != 0)) {
                step = LongMath.gcd(step, difference);
            }
        }
        return step;
    }

    private static long findUnusedValue(long[] values, int startRow, int endRow) {
        long[] sortedValues = Arrays.stream(values, startRow, endRow).sorted().toArray();
        long candidate = 0;
        while (Arrays.binarySearch(sortedValues, candidate) >= 0) {
            candidate++;
        }
        return candidate;
    }
}
