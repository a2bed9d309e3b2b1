package gangway.planner.rewrite;

import com.google.common.collect.ImmutableSet;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.planner.relational.ExpandRel;
import gangway.planner.relational.MarkJoin;
import gangway.planner.relational.ProjectSetRel;
import gangway.planner.relational.RexBridge;
import gangway.planner.relational.WindowRel;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;

/** Operations on Calcite's nodes in terms of {@link Expression}. */
public final class Rels {
    /** The result of {@link #findSourceColumn} for a computed column. */
    public static final int NO_SOURCE = -1;

    private Rels() {}

    public static List<Expression> getConjuncts(RexNode condition) {
        return Expressions.splitConjuncts(RexBridge.toExpression(condition));
    }

    public static int getColumnCount(RelNode rel) {
        return rel.getRowType().getFieldCount();
    }

    /** Returns false for a filter, projection or join that evaluates a volatile expression. */
    public static boolean isDeterministic(RelNode rel) {
        return switch (rel) {
            case LogicalFilter filter -> RexUtil.isDeterministic(filter.getCondition());
            case LogicalJoin join -> RexUtil.isDeterministic(join.getCondition());
            case LogicalProject project -> project.getProjects().stream().allMatch(RexUtil::isDeterministic);
            case MarkJoin join ->
                !FunctionRegistry.isVolatile(join.getCondition())
                        && (join.getMembershipTest() == null || !FunctionRegistry.isVolatile(join.getMembershipTest()));
            default -> true;
        };
    }

    /** Unlike Calcite's factory method, this queries no metadata, whose handlers are compiled at run time. */
    static RelNode createFilter(RelNode input, RexNode condition) {
        return new LogicalFilter(
                input.getCluster(), input.getCluster().traitSet(), input, condition, ImmutableSet.of());
    }

    static RelNode addFilter(RelNode input, List<Expression> conjuncts) {
        return conjuncts.isEmpty()
                ? input
                : createFilter(input, RexBridge.toRex(Expressions.combineConjuncts(conjuncts)));
    }

    /** Returns the column of the first input that {@code column} of {@code rel} copies, or {@link #NO_SOURCE}. */
    public static int findSourceColumn(RelNode rel, int column) {
        return switch (rel) {
            case LogicalProject project ->
                project.getProjects().get(column) instanceof RexInputRef source ? source.getIndex() : NO_SOURCE;
            case LogicalAggregate aggregate ->
                column < aggregate.getGroupCount() ? aggregate.getGroupSet().nth(column) : NO_SOURCE;
            case ExpandRel expand -> {
                List<Expression> values = expand.getProjections().stream()
                        .map(projection -> projection.get(column))
                        .distinct()
                        .toList();
                yield values.size() == 1 && values.getFirst() instanceof ColumnReference source
                        ? source.index()
                        : NO_SOURCE;
            }
            case LogicalFilter _, LogicalSort _, WindowRel _, ProjectSetRel _, MarkJoin _ ->
                column < getColumnCount(rel.getInput(0)) ? column : NO_SOURCE;
            default -> NO_SOURCE;
        };
    }
}
