package gangway.control.catalog;

import gangway.columnar.ColumnStatistics;
import gangway.columnar.SqlException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Applies the changes of writes and replicas. Those that the leader proposes never fail; they may be obsolete. */
final class StorageEditor {

    private final CatalogDraft draft;

    StorageEditor(CatalogDraft draft) {
        this.draft = draft;
    }

    void applyChange(CatalogChange.StorageChange change) {
        switch (change) {
            case CatalogChange.AppendWrite write -> appendWrite(write);
            case CatalogChange.RequestRewrite(long tableId, boolean includesAllSegments) -> {
                draft.putTable(draft.requireTable(tableId).markForRewrite(draft.version, includesAllSegments));
                draft.recordTableChange(tableId, /* removesFiles= */ false);
            }
            case CatalogChange.DiscardMissingValues(long tableId, List<Integer> columnIds, long version) -> {
                Table table = draft.requireTable(tableId);
                if (CompactionPolicy.listMarkedShards(table, new RewriteMarks(version, version)).length > 0) {
                    throw WriteValidator.createConflict(
                            "return of old files to table " + table.definition().name());
                }
                draft.putTable(table.withDefinition(table.definition().discardMissingValues(columnIds::contains)));
                draft.recordTableChange(tableId, /* removesFiles= */ false);
            }
            case CatalogChange.TrimHistory(long tableId, long catalogVersion) -> {
                Table table = draft.tables.get(tableId);
                if (table != null) {
                    draft.putTable(table.withHistory(table.history().trimThrough(catalogVersion)));
                }
            }
            case CatalogChange.CoarsenHistory(long tableId) -> {
                Table table = draft.tables.get(tableId);
                if (table != null) {
                    draft.putTable(table.withHistory(table.history().coarsenInsertions()));
                }
            }
            case CatalogChange.RequireUnchanged(long tableId, int schemaVersion, long catalogVersion) -> {
                Table table = draft.requireTable(tableId);
                WriteValidator.checkSchemaVersion(table, schemaVersion);
                if (table.dataVersion() > catalogVersion) {
                    throw WriteValidator.createConflict(
                            "write to table " + table.definition().name());
                }
            }
            case CatalogChange.SetStatistics analysis -> {
                Table table = draft.requireTable(analysis.tableId());
                draft.putTable(table.withData(
                        table.writes(),
                        TableStatistics.scaleStatistics(
                                analysis.statistics(),
                                analysis.rowCount(),
                                table.writes().getRowCount()),
                        table.dataVersion()));
            }
            case CatalogChange.TruncateTable(long tableId) -> {
                Table table = draft.requireTable(tableId);
                draft.history.recordTruncation(table);
                new RetentionEditor(draft).removeAllFiles(table);
                draft.putTable(table.withData(
                                WriteSet.createEmpty(table.definition().getShardCount()), Map.of(), draft.version)
                        .withHistory(WriteHistory.startAfter(draft.version)));
                draft.recordTableChange(tableId, /* removesFiles= */ true);
            }
            case CatalogChange.AssignShard(long groupId, int shardIndex, List<Integer> workerIndexes) -> {
                if (workerIndexes.stream()
                        .noneMatch(index -> draft.getWorkers().get(index).membership() == Worker.Membership.DROPPED)) {
                    draft.groups.mapShard(
                            groupId, shardIndex, shard -> shard.assignWorkers(workerIndexes, draft.version));
                }
            }
            case CatalogChange.RetainFiles retention -> draft.retention = retention;
            case CatalogChange.ReleaseFiles release -> new RetentionEditor(draft).releaseFiles(release);
            case CatalogChange.ReportFiles report -> new FileReportEditor(draft, report).applyReport();
        }
    }

    private void appendWrite(CatalogChange.AppendWrite write) {
        Table table = draft.requireTable(write.tableId());
        if (!write.isCompaction()) {
            WriteValidator.checkWrite(table, write, draft.version);
        }
        List<ShardWrite> files = acceptFiles(table, write);
        if (write.isCompaction()) {
            Map<Long, BitSet> shardsByWriteId = WriteSet.findReplacedShards(files);
            new RetentionEditor(draft)
                    .removeFiles(table, input -> shardsByWriteId.getOrDefault(input.writeId(), new BitSet()));
        }
        Map<Integer, ColumnStatistics> statistics = TableStatistics.applyWrite(table, write);
        long timeMicros = draft.history.recordWrite(table, files, write.isCompaction());
        WriteFootprint footprint = write.footprint();
        long selectionAge = footprint.inheritsRewriteMarks() ? draft.version - footprint.readVersion() - 1 : 0;
        draft.putTable(table.withData(
                        table.writes()
                                .addWrite(
                                        write.writeId(),
                                        draft.version,
                                        files,
                                        write.isCompaction(),
                                        selectionAge,
                                        timeMicros),
                        statistics,
                        write.isCompaction() ? table.dataVersion() : draft.version)
                .withHistory(table.history().addWrite(write, draft.version)));
        draft.recordTableChange(table.getId(), /* removesFiles= */ write.isCompaction());
    }

    /** Returns the files of {@code write} that can commit, and records which replicas lack them. */
    List<ShardWrite> acceptFiles(Table table, CatalogChange.AppendWrite write) {
        DurabilityRule durability = new DurabilityRule(table, write.writeId(), draft.getWorkers());
        List<ShardPlacement> placements = draft.groups.getGroup(table.groupId()).shards();
        List<ShardWrite> files = new ArrayList<>();
        for (ShardWrite file : write.shards()) {
            if (write.isCompaction() && !WriteValidator.canReplaceInputs(table, write, file)) {
                continue;
            }
            ShardPlacement placement = placements.get(file.shard());
            Set<Integer> missingWorkers = durability.findMissingWorkers(file, placement);
            SqlException violation = durability.findViolation(file.shard(), placement, missingWorkers);
            if (write.isCompaction() && violation != null) {
                continue;
            }
            if (violation != null) {
                throw violation;
            }
            files.add(file);
            addMissingFile(table, file.shard(), write.writeId(), missingWorkers);
        }
        return files;
    }

    void addMissingFile(Table table, int shard, long writeId, Set<Integer> missingWorkers) {
        if (!missingWorkers.isEmpty()) {
            draft.groups.mapAssignments(
                    table.groupId(),
                    shard,
                    assignment -> missingWorkers.contains(assignment.workerIndex())
                            ? assignment.addMissingWrites(table.getId(), List.of(writeId))
                            : assignment);
        }
    }
}
