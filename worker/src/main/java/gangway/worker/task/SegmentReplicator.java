package gangway.worker.task;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import gangway.storage.PendingSegment;
import gangway.storage.SegmentId;
import gangway.storage.SmallSegment;
import gangway.worker.replica.SegmentTransfer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Makes the finished segments of one {@link TableWriter} durable on this worker and on their other replicas. Small
 * segments go to all replicas at once, with one message and one sync per worker. Confined to one driver.
 */
final class SegmentReplicator {
    /** Bounds the bytes of small segments that wait in memory and in messages. */
    private static final long MAX_BATCH_BYTES = 4 << 20;

    private record Copy(int workerIndex, CompletableFuture<List<SegmentId>> durableIds) {}

    private final DriverThread driver;
    private final QueryContext query;
    private final SegmentTransfer transfer;
    private final Map<Integer, int[]> replicasByShard;
    private final List<SmallSegment> batch = new ArrayList<>();
    private final List<CompletableFuture<SegmentId>> fileCommits = new ArrayList<>();
    private final ListMultimap<SegmentId, Integer> durableWorkers = ArrayListMultimap.create();
    private long batchBytes;

    SegmentReplicator(
            DriverThread driver, QueryContext query, SegmentTransfer transfer, Map<Integer, int[]> replicasByShard) {
        this.driver = driver;
        this.query = query;
        this.transfer = transfer;
        this.replicasByShard = replicasByShard;
    }

    /** Takes ownership of {@code segment}. */
    void addSegment(SegmentId id, PendingSegment segment) {
        long copyCount = 1L + getReplicas(id).length;
        SmallSegment small = segment.takeIfSmall(MAX_BATCH_BYTES / copyCount);
        if (small == null) {
            fileCommits.add(transfer.commitSegment(id, segment));
            return;
        }
        batch.add(small);
        batchBytes += copyCount * small.bytes().length;
        if (batchBytes >= MAX_BATCH_BYTES) {
            storeBatch();
        }
    }

    /** Waits until each segment is durable here and on each replica that can store it, and returns those workers. */
    ListMultimap<SegmentId, Integer> awaitDurableWorkers() {
        storeBatch();
        List<SegmentId> ids = fileCommits.stream().map(driver::awaitFuture).toList();
        List<Copy> copies = new ArrayList<>();
        groupByReplica(ids, id -> id)
                .forEach((replica, replicaIds) -> copies.add(new Copy(
                        replica,
                        transfer.replicateSegments(query.getAddress(replica), replicaIds, query.getSilenceTimeout()))));
        awaitCopies(CompletableFuture.completedFuture(ids), copies);
        return durableWorkers;
    }

    private void storeBatch() {
        if (batch.isEmpty()) {
            return;
        }
        CompletableFuture<List<SegmentId>> localCopy = transfer.storeSegments(List.copyOf(batch));
        List<Copy> copies = new ArrayList<>();
        groupByReplica(batch, SmallSegment::id)
                .forEach((replica, segments) -> copies.add(new Copy(
                        replica,
                        transfer.pushSegments(query.getAddress(replica), segments, query.getSilenceTimeout()))));
        batch.clear();
        batchBytes = 0;
        awaitCopies(localCopy, copies);
    }

    private void awaitCopies(CompletableFuture<List<SegmentId>> localCopy, List<Copy> remoteCopies) {
        for (Copy copy : Iterables.concat(List.of(new Copy(query.getGrant().workerIndex(), localCopy)), remoteCopies)) {
            driver.awaitFuture(copy.durableIds()).forEach(id -> durableWorkers.put(id, copy.workerIndex()));
        }
    }

    private <T> Map<Integer, List<T>> groupByReplica(List<T> segments, Function<T, SegmentId> getId) {
        Map<Integer, List<T>> segmentsByReplica = new TreeMap<>();
        for (T segment : segments) {
            for (int replica : getReplicas(getId.apply(segment))) {
                segmentsByReplica
                        .computeIfAbsent(replica, _ -> new ArrayList<>())
                        .add(segment);
            }
        }
        return segmentsByReplica;
    }

    private int[] getReplicas(SegmentId id) {
        return requireNonNull(replicasByShard.get(id.shard()));
    }
}
