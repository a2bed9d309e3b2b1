package gangway.control.catalog;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** Decides when replicas no longer need the files that leave a table: at once or, if they are pinned, at their release. */
record RetentionEditor(CatalogDraft draft) {
    void removeAllFiles(Table table) {
        removeFiles(table, write -> BitSet.valueOf(write.shardBitmap()));
    }

    /** {@code getRemovedShards} returns the shards in which a write of {@code table} loses its file. */
    void removeFiles(Table table, Function<Write, BitSet> getRemovedShards) {
        List<RetainedWrite> pinned = new ArrayList<>();
        List<RetainedWrite> unpinned = new ArrayList<>();
        for (Write write : table.writes().getContents().writes()) {
            BitSet shards = getRemovedShards.apply(write);
            if (!shards.isEmpty()) {
                (draft.retention.includesWrite(write) ? pinned : unpinned)
                        .add(new RetainedWrite(
                                write.writeId(), write.commitVersion(), draft.version, shards.toLongArray()));
            }
        }
        draft.groups.clearMissingWrites(table.groupId(), table.getId(), unpinned);
        if (!pinned.isEmpty()) {
            pinned.addAll(draft.groups.getGroup(table.groupId()).getRetainedWrites(table.getId()));
            draft.groups.setRetainedWrites(table.groupId(), table.getId(), List.copyOf(pinned));
        }
    }

    void releaseFiles(CatalogChange.ReleaseFiles release) {
        for (long tableId : release.tableIds()) {
            for (StoredTable table : draft.listStoredTables(tableId)) {
                List<RetainedWrite> pinned = new ArrayList<>();
                List<RetainedWrite> unpinned = new ArrayList<>();
                for (RetainedWrite write : table.group().getRetainedWrites(tableId)) {
                    (release.pins().isPinned(write) ? pinned : unpinned).add(write);
                }
                draft.groups.clearMissingWrites(table.group().id(), tableId, unpinned);
                draft.groups.setRetainedWrites(table.group().id(), tableId, List.copyOf(pinned));
                draft.recordTableChange(tableId, /* removesFiles= */ true);
            }
        }
    }
}
