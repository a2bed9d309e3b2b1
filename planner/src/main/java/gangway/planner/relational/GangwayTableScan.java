package gangway.planner.relational;

import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Relation;
import java.util.List;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.type.RelDataType;

/** Reads some columns of a stored or virtual table. They may include those of {@link ColumnDefinition#ROW_ID}. */
public final class GangwayTableScan extends AbstractRelNode {
    private final Relation relation;
    private final List<ColumnDefinition> columns;

    public GangwayTableScan(RelOptCluster cluster, Relation relation, List<ColumnDefinition> columns) {
        super(cluster, cluster.traitSet());
        this.relation = relation;
        this.columns = columns;
    }

    public Relation getRelation() {
        return relation;
    }

    public List<ColumnDefinition> getColumns() {
        return columns;
    }

    @Override
    protected RelDataType deriveRowType() {
        return TypeBridge.toRowType(columns.stream().map(ColumnDefinition::type).toList());
    }

    @Override
    public RelWriter explainTerms(RelWriter writer) {
        return super.explainTerms(writer)
                .item("table", relation.name())
                .item("columns", columns.stream().map(ColumnDefinition::name).toList());
    }
}
