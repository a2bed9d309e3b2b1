package gangway.columnar;

import gangway.columnar.simd.BitFieldLoops;
import java.util.Arrays;

/**
 * Frame-of-reference packing with as many values in each 64-bit word as fit. Value {@code i} is field
 * {@code i / wordCount} of word {@code i % wordCount}, so that each field takes one vector loop. It is denser than
 * {@link PackedIntegers}, but has no cheap access to single values.
 *
 * @param fieldCount the values in each word, or 0 if all equal {@code base}
 */
record BitPacking(long base, int fieldCount) {
    /** Narrower fields would leave most values to the scalar ends of the loops. */
    private static final int MAX_FIELD_COUNT = 16;

    static BitPacking fromRange(long minimum, long maximum) {
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
        return new BitPacking(minimum, bitCount == 0 ? 0 : Math.min(MAX_FIELD_COUNT, Long.SIZE / bitCount));
    }

    int countBytes(int count) {
        return fieldCount == 0 ? 0 : Long.BYTES * Math.ceilDiv(count, fieldCount);
    }

    void packValues(long[] values, int count, byte[] target, int offset) {
        Arrays.fill(target, offset, offset + countBytes(count), (byte) 0);
        int wordCount = countBytes(count) / Long.BYTES;
        for (int field = 0, start = 0; field < fieldCount && start < count; field++, start += wordCount) {
            BitFieldLoops.packField(
                    values, start, Math.min(wordCount, count - start), base, field * getBitCount(), target, offset);
        }
    }

    void unpackValues(byte[] source, int offset, int count, long[] values) {
        if (fieldCount == 0) {
            Arrays.fill(values, 0, count, base);
        }
        int wordCount = countBytes(count) / Long.BYTES;
        for (int field = 0, start = 0; field < fieldCount && start < count; field++, start += wordCount) {
            BitFieldLoops.unpackField(
                    source,
                    offset,
                    field * getBitCount(),
                    getBitCount(),
                    base,
                    values,
                    start,
                    Math.min(wordCount, count - start));
        }
    }

    private int getBitCount() {
        return Long.SIZE / fieldCount;
    }
}
