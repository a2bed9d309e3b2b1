package gangway.sql.algebra;

import com.google.common.collect.ImmutableSet;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Operations on conditions. */
public final class Conjuncts {
    private Conjuncts() {}

    /** Returns the conjuncts of {@code condition}, after rewriting {@code (a AND b) OR (a AND c)} to {@code a AND (b OR c)}, and other disjunctions to forms that a join can use. They are all true exactly if {@code condition} is. */
    public static List<Expression> factorConjuncts(Expression condition) {
        List<Expression> conjuncts = new ArrayList<>();
        Set<Expression> impliedBounds = new LinkedHashSet<>();
        for (Expression conjunct : Expressions.splitConjuncts(condition)) {
            if (!(conjunct instanceof Or or) || FunctionRegistry.isVolatile(conjunct)) {
                conjuncts.add(conjunct);
                continue;
            }
            List<List<Expression>> branches =
                    or.operands().stream().map(Conjuncts::factorConjuncts).toList();
            Set<Expression> common = new LinkedHashSet<>(branches.getFirst());
            branches.forEach(common::retainAll);
            branches.forEach(branch -> branch.removeAll(common));
            conjuncts.addAll(common);
            if (branches.stream().noneMatch(List::isEmpty)) {
                Comparison nullSafeEquality = findNullSafeEquality(branches);
                conjuncts.add(
                        nullSafeEquality != null
                                ? nullSafeEquality
                                : new Or(branches.stream()
                                        .map(Expressions::combineConjuncts)
                                        .toList()));
                Optional.ofNullable(findCommonBound(branches)).ifPresent(impliedBounds::add);
            }
        }
        impliedBounds.removeIf(conjuncts::contains);
        conjuncts.addAll(impliedBounds);
        return conjuncts;
    }

    /** Returns {@code a IS NOT DISTINCT FROM b} for the branches of {@code a = b OR (a IS NULL AND b IS NULL)}, otherwise null. */
    private static @Nullable Comparison findNullSafeEquality(List<List<Expression>> branches) {
        List<List<Expression>> ordered = branches.getFirst().size() == 1 ? branches : branches.reversed();
        return branches.size() == 2
                        && ordered.getFirst().size() == 1
                        && ordered.getFirst().getFirst()
                                instanceof Comparison(ComparisonOperator operator, Expression left, Expression right)
                        && operator == ComparisonOperator.EQUAL
                        && Set.copyOf(ordered.getLast()).equals(ImmutableSet.of(new IsNull(left), new IsNull(right)))
                ? new Comparison(ComparisonOperator.NOT_DISTINCT, left, right)
                : null;
    }

    /** Returns {@code a >= b} for the branches of {@code a > b OR (a = b AND ...)}, as in a comparison of rows, otherwise null. */
    private static @Nullable Comparison findCommonBound(List<List<Expression>> branches) {
        if (!(branches.getFirst().getFirst() instanceof Comparison first)
                || !first.operator().isInequality()) {
            return null;
        }
        int excludedOrder = first.operator().acceptsOrder(1) ? -1 : 1;
        boolean isCommon = branches.stream()
                .allMatch(branch -> branch.getFirst()
                                instanceof Comparison(ComparisonOperator operator, Expression left, Expression right)
                        && operator.isStrict()
                        && !operator.acceptsOrder(excludedOrder)
                        && left.equals(first.left())
                        && right.equals(first.right()));
        return isCommon
                ? new Comparison(
                        excludedOrder < 0 ? ComparisonOperator.GREATER_OR_EQUAL : ComparisonOperator.LESS_OR_EQUAL,
                        first.left(),
                        first.right())
                : null;
    }

    public static boolean usesOnly(Expression expression, BitSet columnIds) {
        return Expressions.getColumnIndexes(expression).stream().allMatch(columnIds::get);
    }
}
