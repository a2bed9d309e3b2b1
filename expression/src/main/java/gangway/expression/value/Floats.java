package gangway.expression.value;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** Floating-point range checks: PostgreSQL reports overflow and underflow where IEEE 754 gives infinity and zero. */
public final class Floats {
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
}
