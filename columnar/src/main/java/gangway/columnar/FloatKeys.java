package gangway.columnar;

/** Maps doubles to longs of the same order, reversibly: the key of -0.0 is one below that of 0.0, and NaN's is last. */
public final class FloatKeys {
    private FloatKeys() {}

    public static long toKey(double value) {
        return invertNegative(Double.doubleToLongBits(value));
    }

    public static double toDouble(long key) {
        return Double.longBitsToDouble(invertNegative(key));
    }

    private static long invertNegative(long bits) {
        return bits ^ ((bits >> 63) >>> 1);
    }
}
