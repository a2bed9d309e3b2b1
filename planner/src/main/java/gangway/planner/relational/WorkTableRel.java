package gangway.planner.relational;

import gangway.columnar.DataType;
import java.util.List;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.type.RelDataType;

/** Emits the rows of the previous iteration of an enclosing {@link RecursionRel}. */
public final class WorkTableRel extends AbstractRelNode {
    private final int recursionId;
    private final List<DataType> types;

    WorkTableRel(RelOptCluster cluster, int recursionId, List<DataType> types) {
        super(cluster, cluster.traitSet());
        this.recursionId = recursionId;
        this.types = types;
    }

    public int getRecursionId() {
        return recursionId;
    }

    @Override
    protected RelDataType deriveRowType() {
        return TypeBridge.toRowType(types);
    }

    @Override
    public RelWriter explainTerms(RelWriter writer) {
        return super.explainTerms(writer).item("recursion", recursionId).item("types", types);
    }
}
