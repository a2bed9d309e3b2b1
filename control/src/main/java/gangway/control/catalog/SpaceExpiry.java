package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import gangway.columnar.DiskReserve;
import gangway.columnar.SinceVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Selects the history that a worker's shortage costs: only files of that worker, oldest first, from the team that has most of them.
 * One instance serves consecutive rounds, because files that have expired but are not yet deleted count as freed. Not thread-safe.
 */
public final class SpaceExpiry {
    /** The part of its history that a team loses in one round if the size of the shortage is unknown. */
    private static final int SHORTAGE_DIVISOR = 4;

    /** Writes are about to fail on a disk that has less than this part of its reserve. */
    private static final int CRITICAL_RESERVE_DIVISOR = 8;

    /** The time in which a worker deletes a released file and reports the space. */
    private static final long DELETION_DELAY_MICROS = 5_000_000;

    /** A worker is short of segments while less than this part of its limit is free. */
    public static final int SEGMENT_RESERVE_DIVISOR = 4;

    /** {@code requiredFreeCount} segments must be free below {@code maxCount} for a write to the worker's largest table. */
    @SinceVersion(2)
    public record SegmentUsage(long count, long maxCount, long requiredFreeCount) {}

    /** {@code totalBytes} and {@code freeBytes} describe the worker's disk. {@code segments} is null if it has not reported them. */
    public record Shortage(
            int workerIndex,
            HistoryExpiry.Resource resource,
            boolean isUrgent,
            long totalBytes,
            long freeBytes,
            @Nullable SegmentUsage segments) {}

    /** The files of {@code write} in {@code shards}, which a horizon of {@code endMicros} releases. */
    record Candidate(String owner, long tableId, long groupId, long endMicros, Write write, BitSet shards) {}

    private record PendingDeletion(Candidate files, long deadlineMicros) {}

    private record GroupTable(long groupId, long tableId) {}

    /** One team's candidates on one worker, oldest first, each with its bytes or segments there. */
    private static final class TeamQueue {
        final Deque<Map.Entry<Candidate, Long>> sizedCandidates = new ArrayDeque<>();
        long size;

        long getOldestMicros() {
            return sizedCandidates.getFirst().getKey().endMicros();
        }
    }

    private final List<PendingDeletion> pendingDeletions = new ArrayList<>();

    /** Raises the horizons of {@code round}, which has already decided all expiry for other reasons. */
    void expireHistory(Catalog catalog, long nowMicros, Collection<Shortage> shortages, HistoryExpiry round) {
        updatePendingDeletions(catalog, nowMicros);
        if (shortages.isEmpty()) {
            return;
        }
        List<Candidate> candidates = listCandidates(catalog);
        for (Shortage shortage : shortages) {
            relieveWorker(new WorkerFiles(catalog, shortage), candidates, round);
        }
        for (Candidate candidate : candidates) {
            if (round.isExpired(candidate.tableId(), candidate.endMicros())) {
                pendingDeletions.add(new PendingDeletion(candidate, nowMicros + DELETION_DELAY_MICROS));
            }
        }
    }

    /** A transaction or a manager's log can pin an expired file for long. Further expiry would then free nothing either. */
    private void updatePendingDeletions(Catalog catalog, long nowMicros) {
        Map<GroupTable, Set<Long>> pinnedWriteIds = new HashMap<>();
        pendingDeletions.replaceAll(pending -> pinnedWriteIds
                        .computeIfAbsent(
                                new GroupTable(
                                        pending.files().groupId(),
                                        pending.files().tableId()),
                                table -> listPinnedWriteIds(catalog, table))
                        .contains(pending.files().write().writeId())
                ? new PendingDeletion(pending.files(), nowMicros + DELETION_DELAY_MICROS)
                : pending);
        pendingDeletions.removeIf(pending -> pending.deadlineMicros() <= nowMicros);
    }

    private static Set<Long> listPinnedWriteIds(Catalog catalog, GroupTable table) {
        PlacementGroup group = catalog.groups().get(table.groupId());
        return group == null
                ? Set.of()
                : group.getRetainedWrites(table.tableId()).stream()
                        .filter(write -> !write.isHeld())
                        .map(RetainedWrite::writeId)
                        .collect(Collectors.toSet());
    }

    private void relieveWorker(WorkerFiles worker, List<Candidate> candidates, HistoryExpiry round) {
        Shortage shortage = worker.shortage;
        boolean isDisk = shortage.resource() == HistoryExpiry.Resource.DISK;
        // Without a reported usage, an urgent shortage of segments costs one step in each round.
        long freedSize = shortage.isUrgent() && !isDisk && shortage.segments() == null
                ? 0
                : pendingDeletions.stream()
                        .mapToLong(pending -> worker.measureFiles(pending.files()))
                        .sum();
        Map<String, TeamQueue> queuesByOwner = new TreeMap<>();
        for (Candidate candidate : candidates) {
            long size = worker.measureFiles(candidate);
            if (round.isExpired(candidate.tableId(), candidate.endMicros())) {
                freedSize += size;
            } else if (size > 0) {
                TeamQueue queue = queuesByOwner.computeIfAbsent(candidate.owner(), _ -> new TeamQueue());
                queue.sizedCandidates.add(Map.entry(candidate, size));
                queue.size += size;
            }
        }
        Collection<TeamQueue> queues = queuesByOwner.values();
        long remainingSize = computeTargetSize(shortage, queues, freedSize) - freedSize;
        Map<String, Long> lastMicrosByOwner = new TreeMap<>();
        while (remainingSize > 0 && !queues.isEmpty()) {
            TeamQueue largest = Collections.max(
                    queues,
                    Comparator.<TeamQueue>comparingLong(queue -> queue.size)
                            .thenComparingLong(queue -> -queue.getOldestMicros()));
            Map.Entry<Candidate, Long> oldest = largest.sizedCandidates.removeFirst();
            largest.size -= oldest.getValue();
            remainingSize -= oldest.getValue();
            queues.removeIf(queue -> queue.sizedCandidates.isEmpty());
            round.raiseHorizon(oldest.getKey().tableId(), oldest.getKey().endMicros());
            lastMicrosByOwner.put(oldest.getKey().owner(), oldest.getKey().endMicros());
        }
        String reason = "worker \"%s\" %s"
                .formatted(
                        worker.catalog.getWorkerName(shortage.workerIndex()),
                        isDisk ? "is short of space" : "has too many segments");
        lastMicrosByOwner.forEach((owner, lastMicros) -> round.reportLoss(owner, lastMicros, reason));
    }

    /** Returns the bytes or segments to free, including {@code freedSize}; 0 if all of the worker's history would not suffice. */
    private static long computeTargetSize(Shortage shortage, Collection<TeamQueue> queues, long freedSize) {
        long availableSize =
                freedSize + queues.stream().mapToLong(queue -> queue.size).sum();
        long stepSize = Math.ceilDiv(
                queues.stream().mapToLong(queue -> queue.size).max().orElse(0), SHORTAGE_DIVISOR);
        if (shortage.resource() == HistoryExpiry.Resource.SEGMENTS) {
            return shortage.segments() == null ? stepSize : computeSegmentExcess(shortage.segments(), availableSize);
        }
        long reserveBytes = DiskReserve.computeReserveBytes(shortage.totalBytes());
        if (shortage.freeBytes() >= reserveBytes) {
            // A write has filled the disk and failed. History is the obstacle only if it takes more than is free.
            return availableSize > shortage.freeBytes() ? stepSize : 0;
        }
        long deficitBytes = reserveBytes - shortage.freeBytes();
        long criticalDeficitBytes = reserveBytes / CRITICAL_RESERVE_DIVISOR - shortage.freeBytes();
        return deficitBytes <= availableSize
                ? deficitBytes
                : criticalDeficitBytes <= availableSize ? criticalDeficitBytes : 0;
    }

    /** History may keep half of the segments that the other files leave free, unless the largest table then could not be written. */
    private static long computeSegmentExcess(SegmentUsage usage, long historyCount) {
        long freeCount = usage.maxCount() - usage.count();
        long maxFreeCount = freeCount + historyCount;
        if (maxFreeCount <= 0) {
            return 0;
        }
        long targetFreeCount = Math.min(usage.maxCount() / SEGMENT_RESERVE_DIVISOR, Math.ceilDiv(maxFreeCount, 2));
        if (usage.requiredFreeCount() <= maxFreeCount) {
            targetFreeCount = Math.max(targetFreeCount, usage.requiredFreeCount());
        }
        return targetFreeCount - freeCount;
    }

    /** Returns the files that a higher horizon would free, oldest first. */
    private static List<Candidate> listCandidates(Catalog catalog) {
        List<Candidate> candidates = new ArrayList<>();
        catalog.history().tables().forEach((tableId, history) -> {
            if (history.byteCount() > 0) {
                addCandidates(catalog, tableId, history, candidates);
            }
        });
        candidates.sort(Comparator.comparingLong(Candidate::endMicros));
        return candidates;
    }

    /** A file that several epochs share is freed with the last of them, and never while the table or a snapshot has it. */
    private static void addCandidates(Catalog catalog, long tableId, TableHistory history, List<Candidate> candidates) {
        RetainedTimes times = catalog.history().getRetainedTimes(tableId, history.horizonMicros());
        Table table = catalog.tables().get(tableId);
        List<Epoch> unheldEpochs = new ArrayList<>();
        List<Write> keptWrites = new ArrayList<>(
                table == null ? List.of() : table.writes().getContents().writes());
        for (Epoch epoch : history.epochs().reversed()) {
            if (epoch.table() != null && times.countSnapshots(epoch.startMicros(), epoch.endMicros()) > 0) {
                Iterables.addAll(keptWrites, epoch.listWrites());
            } else {
                unheldEpochs.add(epoch);
            }
        }
        Map<Long, BitSet> countedShardsByWriteId = HeldFiles.indexShards(keptWrites);
        for (Epoch epoch : unheldEpochs) {
            long groupId = requireNonNull(epoch.table() != null ? epoch.table() : table)
                    .groupId();
            for (Write write : epoch.listWrites()) {
                BitSet countedShards = countedShardsByWriteId.computeIfAbsent(write.writeId(), _ -> new BitSet());
                BitSet shards = BitSet.valueOf(write.shardBitmap());
                shards.andNot(countedShards);
                countedShards.or(shards);
                long endMicros = epoch.getEndMicros(write.writeId());
                if (endMicros > history.horizonMicros() && !shards.isEmpty()) {
                    candidates.add(new Candidate(history.owner(), tableId, groupId, endMicros, write, shards));
                }
            }
        }
    }

    /** Measures files in the resource that one worker is short of. */
    private static final class WorkerFiles {
        final Catalog catalog;
        final Shortage shortage;
        private final Map<Long, Map<Integer, Assignment>> replicasByGroup = new HashMap<>();

        WorkerFiles(Catalog catalog, Shortage shortage) {
            this.catalog = catalog;
            this.shortage = shortage;
        }

        long measureFiles(Candidate files) {
            long size = 0;
            for (Map.Entry<Integer, Assignment> replica : replicasByGroup
                    .computeIfAbsent(files.groupId(), this::findReplicas)
                    .entrySet()) {
                int shard = replica.getKey();
                if (files.shards().get(shard) && replica.getValue().hasFile(files.tableId(), files.write())) {
                    size += shortage.resource() == HistoryExpiry.Resource.DISK
                            ? files.write().getPart(shard).segment().byteCount()
                            : 1;
                }
            }
            return size;
        }

        /** Returns the worker's replicas in a group, by shard. */
        private Map<Integer, Assignment> findReplicas(long groupId) {
            Map<Integer, Assignment> replicas = new HashMap<>();
            PlacementGroup group = catalog.groups().get(groupId);
            for (int shard = 0; group != null && shard < group.shards().size(); shard++) {
                Assignment replica = group.shards().get(shard).findAssignment(shortage.workerIndex());
                if (replica != null) {
                    replicas.put(shard, replica);
                }
            }
            return replicas;
        }
    }
}
