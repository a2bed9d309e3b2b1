package gangway.expression.kernel;

import gangway.columnar.DecimalVector;
import gangway.expression.value.Numerics;

/** Gives the two operands of each row the greater of their scales, in 64-bit arithmetic. Not thread-safe. */
final class ScaleAligner {
    private final Buffers firstBuffers = new Buffers();
    private final Buffers secondBuffers = new Buffers();

    /** Writes the common scales to {@code scales}, and returns false if an aligned value might exceed a long. */
    boolean alignRows(DecimalVector first, DecimalVector second, int rowCount, byte[] scales) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            scales[rowIndex] = (byte) Math.max(first.scales()[rowIndex], second.scales()[rowIndex]);
        }
        return first.fitsInLongs(rowCount)
                && second.fitsInLongs(rowCount)
                && extendScales(first, scales, rowCount, getFirstValues(rowCount))
                && extendScales(second, scales, rowCount, getSecondValues(rowCount));
    }

    long[] getFirstValues(int rowCount) {
        return firstBuffers.getLongs(rowCount);
    }

    long[] getSecondValues(int rowCount) {
        return secondBuffers.getLongs(rowCount);
    }

    private static boolean extendScales(DecimalVector source, byte[] newScales, int rowCount, long[] results) {
        long[] values = source.lows();
        byte[] scales = source.scales();
        long overflowBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int exponent = newScales[rowIndex] - scales[rowIndex];
            long factor = Numerics.getPowerOfTen(exponent & 15);
            long product = values[rowIndex] * factor;
            overflowBits |= (exponent >> 4) | (Math.multiplyHigh(values[rowIndex], factor) ^ (product >> 63));
            results[rowIndex] = product;
        }
        return overflowBits == 0;
    }
}
