package gangway.planner.physical;

import com.google.common.collect.Lists;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.ColumnDomain;
import gangway.plan.node.ScanColumn;
import gangway.planner.cost.ColumnEstimate;
import gangway.planner.cost.Selectivity;
import gangway.planner.template.BoundScan;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The size of a stored table's scan with its filter, before it is planned. */
record ScanEstimate(QueryNode.Scan scan, BoundScan bound, PlanContext context) {
    /** Returns whether {@code node} only filters and extends a stored table, and so gives the same rows when it is evaluated again. */
    static boolean isFilteredScan(QueryNode node) {
        return (node instanceof QueryNode.Extend extend
                        ? isFilteredScan(extend.input())
                        : (node instanceof QueryNode.Filter filter ? filter.input() : node)
                                        instanceof QueryNode.Scan scan
                                && scan.table() instanceof TableDefinition)
                && QueryNodes.isDeterministic(node);
    }

    /** Returns null unless {@code node} satisfies {@link #isFilteredScan}. */
    static @Nullable ScanEstimate findEstimate(QueryNode node, PlanContext context) {
        if (!isFilteredScan(node)) {
            return null;
        }
        if (node instanceof QueryNode.Extend extend) {
            return findEstimate(extend.input(), context);
        }
        QueryNode.Scan scan = (QueryNode.Scan) (node instanceof QueryNode.Filter filter ? filter.input() : node);
        TableDefinition table = (TableDefinition) scan.table();
        Expression predicate = node instanceof QueryNode.Filter filter ? filter.condition() : Constant.TRUE;
        return new ScanEstimate(
                scan,
                context.bindScan(
                        table,
                        Lists.transform(scan.definitions(), ScanColumn::of),
                        Subplan.toPositional(predicate, scan.columns())),
                context);
    }

    /** Estimates {@code field} in the whole table. */
    ColumnEstimate estimateStoredValues(ColumnReference field) {
        int index = scan.columns().indexOf(field);
        return index < 0
                ? ColumnEstimate.fromDistinctCount(bound.rowCount(), field.type())
                : context.estimateStoredColumn(bound.template(), index);
    }

    /** Estimates {@code field} after the filter. */
    double countValues(ColumnReference field) {
        ColumnEstimate stored = estimateStoredValues(field);
        double count = stored.distinctCount();
        for (ColumnDomain domain : bound.domains()) {
            if (bound.template().columns().indexOf(domain.column())
                    == scan.columns().indexOf(field)) {
                count *= Selectivity.estimateValueFraction(stored, domain.domain());
            }
        }
        return Math.min(count, bound.rowCount());
    }

    /** Returns the rows that have one of {@code keyFraction} of all keys. The filter may select those very rows, as a date does. */
    double countMatches(double keyFraction, boolean mayShareFilter) {
        double maxCount = Math.min(
                bound.rowCount(), keyFraction * context.getRowCount(getTable().id()));
        return mayShareFilter ? maxCount : Math.sqrt(maxCount * keyFraction * bound.rowCount());
    }

    /** Returns whether a date, a number or an id is restricted. */
    boolean maySelectPeriod() {
        return bound.domains().stream()
                .anyMatch(domain -> domain.column().type().getRepresentation() != TypeKind.Representation.TEXT);
    }

    TableDefinition getTable() {
        return bound.template().table();
    }

    /** Returns whether a join on {@code fields} can run where the rows are. */
    boolean isPartitionedBy(Collection<ColumnReference> fields) {
        return getTable().getShardCount() == 1
                || (getTable().distribution() instanceof Distribution.Hashed hashed
                        && fields.stream()
                                .map(scan.columns()::indexOf)
                                .filter(index -> index >= 0)
                                .map(index -> scan.definitions().get(index).id())
                                .toList()
                                .containsAll(hashed.columnIds()));
    }
}
