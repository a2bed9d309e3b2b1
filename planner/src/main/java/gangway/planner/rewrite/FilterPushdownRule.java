package gangway.planner.rewrite;

import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.planner.relational.ExpandRel;
import gangway.planner.relational.MarkJoin;
import gangway.planner.relational.ProjectSetRel;
import gangway.planner.relational.WindowRel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.plan.RelOptRule;
import org.apache.calcite.plan.RelOptRuleCall;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;

/**
 * Moves the conjuncts of a filter below a node that copies their columns. It covers our own nodes, and the cases in which
 * Calcite's rules would move a volatile expression, or a condition without columns below a global aggregate.
 */
final class FilterPushdownRule extends RelOptRule {
    @SuppressWarnings("deprecation") // The replacement needs a configuration class from an annotation processor.
    FilterPushdownRule() {
        super(operand(LogicalFilter.class, operand(RelNode.class, any())));
    }

    @Override
    public void onMatch(RelOptRuleCall call) {
        LogicalFilter filter = call.rel(0);
        RelNode node = call.rel(1);
        List<Expression> pushedConjuncts = new ArrayList<>();
        List<Expression> keptConjuncts = new ArrayList<>();
        for (Expression conjunct : Rels.getConjuncts(filter.getCondition())) {
            if (canPush(conjunct, node)) {
                pushedConjuncts.add(Expressions.remapColumns(conjunct, column -> Rels.findSourceColumn(node, column)));
            } else {
                keptConjuncts.add(conjunct);
            }
        }
        if (!pushedConjuncts.isEmpty()) {
            List<RelNode> inputs = new ArrayList<>(node.getInputs());
            inputs.set(0, Rels.addFilter(inputs.getFirst(), pushedConjuncts));
            call.transformTo(Rels.addFilter(node.copy(node.getTraitSet(), inputs), keptConjuncts));
        }
    }

    private static boolean canPush(Expression conjunct, RelNode node) {
        Set<ColumnReference> columns = Predicates.findColumns(List.of(conjunct));
        if (FunctionRegistry.isVolatile(conjunct)
                || columns.stream().anyMatch(column -> Rels.findSourceColumn(node, column.index()) == Rels.NO_SOURCE)) {
            return false;
        }
        boolean keepsWholeGroups = Predicates.findComparedColumn(conjunct) != null
                || columns.stream().allMatch(column -> Predicates.areEqualValuesIdentical(column.type()));
        return switch (node) {
            case LogicalAggregate aggregate -> keepsWholeGroups && aggregate.getGroupCount() > 0;
            case WindowRel window ->
                keepsWholeGroups
                        && columns.stream()
                                .allMatch(column -> window.getPartitionColumns().contains(column.index()));
            case LogicalSort sort ->
                (sort.offset == null && sort.fetch == null) || BarrierRules.canPass(conjunct, sort);
            case LogicalProject _, ExpandRel _, ProjectSetRel _, MarkJoin _ -> true;
            default -> false;
        };
    }
}
