package gangway.expression.kernel;

import gangway.columnar.LongVector;
import gangway.columnar.simd.FlagLoops;
import org.jspecify.annotations.Nullable;

/** Reused arrays, one of each element type, that grow on demand because most tasks see only a few rows. */
public final class KernelBuffers {
    private long @Nullable [] longs;
    private double @Nullable [] doubles;
    private int @Nullable [] ints;
    private boolean @Nullable [] flags;

    /** Returns the array length to allocate for {@code rowCount} rows: the next power of two. */
    public static int getCapacity(int rowCount) {
        return rowCount <= 1 ? 1 : Integer.highestOneBit(rowCount - 1) << 1;
    }

    /** Returns whether two sets of flags are one array, which proves them equal without reading them. */
    @SuppressWarnings("ReferenceEquality")
    public static boolean isSameArray(boolean @Nullable [] left, boolean @Nullable [] right) {
        return left == right;
    }

    public long[] getLongs(int rowCount) {
        if (longs == null || longs.length < rowCount) {
            longs = new long[getCapacity(rowCount)];
        }
        return longs;
    }

    public double[] getDoubles(int rowCount) {
        if (doubles == null || doubles.length < rowCount) {
            doubles = new double[getCapacity(rowCount)];
        }
        return doubles;
    }

    public int[] getInts(int rowCount) {
        if (ints == null || ints.length < rowCount) {
            ints = new int[getCapacity(rowCount)];
        }
        return ints;
    }

    public boolean[] getFlags(int rowCount) {
        if (flags == null || flags.length < rowCount) {
            flags = new boolean[getCapacity(rowCount)];
        }
        return flags;
    }

    /** Returns the values of {@code vector} with {@code replacement} for NULL, in this object's array if there is any. */
    public long[] replaceNulls(LongVector vector, long replacement, int rowCount) {
        boolean[] nulls = vector.nulls();
        if (nulls == null) {
            return vector.values();
        }
        long[] values = getLongs(rowCount);
        FlagLoops.replaceFlagged(vector.values(), nulls, rowCount, replacement, values);
        return values;
    }

    /** Returns the union of two sets of flags: one of the arguments if possible, else this object's flag array. */
    @SuppressWarnings("ShortCircuitBoolean") // A branch would prevent vectorization.
    public boolean @Nullable [] mergeFlags(boolean @Nullable [] left, boolean @Nullable [] right, int rowCount) {
        if (left == null || isSameArray(left, right)) {
            return right;
        }
        if (right == null) {
            return left;
        }
        boolean[] merged = getFlags(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            merged[rowIndex] = left[rowIndex] | right[rowIndex];
        }
        return merged;
    }

    /** Returns the intersection of two sets of flags, in this object's flag array. */
    @SuppressWarnings("ShortCircuitBoolean") // A branch would prevent vectorization.
    boolean[] intersectFlags(boolean[] left, boolean[] right, int rowCount) {
        boolean[] common = getFlags(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            common[rowIndex] = left[rowIndex] & right[rowIndex];
        }
        return common;
    }
}
