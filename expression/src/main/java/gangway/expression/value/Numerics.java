package gangway.expression.value;

import gangway.columnar.DataType;
import gangway.columnar.Decimal;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Arithmetic on {@code numeric} values with PostgreSQL's result scales. No result has a negative scale. */
public final class Numerics {
    /** The greatest exponent for which a power of ten fits in a long. */
    public static final int MAX_LONG_EXPONENT = 18;

    static final int MIN_SIGNIFICANT_DIGITS = 16;
    static final int MAX_RESULT_SCALE = 1000;
    static final int MAX_INTEGER_DIGITS = 131_072;
    private static final int MAX_SCALE = 16_383;
    /** PostgreSQL stores base-10000 digits, and its scale rules depend on that. */
    public static final int DIGITS_PER_GROUP = 4;

    public static final int GROUP_BIT_COUNT = 14;

    private static final long[] POWERS_OF_TEN = new long[MAX_LONG_EXPONENT + 1];

    static {
        POWERS_OF_TEN[0] = 1;
        for (int exponent = 1; exponent <= MAX_LONG_EXPONENT; exponent++) {
            POWERS_OF_TEN[exponent] = POWERS_OF_TEN[exponent - 1] * 10;
        }
    }

    private Numerics() {}

    public static long getPowerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    /** Returns the greatest unscaled value of a fixed-scale {@code type} that fits in a long. */
    public static long getMaxUnscaledValue(DataType type) {
        return type.precision() == DataType.UNSPECIFIED || type.precision() > MAX_LONG_EXPONENT
                ? Long.MAX_VALUE
                : getPowerOfTen(type.precision()) - 1;
    }

    /** Returns the quotient with at least 16 significant digits, and no fewer fractional digits than an operand. */
    public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        checkDivisor(divisor);
        return dividend.divide(
                divisor,
                getQuotientScale(
                        getLeadingRank(dividend),
                        getLeadingRank(divisor),
                        Math.max(Math.max(dividend.scale(), divisor.scale()), 0)),
                RoundingMode.HALF_UP);
    }

    /** Like the other overload, in place. Returns false if {@code divisor} is zero or the quotient exceeds a {@link Decimal}. */
    public static boolean divide(Decimal dividend, Decimal divisor) {
        if (divisor.getSign() == 0) {
            return false;
        }
        int scale = getQuotientScale(
                getLeadingRank(dividend), getLeadingRank(divisor), Math.max(dividend.getScale(), divisor.getScale()));
        return dividend.divide(divisor, scale, RoundingMode.HALF_UP);
    }

    /** Returns the scale of a quotient from the {@link #getLeadingRank} of each operand. */
    public static int getQuotientScale(int dividendRank, int divisorRank, int minScale) {
        return (int) Math.min(Math.max(getSignificantScale(dividendRank, divisorRank), minScale), MAX_RESULT_SCALE);
    }

    /** Like {@link #getQuotientScale} without its bounds, so the result may be negative. */
    public static long getSignificantScale(long dividendRank, long divisorRank) {
        // The weight is one less than the difference of the weights unless the dividend's leading group is greater.
        long weight = (dividendRank - divisorRank - 1) >> GROUP_BIT_COUNT;
        return MIN_SIGNIFICANT_DIGITS - weight * DIGITS_PER_GROUP;
    }

    /** Returns the weight of a value, followed by the bits of its leading base-10000 digit. {@code magnitude} is unscaled and not negative. */
    public static int getLeadingRank(long magnitude, int scale) {
        int weight = getWeight(countDigits(magnitude), scale);
        return (weight << GROUP_BIT_COUNT) + dropDigits(magnitude, scale + DIGITS_PER_GROUP * weight);
    }

    public static BigDecimal divideToInteger(BigDecimal dividend, BigDecimal divisor) {
        checkDivisor(divisor);
        return dividend.divide(divisor, 0, RoundingMode.DOWN);
    }

    public static BigDecimal computeRemainder(BigDecimal dividend, BigDecimal divisor) {
        return dividend.subtract(divideToInteger(dividend, divisor).multiply(divisor));
    }

    /** Returns the variance of {@code count} values, or null if there are too few. */
    public static @Nullable BigDecimal computeVariance(
            long count, BigDecimal sum, BigDecimal sumOfSquares, boolean isSample) {
        if (count <= (isSample ? 1 : 0)) {
            return null;
        }
        BigDecimal size = BigDecimal.valueOf(count);
        BigDecimal numerator = size.multiply(sumOfSquares).subtract(sum.multiply(sum));
        return numerator.signum() <= 0
                ? BigDecimal.ZERO
                : divide(numerator, size.multiply(BigDecimal.valueOf(isSample ? count - 1 : count)));
    }

    /** Returns the standard deviation of {@code count} values, or null if there are too few. */
    public static @Nullable BigDecimal computeStandardDeviation(
            long count, BigDecimal sum, BigDecimal sumOfSquares, boolean isSample) {
        BigDecimal variance = computeVariance(count, sum, sumOfSquares, isSample);
        return variance == null ? null : computeSquareRoot(variance, variance.scale());
    }

    /** Rounds to {@code scale} fractional digits, or to a power of ten if {@code scale} is negative. */
    public static BigDecimal roundToScale(BigDecimal value, long scale, RoundingMode mode) {
        return normalize(value.setScale(Math.clamp(scale, -MAX_INTEGER_DIGITS - 1, MAX_SCALE), mode));
    }

    /** Rounds {@code value} to the scale of {@code type}, and throws 22003 if it exceeds the precision. */
    public static BigDecimal applyModifiers(BigDecimal value, DataType type) {
        if (!type.hasFixedScale()) {
            return value;
        }
        BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
        if (type.precision() != DataType.UNSPECIFIED && rounded.precision() > type.precision()) {
            int integerDigits = type.precision() - type.scale();
            throw new SqlException(new SqlError(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
                    .withDetail("A field with precision %s, scale %s must round to an absolute value less than %s."
                            .formatted(
                                    type.precision(), type.scale(), integerDigits == 0 ? "1" : "10^" + integerDigits)));
        }
        return rounded;
    }

    /** Returns {@code value} with a non-negative scale, and throws 22003 if it exceeds the limits of the type. */
    public static BigDecimal normalize(BigDecimal value) {
        if (value.scale() > MAX_SCALE
                || (value.signum() != 0 && (long) value.precision() - value.scale() > MAX_INTEGER_DIGITS)) {
            throw ValueErrors.createNumericOverflow();
        }
        return value.scale() < 0 ? value.setScale(0) : value;
    }

    /** Returns the exponent of the leading base-10000 digit. */
    public static int getWeight(BigDecimal value) {
        return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, DIGITS_PER_GROUP);
    }

    private static int getWeight(int digitCount, int scale) {
        return digitCount == 0 ? 0 : (digitCount - scale - 1) >> 2; // Divides by DIGITS_PER_GROUP, rounding down.
    }

    private static int countDigits(long magnitude) {
        int exponent = Decimal.estimateExponent(Long.SIZE - Long.numberOfLeadingZeros(magnitude));
        return exponent + (int) ((POWERS_OF_TEN[exponent] - 1 - magnitude) >>> 63);
    }

    static BigDecimal computeSquareRoot(BigDecimal value, int scale) {
        BigInteger root = value.movePointRight(2 * (scale + 1)).toBigInteger().sqrt();
        return new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP);
    }

    public static int getLeadingRank(Decimal value) {
        if (value.fitsInLong() && value.getLow() != Long.MIN_VALUE) {
            return getLeadingRank(Math.abs(value.getLow()), value.getScale());
        }
        int weight = getWeight(value.countDigits(), value.getScale());
        Decimal magnitude = new Decimal().setValue(value.getHigh(), value.getLow(), 0);
        magnitude.removeSign();
        return (weight << GROUP_BIT_COUNT) + magnitude.dropDigits(value.getScale() + DIGITS_PER_GROUP * weight);
    }

    private static int getLeadingRank(BigDecimal value) {
        int weight = getWeight(value);
        return (weight << GROUP_BIT_COUNT)
                + Math.abs(value.scaleByPowerOfTen(-DIGITS_PER_GROUP * weight).intValue());
    }

    /** A negative {@code digitCount} appends zeros. It exceeds 18 only if {@code digits} is zero. */
    private static int dropDigits(long digits, int digitCount) {
        return (int) (digits
                * POWERS_OF_TEN[Math.max(-digitCount, 0)]
                / POWERS_OF_TEN[Math.min(Math.max(digitCount, 0), MAX_LONG_EXPONENT)]);
    }

    private static void checkDivisor(BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw ValueErrors.createDivisionByZero();
        }
    }
}
