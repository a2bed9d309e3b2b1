package gangway.expression.value;

import gangway.columnar.Decimal;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.columnar.VectorBuilder;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** Floating-point range checks: PostgreSQL reports overflow and underflow where IEEE 754 gives infinity and zero. */
public final class Floats {
    /** The greatest power of ten that a double holds exactly. */
    private static final int MAX_EXACT_EXPONENT = 22;

    private static final int SIGNIFICAND_BIT_COUNT = 53;

    private Floats() {}

    /** Returns {@code result}, or throws 22003 if it is infinite or zero although the operands do not allow that. */
    public static double checkResult(double result, boolean allowsInfinity, boolean allowsZero) {
        if (Double.isInfinite(result) && !allowsInfinity) {
            throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
        }
        if (result == 0 && !allowsZero) {
            throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow");
        }
        return result;
    }

    public static double roundToKind(double value, TypeKind kind) {
        return kind == TypeKind.REAL ? (double) (float) value : value;
    }

    /** Converts with the 6 or 15 significant digits that a float of {@code kind} guarantees. */
    public static BigDecimal convertToNumeric(double value, TypeKind kind) {
        if (!Double.isFinite(value)) {
            throw SqlException.createUnsupported("numeric " + value);
        }
        MathContext digits = new MathContext(kind == TypeKind.REAL ? 6 : 15, RoundingMode.HALF_EVEN);
        return Numerics.normalize(new BigDecimal(value, digits).stripTrailingZeros());
    }

    /** Appends the result of {@link #convertToNumeric} for a double, without allocation if it has a usual magnitude. */
    public static void appendAsNumeric(double value, VectorBuilder target) {
        double magnitude = Math.abs(value);
        if (!(magnitude >= 1e-6 && magnitude < 1e14)) {
            target.appendValue(value == 0 ? BigDecimal.ZERO : convertToNumeric(value, TypeKind.DOUBLE));
            return;
        }
        int scale = 14 - Decimal.estimateExponent(Math.getExponent(magnitude));
        scale -= magnitude * Decimal.estimatePower(scale) >= 1e15 ? 1 : 0;
        double scaled = value * Decimal.estimatePower(scale);
        double rounded = Math.rint(scaled);
        if (Math.abs(scaled - rounded) == 0.5) {
            // The rounding error of the product tells on which side of the tie the exact value lies.
            rounded = Math.rint(scaled + Math.signum(Math.fma(value, Decimal.estimatePower(scale), -scaled)) / 4);
        }
        long digits = (long) rounded;
        while (scale > 0 && digits % 10 == 0) {
            digits /= 10;
            scale--;
        }
        target.appendDecimal(digits >> 63, digits, scale);
    }

    /** Returns the double that is nearest to {@code value}, whose sign is removed. */
    public static double convertFromDecimal(Decimal value) {
        int sign = value.getSign();
        value.removeSign();
        if (value.getScale() <= MAX_EXACT_EXPONENT && value.getHigh() >> (2 * SIGNIFICAND_BIT_COUNT - Long.SIZE) == 0) {
            // The unscaled value is exactly upper + lower.
            double upper = 0x1p53
                    * (double) ((value.getHigh() << (Long.SIZE - SIGNIFICAND_BIT_COUNT))
                            | (value.getLow() >>> SIGNIFICAND_BIT_COUNT));
            double lower = (double) (value.getLow() & ((1L << SIGNIFICAND_BIT_COUNT) - 1));
            double power = Decimal.estimatePower(value.getScale());
            double sum = upper + lower;
            double quotient = sum / power;
            if (upper == 0) {
                return sign * quotient;
            }
            double correction = (Math.fma(-quotient, power, sum) + (upper - sum + lower)) / power;
            if (quotient + correction * (1 + 1e-9) == quotient + correction * (1 - 1e-9)) {
                return sign * (quotient + correction);
            }
        }
        return sign * value.toBigDecimal().doubleValue();
    }
}
