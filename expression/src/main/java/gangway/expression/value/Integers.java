package gangway.expression.value;

import gangway.columnar.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.function.LongBinaryOperator;

/** Range-checked arithmetic on smallint, integer and bigint, all held in longs. */
public final class Integers {
    private Integers() {}

    public static boolean isInteger(TypeKind kind) {
        return kind == TypeKind.SMALLINT || kind == TypeKind.INTEGER || kind == TypeKind.BIGINT;
    }

    public static long getMinValue(TypeKind kind) {
        return kind == TypeKind.OID ? 0 : -getMaxValue(kind) - 1;
    }

    public static long getMaxValue(TypeKind kind) {
        return switch (kind) {
            case SMALLINT -> Short.MAX_VALUE;
            case INTEGER -> Integer.MAX_VALUE;
            case OID -> 0xFFFF_FFFFL;
            default -> Long.MAX_VALUE;
        };
    }

    public static long checkRange(long value, TypeKind kind) {
        if (value < getMinValue(kind) || value > getMaxValue(kind)) {
            throw ValueErrors.createIntegerOverflow(kind);
        }
        return value;
    }

    /** Applies an exact {@code operator} such as {@code Math::addExact}, and throws 22003 outside {@code kind}. */
    public static long applyExact(LongBinaryOperator operator, long left, long right, TypeKind kind) {
        try {
            return checkRange(operator.applyAsLong(left, right), kind);
        } catch (ArithmeticException _) {
            throw ValueErrors.createIntegerOverflow(kind);
        }
    }

    public static long checkDivisor(long divisor) {
        if (divisor == 0) {
            throw ValueErrors.createDivisionByZero();
        }
        return divisor;
    }

    /** Rounds half away from zero. */
    public static long roundNumeric(BigDecimal value, TypeKind kind) {
        BigInteger rounded = value.setScale(0, RoundingMode.HALF_UP).unscaledValue();
        if (rounded.bitLength() >= Long.SIZE) {
            throw ValueErrors.createIntegerOverflow(kind);
        }
        return checkRange(rounded.longValue(), kind);
    }

    /** Rounds half to even. */
    public static long roundDouble(double value, TypeKind kind) {
        double rounded = Math.rint(value);
        if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
            throw ValueErrors.createIntegerOverflow(kind);
        }
        return checkRange((long) rounded, kind);
    }
}
