package gangway.control.catalog;

import gangway.columnar.Values;
import gangway.control.audit.StatementReport;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import java.util.List;
import java.util.Set;

/** Estimates encoded sizes without encoding, so that messages and log entries can be bounded. */
public final class EncodedSizes {
    static final long RECORD_BYTES = 64;

    private static final long STATISTICS_BYTES = 384;
    private static final long SHARD_BYTES = 20;

    private EncodedSizes() {}

    public static long estimateChanges(List<CatalogChange> changes) {
        long byteCount = 0;
        for (CatalogChange change : changes) {
            byteCount += RECORD_BYTES + estimateChange(change);
        }
        return byteCount;
    }

    static long estimateTable(Table table) {
        long byteCount = RECORD_BYTES * table.definition().columns().size()
                + table.history().estimateHeapBytes(table.definition().getShardCount())
                + STATISTICS_BYTES * table.statistics().size();
        for (Write write : table.writes().getContents().writes()) {
            byteCount += RECORD_BYTES + write.counts().length;
        }
        return byteCount;
    }

    static long estimateEndedTable(Table table) {
        return estimateTable(table) + estimateColumns(table.definition());
    }

    static long estimateDrop(TableHistory history) {
        return history.drop() == null
                ? 0
                : estimateColumns(history.drop().columns())
                        + history.drop().attributes().comments().values().stream()
                                .mapToLong(Values::estimateVariableBytes)
                                .sum();
    }

    static long estimateHistory(TableHistory history) {
        long byteCount = estimateDrop(history);
        for (Epoch epoch : history.epochs()) {
            byteCount += epoch.table() == null ? RECORD_BYTES : estimateEndedTable(epoch.table());
            byteCount += RECORD_BYTES * epoch.getEarlierNames().changes().size();
            for (Write write : epoch.deletedRows().listWrites()) {
                byteCount += RECORD_BYTES + write.counts().length;
            }
        }
        return byteCount;
    }

    static long estimateGroup(PlacementGroup group) {
        long missingFileCount = group.shards().stream()
                .flatMap(shard -> shard.assignments().stream())
                .flatMap(assignment -> assignment.missingWriteIdsByTable().values().stream())
                .mapToLong(Set::size)
                .sum();
        long retainedBytes = group.retainedWritesByTable().values().stream()
                .flatMap(List::stream)
                .mapToLong(write -> RECORD_BYTES + (long) Long.BYTES * write.shardBitmap().length)
                .sum();
        return RECORD_BYTES * group.shards().size()
                + Long.BYTES * (missingFileCount + group.chosenTableIds().size())
                + retainedBytes;
    }

    static long estimateView(ViewDefinition view) {
        return view.querySql().length() + RECORD_BYTES * view.columns().size();
    }

    private static long estimateChange(CatalogChange change) {
        return switch (change) {
            case CatalogChange.AppendWrite write -> estimateWrite(write);
            case CatalogChange.ReportStatements report -> StatementReport.estimateTotalBytes(report.reports());
            case CatalogChange.CreateTable create ->
                estimateColumns(create.definition())
                        + SHARD_BYTES / 2 * create.workersByShard().size();
            case CatalogChange.SwapLayout swap ->
                estimateChange(swap.placement()) + estimateChanges(List.copyOf(swap.writes()));

            case CatalogChange.AppendHistory append -> append.write() == null ? 0 : estimateWrite(append.write());
            case CatalogChange.ExpireHistory expiry ->
                2L * Long.BYTES * expiry.horizonsByTableId().size();
            case CatalogChange.UndropTable undrop -> estimateChange(undrop.creation());
            case CatalogChange.CreateSnapshot create ->
                (long) Long.BYTES * create.tableIds().size();
            case CatalogChange.AlterTable alter -> estimateColumns(alter.definition());
            case CatalogChange.AlterRelationAttributes(long _, AttributeChange.SetComment comment) ->
                Values.estimateVariableBytes(comment.text());
            case CatalogChange.AlterSchemaAttributes(String _, AttributeChange.SetComment comment) ->
                Values.estimateVariableBytes(comment.text());
            case CatalogChange.CreateView create -> estimateView(create.definition());
            case CatalogChange.AlterView alter -> estimateView(alter.definition());
            case CatalogChange.SetStatistics analysis ->
                STATISTICS_BYTES * analysis.statistics().size();
            case CatalogChange.ReportFiles report -> SHARD_BYTES * report.getItemCount();
            case CatalogChange.ReleaseFiles release ->
                (long) Long.BYTES
                        * (release.tableIds().size()
                                + release.pins().snapshotVersions().size());
            case CatalogChange.RequireColumns required ->
                RECORD_BYTES * required.typesByColumnId().size();
            case CatalogChange.RequireDependentViews required ->
                (long) Long.BYTES * required.definitionHashes().size();
            default -> 0;
        };
    }

    private static long estimateColumns(TableDefinition table) {
        return estimateColumns(table.columns()) + table.estimateConstraintBytes();
    }

    private static long estimateColumns(List<ColumnDefinition> columns) {
        return columns.stream()
                .mapToLong(column -> RECORD_BYTES
                        + Values.estimateVariableBytes(column.defaultSql())
                        + Values.estimateVariableBytes(column.missingValue()))
                .sum();
    }

    private static long estimateWrite(CatalogChange.AppendWrite write) {
        KeyHashes mergeKeys = write.footprint().mergeKeys();
        long replacedCount = write.isCompaction()
                ? write.shards().stream()
                        .mapToLong(file -> file.replacedWriteIds().size())
                        .sum()
                : 0;
        return SHARD_BYTES * write.shards().size()
                + Long.BYTES * (replacedCount + (mergeKeys == null ? 0 : mergeKeys.hashes().length))
                + STATISTICS_BYTES * write.statistics().size()
                + WriteFootprint.countBytes(write.footprint().deletedIdsByShard());
    }
}
