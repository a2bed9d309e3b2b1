package gangway.engine.key;

import gangway.columnar.LongVector;
import gangway.engine.vector.Selections;

/**
 * The position of one key column in a packed key. The field holds {@code code - base} modulo 2^64, or 0 for NULL.
 *
 * @param nullPosition the position of the NULL flag, in bits from the start of the first word; or {@link #NOT_NULLABLE}
 */
record KeyField(long base, int bitCount, int wordIndex, int shift, int nullPosition) {
    static final int NOT_NULLABLE = -1;

    static long getMask(int bitCount) {
        return bitCount == 0 ? 0 : -1L >>> (Long.SIZE - bitCount);
    }

    boolean containsCode(long code) {
        return ((code - base) & ~getMask(bitCount)) == 0;
    }

    /** ORs the field of each row into {@code words}, and returns whether all codes and NULLs fitted. */
    boolean packCodes(LongVector codes, int rowCount, long[][] words) {
        long mask = getMask(bitCount);
        boolean[] nulls = codes.nulls();
        if (nulls == null) {
            return (packValues(codes.values(), rowCount, base, mask, shift, words[wordIndex]) & ~mask) == 0;
        }
        long[] values = codes.values();
        long[] target = words[wordIndex];
        long allBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long field = (values[rowIndex] - base) & Selections.getValueMask(nulls[rowIndex]);
            allBits |= field;
            target[rowIndex] |= (field & mask) << shift;
        }
        if (nullPosition == NOT_NULLABLE) {
            return false;
        }
        long[] nullTarget = words[nullPosition / Long.SIZE];
        long nullBit = 1L << nullPosition;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            nullTarget[rowIndex] |= nullBit & ~Selections.getValueMask(nulls[rowIndex]);
        }
        return (allBits & ~mask) == 0;
    }

    /** Sets the id of each row whose code or NULL does not fit in this field to -1. */
    void rejectOutliers(LongVector codes, int rowCount, int[] ids) {
        long[] values = codes.values();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            boolean fits = codes.isNull(rowIndex) ? nullPosition != NOT_NULLABLE : containsCode(values[rowIndex]);
            ids[rowIndex] |= (fits ? 1 : 0) - 1;
        }
    }

    /** Returns the codes of {@code count} keys from {@code startIndex}, in the arrays {@code values} and {@code nulls}. */
    LongVector unpackCodes(long[][] words, int startIndex, int count, long[] values, boolean[] nulls) {
        long[] source = words[wordIndex];
        long mask = getMask(bitCount);
        for (int index = 0; index < count; index++) {
            values[index] = ((source[startIndex + index] >>> shift) & mask) + base;
        }
        if (nullPosition == NOT_NULLABLE) {
            return new LongVector(values, null);
        }
        long[] nullSource = words[nullPosition / Long.SIZE];
        for (int index = 0; index < count; index++) {
            nulls[index] = ((int) (nullSource[startIndex + index] >>> nullPosition) & 1) != 0;
        }
        return new LongVector(values, nulls);
    }

    /** Returns the bitwise OR of the unmasked fields. */
    private static long packValues(long[] values, int rowCount, long base, long mask, int shift, long[] target) {
        long allBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long field = values[rowIndex] - base;
            allBits |= field;
            target[rowIndex] |= (field & mask) << shift;
        }
        return allBits;
    }
}
