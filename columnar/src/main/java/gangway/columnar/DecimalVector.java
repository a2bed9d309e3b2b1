package gangway.columnar;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numerics as 128-bit unscaled values in two's complement, each with its own scale. Every non-null row is within the limits
 * of {@link Decimal}, and has the scale of its type if that is fixed. The scale of a NULL row is within the limits too.
 */
public record DecimalVector(long[] highs, long[] lows, byte[] scales, boolean @Nullable [] nulls) implements Vector {
    public static final DecimalVector EMPTY = allocate(0);

    /** Returns this vector if it has room for {@code rowCount} rows, and otherwise a new one without its values. */
    public DecimalVector ensureCapacity(int rowCount) {
        return lows.length >= rowCount ? this : allocate(Buffers.roundCapacity(rowCount));
    }

    private static DecimalVector allocate(int capacity) {
        return new DecimalVector(new long[capacity], new long[capacity], new byte[capacity], null);
    }

    @Override
    public DecimalVector withNulls(boolean @Nullable [] nulls) {
        return new DecimalVector(highs, lows, scales, nulls);
    }

    /** Returns whether the unscaled value of every non-null row is its element of {@link #lows}. */
    public boolean fitsInLongs(int rowCount) {
        long excessBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            excessBits |= highs[rowIndex] ^ (lows[rowIndex] >> 63);
        }
        for (int rowIndex = 0; excessBits != 0 && rowIndex < rowCount; rowIndex++) {
            if (highs[rowIndex] != lows[rowIndex] >> 63 && !isNull(rowIndex)) {
                return false;
            }
        }
        return true;
    }

    /** Views unscaled longs as a {@link DecimalVector}, in reused buffers. Not thread-safe. */
    public static final class Widener {
        private long[] highs = {};
        private byte[] scales = {};

        /** {@code scale} is at most {@link Decimal#MAX_SCALE}. The result is valid until the next call. */
        public DecimalVector widenLongs(LongVector longs, int scale, int rowCount) {
            highs = Buffers.ensureCapacity(highs, rowCount);
            scales = Buffers.ensureCapacity(scales, rowCount);
            extendSigns(longs.values(), rowCount, highs);
            Arrays.fill(scales, 0, rowCount, (byte) scale);
            return new DecimalVector(highs, longs.values(), scales, longs.nulls());
        }
    }

    /** Writes the high words of values that fit in their low words. */
    public static void extendSigns(long[] lows, int rowCount, long[] highs) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            highs[rowIndex] = lows[rowIndex] >> 63;
        }
    }

    /** Copies the values, but not the null flags, as {@link Arrays#copyOfRange} does. */
    public DecimalVector copyOfRange(int startIndex, int endIndex) {
        return new DecimalVector(
                Arrays.copyOfRange(highs, startIndex, endIndex),
                Arrays.copyOfRange(lows, startIndex, endIndex),
                Arrays.copyOfRange(scales, startIndex, endIndex),
                null);
    }

    void copyRange(int startIndex, int count, DecimalVector target, int targetIndex) {
        System.arraycopy(highs, startIndex, target.highs, targetIndex, count);
        System.arraycopy(lows, startIndex, target.lows, targetIndex, count);
        System.arraycopy(scales, startIndex, target.scales, targetIndex, count);
    }

    void gatherRows(int[] selection, int offset, int count, DecimalVector target, int targetIndex) {
        Gatherer.gatherLongs(highs, selection, offset, count, target.highs, targetIndex);
        Gatherer.gatherLongs(lows, selection, offset, count, target.lows, targetIndex);
        Gatherer.gatherBytes(scales, selection, offset, count, target.scales, targetIndex);
    }
}
