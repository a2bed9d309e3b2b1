package gangway.planner.rewrite;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.function.RowFailures;
import gangway.planner.algebra.ViewBarriers;
import gangway.planner.relational.MarkJoin;
import gangway.planner.relational.RexBridge;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;

/** Decides which conditions pass the barriers of {@link ViewBarriers}, and which barriers are needed afterwards. */
final class BarrierRules {
    /** What the joins, filters and projections directly above a node evaluate. Join planning may reorder all of them. */
    private enum Exposure {
        NO_CONDITION,
        INFALLIBLE_CONDITION,
        FALLIBLE_CONDITION
    }

    private BarrierRules() {}

    static boolean canPass(Expression conjunct, LogicalSort sort) {
        return isBarrier(sort) && !RowFailures.canFail(conjunct);
    }

    /** Removes the barriers that hold nothing back, so that the joins of a view are ordered together with its reader's. */
    static RelNode removeUnneededBarriers(RelNode root) {
        return removeBarriers(root, Exposure.NO_CONDITION);
    }

    private static RelNode removeBarriers(RelNode rel, Exposure exposure) {
        if (rel instanceof LogicalSort sort && isBarrier(sort) && exposure != Exposure.FALLIBLE_CONDITION) {
            return removeBarriers(sort.getInput(), exposure);
        }
        Exposure inputExposure = switch (rel) {
            case LogicalFilter filter -> addConditions(exposure, Rels.getConjuncts(filter.getCondition()));
            case LogicalJoin join -> addConditions(exposure, Rels.getConjuncts(join.getCondition()));
            case MarkJoin join ->
                addConditions(
                        exposure,
                        List.of(join.getCondition(), requireNonNullElse(join.getMembershipTest(), Constant.TRUE)));
            // A projection is inlined into the conditions above it.
            case LogicalProject project
            when exposure != Exposure.NO_CONDITION ->
                addConditions(exposure, Lists.transform(project.getProjects(), RexBridge::toExpression));
            default -> Exposure.NO_CONDITION;
        };
        List<RelNode> inputs = rel.getInputs().stream()
                .map(input -> removeBarriers(input, inputExposure))
                .toList();
        return inputs.equals(rel.getInputs()) ? rel : rel.copy(rel.getTraitSet(), inputs);
    }

    private static Exposure addConditions(Exposure exposure, List<Expression> conditions) {
        return exposure == Exposure.FALLIBLE_CONDITION || conditions.stream().anyMatch(RowFailures::canFail)
                ? Exposure.FALLIBLE_CONDITION
                : Exposure.INFALLIBLE_CONDITION;
    }

    private static boolean isBarrier(LogicalSort sort) {
        return sort.fetch == null
                && sort.getCollation().getFieldCollations().isEmpty()
                && sort.offset != null
                && RexBridge.toExpression(sort.offset).equals(ViewBarriers.BARRIER_OFFSET);
    }
}
