package gangway.planner.relational;

import gangway.columnar.DataType;
import gangway.expression.Expression;
import java.util.List;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.type.RelDataType;

/** Emits rows of expressions that have no column references. A row may have no columns. */
public final class ExpressionValues extends AbstractRelNode {
    private final List<DataType> types;
    private final List<List<Expression>> rows;

    public ExpressionValues(RelOptCluster cluster, List<DataType> types, List<List<Expression>> rows) {
        super(cluster, cluster.traitSet());
        this.types = types;
        this.rows = rows;
    }

    public List<List<Expression>> getRows() {
        return rows;
    }

    @Override
    protected RelDataType deriveRowType() {
        return TypeBridge.toRowType(types);
    }

    @Override
    public RelWriter explainTerms(RelWriter writer) {
        return super.explainTerms(writer).item("types", types).item("rows", rows);
    }
}
