package gangway.planner.rewrite;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expressions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalUnion;
import org.jspecify.annotations.Nullable;

/**
 * Copies comparisons with invariant values across the equalities of joins: {@code a.k = b.k AND a.k IN (1, 2)} also
 * restricts {@code b.k}, so both scans prune shards and row groups. An instance makes one pass.
 */
final class PredicateInference {
    private static final Set<TypeKind> INTEGER_KINDS = EnumSet.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);
    private static final Set<TypeKind> TEXT_KINDS = EnumSet.of(TypeKind.TEXT, TypeKind.VARCHAR);

    private boolean hasAddedFilter;

    /** A tree, and comparisons that all of its rows satisfy. */
    private record Constrained(RelNode rel, Set<Expression> constraints) {}

    private PredicateInference() {}

    /** Returns the tree with the inferred filters on the inputs of its joins, or null if there is nothing to infer. */
    static @Nullable RelNode inferFilters(RelNode root) {
        PredicateInference inference = new PredicateInference();
        RelNode result = inference.visitNode(root).rel;
        return inference.hasAddedFilter ? result : null;
    }

    private Constrained visitNode(RelNode rel) {
        List<Constrained> inputs = rel.getInputs().stream().map(this::visitNode).toList();
        if (inputs.isEmpty()) {
            return new Constrained(rel, Set.of());
        }
        if (rel instanceof LogicalJoin join) {
            return visitJoin(join, inputs.get(0), inputs.get(1));
        }
        Set<Expression> constraints = new LinkedHashSet<>();
        if (rel instanceof LogicalUnion) {
            constraints.addAll(inputs.getFirst().constraints);
            inputs.forEach(input -> constraints.retainAll(input.constraints));
        }
        for (Expression constraint : inputs.getFirst().constraints) {
            int sourceColumn = Expressions.getColumnIndexes(constraint).nextSetBit(0);
            IntStream.range(0, Rels.getColumnCount(rel))
                    .filter(column -> Rels.findSourceColumn(rel, column) == sourceColumn)
                    .forEach(column -> constraints.add(Expressions.remapColumns(constraint, _ -> column)));
        }
        if (rel instanceof LogicalFilter filter) {
            Rels.getConjuncts(filter.getCondition()).stream()
                    .filter(conjunct -> Predicates.findComparedColumn(conjunct) != null)
                    .forEach(constraints::add);
        }
        return new Constrained(
                rel.copy(
                        rel.getTraitSet(), inputs.stream().map(Constrained::rel).toList()),
                constraints);
    }

    private Constrained visitJoin(LogicalJoin join, Constrained left, Constrained right) {
        int leftCount = Rels.getColumnCount(left.rel);
        JoinRelType type = join.getJoinType();
        Set<Expression> leftConstraints = new LinkedHashSet<>(left.constraints);
        Set<Expression> rightConstraints = new LinkedHashSet<>(shiftColumns(right.constraints, leftCount));
        List<Expression> leftFilters = new ArrayList<>();
        List<Expression> rightFilters = new ArrayList<>();
        for (Expression conjunct : Rels.getConjuncts(join.getCondition())) {
            if (conjunct
                            instanceof
                            Comparison(ComparisonOperator operator, ColumnReference first, ColumnReference second)
                    && operator == ComparisonOperator.EQUAL
                    && (first.index() < leftCount) != (second.index() < leftCount)
                    && areInterchangeable(first.type(), second.type())) {
                ColumnReference leftColumn = first.index() < leftCount ? first : second;
                ColumnReference rightColumn = first.index() < leftCount ? second : first;
                // A side may be filtered only if its rows without a match do not reach the output.
                if (!type.generatesNullsOnLeft()) {
                    transferConstraints(leftConstraints, leftColumn, rightColumn).stream()
                            .filter(rightConstraints::add)
                            .forEach(rightFilters::add);
                }
                if (!type.generatesNullsOnRight() && type != JoinRelType.ANTI) {
                    transferConstraints(rightConstraints, rightColumn, leftColumn).stream()
                            .filter(leftConstraints::add)
                            .forEach(leftFilters::add);
                }
            }
        }
        hasAddedFilter |= !leftFilters.isEmpty() || !rightFilters.isEmpty();

        Set<Expression> constraints = new LinkedHashSet<>(type.generatesNullsOnLeft() ? Set.of() : leftConstraints);
        if (type.projectsRight() && !type.generatesNullsOnRight()) {
            constraints.addAll(rightConstraints);
        }
        List<RelNode> inputs = List.of(
                Rels.addFilter(left.rel, leftFilters),
                Rels.addFilter(right.rel, shiftColumns(rightFilters, -leftCount)));
        return new Constrained(join.copy(join.getTraitSet(), inputs), constraints);
    }

    private static List<Expression> transferConstraints(
            Set<Expression> constraints, ColumnReference source, ColumnReference target) {
        return constraints.stream()
                .filter(constraint -> Expressions.getColumnIndexes(constraint).get(source.index()))
                .map(constraint -> Predicates.substituteColumns(constraint, _ -> target))
                .toList();
    }

    /** Returns whether a comparison with a column of one type is also well typed with a column of the other. */
    private static boolean areInterchangeable(DataType first, DataType second) {
        List<TypeKind> kinds = List.of(first.kind(), second.kind());
        return (first.kind() == second.kind() && first.kind() != TypeKind.ARRAY)
                || INTEGER_KINDS.containsAll(kinds)
                || TEXT_KINDS.containsAll(kinds);
    }

    private static List<Expression> shiftColumns(Collection<Expression> expressions, int offset) {
        return expressions.stream()
                .map(expression -> Expressions.remapColumns(expression, column -> column + offset))
                .toList();
    }
}
