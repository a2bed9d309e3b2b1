package gangway.engine;

import gangway.columnar.KeyFilter;
import gangway.columnar.SortBound;
import gangway.engine.context.BatchSource;
import gangway.engine.context.TaskContext;
import gangway.engine.join.BuildKeySummary;
import gangway.plan.node.ColumnDomain;
import gangway.plan.node.PlanNode;
import gangway.plan.node.ScanColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Permission to drop the rows whose value in {@code column} is no build key of a join above, or is beyond the bound
 * of a top-N above.
 *
 * @param keys available once the join's build side is complete; it gives null if every row is needed
 * @param bound null for a join
 */
record RuntimeFilter(
        int column,
        Supplier<@Nullable BuildKeySummary> keys,
        @Nullable SortBound bound) {
    /** The result of a mapping for a column that is not a copy of an input column. */
    static final int NO_COLUMN = -1;

    /** Translates {@code filters} from the output columns of a node to its input columns. */
    static List<RuntimeFilter> mapColumns(List<RuntimeFilter> filters, IntUnaryOperator mapping) {
        List<RuntimeFilter> mapped = new ArrayList<>();
        for (RuntimeFilter filter : filters) {
            int inputColumn = mapping.applyAsInt(filter.column);
            if (inputColumn != NO_COLUMN) {
                mapped.add(new RuntimeFilter(inputColumn, filter.keys, filter.bound));
            }
        }
        return mapped;
    }

    /** Opens {@code scan} with the domains of {@code filters} appended to its own, and with their key filters. */
    static BatchSource openScan(PlanNode.TableScan scan, List<RuntimeFilter> filters, TaskContext context) {
        List<ColumnDomain> domains = new ArrayList<>(scan.domains());
        for (RuntimeFilter filter : filters) {
            ScanColumn column = scan.columns().get(filter.column);
            BuildKeySummary keys = filter.keys.get();
            // A negative id is a row id pseudo-column, which is not stored.
            if (keys != null && column.id() >= 0) {
                domains.add(new ColumnDomain(column, keys.domain()));
            }
        }
        BatchSource source =
                context.openSource(new PlanNode.TableScan(scan.scanId(), scan.tableId(), scan.columns(), domains));
        // The lowest join comes first, because the planner expects it to be the most selective.
        for (RuntimeFilter filter : filters.reversed()) {
            if (filter.keys.get() instanceof BuildKeySummary(var _, KeyFilter keyFilter) && keyFilter != null) {
                source.addKeyFilter(filter.column, keyFilter);
            }
            if (filter.bound != null) {
                source.setSortBound(filter.column, filter.bound);
            }
        }
        return source;
    }
}
