package gangway.engine;

import gangway.columnar.ValueDomain;
import gangway.plan.node.ColumnDomain;
import gangway.plan.node.PlanNode;
import gangway.plan.node.ScanColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Permission to drop the rows whose value in {@code column} is outside a domain, because a join above would drop them.
 *
 * @param domain available once the join's build side is complete; it gives null if every row is needed
 */
record RuntimeFilter(int column, Supplier<@Nullable ValueDomain> domain) {
    /** The result of a mapping for a column that is not a copy of an input column. */
    static final int NO_COLUMN = -1;

    /** Translates {@code filters} from the output columns of a node to its input columns. */
    static List<RuntimeFilter> mapColumns(List<RuntimeFilter> filters, IntUnaryOperator mapping) {
        List<RuntimeFilter> mapped = new ArrayList<>();
        for (RuntimeFilter filter : filters) {
            int inputColumn = mapping.applyAsInt(filter.column);
            if (inputColumn != NO_COLUMN) {
                mapped.add(new RuntimeFilter(inputColumn, filter.domain));
            }
        }
        return mapped;
    }

    static PlanNode.TableScan applyFilters(List<RuntimeFilter> filters, PlanNode.TableScan scan) {
        List<ColumnDomain> domains = new ArrayList<>(scan.domains());
        for (RuntimeFilter filter : filters) {
            ScanColumn column = scan.columns().get(filter.column);
            ValueDomain domain = filter.domain.get();
            // A negative id is a row id pseudo-column, which is not stored.
            if (domain != null && column.id() >= 0) {
                domains.add(new ColumnDomain(column, domain));
            }
        }
        return new PlanNode.TableScan(scan.scanId(), scan.tableId(), scan.columns(), domains);
    }
}
