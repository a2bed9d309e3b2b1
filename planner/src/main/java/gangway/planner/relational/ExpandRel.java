package gangway.planner.relational;

import gangway.expression.Expression;
import java.util.List;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.SingleRel;
import org.apache.calcite.rel.type.RelDataType;

/** Emits each input row once for each projection. All projections have the same column types. */
public final class ExpandRel extends SingleRel {
    private final List<List<Expression>> projections;

    public ExpandRel(RelNode input, List<List<Expression>> projections) {
        super(input.getCluster(), input.getCluster().traitSet(), input);
        this.projections = projections;
    }

    public List<List<Expression>> getProjections() {
        return projections;
    }

    @Override
    public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
        return new ExpandRel(sole(inputs), projections);
    }

    @Override
    protected RelDataType deriveRowType() {
        return TypeBridge.toRowType(
                projections.getFirst().stream().map(Expression::type).toList());
    }

    @Override
    public RelWriter explainTerms(RelWriter writer) {
        return super.explainTerms(writer).item("projections", projections);
    }
}
