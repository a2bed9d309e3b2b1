package gangway.storage;

import gangway.columnar.Values;

/** Maps doubles to longs of the same order, reversibly: the key of -0.0 is one below that of 0.0, and NaN's is last. */
final class FloatKeys {
    private FloatKeys() {}

    static long toKey(double value) {
        return Values.invertNegativeBits(Double.doubleToLongBits(value));
    }

    static double toDouble(long key) {
        return Double.longBitsToDouble(Values.invertNegativeBits(key));
    }
}
