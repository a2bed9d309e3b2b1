package gangway.control.catalog;

import com.google.common.collect.Iterables;
import gangway.columnar.ColumnStatistics;
import gangway.columnar.SqlException;
import java.util.ArrayList;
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
            case CatalogChange.TrimHistory(long tableId, long catalogVersion) -> {
                Table table = draft.tables.get(tableId);
                if (table != null) {
                    draft.putTable(table.withHistory(table.history().trimThrough(catalogVersion)));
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
                draft.groups.clearMissingWrites(table);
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
            case CatalogChange.ReportFiles report -> new FileReportEditor(draft, report).applyReport();
        }
    }

    private void appendWrite(CatalogChange.AppendWrite write) {
        Table table = draft.requireTable(write.tableId());
        if (!write.isCompaction()) {
            WriteValidator.checkWrite(table, write, draft.version);
        }
        DurabilityRule durability = new DurabilityRule(table, write.writeId(), draft.getWorkers());
        List<ShardPlacement> placements = draft.groups.getGroup(table.groupId()).shards();
        List<ShardWrite> files = new ArrayList<>();
        for (ShardWrite file : write.shards()) {
            ShardPlacement placement = placements.get(file.shard());
            Set<Integer> missingWorkers = durability.findMissingWorkers(file, placement);
            SqlException violation = durability.findViolation(file.shard(), placement, missingWorkers);
            if (write.isCompaction() && (violation != null || !WriteValidator.canReplaceInputs(table, write, file))) {
                continue;
            }
            if (violation != null) {
                throw violation;
            }
            files.add(file);
            updateMissingFiles(table, write, file, placement, missingWorkers);
        }
        Map<Integer, ColumnStatistics> statistics = TableStatistics.applyWrite(table, write);
        WriteFootprint footprint = write.footprint();
        long selectionAge = footprint.inheritsRewriteMarks() ? draft.version - footprint.readVersion() - 1 : 0;
        draft.putTable(table.withData(
                        table.writes()
                                .addWrite(write.writeId(), draft.version, files, write.isCompaction(), selectionAge),
                        statistics,
                        write.isCompaction() ? table.dataVersion() : draft.version)
                .withHistory(table.history().addWrite(write, draft.version)));
        draft.recordTableChange(table.getId(), /* removesFiles= */ write.isCompaction());
    }

    /** Records that {@code missingWorkers} lack {@code file}, and that no replica needs the files that it replaces. */
    private void updateMissingFiles(
            Table table,
            CatalogChange.AppendWrite write,
            ShardWrite file,
            ShardPlacement placement,
            Set<Integer> missingWorkers) {
        List<Long> replacedWriteIds = write.isCompaction() ? file.replacedWriteIds() : List.of();
        if (missingWorkers.isEmpty()
                && (replacedWriteIds.isEmpty() || Iterables.all(placement.assignments(), Assignment::isComplete))) {
            return;
        }
        draft.groups.mapAssignments(table.groupId(), file.shard(), assignment -> {
            Assignment current = assignment.removeMissingWrites(table.getId(), replacedWriteIds);
            return missingWorkers.contains(assignment.workerIndex())
                    ? current.addMissingWrites(table.getId(), List.of(write.writeId()))
                    : current;
        });
    }
}
