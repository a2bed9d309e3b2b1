package gangway.planner.rewrite;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.ColumnReference;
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
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.Predicates;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.Expand;
import gangway.sql.algebra.QueryNode.Extend;
import gangway.sql.algebra.QueryNode.Filter;
import gangway.sql.algebra.QueryNode.Join;
import gangway.sql.algebra.QueryNode.Mark;
import gangway.sql.algebra.QueryNode.Union;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.algebra.Repeatability;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives a join on {@code a.x = b.x OR a.y = b.y} hash keys, without which it would test every pair of rows.
 *
 * <p>Both inputs of an inner join get one copy of each row for each disjunct. Copy i joins on the equality of disjunct i, and omits
 * the pairs of earlier disjuncts. A semi, anti or mark join becomes one join for each disjunct, and a left join becomes the union of an
 * inner and an anti join.
 */
final class DisjunctiveJoins {
    private static final int MAX_DISJUNCT_COUNT = 8;

    /** Keeps a chain of such joins from growing exponentially. */
    private static final int MAX_REPEATED_NODE_COUNT = 64;

    private DisjunctiveJoins() {}

    static QueryNode addHashKeys(QueryNode original, ColumnAllocator allocator) {
        QueryNode node = QueryNodes.mapNode(original, input -> addHashKeys(input, allocator), UnaryOperator.identity());
        if (node instanceof Mark mark && mark.membershipTest() == null) {
            Join search = new Join(Join.Kind.SEMI, mark.left(), mark.right(), mark.condition());
            Disjunction disjunction = findDisjunction(search);
            return disjunction != null && canRepeat(mark.right())
                    ? markMatches(search, disjunction, mark.mark(), allocator)
                    : node;
        }
        if (!(node instanceof Join join)) {
            return node;
        }
        Disjunction disjunction = findDisjunction(join);
        if (disjunction == null) {
            return node;
        }
        if (join.kind() == Join.Kind.INNER) {
            return joinPairs(join, disjunction, allocator);
        }
        if (!canRepeat(join.right())) {
            return node;
        }
        return switch (join.kind()) {
            case ANTI -> removeMatches(join, disjunction);
            case SEMI -> {
                ColumnReference mark = allocator.createColumn(DataType.BOOLEAN);
                yield new Filter(markMatches(join, disjunction, mark, allocator), mark);
            }
            case LEFT -> canRepeat(join.left()) ? splitLeftJoin(join, disjunction, allocator) : node;
            case INNER, FULL -> node;
        };
    }

    /** A join condition: one of {@code disjuncts}, each of which has an equality, and all of {@code otherConjuncts}. */
    private record Disjunction(List<Expression> disjuncts, List<Expression> otherConjuncts) {
        List<Expression> listConditions() {
            return Lists.transform(
                    disjuncts,
                    disjunct -> Expressions.combineConjuncts(
                            QueryNodes.concatenate(Expressions.splitConjuncts(disjunct), otherConjuncts)));
        }
    }

    private static boolean canRepeat(QueryNode node) {
        List<QueryNode> nodes = QueryNodes.listNodes(node);
        return nodes.size() <= MAX_REPEATED_NODE_COUNT
                && nodes.stream().noneMatch(QueryNode.WorkTable.class::isInstance)
                && Repeatability.isRepeatable(node);
    }

    private static QueryNode joinPairs(Join join, Disjunction disjunction, ColumnAllocator allocator) {
        return QueryNodes.addFilter(joinCopies(join, disjunction.disjuncts, allocator), disjunction.otherConjuncts);
    }

    private static QueryNode removeMatches(Join join, Disjunction disjunction) {
        QueryNode remaining = join.left();
        for (Expression condition : disjunction.listConditions()) {
            remaining = new Join(Join.Kind.ANTI, remaining, join.right(), condition);
        }
        return remaining;
    }

    private static QueryNode markMatches(
            Join join, Disjunction disjunction, ColumnReference result, ColumnAllocator allocator) {
        QueryNode marked = join.left();
        List<Expression> marks = new ArrayList<>();
        for (Expression condition : disjunction.listConditions()) {
            ColumnReference mark = allocator.createColumn(DataType.BOOLEAN);
            marked = new Mark(marked, join.right(), condition, null, mark);
            marks.add(mark);
        }
        return new Extend(marked, List.of(new Definition<>(result, new Or(marks))));
    }

    private static QueryNode splitLeftJoin(Join join, Disjunction disjunction, ColumnAllocator allocator) {
        List<ColumnReference> columns =
                QueryNodes.getOutputColumns(join).stream().distinct().toList();
        BitSet leftIds = QueryNodes.getOutputIds(join.left());
        List<Expression> paddedRow = columns.stream()
                .<Expression>map(column -> leftIds.get(column.index()) ? column : new Constant(null, column.type()))
                .toList();
        return new Union(
                List.of(joinPairs(join, disjunction, allocator), removeMatches(join, disjunction)),
                columns,
                List.of(List.copyOf(columns), paddedRow));
    }

    /** Returns null if {@code join} has a hash key already, or if no conjunct is a suitable disjunction. */
    private static @Nullable Disjunction findDisjunction(Join join) {
        if (!QueryNodes.isDeterministic(join) || findEquality(join.condition(), join) != null) {
            return null;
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
                return new Disjunction(
                        disjuncts,
                        conjuncts.stream()
                                .filter(Predicate.not(conjunct::equals))
                                .toList());
            }
        }
        return null;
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
    static @Nullable Comparison findEquality(Expression condition, Join join) {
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
