package gangway.control.catalog;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Applies one worker's report of its files. It never fails; it may be obsolete. */
final class FileReportEditor {
    private record ShardId(long groupId, int shard) {}

    /** The part of the report that concerns one replica. Its write ids are keyed by table id. */
    private static final class ReplicaReport {
        final SetMultimap<Long, Long> storedWriteIds = LinkedHashMultimap.create();
        final SetMultimap<Long, Long> lostWriteIds = LinkedHashMultimap.create();
        long copiedThroughTableId = Long.MIN_VALUE;
    }

    private final CatalogDraft draft;
    private final CatalogChange.ReportFiles report;
    private final Map<ShardId, ReplicaReport> reportsByShard = new LinkedHashMap<>();

    FileReportEditor(CatalogDraft draft, CatalogChange.ReportFiles report) {
        this.draft = draft;
        this.report = report;
    }

    /** Changes each replica in one step, because a replica that is complete for a moment would end its shard's move. */
    void applyReport() {
        groupFiles(report.storedFiles(), replica -> replica.storedWriteIds);
        groupFiles(report.lostFiles(), replica -> replica.lostWriteIds);
        for (CopyProgress progress : report.copies()) {
            getReplicaReport(progress.groupId(), progress.shard()).copiedThroughTableId = progress.throughTableId();
        }
        reportsByShard.forEach((shardId, replica) -> draft.groups.mapAssignments(
                shardId.groupId(),
                shardId.shard(),
                assignment -> assignment.workerIndex() == report.workerIndex()
                        ? markLost(markStored(assignment, replica), replica, shardId)
                        : assignment));
    }

    private void groupFiles(List<FileId> files, Function<ReplicaReport, SetMultimap<Long, Long>> getWriteIds) {
        for (FileId file : files) {
            List<StoredTable> views = draft.listStoredTables(file.tableId());
            StoredTable table = Iterables.find(views, view -> views.size() == 1 || view.hasFile(file), null);
            // The file may be from a layout with more shards.
            if (table != null && file.shard() < table.group().shards().size()) {
                getWriteIds
                        .apply(getReplicaReport(table.group().id(), file.shard()))
                        .put(file.tableId(), file.writeId());
            }
        }
    }

    private ReplicaReport getReplicaReport(long groupId, int shard) {
        return reportsByShard.computeIfAbsent(new ShardId(groupId, shard), _ -> new ReplicaReport());
    }

    /** A report from before the replica's assignment or latest loss may describe files that are gone again. */
    private Assignment markStored(Assignment assignment, ReplicaReport replica) {
        if (report.catalogVersion() < assignment.validFromVersion()) {
            return assignment;
        }
        Assignment result = assignment.withCopiedThroughTableId(
                Math.max(assignment.copiedThroughTableId(), replica.copiedThroughTableId));
        for (long tableId : replica.storedWriteIds.keySet()) {
            result = result.removeMissingWrites(tableId, replica.storedWriteIds.get(tableId));
        }
        return result;
    }

    private Assignment markLost(Assignment assignment, ReplicaReport replica, ShardId shardId) {
        Assignment result = assignment;
        for (long tableId : replica.lostWriteIds.keySet()) {
            StoredTable table = Iterables.find(
                    draft.listStoredTables(tableId), view -> view.group().id() == shardId.groupId());
            List<Long> liveWriteIds =
                    new ArrayList<>(Lists.transform(table.listWrites(shardId.shard()), StoredWrite::writeId));
            liveWriteIds.retainAll(replica.lostWriteIds.get(tableId));
            if (!result.getMissingWriteIds(tableId).containsAll(liveWriteIds)) {
                result = result.addMissingWrites(tableId, liveWriteIds).withValidFromVersion(draft.version);
            }
        }
        return result;
    }
}
