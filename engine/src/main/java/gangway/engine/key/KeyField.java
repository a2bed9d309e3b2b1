package gangway.engine.key;

import gangway.columnar.Buffers;
import gangway.columnar.LongVector;
import gangway.columnar.simd.FlagLoops;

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

    /** ORs the field of each row into {@code workspace.words}, and returns whether all codes and NULLs fitted. */
    boolean packCodes(LongVector codes, int rowCount, PackedKeyIndex.Workspace workspace) {
        long[][] words = workspace.words;
        long mask = getMask(bitCount);
        boolean[] nulls = codes.nulls();
        if (nulls == null) {
            return (packValues(codes.values(), rowCount, base, mask, shift, words[wordIndex]) & ~mask) == 0;
        }
        workspace.values = Buffers.ensureCapacity(workspace.values, rowCount);
        FlagLoops.replaceFlagged(codes.values(), nulls, rowCount, base, workspace.values);
        long allBits = packValues(workspace.values, rowCount, base, mask, shift, words[wordIndex]);
        if (nullPosition == NOT_NULLABLE) {
            return false;
        }
        FlagLoops.widenFlags(nulls, rowCount, workspace.values);
        packValues(workspace.values, rowCount, 0, 1, nullPosition % Long.SIZE, words[nullPosition / Long.SIZE]);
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
        boolean isNullable = nullPosition != NOT_NULLABLE;
        if (isNullable) {
            unpackValues(words[nullPosition / Long.SIZE], startIndex, count, 0, 1, nullPosition % Long.SIZE, values);
            FlagLoops.flagEqual(values, count, 1, nulls);
        }
        unpackValues(words[wordIndex], startIndex, count, base, getMask(bitCount), shift, values);
        return new LongVector(values, isNullable ? nulls : null);
    }

    private static void unpackValues(
            long[] source, int startIndex, int count, long base, long mask, int shift, long[] values) {
        // The JIT vectorizes the loop only if it reads and writes at the same index.
        System.arraycopy(source, startIndex, values, 0, count);
        for (int index = 0; index < count; index++) {
            values[index] = ((values[index] >>> shift) & mask) + base;
        }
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
