package gangway.planner.relational;

import gangway.plan.node.SortKey;
import gangway.plan.node.WindowCall;
import java.util.List;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.SingleRel;
import org.apache.calcite.rel.type.RelDataType;

/** Appends one column for each window function of one partitioning and order. */
public final class WindowRel extends SingleRel {
    private final List<Integer> partitionColumns;
    private final List<SortKey> orderBy;
    private final List<WindowCall> calls;

    public WindowRel(RelNode input, List<Integer> partitionColumns, List<SortKey> orderBy, List<WindowCall> calls) {
        super(input.getCluster(), input.getCluster().traitSet(), input);
        this.partitionColumns = partitionColumns;
        this.orderBy = orderBy;
        this.calls = calls;
    }

    public List<Integer> getPartitionColumns() {
        return partitionColumns;
    }

    public List<SortKey> getOrderBy() {
        return orderBy;
    }

    public List<WindowCall> getCalls() {
        return calls;
    }

    @Override
    public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
        return new WindowRel(sole(inputs), partitionColumns, orderBy, calls);
    }

    @Override
    protected RelDataType deriveRowType() {
        return TypeBridge.appendColumns(input, calls.stream().map(WindowCall::resultType));
    }

    @Override
    public RelWriter explainTerms(RelWriter writer) {
        return super.explainTerms(writer)
                .item("partition", partitionColumns)
                .item("order", orderBy)
                .item("calls", calls);
    }
}
