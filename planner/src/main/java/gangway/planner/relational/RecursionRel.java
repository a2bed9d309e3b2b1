package gangway.planner.relational;

import java.util.List;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.BiRel;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.type.RelDataType;

/** A recursive union. The left input is the initial term, and the right is the recursive term. */
public final class RecursionRel extends BiRel {
    private final int recursionId;
    private final boolean isDistinct;

    RecursionRel(int recursionId, RelNode initial, RelNode step, boolean isDistinct) {
        super(initial.getCluster(), initial.getCluster().traitSet(), initial, step);
        this.recursionId = recursionId;
        this.isDistinct = isDistinct;
    }

    public int getRecursionId() {
        return recursionId;
    }

    public boolean removesDuplicates() {
        return isDistinct;
    }

    @Override
    public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
        return new RecursionRel(recursionId, inputs.getFirst(), inputs.getLast(), isDistinct);
    }

    @Override
    protected RelDataType deriveRowType() {
        return left.getRowType();
    }

    @Override
    public RelWriter explainTerms(RelWriter writer) {
        return super.explainTerms(writer).item("recursion", recursionId).item("distinct", isDistinct);
    }
}
