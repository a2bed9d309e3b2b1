package gangway.expression.value;

import ch.obermuhlner.math.big.BigDecimalMath;
import com.google.common.math.DoubleMath;
import com.google.common.math.LongMath;
import gangway.columnar.Decimal;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/**
 * A root, power or logarithm in double-double arithmetic, which has about 31 digits. That nearly always decides how to round the
 * 16 to 20 digits of a numeric result, and is a hundred times as fast as a series in {@code BigDecimal}.
 *
 * @param maxError a bound on the absolute error; infinite or NaN if the operands are out of range
 */
record PowerEstimate(DD value, double maxError) {
    /** Exceeds the relative error of each function here by two orders of magnitude. */
    private static final double RELATIVE_ERROR = 1e-26;

    private static final int MAX_SCALE = 40;
    private static final double MAX_EXPONENT = 64;
    private static final DD LN_2 = DD.from(BigDecimalMath.log(BigDecimal.TWO, new MathContext(MAX_SCALE)));

    /** {@link #FRACTIONAL_POWERS} has 2^(i / STEP_COUNT), which leaves a series whose argument is below 0.0007. */
    private static final int STEP_COUNT = 512;

    /** The later terms of the series are below 10^-14, so doubles suffice for them. */
    private static final int PRECISE_TERM_COUNT = 4;

    private static final DD[] FRACTIONAL_POWERS = new DD[STEP_COUNT];
    private static final DD[] INVERSE_FACTORIALS = new DD[9];
    private static final DD[] POWERS_OF_TEN = new DD[MAX_SCALE + 1];
    private static final DD[] INVERSE_POWERS_OF_TEN = new DD[MAX_SCALE + 1];
    private static final PowerEstimate UNKNOWN = new PowerEstimate(DD.ONE, Double.POSITIVE_INFINITY);

    static {
        MathContext context = new MathContext(MAX_SCALE);
        BigDecimal step = BigDecimalMath.root(BigDecimal.TWO, BigDecimal.valueOf(STEP_COUNT), context);
        Arrays.setAll(FRACTIONAL_POWERS, index -> DD.from(step.pow(index, context)));
        Arrays.setAll(
                INVERSE_FACTORIALS, index -> DD.of(LongMath.factorial(index)).reciprocal());
        Arrays.setAll(POWERS_OF_TEN, exponent -> DD.from(BigDecimal.TEN.pow(exponent)));
        Arrays.setAll(INVERSE_POWERS_OF_TEN, exponent -> DD.from(BigDecimal.ONE.movePointLeft(exponent)));
    }

    static PowerEstimate of(BigDecimal number) {
        if (number.precision() > MAX_SCALE || number.scale() > MAX_SCALE) {
            return UNKNOWN;
        }
        Decimal decimal = new Decimal();
        DD value = decimal.setValue(number)
                ? convertUnscaled(decimal).multiply(INVERSE_POWERS_OF_TEN[number.scale()])
                : DD.from(number);
        return new PowerEstimate(value, Math.abs(value.hi()) * RELATIVE_ERROR);
    }

    /** Takes the low word as signed, so that the two terms of a small negative value do not cancel. */
    private static DD convertUnscaled(Decimal decimal) {
        DD low = DD.of(decimal.getLow());
        return decimal.fitsInLong()
                ? low
                : DD.of(decimal.getHigh() - (decimal.getLow() >> 63))
                        .scalb(Long.SIZE)
                        .add(low);
    }

    PowerEstimate multiply(PowerEstimate factor) {
        DD product = value.multiply(factor.value);
        return new PowerEstimate(
                product, maxError * Math.abs(factor.value.hi()) + factor.maxError * (Math.abs(value.hi()) + maxError));
    }

    PowerEstimate computeReciprocal() {
        double minMagnitude = Math.max(Math.abs(value.hi()) - maxError, 0);
        return new PowerEstimate(value.reciprocal(), maxError / minMagnitude / minMagnitude);
    }

    PowerEstimate computeSquareRoot() {
        DD root = value.sqrt();
        return new PowerEstimate(root, maxError / root.hi());
    }

    PowerEstimate computeExponential() {
        if (!(Math.abs(value.hi()) < MAX_EXPONENT && maxError < 1)) {
            return UNKNOWN;
        }
        int stepCount = (int) Math.rint(value.hi() * STEP_COUNT / LN_2.hi());
        DD remainder = value.subtract(LN_2.multiply((double) stepCount / STEP_COUNT));
        double tail = 0;
        for (int index = INVERSE_FACTORIALS.length - 1; index >= PRECISE_TERM_COUNT; index--) {
            tail = tail * remainder.hi() + INVERSE_FACTORIALS[index].hi();
        }
        DD sum = DD.of(tail);
        for (int index = PRECISE_TERM_COUNT - 1; index >= 0; index--) {
            sum = sum.multiply(remainder).add(INVERSE_FACTORIALS[index]);
        }
        DD result = sum.multiply(FRACTIONAL_POWERS[Math.floorMod(stepCount, STEP_COUNT)])
                .scalb(Math.floorDiv(stepCount, STEP_COUNT));
        return new PowerEstimate(result, result.hi() * (2 * maxError + RELATIVE_ERROR));
    }

    /** Refines the logarithm of a double by one step of Newton's method. */
    PowerEstimate computeLogarithm() {
        double guess = Math.log(value.hi());
        PowerEstimate ratio = multiply(new PowerEstimate(DD.of(-guess), 0).computeExponential());
        return new PowerEstimate(ratio.value.subtract(1).add(guess), ratio.maxError);
    }

    /** Returns the exact result rounded to {@code scale}, or null if the error leaves that open. */
    @Nullable
    BigDecimal roundIfCertain(int scale) {
        if (scale > MAX_SCALE) {
            return null;
        }
        DD shifted = value.multiply(POWERS_OF_TEN[scale]).add(0.5);
        DD rounded = shifted.floor();
        double distanceToTie = 0.5 - Math.abs(shifted.subtract(rounded).hi() - 0.5);
        if (!(distanceToTie > maxError * POWERS_OF_TEN[scale].hi())) {
            return null;
        }
        return Math.abs(rounded.hi()) < 0x1p62
                ? BigDecimal.valueOf(rounded.longValue(), scale)
                : new BigDecimal(
                        DoubleMath.roundToBigInteger(rounded.hi(), RoundingMode.UNNECESSARY)
                                .add(DoubleMath.roundToBigInteger(rounded.lo(), RoundingMode.UNNECESSARY)),
                        scale);
    }
}
