package gangway.planner.rewrite;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.InList;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Not;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import gangway.expression.function.RowFailures;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.Conjuncts;
import gangway.sql.algebra.Predicates;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.Expand;
import gangway.sql.algebra.QueryNode.Filter;
import gangway.sql.algebra.QueryNode.Join;
import gangway.sql.algebra.QueryNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives an inner join on {@code a.x = b.x OR a.y = b.y} hash keys, without which it would test every pair of rows. Both inputs get
 * one copy of each row for each disjunct. Copy i joins on the equality of disjunct i, and omits the pairs of earlier disjuncts.
 */
final class DisjunctiveJoins {
    private static final int MAX_DISJUNCT_COUNT = 8;

    private DisjunctiveJoins() {}

    static QueryNode addHashKeys(QueryNode original, ColumnAllocator allocator) {
        QueryNode node = QueryNodes.mapNode(original, input -> addHashKeys(input, allocator), UnaryOperator.identity());
        if (!(node instanceof Join join)
                || join.kind() != Join.Kind.INNER
                || !QueryNodes.isDeterministic(join)
                || findEquality(join.condition(), join) != null) {
            return node;
        }
        List<Expression> conjuncts = Expressions.splitConjuncts(join.condition());
        for (Expression conjunct : conjuncts) {
            List<Expression> disjuncts = switch (conjunct) {
                case Or or -> or.operands();
                case InList list ->
                    Lists.transform(
                            list.members(), member -> new Comparison(ComparisonOperator.EQUAL, list.operand(), member));
                default -> List.of();
            };
            // A key is computed for every row, even one for which another term was meant to guard it.
            if (!disjuncts.isEmpty()
                    && disjuncts.size() <= MAX_DISJUNCT_COUNT
                    && disjuncts.stream()
                            .map(disjunct -> findEquality(disjunct, join))
                            .allMatch(key -> key != null && !RowFailures.canFail(key))) {
                return QueryNodes.addFilter(
                        joinCopies(join, disjuncts, allocator),
                        conjuncts.stream()
                                .filter(Predicate.not(conjunct::equals))
                                .toList());
            }
        }
        return node;
    }

    private static QueryNode joinCopies(Join join, List<Expression> disjuncts, ColumnAllocator allocator) {
        List<Comparison> equalities = disjuncts.stream()
                .map(disjunct -> requireNonNull(findEquality(disjunct, join)))
                .toList();
        Expand left = copyRows(join.left(), Lists.transform(equalities, Comparison::left), allocator);
        Expand right = copyRows(join.right(), Lists.transform(equalities, Comparison::right), allocator);
        List<Expression> conjuncts = new ArrayList<>();
        List<Case.Branch> branches = new ArrayList<>();
        for (int index = 0; index < disjuncts.size(); index++) {
            conjuncts.add(new Comparison(
                    ComparisonOperator.NOT_DISTINCT,
                    left.columns().get(index),
                    right.columns().get(index)));
            branches.add(new Case.Branch(
                    disjuncts.get(index), new Not(new IsNull(left.columns().get(index)))));
        }
        conjuncts.add(new Case(branches, Constant.FALSE, DataType.BOOLEAN));
        return new Join(Join.Kind.INNER, dropNullKeys(left), dropNullKeys(right), new And(conjuncts));
    }

    /** Adds one column for each key. Copy i has key i, and NULL for the others. */
    private static Expand copyRows(QueryNode input, List<Expression> keys, ColumnAllocator allocator) {
        List<List<Expression>> rows = new ArrayList<>();
        for (Expression key : keys) {
            List<Expression> row = new ArrayList<>(Lists.transform(keys, other -> new Constant(null, other.type())));
            row.set(rows.size(), key);
            rows.add(row);
        }
        return new Expand(
                input,
                keys.stream().map(key -> allocator.createColumn(key.type())).toList(),
                rows);
    }

    private static QueryNode dropNullKeys(Expand copies) {
        return new Filter(
                copies,
                new Or(copies.columns().stream()
                        .<Expression>map(key -> new Not(new IsNull(key)))
                        .toList()));
    }

    /** Returns a conjunct of {@code condition} in the form {@code left input = right input}, or null if it has none. */
    private static @Nullable Comparison findEquality(Expression condition, Join join) {
        for (Expression conjunct : Expressions.splitConjuncts(condition)) {
            if (conjunct instanceof Comparison(ComparisonOperator operator, Expression first, Expression second)
                    && operator == ComparisonOperator.EQUAL) {
                for (Comparison equality :
                        List.of(new Comparison(operator, first, second), new Comparison(operator, second, first))) {
                    if (usesOnly(equality.left(), join.left()) && usesOnly(equality.right(), join.right())) {
                        return equality;
                    }
                }
            }
        }
        return null;
    }

    private static boolean usesOnly(Expression operand, QueryNode input) {
        return !Predicates.isInvariant(operand) && Conjuncts.usesOnly(operand, QueryNodes.getOutputIds(input));
    }
}
