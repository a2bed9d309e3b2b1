package gangway.expression.value;

import ch.obermuhlner.math.big.BigDecimalMath;
import com.google.common.math.IntMath;
import gangway.expression.Checkpoints;
import java.math.BigDecimal;
import java.math.MathContext;

/** Powers and logarithms of any precision. Unlike the libraries' versions, which can take seconds, these pass checkpoints. */
final class DecimalSeries {
    private static final int GUARD_DIGITS = 12;
    /** The correct fractional digits of a logarithm that was computed with doubles. */
    private static final int ESTIMATE_DIGITS = 9;

    private DecimalSeries() {}

    static BigDecimal computeIntegerPower(BigDecimal base, long exponent, MathContext context) {
        long bits = Math.abs(exponent);
        MathContext workingContext =
                new MathContext(context.getPrecision() + Long.toString(bits).length() + 1);
        BigDecimal result = BigDecimal.ONE;
        for (long mask = Long.highestOneBit(bits); mask != 0; mask >>>= 1) {
            result = multiplyAfterCheckpoint(result, result, workingContext);
            if ((bits & mask) != 0) {
                result = multiplyAfterCheckpoint(result, base, workingContext);
            }
        }
        return (exponent < 0 ? BigDecimal.ONE.divide(result, workingContext) : result).round(context);
    }

    /** Halves {@code value} until its Taylor series is short, and squares the sum as often. */
    static BigDecimal computeExponential(BigDecimal value, MathContext context) {
        int halvingCount =
                Math.max(0, 2 * (int) Math.sqrt(context.getPrecision()) + Math.getExponent(value.doubleValue()));
        // Each squaring doubles the relative error.
        int digitCount = context.getPrecision() + halvingCount / 3 + GUARD_DIGITS;
        MathContext workingContext = new MathContext(digitCount);
        BigDecimal argument = value.divide(BigDecimal.TWO.pow(halvingCount), workingContext);
        BigDecimal sum = BigDecimal.ONE;
        BigDecimal term = argument;
        for (int index = 2; term.signum() != 0 && BigDecimalMath.exponent(term) > -digitCount; index++) {
            sum = sum.add(term, workingContext);
            term = multiplyAfterCheckpoint(term, argument, workingContext)
                    .divide(BigDecimal.valueOf(index), workingContext);
        }
        for (int index = 0; index < halvingCount; index++) {
            sum = multiplyAfterCheckpoint(sum, sum, workingContext);
        }
        return sum.round(context);
    }

    /** Refines {@code estimate} to the natural logarithm of {@code value}. Each step of Halley's method triples the digits. */
    static BigDecimal computeLogarithm(BigDecimal value, double estimate, MathContext context) {
        BigDecimal distance = value.subtract(BigDecimal.ONE);
        if (distance.signum() == 0) {
            return BigDecimal.ZERO;
        }
        // The error is absolute, so a result near 0 needs its leading zeros too.
        int requiredDigitCount = context.getPrecision() + Math.max(0, -BigDecimalMath.exponent(distance)) + 3;
        BigDecimal result = BigDecimal.valueOf(estimate);
        for (int digitCount = ESTIMATE_DIGITS; digitCount < requiredDigitCount; ) {
            digitCount = Math.min(3 * digitCount, requiredDigitCount);
            MathContext workingContext = new MathContext(digitCount + 3);
            BigDecimal rounded = value.round(workingContext);
            BigDecimal power = computeExponential(result, workingContext);
            result = result.add(
                    rounded.subtract(power).multiply(BigDecimal.TWO).divide(rounded.add(power), workingContext));
        }
        return result.round(context);
    }

    private static BigDecimal multiplyAfterCheckpoint(BigDecimal left, BigDecimal right, MathContext context) {
        Checkpoints.passIfDue(IntMath.saturatedMultiply(context.getPrecision(), context.getPrecision()));
        return left.multiply(right, context);
    }
}
