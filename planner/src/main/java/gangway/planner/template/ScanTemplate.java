package gangway.planner.template;

import gangway.columnar.Batch;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.ColumnDomain;
import gangway.plan.node.ScanColumn;
import gangway.planner.cost.Cardinality;
import gangway.planner.cost.ColumnEstimate;
import gangway.planner.cost.Costs;
import gangway.planner.cost.ExpressionCosts;
import gangway.planner.cost.Selectivity;
import gangway.planner.scan.DateDomains;
import gangway.planner.scan.ShardPruner;
import gangway.planner.scan.SplitPredicate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * A scan of a stored table. In a stage template it is a {@code TableScan} directly below a {@code Project}.
 *
 * @param predicate over {@code columns}; the stage template has no node for it
 */
public record ScanTemplate(int scanId, TableDefinition table, List<ScanColumn> columns, Expression predicate) {
    private static final int INDEX_GRANULE_ROW_COUNT = 64;

    /** Derives the domains, the shards and the estimates of one execution. */
    public BoundScan bindValues(Bindings bindings, DataLayout layout) {
        SplitPredicate split =
                DateDomains.deriveDomains(SplitPredicate.split(bindings.foldConstants(predicate)), bindings.context());
        if (split.isContradiction()) {
            return new BoundScan(this, List.of(), List.of(), new BitSet(), 0, 1, 0);
        }
        List<ColumnDomain> domains = new ArrayList<>();
        split.domains().forEach((index, domain) -> domains.add(new ColumnDomain(columns.get(index), domain)));
        BitSet shards = ShardPruner.findShards(table, domains);

        double tableRowCount = (double) layout.getRowCount(table.id());
        Selectivity selectivity = new Selectivity(index -> estimateColumn(index, layout));
        double emittedRowCount =
                tableRowCount * selectivity.estimatePredicate(new SplitPredicate(split.domains(), List.of()));
        double rowCount =
                emittedRowCount * selectivity.estimatePredicate(new SplitPredicate(Map.of(), split.residual()));
        // Zone maps are taken to skip the batches in which no row matches, and the index of the key all but a granule
        // of those.
        int rowsPerMatch = shards.cardinality() < table.getShardCount() ? INDEX_GRANULE_ROW_COUNT : Batch.MAX_ROW_COUNT;
        double testedRowCount =
                Math.min(tableRowCount * shards.cardinality() / table.getShardCount(), emittedRowCount * rowsPerMatch);
        double work = Costs.estimateScan(
                        testedRowCount,
                        emittedRowCount,
                        estimateRowBytes(layout),
                        split.residual().size())
                + emittedRowCount * ExpressionCosts.estimateWork(split.residual());
        return new BoundScan(
                this, domains, split.residual(), shards, emittedRowCount, Cardinality.clampRowCount(rowCount), work);
    }

    public double estimateRowBytes(DataLayout layout) {
        double tableRowCount = (double) layout.getRowCount(table.id());
        double rowBytes = 0;
        for (ScanColumn column : columns) {
            rowBytes += column.type().getRepresentation() == TypeKind.Representation.TEXT
                    ? Math.max(
                            Long.BYTES,
                            layout.getColumnStatistics(table.id(), column.id()).valueBytes()
                                    / Math.max(1, tableRowCount))
                    : Long.BYTES;
        }
        return rowBytes;
    }

    /** Estimates the column at {@code index} before the predicate. */
    public ColumnEstimate estimateColumn(int index, DataLayout layout) {
        ScanColumn column = columns.get(index);
        long rowCount = layout.getRowCount(table.id());
        return column.id() < 0
                ? ColumnEstimate.fromDistinctCount((double) rowCount, column.type())
                : ColumnEstimate.fromStatistics(
                        layout.getColumnStatistics(table.id(), column.id()), column.type(), rowCount);
    }

    /** Returns whether {@code current}, a later definition of the table, differs only in columns that are not scanned. */
    public boolean canRead(TableDefinition current) {
        return current.equals(table)
                || (current.name().equals(table.name())
                        && current.distribution().equals(table.distribution())
                        && table.followDiscards(current).columns().stream()
                                .filter(column -> columns.stream().anyMatch(scanned -> scanned.id() == column.id()))
                                .allMatch(current.columns()::contains));
    }

    /** Returns whether the scan finds the rows that an {@code UPDATE} or {@code DELETE} modifies. */
    public boolean readsRowId() {
        return columns.stream()
                .anyMatch(column -> column.id() < 0
                        && column.id() != ColumnDefinition.ROW_ID.getFirst().id());
    }
}
