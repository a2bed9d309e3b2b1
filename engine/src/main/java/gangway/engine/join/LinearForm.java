package gangway.engine.join;

import com.google.common.collect.ImmutableSet;
import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.value.DateTimeField;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Integers;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An expression's value as a constant plus multiples of variables, with bounds on all rounding errors. It holds wherever the expression
 * does not fail and all values are finite. A date counts in days, and a timestamp or interval in microseconds.
 *
 * @param factors by variable: a column, for the long or double that its vector holds, or a call of {@code abs} or a quotient, for its value
 */
record LinearForm(Map<Expression, Factor> factors, Factor constant) {
    /** Exceeds the relative error of one operation on doubles and of a numeric division, together with that of this analysis. */
    private static final double OPERATION_ERROR = 0x1p-48;

    /** Keeps all products far from overflow and underflow. */
    private static final double MAX_MAGNITUDE = 1e60;

    /** The functions that return a positive first argument, or NULL. */
    private static final ImmutableSet<String> POSITIVE_IDENTITIES = ImmutableSet.of("abs", "@", "nullif");

    /** A number that is at most {@code error} away from {@code value}. */
    record Factor(double value, double error) {
        static final Factor ZERO = new Factor(0, 0);

        static Factor fromRounded(double value, double priorError) {
            return new Factor(value, priorError + OPERATION_ERROR * Math.abs(value));
        }

        Factor add(Factor other) {
            return fromRounded(value + other.value, error + other.error);
        }

        Factor multiply(Factor other) {
            return fromRounded(
                    value * other.value, error * (Math.abs(other.value) + other.error) + Math.abs(value) * other.error);
        }

        Factor multiply(double multiplier) {
            return multiply(new Factor(multiplier, 0));
        }
    }

    /** Returns null if {@code expression} is not linear, or depends on the calendar. */
    static @Nullable LinearForm fromExpression(Expression expression) {
        DataType type = expression.type();
        LinearForm form = switch (expression) {
            case Expression _
            when !(isNumber(type) || DateTimes.hasInfinity(type.kind()) || type.kind() == TypeKind.INTERVAL) -> null;
            case ColumnReference _
            when type.kind() != TypeKind.INTERVAL && !type.equals(DataType.NUMERIC) ->
                ofVariable(expression, type.hasFixedScale() ? Math.pow(10, -type.scale()) : 1);
            case Constant constant -> {
                double value = convertConstant(constant);
                yield isModerate(value) ? new LinearForm(Map.of(), Factor.fromRounded(value, 0)) : null;
            }
            case Cast cast -> fromCast(cast);
            case Call call -> fromCall(call);
            default -> null;
        };
        return form != null
                        && isModerate(form.constant.value)
                        && form.factors.values().stream()
                                .allMatch(factor -> factor.value != 0 && isModerate(factor.value))
                ? form
                : null;
    }

    private static LinearForm ofVariable(Expression variable, double factor) {
        return new LinearForm(Map.of(variable, Factor.fromRounded(factor, 0)), Factor.ZERO);
    }

    private static boolean isModerate(double value) {
        return value == 0 || (Math.abs(value) < MAX_MAGNITUDE && Math.abs(value) > 1 / MAX_MAGNITUDE);
    }

    /** Excludes {@code real}, whose rounding exceeds {@link #OPERATION_ERROR}. */
    private static boolean isNumber(DataType type) {
        return Integers.isInteger(type.kind()) || type.kind() == TypeKind.NUMERIC || type.kind() == TypeKind.DOUBLE;
    }

    /** Returns NaN unless {@code expression} is a constant that a double approximates. */
    private static double convertConstant(Expression expression) {
        return switch (expression) {
            case Constant(BigDecimal value, DataType _)
            when value.signum() == 0 || value.doubleValue() != 0 -> value.doubleValue();
            case Constant(Double value, DataType _) -> value;
            case Constant(Long value, DataType _) when !DateTimes.isInfinite(value) -> value.doubleValue();
            case Constant(Interval value, DataType _)
            when value.months() == 0 ->
                BigDecimal.valueOf(value.days())
                        .multiply(BigDecimal.valueOf(Interval.MICROS_PER_DAY))
                        .add(BigDecimal.valueOf(value.micros()))
                        .doubleValue();
            default -> Double.NaN;
        };
    }

    private static @Nullable LinearForm fromCast(Cast cast) {
        DataType source = cast.operand().type();
        DataType target = cast.type();
        if (source.kind() == TypeKind.DATE && target.kind() == TypeKind.TIMESTAMP) {
            return fromOperand(cast.operand(), target);
        }
        LinearForm form = fromExpression(cast.operand());
        if (form != null && source.kind() == TypeKind.TIMESTAMP && target.kind() == TypeKind.DATE) {
            return form.multiply(1.0 / Interval.MICROS_PER_DAY).addToConstant(new Factor(-0.5, 0.5));
        }
        // A double becomes a numeric of only 15 digits.
        if (form == null
                || !isNumber(source)
                || !isNumber(target)
                || (source.kind() == TypeKind.DOUBLE && target.kind() != TypeKind.DOUBLE)) {
            return null;
        }
        int scale = target.hasFixedScale() ? target.scale() : 0;
        boolean keepsDigits = Integers.isInteger(source.kind())
                || target.equals(DataType.NUMERIC)
                || target.kind() == TypeKind.DOUBLE
                || (source.hasFixedScale() && scale >= source.scale());
        return form.multiply(1).addToConstant(new Factor(0, keepsDigits ? 0 : Math.pow(10, -scale)));
    }

    private static @Nullable LinearForm fromCall(Call call) {
        List<Expression> arguments = call.arguments();
        boolean isNumber = isNumber(call.type());
        return switch (call.getName()) {
            case "abs", "@" -> ofVariable(call, 1);
            case "extract", "date_part" ->
                arguments.getLast().type().kind() != TypeKind.DATE
                                && arguments.getFirst() instanceof Constant(String field, DataType _)
                                && DateTimeField.findByName(field).equals(Optional.of(DateTimeField.EPOCH))
                        ? fromProduct(arguments.getLast(), 1e-6)
                        : null;
            case "+", "-" -> dependsOnTimeZone(call) ? null : fromSum(call);
            case "*" -> {
                List<Expression> ordered = arguments.getFirst() instanceof Constant ? arguments.reversed() : arguments;
                yield isNumber ? fromProduct(ordered.getFirst(), convertConstant(ordered.getLast())) : null;
            }
            case "/" -> {
                LinearForm quotient = !isNumber
                        ? null
                        : arguments.getLast() instanceof Constant
                                ? fromProduct(arguments.getFirst(), 1 / convertConstant(arguments.getLast()))
                                : ofVariable(call, 1);
                yield quotient != null && Integers.isInteger(call.type().kind())
                        ? quotient.addToConstant(new Factor(0, 1))
                        : quotient;
            }
            default -> null;
        };
    }

    private static @Nullable LinearForm fromSum(Call call) {
        List<Expression> arguments = call.arguments();
        LinearForm left = arguments.size() == 1
                ? new LinearForm(Map.of(), Factor.ZERO)
                : fromOperand(arguments.getFirst(), call.type());
        LinearForm right = fromOperand(arguments.getLast(), call.type());
        return left == null || right == null
                ? null
                : left.add(right.multiply(call.getName().equals("+") ? 1 : -1));
    }

    private static @Nullable LinearForm fromProduct(Expression operand, double multiplier) {
        LinearForm form = isModerate(multiplier) ? fromExpression(operand) : null;
        return form == null ? null : form.multiply(multiplier);
    }

    /** Returns the form of {@code operand} in the unit of {@code resultType}. */
    private static @Nullable LinearForm fromOperand(Expression operand, DataType resultType) {
        return operand.type().kind() == TypeKind.DATE && resultType.kind() == TypeKind.TIMESTAMP
                ? fromProduct(operand, (double) Interval.MICROS_PER_DAY)
                : fromExpression(operand);
    }

    /** A day that is added to a timestamptz can have 23 or 25 hours. */
    private static boolean dependsOnTimeZone(Call call) {
        return call.type().kind() == TypeKind.TIMESTAMPTZ
                && call.arguments().stream()
                        .noneMatch(argument ->
                                argument instanceof Constant(Interval value, DataType _) && value.days() == 0);
    }

    LinearForm add(LinearForm other) {
        Map<Expression, Factor> sums = new HashMap<>(factors);
        other.factors.keySet().forEach(variable -> sums.putIfAbsent(variable, Factor.ZERO));
        sums.replaceAll((variable, factor) -> factor.add(other.factors.getOrDefault(variable, Factor.ZERO)));
        return new LinearForm(sums, constant.add(other.constant));
    }

    LinearForm multiply(double multiplier) {
        return multiply(new Factor(multiplier, 0));
    }

    /**
     * Returns a form that has the sign of this one, whose only variable is {@code quotient}, wherever {@code divisor} is positive.
     * Returns null if the dividend is not linear.
     */
    @Nullable
    LinearForm multiplyByDivisor(Call quotient, LinearForm divisor) {
        LinearForm dividend = fromExpression(quotient.arguments().getFirst());
        return dividend == null
                ? null
                : dividend.multiply(factors.getOrDefault(quotient, Factor.ZERO))
                        .add(divisor.multiply(constant.add(new Factor(0, 1 / MAX_MAGNITUDE))));
    }

    /** Returns the form of {@code divisor} for the rows in which its one column is positive, or null unless it is then positive too. */
    static @Nullable LinearForm fromDivisor(Expression divisor) {
        return switch (divisor) {
            case Call call
            when POSITIVE_IDENTITIES.contains(call.getName()) ->
                fromDivisor(call.arguments().getFirst());
            case Case choice
            when choice.branches().stream()
                    .allMatch(
                            branch -> branch.result() instanceof Constant(Object value, DataType _) && value == null) ->
                fromDivisor(choice.otherwise());
            case Cast(Expression operand, DataType type, boolean _)
            when type.kind() == TypeKind.DOUBLE
                    || (type.equals(DataType.NUMERIC) && operand.type().kind() != TypeKind.DOUBLE) -> {
                LinearForm form = fromDivisor(operand);
                yield form == null ? null : form.multiply(1);
            }
            default -> {
                LinearForm form = fromExpression(divisor);
                yield form != null
                                && isNumber(divisor.type())
                                && form.constant.equals(Factor.ZERO)
                                && form.factors.size() == 1
                                && form.factors.entrySet().stream()
                                        .allMatch(term -> term.getKey() instanceof ColumnReference
                                                && term.getValue().value > term.getValue().error)
                        ? form
                        : null;
            }
        };
    }

    private LinearForm multiply(Factor multiplier) {
        Map<Expression, Factor> products = new HashMap<>(factors);
        products.replaceAll((_, factor) -> factor.multiply(multiplier));
        return new LinearForm(products, constant.multiply(multiplier));
    }

    LinearForm removeVariable(Expression variable) {
        Map<Expression, Factor> remaining = new HashMap<>(factors);
        remaining.remove(variable);
        return new LinearForm(remaining, constant);
    }

    private LinearForm addToConstant(Factor addend) {
        return new LinearForm(factors, constant.add(addend));
    }
}
