package gangway.sql.algebra;

import gangway.expression.Expression;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Operations on conditions. */
public final class Conjuncts {
    private Conjuncts() {}

    /** Returns the conjuncts of {@code condition}, after rewriting {@code (a AND b) OR (a AND c)} to {@code a AND (b OR c)}. */
    public static List<Expression> factorConjuncts(Expression condition) {
        List<Expression> conjuncts = new ArrayList<>();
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
                conjuncts.add(new Or(
                        branches.stream().map(Expressions::combineConjuncts).toList()));
            }
        }
        return conjuncts;
    }

    public static boolean usesOnly(Expression expression, BitSet columnIds) {
        return Expressions.getColumnIndexes(expression).stream().allMatch(columnIds::get);
    }
}
