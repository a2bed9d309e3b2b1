package gangway.engine.accumulator;

import gangway.columnar.Decimal;
import gangway.expression.value.Numerics;
import java.math.RoundingMode;

/** Computes the results of {@link Numerics#computeVariance} and its square root in 128 bits. Not thread-safe. */
final class ExactVariance {
    /** The square of a greater root may exceed 126 bits. */
    private static final double MAX_ROOT = 0x1p62;

    private final Decimal operand = new Decimal();
    private final Decimal square = new Decimal();

    /**
     * Turns {@code squares}, the sum of the squares of {@code count} values, into their variance. It divides by
     * {@code count} times {@code divisor}. Returns false if 128 bits do not suffice.
     */
    boolean computeVariance(long count, long divisor, Decimal sum, Decimal squares) {
        if (!squares.multiply(operand.setValue(0, count, 0))
                || !square.setValue(sum.getHigh(), sum.getLow(), sum.getScale()).multiply(sum)
                || !squares.subtract(square)) {
            return false;
        }
        if (squares.getSign() <= 0) {
            squares.setValue(0, 0, 0);
            return true;
        }
        return operand.multiply(square.setValue(0, divisor, 0)) && Numerics.divide(squares, operand);
    }

    /** Replaces {@code value} by its square root at the same scale. Returns false if 128 bits do not suffice. */
    boolean computeSquareRoot(Decimal value) {
        int scale = value.getScale();
        if (2 * scale > Decimal.MAX_SCALE || !value.roundToScale(2 * scale, RoundingMode.DOWN)) {
            return false;
        }
        double estimate = Math.sqrt(value.estimateUnscaled());
        if (estimate > MAX_ROOT) {
            return false;
        }
        long root = (long) estimate;
        root += root == 0 ? 0 : Math.round(subtractProduct(value, root, root).estimateUnscaled() / (2 * estimate));
        // An integer rounds to root if it lies above (root - 1) * root, and not above root * (root + 1).
        while (subtractProduct(value, root, root + 1).getSign() > 0) {
            root++;
        }
        while (root > 0 && subtractProduct(value, root - 1, root).getSign() <= 0) {
            root--;
        }
        value.setValue(0, root, scale);
        return true;
    }

    private Decimal subtractProduct(Decimal value, long left, long right) {
        long low = left * right;
        return square.setValue(
                value.getHigh() - Math.multiplyHigh(left, right) - Decimal.getBorrow(value.getLow(), low),
                value.getLow() - low,
                0);
    }
}
