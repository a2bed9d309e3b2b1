package gangway.coordinator.execution;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.ColumnStatistics;
import gangway.columnar.ErrorKind;
import gangway.columnar.RowIdSet;
import gangway.columnar.SqlError;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.KeyHashes;
import gangway.control.catalog.ShardWrite;
import gangway.control.catalog.WriteFootprint;
import gangway.expression.text.SortKeys;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.TaskReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A write whose files are durable but not yet visible. Its owner must pass it to {@link ControlPlane#commitTransaction}
 * or {@link ControlPlane#abortWrites}.
 *
 * @param rowCount the number of inserted, updated or deleted rows
 */
public record WriteResult(long rowCount, List<CatalogChange> changes, List<Long> writeIds) {
    private static final int MAX_LISTED_DISK_ERRORS = 3;

    /** Merges the reports of the table writers of an attempt that read the committed version {@code readVersion}. */
    static WriteResult fromReports(
            QuerySpecification specification,
            PlanNode.TableWrite node,
            long writeId,
            long readVersion,
            List<QueryReport> reports) {
        TableDefinition table = node.table();
        List<ShardWrite> shards = new ArrayList<>();
        Map<Integer, ColumnStatistics> statistics = new TreeMap<>();
        Map<Integer, byte[]> deletedIdsByShard = new TreeMap<>();
        CompactionJob compaction = specification.findCompactionJob();
        Set<Long> ownWriteIds = ImmutableSet.copyOf(Iterables.transform(
                Iterables.filter(specification.transaction().changes(), CatalogChange.AppendWrite.class),
                CatalogChange.AppendWrite::writeId));
        List<long @Nullable []> keyHashes = new ArrayList<>();
        long insertedRowCount = 0;
        long deletedRowCount = 0;
        for (TaskReport task : Iterables.concat(Lists.transform(reports, QueryReport::tasks))) {
            TaskReport.Write write = task.write();
            if (write == null) {
                continue;
            }
            write.statistics().forEach((columnId, added) -> statistics.merge(columnId, added, ColumnStatistics::merge));
            keyHashes.add(write.mergeKeyHashes());
            insertedRowCount -= write.updatedRowCount();
            for (TaskReport.ShardFile file : write.files()) {
                insertedRowCount += file.rowCount();
                deletedRowCount += file.deletedRowCount();
                if (compaction == null && file.deletedRowCount() > 0) {
                    // No other transaction can delete the rows that this one has added.
                    RowIdSet sharedIds = RowIdSet.decodeBytes(file.deletedIds()).removeWrites(ownWriteIds);
                    if (!sharedIds.isEmpty()) {
                        deletedIdsByShard.put(file.shard(), sharedIds.encodeBytes());
                    }
                }
                shards.add(new ShardWrite(
                        file.shard(),
                        file.rowCount(),
                        file.deletedRowCount(),
                        file.byteCount(),
                        file.durableWorkers(),
                        compaction == null ? List.of() : compaction.listInputs(file.shard())));
            }
        }

        List<Integer> keyColumnIds = specification.findMergeKeyColumnIds();
        boolean hasInsertions = compaction == null && insertedRowCount > 0;
        KeyHashes keys = null;
        if (node.readsTable() && table.hasEnforcedKey()) {
            // An update can give a row another key.
            hasInsertions = Iterables.any(shards, file -> file.rowCount() > 0);
            keyColumnIds = requireNonNullElse(
                    keyColumnIds, table.listEnforcedKeys().getFirst().columnIds());
            keys = hasInsertions ? KeyHashes.combineParts(List.of(), keyHashes) : null;
        } else if (keyColumnIds != null && insertedRowCount > 0) {
            keys = KeyHashes.combineParts(keyColumnIds, keyHashes);
        }
        WriteFootprint footprint = new WriteFootprint(
                compaction == null ? readVersion : compaction.catalogVersion(),
                deletedIdsByShard,
                hasInsertions,
                keyColumnIds == null ? null : listComparableColumnIds(table, keyColumnIds),
                keys,
                /* inheritsRewriteMarks= */ compaction != null);
        CatalogChange change = new CatalogChange.AppendWrite(
                table.id(),
                table.schemaVersion(),
                writeId,
                compaction != null,
                shards,
                statistics,
                footprint.limitSize());
        return new WriteResult(
                insertedRowCount + deletedRowCount, shards.isEmpty() ? List.of() : List.of(change), List.of(writeId));
    }

    /** Returns this write as if it had read {@code readVersion}. It must have no conflict up to that version. */
    WriteResult withReadVersion(long readVersion) {
        List<CatalogChange> advancedChanges = changes.stream()
                .map(change -> change instanceof CatalogChange.AppendWrite write
                        ? new CatalogChange.AppendWrite(
                                write.tableId(),
                                write.schemaVersion(),
                                write.writeId(),
                                write.isCompaction(),
                                write.shards(),
                                write.statistics(),
                                write.footprint().withReadVersion(readVersion))
                        : change)
                .toList();
        return new WriteResult(rowCount, advancedChanges, writeIds);
    }

    /** Adds the cause to the message of a write that has too few replicas because their disks refused it. */
    static SqlError addDiskErrors(SqlError error, List<QueryReport> reports) {
        List<String> diskErrors = reports.stream()
                .flatMap(report -> report.tasks().stream())
                .flatMap(task -> task.write() == null ? Stream.empty() : task.write().diskErrors().stream())
                .distinct()
                .sorted()
                .limit(MAX_LISTED_DISK_ERRORS)
                .toList();
        return error.kind() != ErrorKind.UNDURABLE_WRITE || diskErrors.isEmpty()
                ? error
                : new SqlError(error.state(), error.message() + "; " + String.join("; ", diskErrors))
                        .withHint("Free space on those disks, or replace them.")
                        .withKind(error.kind());
    }

    /** Statistics describe stored values, so they can't show that keys differ if equal values can be stored differently. */
    private static List<Integer> listComparableColumnIds(TableDefinition table, List<Integer> keyColumnIds) {
        return keyColumnIds.stream()
                .filter(id -> !SortKeys.isRequiredFor(
                        table.columns().get(table.getColumnIndex(id)).type()))
                .toList();
    }
}
