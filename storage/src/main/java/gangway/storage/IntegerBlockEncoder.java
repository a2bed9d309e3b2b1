package gangway.storage;

import com.google.common.math.LongMath;
import gangway.columnar.Buffers;
import gangway.columnar.ExactDivisor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Chooses the narrowest {@link IntegerBlock} for a run of integers, and writes it. */
final class IntegerBlockEncoder {
    private final ExtentWriter writer;

    private byte[] packed = {};

    IntegerBlockEncoder(ExtentWriter writer) {
        this.writer = writer;
    }

    /** Writes the first {@code count} of {@code values}, which it overwrites. */
    IntegerBlock writeBlock(long[] values, boolean @Nullable [] nulls, int count) {
        int nullCount = nulls == null ? 0 : replaceNulls(values, nulls, count, findAnyValue(values, nulls, count));
        if (nullCount == count) {
            return new IntegerBlock(
                    writer.writeBytes(packed, 0, 0), 0, Long.MAX_VALUE, Long.MIN_VALUE, 1, true, Long.MAX_VALUE);
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        // Below 2^62, neither the range nor the NULL marker's distance from the minimum overflows.
        long range = maximum - minimum;
        boolean isRangeSafe = range >>> 62 == 0;
        long step = isRangeSafe && range > 0xFF ? findCommonStep(values, count, minimum, range) : 1;
        if (range / step >= Integer.MAX_VALUE) {
            step = 1;
        }
        int bitWidth = isRangeSafe ? BitStream.getBitWidth(range / step + (nullCount > 0 ? 1 : 0)) : Long.SIZE;
        long nullMarker = range == -1 ? findUnusedValue(values, count) : maximum + step;
        if (nulls != null && nullCount > 0) {
            var _ = replaceNulls(values, nulls, count, nullMarker);
        }
        convertToDistances(values, count, minimum, step);
        packed = Buffers.ensureCapacity(packed, (count + 1) * Long.BYTES);
        Extent extent = writer.writeBytes(packed, 0, BitStream.packValues(values, count, bitWidth, packed));
        return new IntegerBlock(extent, bitWidth, minimum, maximum, step, nullCount > 0, nullMarker);
    }

    private static long findAnyValue(long[] values, boolean[] nulls, int count) {
        int index = 0;
        while (index < count - 1 && nulls[index]) {
            index++;
        }
        return values[index];
    }

    /** Returns the number of NULLs. */
    private static int replaceNulls(long[] values, boolean[] nulls, int count, long replacement) {
        int nullCount = 0;
        for (int index = 0; index < count; index++) {
            int isNull = nulls[index] ? 1 : 0;
            values[index] ^= (values[index] ^ replacement) & -isNull;
            nullCount += isNull;
        }
        return nullCount;
    }

    private static void convertToDistances(long[] values, int count, long minimum, long step) {
        for (int index = 0; index < count; index++) {
            values[index] -= minimum;
        }
        if (step != 1) {
            ExactDivisor.of(step).divideValues(values, count, values);
        }
    }

    /** Returns the greatest common divisor of the differences: 1,000,000 for timestamps in whole seconds. */
    private static long findCommonStep(long[] values, int count, long minimum, long range) {
        long step = range;
        int index = 0;
        while (step != 1) {
            index = findNonMultiple(values, index, count, minimum, step);
            if (index == count) {
                break;
            }
            step = LongMath.gcd(step, values[index] - minimum);
        }
        return step;
    }

    private static int findNonMultiple(long[] values, int startIndex, int count, long minimum, long step) {
        ExactDivisor divisor = ExactDivisor.of(step);
        long maxQuotient = Long.divideUnsigned(-1, step);
        int index = startIndex;
        while (index < count
                && Long.compareUnsigned(
                                Long.rotateRight((values[index] - minimum) * divisor.inverse(), divisor.shift()),
                                maxQuotient)
                        <= 0) {
            index++;
        }
        return index;
    }

    private static long findUnusedValue(long[] values, int count) {
        long[] sortedValues = Arrays.stream(values, 0, count).sorted().toArray();
        long candidate = 0;
        while (Arrays.binarySearch(sortedValues, candidate) >= 0) {
            candidate++;
        }
        return candidate;
    }
}
