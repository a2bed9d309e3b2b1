package gangway.planner.template;

import com.google.common.collect.Iterables;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.plan.node.ColumnDomain;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.Filter;
import gangway.plan.node.PlanNode.Project;
import gangway.plan.node.PlanNode.TableScan;
import gangway.plan.node.PlanNodes;
import gangway.plan.node.ScanColumn;
import gangway.planner.scan.ShardPruner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A scan in one execution.
 *
 * @param residual the conjuncts that are not domains, over the template's columns
 * @param shards the shards that can hold a matching row
 * @param emittedRowCount the estimated number of rows within the domains
 * @param rowCount the estimated number of matching rows
 */
public record BoundScan(
        ScanTemplate template,
        List<ColumnDomain> domains,
        List<Expression> residual,
        BitSet shards,
        double emittedRowCount,
        double rowCount,
        double work) {
    /** Returns whether a row may be outside the shard that the hash of its key gives. */
    public boolean maySelectHotKey() {
        return ShardPruner.maySelectHotKey(template.table(), domains);
    }

    /** Returns a scan of only {@code newShards}, with the estimates of this one. */
    public BoundScan withShards(int scanId, BitSet newShards) {
        ScanTemplate renumbered = new ScanTemplate(scanId, template.table(), template.columns(), template.predicate());
        return new BoundScan(renumbered, domains, residual, newShards, emittedRowCount, rowCount, work);
    }

    /** Returns the nodes that compute {@code outputs}. The scan does not emit a column that only a domain uses. */
    PlanNode createNodes(List<Expression> outputs) {
        BitSet usedColumns = new BitSet();
        for (Expression expression : Iterables.concat(outputs, residual)) {
            usedColumns.or(Expressions.getColumnIndexes(expression));
        }
        List<ScanColumn> columns = new ArrayList<>();
        int[] newIndexes = new int[template.columns().size()];
        for (int index = usedColumns.nextSetBit(0); index >= 0; index = usedColumns.nextSetBit(index + 1)) {
            newIndexes[index] = columns.size();
            columns.add(template.columns().get(index));
        }
        UnaryOperator<Expression> remapper =
                expression -> Expressions.remapColumns(expression, index -> newIndexes[index]);
        PlanNode node = new TableScan(template.scanId(), template.table().id(), columns, domains);
        if (!residual.isEmpty()) {
            node = new Filter(node, remapper.apply(Expressions.combineConjuncts(residual)));
        }
        List<Expression> expressions = outputs.stream().map(remapper).toList();
        return PlanNodes.isIdentity(expressions, columns.size()) ? node : new Project(node, expressions);
    }
}
