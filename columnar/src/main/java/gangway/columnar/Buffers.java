package gangway.columnar;

/**
 * Sizes scratch arrays on demand, so that a task of a few rows allocates little. Each method returns its argument if
 * that holds {@code length} elements, and otherwise a new array without the old contents.
 */
public final class Buffers {
    private Buffers() {}

    public static boolean[] ensureCapacity(boolean[] buffer, int length) {
        return buffer.length >= length ? buffer : new boolean[roundCapacity(length)];
    }

    public static byte[] ensureCapacity(byte[] buffer, int length) {
        return buffer.length >= length ? buffer : new byte[roundCapacity(length)];
    }

    public static int[] ensureCapacity(int[] buffer, int length) {
        return buffer.length >= length ? buffer : new int[roundCapacity(length)];
    }

    public static long[] ensureCapacity(long[] buffer, int length) {
        return buffer.length >= length ? buffer : new long[roundCapacity(length)];
    }

    public static double[] ensureCapacity(double[] buffer, int length) {
        return buffer.length >= length ? buffer : new double[roundCapacity(length)];
    }

    static int roundCapacity(int length) {
        return Math.max(length, Integer.highestOneBit(length - 1) << 1);
    }
}
