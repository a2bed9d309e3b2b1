package gangway.control.catalog;

import com.google.common.primitives.Longs;
import gangway.columnar.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Adds the history segments of a compaction, or replaces history segments by their merge. */
record HistoryAppender(CatalogDraft draft, CatalogChange.AppendHistory append) {
    void appendHistory() {
        Table table = draft.requireTable(append.tableId());
        TableHistoryDraft history = draft.history.findTable(table.getId());
        if (history == null) {
            return;
        }
        history.discardsRows = false;
        history.raiseHorizon(append.horizonMicros());
        CatalogChange.AppendWrite write = append.write();
        Epoch epoch = history.epochs.getLast();
        // An epoch that began during the job has none of its rows.
        if (write == null || append.bound().maxDeletionMicros() <= epoch.startMicros()) {
            return;
        }
        DeletedRows rows = epoch.deletedRows();
        boolean isMerge = append.compactionWriteId() == 0;
        DurabilityRule durability = new DurabilityRule(table, write.writeId(), draft.getWorkers());
        List<ShardWrite> files = new ArrayList<>();
        for (ShardWrite file : write.shards()) {
            List<Long> writeIds = Longs.asList((isMerge ? rows.writes() : table.writes()).getWriteIds(file.shard()));
            if (!writeIds.containsAll(isMerge ? file.replacedWriteIds() : List.of(append.compactionWriteId()))) {
                continue;
            }
            ShardPlacement placement =
                    draft.groups.getGroup(table.groupId()).shards().get(file.shard());
            Set<Integer> missingWorkers = durability.findMissingWorkers(file, placement);
            SqlException violation = durability.findViolation(file.shard(), placement, missingWorkers);
            if (violation != null) {
                throw violation;
            }
            new StorageEditor(draft).addMissingFile(table, file.shard(), write.writeId(), missingWorkers);
            files.add(file);
        }
        if (!files.isEmpty()) {
            new HeldFiles(draft).addFiles(table, write.writeId(), files);
            history.replaceLastEpoch(epoch.withDeletedRows(
                    rows.addWrite(write.writeId(), draft.version, files, append.minInsertionMicros(), append.bound())));
            history.changesFiles = true;
        }
        draft.recordTableChange(table.getId(), /* removesFiles= */ true);
    }
}
