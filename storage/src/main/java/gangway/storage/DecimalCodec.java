package gangway.storage;

import com.google.common.math.LongMath;
import gangway.columnar.DecimalVector;
import gangway.columnar.LongVector;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Converts between numerics that each have their own scale and integers at one common scale, which sort as they do. */
final class DecimalCodec {
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(19).toArray();

    private DecimalCodec() {}

    /** Returns the scale of each row. A NULL row gets the greatest one, so that it does not widen a block. */
    static long[] getScales(DecimalVector decimals, int rowCount) {
        int commonScale = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            commonScale = Math.max(commonScale, decimals.isNull(rowIndex) ? 0 : decimals.scales()[rowIndex]);
        }
        long[] scales = new long[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            scales[rowIndex] = decimals.isNull(rowIndex) ? commonScale : decimals.scales()[rowIndex];
        }
        return scales;
    }

    /** Returns the unscaled values at {@code commonScale}, or null if one exceeds 64 bits. */
    static @Nullable LongVector encodeValues(DecimalVector decimals, int rowCount, int commonScale) {
        if (commonScale >= POWERS_OF_TEN.length || !decimals.fitsInLongs(rowCount)) {
            return null;
        }
        long[] values = new long[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!decimals.isNull(rowIndex)) {
                long value = LongMath.saturatedMultiply(
                        decimals.lows()[rowIndex], POWERS_OF_TEN[commonScale - decimals.scales()[rowIndex]]);
                if (value == Long.MAX_VALUE || value == Long.MIN_VALUE) {
                    return null;
                }
                values[rowIndex] = value;
            }
        }
        return new LongVector(values, decimals.nulls());
    }

    static void decodeValues(long[] values, long[] scales, int count, int commonScale, DecimalVector target) {
        for (int index = 0; index < count; index++) {
            int scale = (int) scales[index];
            long unscaled = values[index] / POWERS_OF_TEN[commonScale - scale];
            target.highs()[index] = unscaled >> 63;
            target.lows()[index] = unscaled;
            target.scales()[index] = (byte) scale;
        }
    }
}
