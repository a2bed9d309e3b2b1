package gangway.engine.join;

import com.google.common.collect.Iterables;
import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.engine.join.LinearForm.Factor;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.value.DateTimes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A bound {@code slope * probe + intercept} of a build column, which a conjunct such as {@code abs(a.day - b.day) <= 3} or {@code b.amount
 * >= 0.99 * a.amount} implies. Both columns count as the longs or doubles that their vectors hold.
 *
 * @param buildColumn an index among the build columns alone
 * @param isLowerBound whether a matching build value is at least the bound, and not at most
 * @param relativeError how far a matching build value can be beyond the bound, as a fraction of the bound
 * @param positiveSide the side whose column is a divisor of the conjunct, so that the bound holds only for its positive values
 */
record LinearBound(
        int probeColumn,
        int buildColumn,
        boolean isDouble,
        boolean isLowerBound,
        Factor slope,
        Factor intercept,
        double relativeError,
        Side positiveSide) {
    enum Side {
        NONE,
        PROBE,
        BUILD
    }

    /** A build column whose terms nearly cancel has no useful bound. */
    private static final double MAX_RELATIVE_ERROR = 0x1p-20;

    /** Exceeds the error of doubles that are too small to have all their digits. */
    private static final double UNDERFLOW_ERROR = 1e-100;

    /** Returns the bounds of {@code conjuncts}, except for the comparisons of two plain columns of one scale. */
    static List<LinearBound> fromConjuncts(List<Expression> conjuncts, int probeColumnCount) {
        List<LinearBound> bounds = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Comparison(ComparisonOperator operator, Expression left, Expression right)
                    && operator.isStrict()
                    && !(left instanceof ColumnReference
                            && right instanceof ColumnReference
                            && left.type().scale() == right.type().scale())) {
                LinearForm leftForm = LinearForm.fromExpression(left);
                LinearForm rightForm = LinearForm.fromExpression(right);
                for (int order : new int[] {1, -1}) {
                    if (leftForm != null && rightForm != null && !operator.acceptsOrder(-order)) {
                        addBounds(leftForm.add(rightForm.multiply(-1)).multiply(order), null, probeColumnCount, bounds);
                    }
                }
            }
        }
        return bounds;
    }

    /** Adds what {@code form >= 0} implies. Subtracting x or -x in place of {@code abs(x)} can only raise the form. */
    private static void addBounds(
            LinearForm form, @Nullable Expression positiveColumn, int probeColumnCount, List<LinearBound> bounds) {
        for (Map.Entry<Expression, Factor> term : form.factors().entrySet()) {
            if (term.getKey() instanceof Call magnitude && !isQuotient(magnitude)) {
                double factor = term.getValue().value() + term.getValue().error();
                LinearForm operand =
                        LinearForm.fromExpression(magnitude.arguments().getFirst());
                if (factor < 0 && operand != null) {
                    LinearForm rest = form.removeVariable(magnitude);
                    addBound(rest.add(operand.multiply(factor)), positiveColumn, probeColumnCount, bounds);
                    addBound(rest.add(operand.multiply(-factor)), positiveColumn, probeColumnCount, bounds);
                }
                return;
            }
        }
        addBound(form, positiveColumn, probeColumnCount, bounds);
    }

    private static boolean isQuotient(Call call) {
        return call.getName().equals("/");
    }

    /** Adds what {@code form >= 0} implies, if its variables are one column of each side, or one quotient of such columns. */
    private static void addBound(
            LinearForm form, @Nullable Expression positiveColumn, int probeColumnCount, List<LinearBound> bounds) {
        Map<Expression, Factor> factors = form.factors();
        if (positiveColumn == null
                && factors.size() == 1
                && Iterables.getOnlyElement(factors.keySet()) instanceof Call quotient
                && isQuotient(quotient)) {
            LinearForm divisor = LinearForm.fromDivisor(quotient.arguments().getLast());
            LinearForm product = divisor == null ? null : form.multiplyByDivisor(quotient, divisor);
            if (divisor != null && product != null) {
                addBounds(product, Iterables.getOnlyElement(divisor.factors().keySet()), probeColumnCount, bounds);
            }
        }
        if (factors.size() != 2 || !factors.keySet().stream().allMatch(ColumnReference.class::isInstance)) {
            return;
        }
        List<ColumnReference> columns = factors.keySet().stream()
                .map(ColumnReference.class::cast)
                .sorted(Comparator.comparingInt(ColumnReference::index))
                .toList();
        ColumnReference probe = columns.getFirst();
        ColumnReference build = columns.getLast();
        Factor divisor = factors.getOrDefault(build, Factor.ZERO);
        if (probe.index() < probeColumnCount
                && build.index() >= probeColumnCount
                && divisor.error() < MAX_RELATIVE_ERROR * Math.abs(divisor.value())) {
            bounds.add(new LinearBound(
                    probe.index(),
                    build.index() - probeColumnCount,
                    build.type().kind() == TypeKind.DOUBLE,
                    divisor.value() > 0,
                    factors.getOrDefault(probe, Factor.ZERO).multiply(-1 / divisor.value()),
                    form.constant().multiply(-1 / divisor.value()),
                    2 * divisor.error() / Math.abs(divisor.value()),
                    positiveColumn == null ? Side.NONE : positiveColumn.equals(probe) ? Side.PROBE : Side.BUILD));
        }
    }

    /** Gives {@code Long.MAX_VALUE}, which matches every probe row, to the build values for which the bound does not hold. */
    void acceptUnboundedValues(Vector column, int count, long[] images) {
        boolean requiresPositive = positiveSide == Side.BUILD;
        for (int rowIndex = 0; rowIndex < count; rowIndex++) {
            boolean isUnbounded = switch (column) {
                case DoubleVector(double[] values, var _) ->
                    !Double.isFinite(values[rowIndex]) || (requiresPositive && values[rowIndex] <= 0);
                case LongVector(long[] values, var _) ->
                    DateTimes.isInfinite(values[rowIndex]) || (requiresPositive && values[rowIndex] <= 0);
                default -> false;
            };
            images[rowIndex] = isUnbounded && !column.isNull(rowIndex) ? Long.MAX_VALUE : images[rowIndex];
        }
    }

    /** Writes the ascending image of each probe value's bound, which rounding may widen but never narrows. NULLs are ignored. */
    void computeImages(Vector column, int count, long[] images) {
        long[] longs = column instanceof LongVector vector ? vector.values() : null;
        double[] doubles = column instanceof DoubleVector vector ? vector.values() : null;
        long unbounded = isLowerBound ? Long.MIN_VALUE : Long.MAX_VALUE;
        double direction = isLowerBound ? -1 : 1;
        for (int rowIndex = 0; rowIndex < count; rowIndex++) {
            double value = doubles != null ? doubles[rowIndex] : Double.NaN;
            if (longs != null && !DateTimes.isInfinite(longs[rowIndex])) {
                value = (double) longs[rowIndex];
            }
            double bound = slope.value() * value
                    + intercept.value()
                    + direction * (slope.error() * Math.abs(value) + intercept.error() + UNDERFLOW_ERROR);
            bound += direction * relativeError * Math.abs(bound);
            if (!Double.isFinite(bound) || (positiveSide == Side.PROBE && value <= 0)) {
                images[rowIndex] = unbounded;
            } else if (isDouble) {
                images[rowIndex] = Values.toSortableBits(bound);
            } else {
                images[rowIndex] = (long) (isLowerBound ? Math.ceil(bound) : Math.floor(bound));
            }
        }
    }
}
