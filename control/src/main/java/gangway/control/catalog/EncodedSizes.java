package gangway.control.catalog;

import gangway.columnar.Values;
import gangway.control.audit.StatementReport;
import java.util.List;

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

    /** Returns at least the encoded size of {@code value}, and a fraction of its heap. */
    static long estimateValue(Object value) {
        return StateSizes.measureValue(value) / StateSizes.COPY_COUNT;
    }

    static long estimateTable(Table table) {
        return estimateValue(table)
                + table.history().estimateHeapBytes(table.definition().getShardCount());
    }

    /** The changes of writes are frequent and have millions of elements, so their estimates only count those. */
    private static long estimateChange(CatalogChange change) {
        return switch (change) {
            case CatalogChange.AppendWrite write -> estimateWrite(write);
            case CatalogChange.ReportStatements report -> StatementReport.estimateTotalBytes(report.reports());
            case CatalogChange.CreateTable create ->
                estimateValue(create.definition())
                        + SHARD_BYTES / 2 * create.workersByShard().size();
            case CatalogChange.SwapLayout swap ->
                estimateChange(swap.placement()) + estimateChanges(List.copyOf(swap.writes()));
            case CatalogChange.AppendHistory append -> append.write() == null ? 0 : estimateWrite(append.write());
            case CatalogChange.AlterSchemaAttributes(String _, AttributeChange.SetComment comment) ->
                Values.estimateVariableBytes(comment.text());
            case CatalogChange.AlterRelationAttributes(long _, AttributeChange.SetComment comment) ->
                Values.estimateVariableBytes(comment.text());
            case CatalogChange.SetStatistics analysis ->
                STATISTICS_BYTES * analysis.statistics().size();
            case CatalogChange.ReportFiles report -> SHARD_BYTES * report.getItemCount();
            default -> Math.max(0, estimateValue(change) - RECORD_BYTES);
        };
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
