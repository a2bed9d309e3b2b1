package gangway.columnar;

import gangway.columnar.simd.BitFieldLoops;
import gangway.columnar.simd.ReductionLoops;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Frame-of-reference packing with as many values in each 64-bit word as fit. Value {@code i} is field
 * {@code i / wordCount} of word {@code i % wordCount}, so that each field takes one vector loop. Values of which only one
 * would fit are split into their lower 32 bits and the rest. It is denser than {@link PackedIntegers}, but has no cheap
 * access to single values.
 *
 * @param unit a divisor of each value's distance from {@code base}, as a second is for most timestamps
 * @param bitCount the width of the distances in that unit
 */
record BitPacking(long base, int unit, int bitCount) {
    static final int HEADER_BYTES = Long.BYTES + Integer.BYTES + 1;

    /** Narrower fields would leave most values to the scalar ends of the loops. */
    private static final int MAX_FIELD_COUNT = 16;

    private static final int MAX_SPLIT_BIT_COUNT = Integer.SIZE + Long.SIZE / 3;
    private static final int[] UNITS = {1_000_000, 1000};

    /** Fewer values do not repay the search for a unit. */
    private static final int MIN_DIVIDED_COUNT = 64;

    static BitPacking fromRange(long minimum, long maximum) {
        return new BitPacking(minimum, 1, countBits(maximum - minimum));
    }

    static BitPacking fromValues(long[] values, int count) {
        ReductionLoops.LongBounds bounds = ReductionLoops.findBounds(values, 0, count);
        long minimum = bounds.minimum();
        long span = bounds.maximum() - minimum;
        for (int index = 0; count >= MIN_DIVIDED_COUNT && span > 0 && index < UNITS.length; index++) {
            int unit = UNITS[index];
            if (span % unit == 0
                    && countBits(combineQuotients(values, count, minimum, unit)) == countBits(span / unit)
                    && countBits(span) < Long.SIZE - 1) {
                return new BitPacking(minimum, unit, countBits(span / unit));
            }
        }
        return fromRange(minimum, bounds.maximum());
    }

    static BitPacking readHeader(ByteBuffer input) {
        return new BitPacking(input.getLong(), input.getInt(), input.get());
    }

    void writeHeader(ByteBuffer output) {
        output.putLong(base).putInt(unit).put((byte) bitCount);
    }

    int countBytes(int count) {
        return Long.BYTES * (countWords(count, getLowerBitCount()) + countWords(count, bitCount - getLowerBitCount()));
    }

    void packValues(long[] values, int count, byte[] target, int offset) {
        Arrays.fill(target, offset, offset + countBytes(count), (byte) 0);
        int lowerBitCount = getLowerBitCount();
        packBits(values, count, 0, lowerBitCount, target, offset);
        packBits(
                values,
                count,
                lowerBitCount,
                bitCount - lowerBitCount,
                target,
                offset + Long.BYTES * countWords(count, lowerBitCount));
    }

    void unpackValues(byte[] source, int offset, int count, long[] values) {
        Arrays.fill(values, 0, count, base);
        int lowerBitCount = getLowerBitCount();
        addBits(source, offset, count, 0, lowerBitCount, values);
        addBits(
                source,
                offset + Long.BYTES * countWords(count, lowerBitCount),
                count,
                lowerBitCount,
                bitCount - lowerBitCount,
                values);
    }

    /** Packs {@code width} bits of each distance, from {@code firstBit}. */
    private void packBits(long[] values, int count, int firstBit, int width, byte[] target, int offset) {
        int wordCount = countWords(count, width);
        int rightShift = firstBit + Integer.numberOfTrailingZeros(unit);
        long inverse = ExactDivisor.of(unit).inverse();
        for (int shift = 0, start = 0; width > 0 && start < count; shift += width, start += wordCount) {
            BitFieldLoops.packField(
                    values,
                    start,
                    Math.min(wordCount, count - start),
                    base,
                    inverse,
                    rightShift,
                    width,
                    shift,
                    target,
                    offset);
        }
    }

    private void addBits(byte[] source, int offset, int count, int firstBit, int width, long[] values) {
        int wordCount = countWords(count, width);
        for (int shift = 0, start = 0; width > 0 && start < count; shift += width, start += wordCount) {
            BitFieldLoops.addField(
                    source,
                    offset,
                    shift,
                    width,
                    (long) unit << firstBit,
                    values,
                    start,
                    Math.min(wordCount, count - start));
        }
    }

    private int getLowerBitCount() {
        return bitCount > Integer.SIZE && bitCount <= MAX_SPLIT_BIT_COUNT ? Integer.SIZE : bitCount;
    }

    private static int countWords(int count, int width) {
        return width == 0 ? 0 : Math.ceilDiv(count, Math.min(MAX_FIELD_COUNT, Long.SIZE / width));
    }

    /** Returns the bitwise OR of the distances divided by {@code unit}, which is huge unless it divides them all. */
    private static long combineQuotients(long[] values, int count, long base, int unit) {
        long inverse = ExactDivisor.of(unit).inverse();
        int shift = Integer.numberOfTrailingZeros(unit);
        long allBits = 0;
        for (int index = 0; index < count; index++) {
            allBits |= (values[index] - base) * inverse;
        }
        return Long.rotateRight(allBits, shift);
    }

    private static int countBits(long unsigned) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
    }
}
