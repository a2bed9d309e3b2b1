package gangway.control.catalog;

import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.pcollections.PMap;

/**
 * One worker's replica of one shard, for all tables of a {@link PlacementGroup}. It stores only what the worker lacks.
 *
 * <p>A new replica lacks every earlier write of every table. It copies the tables in the order of their ids, so two
 * numbers describe those files however many there are.
 *
 * @param isRetiring whether the replica is removed as soon as all replicas that are not retiring are complete
 * @param assignedVersion the catalog version that added the replica
 * @param copiedThroughTableId the tables with larger ids lack their writes from before {@code assignedVersion}
 * @param missingWriteIdsByTable the other files that the worker lacks, because it has missed or lost them
 * @param validFromVersion a report of stored files counts only if it is based on at least this catalog version
 */
public record Assignment(
        int workerIndex,
        boolean isRetiring,
        long assignedVersion,
        long copiedThroughTableId,
        Map<Long, Set<Long>> missingWriteIdsByTable,
        long validFromVersion) {
    /** Returns the replica of a group that has no writes yet. */
    static Assignment createComplete(int workerIndex, long catalogVersion) {
        return new Assignment(workerIndex, false, catalogVersion, Long.MAX_VALUE, Map.of(), catalogVersion);
    }

    static Assignment createEmpty(int workerIndex, long catalogVersion) {
        return new Assignment(workerIndex, false, catalogVersion, Long.MIN_VALUE, Map.of(), catalogVersion);
    }

    /** Returns whether the worker has every file of every table, including the retained ones. */
    public boolean isComplete() {
        return !isCopying() && missingWriteIdsByTable.isEmpty();
    }

    public boolean isCopying() {
        return copiedThroughTableId != Long.MAX_VALUE;
    }

    /** Returns whether the worker has every current file of {@code table} in this replica's {@code shard}. */
    public boolean isInSync(Table table, int shard) {
        return (missingWriteIdsByTable.isEmpty() || !isMissingCurrentFile(table, shard))
                && (table.getId() <= copiedThroughTableId
                        || table.writes().getMinCommitVersion(shard) > assignedVersion);
    }

    public boolean isUncopied(long tableId, StoredWrite write) {
        return tableId > copiedThroughTableId && write.commitVersion() <= assignedVersion;
    }

    /** Returns whether the worker has the file of {@code write}, which has a segment in this replica's shard. */
    public boolean hasFile(long tableId, StoredWrite write) {
        return !isUncopied(tableId, write) && !getMissingWriteIds(tableId).contains(write.writeId());
    }

    public Set<Long> getMissingWriteIds(long tableId) {
        return missingWriteIdsByTable.getOrDefault(tableId, Set.of());
    }

    private boolean isMissingCurrentFile(Table table, int shard) {
        Set<Long> missing = getMissingWriteIds(table.getId());
        return !missing.isEmpty()
                && Arrays.stream(table.writes().getWriteIds(shard)).anyMatch(missing::contains);
    }

    Assignment withRetiring(boolean retires) {
        return new Assignment(
                workerIndex, retires, assignedVersion, copiedThroughTableId, missingWriteIdsByTable, validFromVersion);
    }

    Assignment withCopiedThroughTableId(long tableId) {
        return new Assignment(
                workerIndex, isRetiring, assignedVersion, tableId, missingWriteIdsByTable, validFromVersion);
    }

    Assignment withValidFromVersion(long catalogVersion) {
        return new Assignment(
                workerIndex, isRetiring, assignedVersion, copiedThroughTableId, missingWriteIdsByTable, catalogVersion);
    }

    Assignment addMissingWrites(long tableId, Collection<Long> writeIds) {
        return withMissingWriteIds(
                tableId, PersistentMaps.toSortedSet(getMissingWriteIds(tableId)).plusAll(writeIds));
    }

    Assignment removeMissingWrites(long tableId, Collection<Long> writeIds) {
        Set<Long> missing = getMissingWriteIds(tableId);
        return missing.isEmpty()
                ? this
                : withMissingWriteIds(
                        tableId, PersistentMaps.toSortedSet(missing).minusAll(writeIds));
    }

    Assignment withMissingWriteIds(long tableId, Set<Long> writeIds) {
        PMap<Long, Set<Long>> missing = PersistentMaps.toSortedMap(missingWriteIdsByTable);
        return new Assignment(
                workerIndex,
                isRetiring,
                assignedVersion,
                copiedThroughTableId,
                writeIds.isEmpty() ? missing.minus(tableId) : missing.plus(tableId, writeIds),
                validFromVersion);
    }
}
