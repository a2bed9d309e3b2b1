package gangway.planner.relational;

import gangway.expression.Expression.Call;
import java.util.List;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.SingleRel;
import org.apache.calcite.rel.type.RelDataType;

/** Appends one column for each set-returning call. The calls advance together, and an exhausted one gives NULL. */
public final class ProjectSetRel extends SingleRel {
    private final List<Call> calls;

    public ProjectSetRel(RelNode input, List<Call> calls) {
        super(input.getCluster(), input.getCluster().traitSet(), input);
        this.calls = calls;
    }

    public List<Call> getCalls() {
        return calls;
    }

    @Override
    public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
        return new ProjectSetRel(sole(inputs), calls);
    }

    @Override
    protected RelDataType deriveRowType() {
        return TypeBridge.appendColumns(input, calls.stream().map(Call::type));
    }

    @Override
    public RelWriter explainTerms(RelWriter writer) {
        return super.explainTerms(writer).item("calls", calls);
    }
}
