package gangway.expression.value;

import ch.obermuhlner.math.big.BigDecimalMath;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.Function;

/**
 * Roots, powers and logarithms of numerics. As in PostgreSQL, the scale of a result gives about 16 significant digits
 * according to an estimate of its magnitude, and is at least the scale of each operand.
 */
public final class NumericPowers {
    private static final int GUARD_DIGITS = 10;
    private static final int MAX_DIRECT_POWER_DIGITS = 36;
    private static final double LN_10 = Math.log(10);
    private static final double MAX_EXPONENT = 6000;
    private static final int ESTIMATED_LOGARITHM_DIGITS = 8;
    private static final double MAX_MAGNITUDE_ERROR = 1e-4;
    private static final BigDecimal ONE_TENTH = new BigDecimal("0.1");

    private static final PowerEstimate INVERSE_LN_10 =
            PowerEstimate.of(BigDecimal.TEN).computeLogarithm().computeReciprocal();

    private NumericPowers() {}

    public static BigDecimal computeSquareRoot(BigDecimal value) {
        checkSquareRootArgument(value.signum());
        int scale = chooseScale(Numerics.getWeight(value) * 2 + 1, value);
        BigDecimal root = PowerEstimate.of(value).computeSquareRoot().roundIfCertain(scale);
        return root != null ? root : Numerics.computeSquareRoot(value, scale);
    }

    public static BigDecimal computeExponential(BigDecimal value) {
        double exponent = value.doubleValue();
        if (exponent >= MAX_EXPONENT) {
            throw ValueErrors.createNumericOverflow();
        }
        return computeRounded(
                exponent / LN_10,
                PowerEstimate.of(value).computeExponential(),
                context -> DecimalSeries.computeExponential(value, context),
                value);
    }

    public static BigDecimal computeNaturalLogarithm(BigDecimal value) {
        checkLogarithmArgument(value.signum());
        return computeRounded(
                estimateLogarithmMagnitude(value),
                PowerEstimate.of(value).computeLogarithm(),
                context -> refineLogarithm(value, context),
                value);
    }

    public static BigDecimal computeLogarithm(BigDecimal base, BigDecimal value) {
        checkLogarithmArgument(base.signum());
        checkLogarithmArgument(value.signum());
        if (base.compareTo(BigDecimal.ONE) == 0) {
            throw ValueErrors.createDivisionByZero();
        }
        return computeRounded(
                estimateLogarithmMagnitude(value) - estimateLogarithmMagnitude(base),
                PowerEstimate.of(value)
                        .computeLogarithm()
                        .multiply(
                                base.compareTo(BigDecimal.TEN) == 0
                                        ? INVERSE_LN_10
                                        : PowerEstimate.of(base)
                                                .computeLogarithm()
                                                .computeReciprocal()),
                context -> refineLogarithm(value, context).divide(refineLogarithm(base, context), context),
                base,
                value);
    }

    public static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
        boolean isIntegral = exponent.stripTrailingZeros().scale() <= 0;
        checkPowerArguments(base.signum(), exponent.signum(), isIntegral);
        if (base.signum() == 0) {
            return BigDecimal.valueOf(exponent.signum() == 0 ? 1 : 0)
                    .setScale(isIntegral ? chooseScale(0, base, exponent) : Numerics.MIN_SIGNIFICANT_DIGITS);
        }
        // Beyond the range of a double, only a base near 1 has a result, and its logarithm is its distance from 1.
        double magnitude = Double.isInfinite(exponent.doubleValue())
                ? exponent.multiply(base.abs().subtract(BigDecimal.ONE)).doubleValue() / LN_10
                : exponent.doubleValue() * estimateLog10(base.abs());
        // As in PostgreSQL, any other exponent has the range of exp.
        boolean isInt32 = isIntegral
                && exponent.doubleValue() >= Integer.MIN_VALUE
                && exponent.doubleValue() <= Integer.MAX_VALUE;
        if (!(magnitude <= (isInt32 ? Numerics.MAX_INTEGER_DIGITS : MAX_EXPONENT / LN_10))) {
            throw ValueErrors.createNumericOverflow();
        }
        if (isIntegral
                && exponent.signum() >= 0
                && exponent.doubleValue() * Math.max(base.precision(), base.scale()) <= MAX_DIRECT_POWER_DIGITS) {
            return base.pow(exponent.intValue())
                    .setScale(chooseScale((int) magnitude, base, exponent), RoundingMode.HALF_UP);
        }
        BigDecimal result = computeRounded(
                isInt32 || Double.isInfinite(exponent.doubleValue())
                        ? magnitude
                        : roundPowerMagnitude(magnitude, base.abs(), exponent),
                PowerEstimate.of(base.abs())
                        .computeLogarithm()
                        .multiply(PowerEstimate.of(exponent))
                        .computeExponential(),
                context -> isInt32
                        ? DecimalSeries.computeIntegerPower(base.abs(), exponent.longValue(), context)
                        : DecimalSeries.computeExponential(
                                exponent.multiply(refineLogarithm(base.abs(), context), context), context),
                base,
                exponent);
        return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? result.negate() : result;
    }

    public static void checkSquareRootArgument(double value) {
        if (value < 0) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number");
        }
    }

    public static void checkLogarithmArgument(double value) {
        if (value <= 0) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
                    "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
        }
    }

    public static void checkPowerArguments(double base, double exponent, boolean isIntegralExponent) {
        if (base == 0 && exponent < 0) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, "zero raised to a negative power is undefined");
        }
        if (base < 0 && !isIntegralExponent) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
                    "a negative number raised to a non-integer power yields a complex result");
        }
    }

    /** PostgreSQL's {@code magnitude} comes from logarithms of about 8 digits. Their rounding decides the scale near a power of ten. */
    private static double roundPowerMagnitude(double magnitude, BigDecimal base, BigDecimal exponent) {
        if (!(Math.abs(magnitude - Math.rint(magnitude)) < MAX_MAGNITUDE_ERROR)) {
            return magnitude;
        }
        int scale = Math.max(ESTIMATED_LOGARITHM_DIGITS - estimateLogarithmMagnitude(base), 0);
        return BigDecimal.valueOf(estimateLog10(base) * LN_10)
                        .setScale(scale, RoundingMode.HALF_UP)
                        .multiply(exponent)
                        .setScale(scale, RoundingMode.HALF_UP)
                        .doubleValue()
                / LN_10;
    }

    private static BigDecimal refineLogarithm(BigDecimal value, MathContext context) {
        return DecimalSeries.computeLogarithm(value, estimateLog10(value) * LN_10, context);
    }

    /** {@code magnitude} estimates the decimal logarithm of the result. */
    private static BigDecimal computeRounded(
            double magnitude,
            PowerEstimate estimate,
            Function<MathContext, BigDecimal> computation,
            BigDecimal... operands) {
        if (magnitude + 1 < -Numerics.MAX_RESULT_SCALE) {
            return BigDecimal.ZERO.setScale(Numerics.MAX_RESULT_SCALE);
        }
        int scale = chooseScale((int) magnitude, operands);
        BigDecimal result = estimate.roundIfCertain(scale);
        if (result != null) {
            return result;
        }
        int digitCount = Math.max(scale + (int) magnitude, 0) + GUARD_DIGITS;
        // The last guard digits are inexact, and could hide a tie.
        BigDecimal approximation =
                computation.apply(new MathContext(digitCount)).round(new MathContext(digitCount - GUARD_DIGITS / 2));
        boolean isTie = approximation
                        .setScale(scale, RoundingMode.HALF_UP)
                        .compareTo(approximation.setScale(scale, RoundingMode.HALF_DOWN))
                != 0;
        return (isTie
                        ? computation
                                .apply(new MathContext(2 * digitCount + GUARD_DIGITS))
                                .round(new MathContext(2 * digitCount))
                        : approximation)
                .setScale(scale, RoundingMode.HALF_UP);
    }

    private static int chooseScale(int magnitude, BigDecimal... operands) {
        int scale = Numerics.MIN_SIGNIFICANT_DIGITS - magnitude;
        for (BigDecimal operand : operands) {
            scale = Math.max(scale, operand.scale());
        }
        return Math.clamp(scale, 0, Numerics.MAX_RESULT_SCALE);
    }

    private static int estimateLogarithmMagnitude(BigDecimal value) {
        BigDecimal distance = value.subtract(BigDecimal.ONE).abs();
        if (distance.compareTo(ONE_TENTH) <= 0) {
            return distance.signum() == 0 ? 0 : BigDecimalMath.exponent(distance);
        }
        return (int) Math.log10(Math.abs(estimateLog10(value) * LN_10));
    }

    private static double estimateLog10(BigDecimal value) {
        double distance = value.subtract(BigDecimal.ONE).doubleValue();
        return Math.abs(distance) < 0.1
                ? Math.log1p(distance) / LN_10
                : BigDecimalMath.exponent(value)
                        + Math.log10(BigDecimalMath.mantissa(value).doubleValue());
    }
}
