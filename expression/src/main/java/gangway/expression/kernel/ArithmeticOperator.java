package gangway.expression.kernel;

import gangway.columnar.TypeKind;
import gangway.expression.value.Floats;
import gangway.expression.value.Integers;
import gangway.expression.value.Numerics;
import gangway.expression.value.ValueErrors;
import java.math.BigDecimal;

/** The four basic operators, on each number type. */
public enum ArithmeticOperator {
    ADD("+"),
    SUBTRACT("-"),
    MULTIPLY("*"),
    DIVIDE("/");

    private final String symbol;

    ArithmeticOperator(String symbol) {
        this.symbol = symbol;
    }

    public String getSymbol() {
        return symbol;
    }

    /** Throws {@link ArithmeticException} if the result exceeds 64 bits. */
    public long applyToLongs(long left, long right) {
        return switch (this) {
            case ADD -> Math.addExact(left, right);
            case SUBTRACT -> Math.subtractExact(left, right);
            case MULTIPLY -> Math.multiplyExact(left, right);
            case DIVIDE -> Math.divideExact(left, Integers.checkDivisor(right));
        };
    }

    public BigDecimal applyToNumerics(BigDecimal left, BigDecimal right) {
        return Numerics.normalize(
                switch (this) {
                    case ADD -> left.add(right);
                    case SUBTRACT -> left.subtract(right);
                    case MULTIPLY -> left.multiply(right);
                    case DIVIDE -> Numerics.divide(left, right);
                });
    }

    public double applyToFloats(double left, double right, TypeKind kind) {
        double result = Floats.roundToKind(
                switch (this) {
                    case ADD -> left + right;
                    case SUBTRACT -> left - right;
                    case MULTIPLY -> left * right;
                    case DIVIDE -> left / right;
                },
                kind);
        if (result != 0 && Double.isFinite(result)) {
            return result;
        }
        if (this == DIVIDE && right == 0 && !Double.isNaN(left)) {
            throw ValueErrors.createDivisionByZero();
        }
        boolean hasInfinity = Double.isInfinite(left) || Double.isInfinite(right);
        return Floats.checkResult(
                result, hasInfinity, this == ADD || this == SUBTRACT || left == 0 || right == 0 || hasInfinity);
    }
}
