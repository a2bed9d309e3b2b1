package gangway.planner.physical;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.Coalesce;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.SpecialForms;
import gangway.expression.value.Integers;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A numeric whose scale varies by row, as an equal {@code value} of a fixed scale and an integer {@code scale} with each row's own. Both
 * run on longs.
 *
 * @param minScale the least result of {@code scale}, whose greatest is the scale of {@code value}
 */
record PaddedNumeric(Expression value, Expression scale, int minScale) {
    /** With more digits after the point, few values would fit a long. */
    private static final int MAX_SCALE = 12;

    /** The scale repeats the conditions of the value, so nested conditional forms would make it grow quickly. */
    private static final int MAX_DEPTH = 8;

    /** Returns null unless {@code numeric} only adds, subtracts, multiplies, negates and chooses among values with fixed scales. */
    static @Nullable PaddedNumeric fromExpression(Expression numeric) {
        return padExpression(numeric, MAX_DEPTH);
    }

    private static @Nullable PaddedNumeric padExpression(Expression numeric, int remainingDepth) {
        DataType type = numeric.type();
        if (remainingDepth == 0) {
            return null;
        }
        PaddedNumeric padded = switch (numeric) {
            case Expression _ when type.hasFixedScale() -> withFixedScale(numeric);
            case Expression _
            when Integers.isInteger(type.kind()) ->
                withFixedScale(new Cast(numeric, DataType.ofNumeric(DataType.UNSPECIFIED, 0), false));
            case Expression _ when !type.equals(DataType.NUMERIC) -> null;
            case Constant(BigDecimal number, DataType _) -> withFixedScale(Constant.ofNumeric(number));
            case Constant _ -> withFixedScale(new Constant(null, DataType.ofNumeric(DataType.UNSPECIFIED, 0)));
            case Cast cast -> padExpression(cast.operand(), remainingDepth);
            case Call _, Case _, Coalesce _ -> padOperation(numeric, remainingDepth);
            default -> null;
        };
        return padded != null && padded.value.type().hasFixedScale() && padded.getMaxScale() <= MAX_SCALE
                ? padded
                : null;
    }

    private static @Nullable PaddedNumeric padOperation(Expression operation, int remainingDepth) {
        List<Expression> numerics = new ArrayList<>(Expressions.getChildren(operation));
        if (operation instanceof Case choice) {
            numerics = new ArrayList<>(Lists.transform(choice.branches(), Case.Branch::result));
            numerics.add(choice.otherwise());
        }
        List<PaddedNumeric> operands = new ArrayList<>();
        for (Expression numeric : numerics) {
            PaddedNumeric operand = padExpression(numeric, remainingDepth - 1);
            if (operand == null) {
                return null;
            }
            operands.add(operand);
        }
        List<Expression> values = operands.stream().map(PaddedNumeric::value).toList();
        List<Expression> scales = operands.stream().map(PaddedNumeric::scale).toList();
        int minScale = operands.stream().mapToInt(PaddedNumeric::minScale).min().orElse(0);
        return switch (operation) {
            case Case choice -> {
                List<Expression> conditions = Lists.transform(choice.branches(), Case.Branch::condition);
                yield create(createCase(conditions, values), createCase(conditions, scales), minScale);
            }
            case Coalesce _ -> {
                List<Expression> conditions = Lists.transform(
                        values.subList(0, values.size() - 1), value -> new Expression.Not(new IsNull(value)));
                yield conditions.isEmpty()
                        ? operands.getFirst()
                        : create(SpecialForms.createCoalesce(values), createCase(conditions, scales), minScale);
            }
            default -> padCall(((Call) operation).getName(), operands);
        };
    }

    private static @Nullable PaddedNumeric padCall(String name, List<PaddedNumeric> operands) {
        if (operands.size() == 1 && (name.equals("abs") || name.equals("-"))) {
            PaddedNumeric operand = operands.getFirst();
            return create(
                    name.equals("abs")
                            ? FunctionRegistry.resolveFunction(name, List.of(operand.value))
                            : FunctionRegistry.resolvePrefixOperator(name, operand.value),
                    operand.scale,
                    operand.minScale);
        }
        if (operands.size() != 2) {
            return null;
        }
        return name.equals("greatest") || name.equals("least")
                ? padExtreme(name, operands.getFirst(), operands.getLast())
                : padArithmetic(name, operands.getFirst(), operands.getLast());
    }

    /** The result has the scale of the first operand, unless the second is strictly better or the first is NULL. */
    private static PaddedNumeric padExtreme(String name, PaddedNumeric first, PaddedNumeric second) {
        DataType type = DataType.ofNumeric(DataType.UNSPECIFIED, Math.max(first.getMaxScale(), second.getMaxScale()));
        Expression firstValue = new Cast(first.value, type, false);
        Expression value =
                FunctionRegistry.resolveFunction(name, List.of(firstValue, new Cast(second.value, type, false)));
        Expression isFirst = FunctionRegistry.resolveOperator("=", value, firstValue);
        return create(
                value,
                createCase(List.of(isFirst), List.of(first.scale, second.scale)),
                Math.min(first.minScale, second.minScale));
    }

    private static @Nullable PaddedNumeric padArithmetic(String operator, PaddedNumeric left, PaddedNumeric right) {
        if (operator.equals("*")) {
            return create(
                    FunctionRegistry.resolveOperator(operator, left.value, right.value),
                    FunctionRegistry.resolveOperator("+", left.scale, right.scale),
                    left.minScale + right.minScale);
        }
        if (!operator.equals("+") && !operator.equals("-")) {
            return null;
        }
        Expression scale;
        if (left.getMaxScale() <= right.minScale) {
            scale = right.scale;
        } else if (right.getMaxScale() <= left.minScale) {
            scale = left.scale;
        } else {
            scale = FunctionRegistry.resolveFunction("greatest", List.of(left.scale, right.scale));
        }
        return create(
                FunctionRegistry.resolveOperator(operator, left.value, right.value),
                scale,
                Math.max(left.minScale, right.minScale));
    }

    /** {@code results} ends with the default. */
    private static Expression createCase(List<Expression> conditions, List<Expression> results) {
        List<Case.Branch> branches = new ArrayList<>();
        for (int index = 0; index < conditions.size(); index++) {
            branches.add(new Case.Branch(conditions.get(index), results.get(index)));
        }
        return SpecialForms.createCase(branches, results.getLast());
    }

    private static PaddedNumeric create(Expression value, Expression scale, int minScale) {
        return minScale == value.type().scale() ? withFixedScale(value) : new PaddedNumeric(value, scale, minScale);
    }

    private static PaddedNumeric withFixedScale(Expression value) {
        int scale = value.type().scale();
        return new PaddedNumeric(value, new Constant((long) scale, DataType.INTEGER), scale);
    }

    boolean hasFixedScale() {
        return minScale == getMaxScale();
    }

    private int getMaxScale() {
        return value.type().scale();
    }
}
