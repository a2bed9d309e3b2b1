package gangway.engine.vector;

import gangway.columnar.Batch;

/**
 * Sizes the per-batch arrays of an operator. They have two sizes, so that a task of a few rows allocates little and a
 * large task reallocates once. Contents are not preserved.
 */
public final class Scratch {
    private static final int SMALL_LENGTH = 64;

    private Scratch() {}

    public static int[] ensureLength(int[] array, int length) {
        return array.length >= length ? array : new int[roundLength(length)];
    }

    public static long[] ensureLength(long[] array, int length) {
        return array.length >= length ? array : new long[roundLength(length)];
    }

    public static double[] ensureLength(double[] array, int length) {
        return array.length >= length ? array : new double[roundLength(length)];
    }

    public static boolean[] ensureLength(boolean[] array, int length) {
        return array.length >= length ? array : new boolean[roundLength(length)];
    }

    private static int roundLength(int length) {
        return length <= SMALL_LENGTH ? SMALL_LENGTH : Math.max(length, Batch.MAX_ROW_COUNT);
    }
}
