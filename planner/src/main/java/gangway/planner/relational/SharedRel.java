package gangway.planner.relational;

import gangway.columnar.DataType;
import java.util.List;
import java.util.function.Supplier;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.type.RelDataType;

/** Emits some columns of a query that is evaluated once for all of its references. */
public final class SharedRel extends AbstractRelNode {
    private final int sharedId;
    private final Supplier<RelNode> query;
    private final List<Integer> queryFields;
    private final List<DataType> types;

    SharedRel(
            RelOptCluster cluster,
            int sharedId,
            Supplier<RelNode> query,
            List<Integer> queryFields,
            List<DataType> types) {
        super(cluster, cluster.traitSet());
        this.sharedId = sharedId;
        this.query = query;
        this.queryFields = queryFields;
        this.types = types;
    }

    public int getSharedId() {
        return sharedId;
    }

    /** Returns the query, with the columns that any reference uses. */
    public RelNode getQuery() {
        return query.get();
    }

    /** Returns the field of the query for each column of this node. */
    public List<Integer> getQueryFields() {
        return queryFields;
    }

    @Override
    protected RelDataType deriveRowType() {
        return TypeBridge.toRowType(types);
    }

    @Override
    public RelWriter explainTerms(RelWriter writer) {
        return super.explainTerms(writer).item("shared", sharedId).item("fields", queryFields);
    }
}
