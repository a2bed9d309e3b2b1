package gangway.worker.task;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import gangway.columnar.SqlException;
import gangway.storage.PendingSegment;
import gangway.storage.SegmentId;
import gangway.storage.SmallSegment;
import gangway.transport.NodeAddress;
import gangway.worker.replica.SegmentLimit;
import gangway.worker.replica.SegmentTransfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Makes the finished segments of one {@link TableWriter} durable on their replicas. Small segments go to all
 * replicas at once, with one message and one sync per worker. Large ones are stored on this worker, even if it is no
 * replica, and the others copy them. Confined to one driver.
 */
final class SegmentReplicator {
    /** Bounds the bytes of small segments that wait in memory and in messages. */
    private static final long MAX_BATCH_BYTES = 4 << 20;

    /** For how long a refused write waits for compaction. It holds its grant meanwhile. */
    private static final Duration CAPACITY_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration CAPACITY_RETRY_INTERVAL = Duration.ofMillis(200);

    private final DriverThread driver;
    private final QueryContext query;
    private final SegmentTransfer transfer;
    private final Map<Integer, int[]> replicasByShard;
    private final SegmentLimit.WriteKind kind;
    private final List<SmallSegment> batch = new ArrayList<>();
    private final List<CompletableFuture<SegmentId>> fileCommits = new ArrayList<>();
    private final ListMultimap<SegmentId, Integer> durableWorkers = ArrayListMultimap.create();
    private long batchBytes;

    SegmentReplicator(
            DriverThread driver,
            QueryContext query,
            SegmentTransfer transfer,
            Map<Integer, int[]> replicasByShard,
            SegmentLimit.WriteKind kind) {
        this.driver = driver;
        this.query = query;
        this.transfer = transfer;
        this.replicasByShard = replicasByShard;
        this.kind = kind;
    }

    /** Takes ownership of {@code segment}, unless it throws. */
    void addSegment(SegmentId id, PendingSegment segment) {
        long copyCount = Math.max(1, getReplicas(id).length);
        SmallSegment small = segment.takeIfSmall(MAX_BATCH_BYTES / copyCount);
        if (small == null) {
            fileCommits.add(retryWhileRefused(_ -> {
                transfer.getLimit().checkCapacity(id.tableId(), kind);
                return transfer.commitSegment(id, segment);
            }));
            return;
        }
        batch.add(small);
        batchBytes += copyCount * small.bytes().length;
        if (batchBytes >= MAX_BATCH_BYTES) {
            storeBatch();
        }
    }

    /** Waits until each segment is durable on each replica that can store it, and returns those workers. */
    ListMultimap<SegmentId, Integer> awaitDurableWorkers() {
        storeBatch();
        List<SegmentId> ids = fileCommits.stream().map(driver::awaitFuture).toList();
        copySegments(
                ids,
                id -> id,
                CompletableFuture::completedFuture,
                (address, replicaIds) ->
                        transfer.replicateSegments(address, replicaIds, kind, query.getSilenceTimeout()));
        return durableWorkers;
    }

    private void storeBatch() {
        copySegments(
                batch,
                SmallSegment::id,
                segments -> transfer.storeSegments(segments, kind),
                (address, segments) -> transfer.pushSegments(address, segments, kind, query.getSilenceTimeout()));
        batch.clear();
        batchBytes = 0;
    }

    private <T> void copySegments(
            List<T> segments,
            Function<T, SegmentId> getId,
            Function<List<T>, CompletableFuture<List<SegmentId>>> storeLocally,
            BiFunction<NodeAddress, List<T>, CompletableFuture<List<SegmentId>>> storeRemotely) {
        Map<Integer, List<T>> segmentsByReplica = groupByReplica(segments, getId);
        IntFunction<CompletableFuture<List<SegmentId>>> startCopy = replica -> {
            List<T> replicaSegments = requireNonNull(segmentsByReplica.get(replica));
            return replica == query.getGrant().workerIndex()
                    ? storeLocally.apply(replicaSegments)
                    : storeRemotely.apply(query.getAddress(replica), replicaSegments);
        };
        Maps.toMap(segmentsByReplica.keySet(), startCopy::apply).forEach((replica, firstCopy) -> {
            List<SegmentId> ids = retryWhileRefused(
                    attemptIndex -> driver.awaitFuture(attemptIndex == 0 ? firstCopy : startCopy.apply(replica)));
            ids.forEach(id -> durableWorkers.put(id, replica));
        });
    }

    /** Calls {@code attempt} with 0, 1 and so on while a {@link SegmentLimit} refuses it, up to {@link #CAPACITY_TIMEOUT}. */
    private <T> T retryWhileRefused(IntFunction<T> attempt) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (int attemptIndex = 0; ; attemptIndex++) {
            try {
                return attempt.apply(attemptIndex);
            } catch (CompletionException | SqlException exception) {
                if (!SegmentLimit.isRefusal(exception) || stopwatch.elapsed().compareTo(CAPACITY_TIMEOUT) >= 0) {
                    throw exception;
                }
            }
            driver.sleep(CAPACITY_RETRY_INTERVAL.toNanos());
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
