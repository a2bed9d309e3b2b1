package gangway.expression.evaluation;

import com.google.common.collect.ImmutableMap;
import gangway.columnar.DataType;
import gangway.columnar.Decimal;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.value.Numerics;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A function of products and quotients of numerics that their estimates in floating point decide for most rows: a rounding to a fixed
 * scale, such as {@code round(amount * days / 365 * rate, 2)}, or a comparison, such as {@code amount / quantity > 1.5 * price}.
 *
 * @param products the factors of the rounded product, or of each operand of the comparison
 * @param mode null for a comparison
 * @param function the expression, with the factors of all products as its columns
 */
record EstimatedProducts(
        List<List<Factor>> products, @Nullable RoundingMode mode, Expression function) {
    /** A double has too few digits to decide most results of a greater scale. */
    private static final int MAX_RESULT_SCALE = 8;

    /** If the factors have no more digits than this in all, no partial product is a subnormal double. */
    private static final int MAX_DIGIT_COUNT = 307;

    private static final int MAX_FIXED_SCALE_DIGIT_COUNT = Decimal.estimateExponent(Decimal.MAX_BIT_LENGTH) + 1;

    /** A product with a smaller scale usually fits in 64 bits, where exact arithmetic is faster. */
    private static final int MIN_ESTIMATED_SCALE = 10;

    private static final ImmutableMap<String, RoundingMode> MODES_BY_SIGNATURE = ImmutableMap.of(
            "trunc(numeric,int4?)",
            RoundingMode.DOWN,
            "floor(numeric)",
            RoundingMode.FLOOR,
            "ceil(numeric)",
            RoundingMode.CEILING);

    record Factor(Expression value, boolean isDivisor) {
        /** Bounds the decimal exponent by which the factor changes an estimate. */
        int getMaxDigitCount() {
            return value.type().hasFixedScale() ? MAX_FIXED_SCALE_DIGIT_COUNT : Decimal.MAX_SCALE;
        }
    }

    /** Returns null unless {@code expression} has this form and its exact evaluation needs more than 64 bits. */
    static @Nullable EstimatedProducts findIn(Expression expression) {
        RoundingMode mode = findMode(expression);
        boolean isComparison = expression instanceof Comparison comparison
                && comparison.operator().isStrict()
                && comparison.left().type().kind() == TypeKind.NUMERIC
                && comparison.right().type().kind() == TypeKind.NUMERIC;
        if (mode == null && !isComparison) {
            return null;
        }
        List<Expression> children = new ArrayList<>(Expressions.getChildren(expression));
        List<Expression> operands = children.subList(0, isComparison ? 2 : 1);
        if (operands.stream().noneMatch(EstimatedProducts::isWideProduct)) {
            return null;
        }
        List<Factor> factors = new ArrayList<>();
        List<List<Factor>> products = new ArrayList<>();
        for (int index = 0; index < operands.size(); index++) {
            int firstFactor = factors.size();
            operands.set(index, extractFactors(operands.get(index), false, factors));
            products.add(List.copyOf(factors.subList(firstFactor, factors.size())));
        }
        return factors.stream().mapToInt(Factor::getMaxDigitCount).sum() > MAX_DIGIT_COUNT
                        || factors.stream()
                                .anyMatch(factor -> factor.value.type().scale() > Numerics.MAX_LONG_EXPONENT)
                ? null
                : new EstimatedProducts(products, mode, Expressions.withChildren(expression, children));
    }

    List<Expression> listFactors() {
        return products.stream().flatMap(List::stream).map(Factor::value).toList();
    }

    private static boolean isWideProduct(Expression expression) {
        return isProduct(expression)
                && !(expression.type().hasFixedScale() && expression.type().scale() < MIN_ESTIMATED_SCALE);
    }

    private static @Nullable RoundingMode findMode(Expression expression) {
        if (!expression.type().hasFixedScale() || expression.type().scale() > MAX_RESULT_SCALE) {
            return null;
        }
        if (expression instanceof Call call) {
            boolean dropsIntegerDigits = call.arguments().size() == 2
                    && call.arguments().getLast() instanceof Constant(Long digitCount, DataType _)
                    && digitCount < 0;
            return dropsIntegerDigits ? null : MODES_BY_SIGNATURE.get(call.signature());
        }
        return expression instanceof Cast ? RoundingMode.HALF_UP : null;
    }

    private static boolean isProduct(Expression expression) {
        return expression instanceof Call call && (call.signature().equals("*(numeric,numeric)") || isQuotient(call));
    }

    private static boolean isQuotient(Call call) {
        return call.signature().equals("/(numeric,numeric)");
    }

    /** A quotient in a divisor stays one factor, because its own divisor would otherwise be zero without an error. */
    private static Expression extractFactors(Expression expression, boolean isDivisor, List<Factor> factors) {
        if (expression instanceof Call call && isProduct(call) && !(isDivisor && isQuotient(call))) {
            return Expressions.withChildren(
                    call,
                    List.of(
                            extractFactors(call.arguments().getFirst(), isDivisor, factors),
                            extractFactors(call.arguments().getLast(), isDivisor || isQuotient(call), factors)));
        }
        factors.add(new Factor(expression, isDivisor));
        return new ColumnReference(factors.size() - 1, expression.type());
    }
}
