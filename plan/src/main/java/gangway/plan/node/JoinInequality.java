package gangway.plan.node;

import gangway.columnar.TypeKind;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct {@code probe operator build} of a join's residual, by which a join can search among the build rows of one key.
 *
 * @param acceptsNull whether the conjunct is {@code build IS NULL OR probe operator build}, as for a period with an open end
 */
public record JoinInequality(Expression probe, ComparisonOperator operator, Expression build, boolean acceptsNull) {
    /** Returns null if {@code conjunct} has another form. */
    public static @Nullable JoinInequality fromConjunct(Expression conjunct, IntPredicate isProbeColumn) {
        if (conjunct instanceof Or(List<Expression> operands) && operands.size() == 2) {
            List<Expression> ordered = operands.getFirst() instanceof IsNull ? operands : operands.reversed();
            JoinInequality closed = fromConjunct(ordered.getLast(), isProbeColumn);
            return closed != null
                            && ordered.getFirst() instanceof IsNull(Expression tested)
                            && (closed.build.equals(tested)
                                    || (closed.build instanceof Expression.Cast cast
                                            && cast.operand().equals(tested)
                                            && tested.type().getRepresentation() == TypeKind.Representation.LONG))
                    ? new JoinInequality(closed.probe, closed.operator, closed.build, true)
                    : null;
        }
        if (!(conjunct instanceof Comparison(ComparisonOperator operator, Expression left, Expression right))
                || !operator.isInequality()) {
            return null;
        }
        if (usesOnly(left, isProbeColumn) && usesOnly(right, isProbeColumn.negate())) {
            return new JoinInequality(left, operator, right, false);
        }
        return usesOnly(right, isProbeColumn) && usesOnly(left, isProbeColumn.negate())
                ? new JoinInequality(right, operator.swapOperands(), left, false)
                : null;
    }

    /** Returns those of {@code conjuncts} that have this form. */
    public static List<JoinInequality> fromConjuncts(List<Expression> conjuncts, IntPredicate isProbeColumn) {
        List<JoinInequality> inequalities = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            Optional.ofNullable(fromConjunct(conjunct, isProbeColumn)).ifPresent(inequalities::add);
        }
        return inequalities;
    }

    /** A lower and an upper bound of the same probe value. */
    public record Period(JoinInequality start, JoinInequality end) {}

    /** Returns null unless {@code inequalities} bound a probe value on both sides. */
    public static @Nullable Period findPeriod(List<JoinInequality> inequalities) {
        for (JoinInequality start : inequalities) {
            for (JoinInequality end : inequalities) {
                if (!start.isUpperBound() && end.isUpperBound() && start.probe.equals(end.probe)) {
                    return new Period(start, end);
                }
            }
        }
        return null;
    }

    /** Returns whether the build value is an upper bound of the probe value. */
    public boolean isUpperBound() {
        return operator.acceptsOrder(-1);
    }

    public Expression toConjunct() {
        Expression comparison = new Comparison(operator, probe, build);
        return acceptsNull ? new Or(List.of(new IsNull(build), comparison)) : comparison;
    }

    private static boolean usesOnly(Expression operand, IntPredicate isAllowedColumn) {
        BitSet columns = Expressions.getColumnIndexes(operand);
        return !columns.isEmpty() && columns.stream().allMatch(isAllowedColumn);
    }
}
