package gangway.worker.task;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Ordering;
import com.google.common.primitives.Ints;
import gangway.columnar.SqlException;
import gangway.rpc.query.TaskAssignment;
import gangway.storage.PendingSegment;
import gangway.storage.SegmentId;
import gangway.storage.SmallSegment;
import gangway.transport.NodeAddress;
import gangway.worker.replica.DiskStallDetector;
import gangway.worker.replica.SegmentLimit;
import gangway.worker.replica.SegmentTransfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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

    private static final Duration COPY_POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration STALL_RETRY_INTERVAL = Duration.ofMillis(50);

    /** A replica is omitted only if its stall is this many times as long as the other copies took, so not if all disks are slow. */
    private static final int MIN_STALL_TO_COPY_RATIO = 4;

    /** An omitted replica must catch up before it is read, which a collection pause should not cause. */
    private static final Duration MIN_LINK_TIMEOUT = Duration.ofSeconds(1);

    private final DriverThread driver;
    private final QueryContext query;
    private final SegmentTransfer transfer;
    private final Map<Integer, TaskAssignment.Replicas> replicasByShard;
    private final SegmentLimit.WriteOrigin origin;
    private final List<SmallSegment> batch = new ArrayList<>();
    private final Map<SegmentId, CompletableFuture<SegmentId>> fileCommits = new LinkedHashMap<>();
    private final ListMultimap<SegmentId, Integer> durableWorkers = ArrayListMultimap.create();
    private final Map<NodeAddress, String> diskErrorsByReplica = new ConcurrentHashMap<>();
    private long batchBytes;

    SegmentReplicator(
            DriverThread driver,
            QueryContext query,
            SegmentTransfer transfer,
            Map<Integer, TaskAssignment.Replicas> replicasByShard,
            SegmentLimit.WriteKind kind) {
        this.driver = driver;
        this.query = query;
        this.transfer = transfer;
        this.replicasByShard = replicasByShard;
        origin = new SegmentLimit.WriteOrigin(query.getGrant().team(), kind);
    }

    /** Takes ownership of {@code segment}, unless it throws. */
    void addSegment(SegmentId id, PendingSegment segment) {
        long copyCount = Math.max(1, getReplicas(id).length);
        SmallSegment small = segment.takeIfSmall(MAX_BATCH_BYTES / copyCount);
        if (small == null) {
            fileCommits.put(id, retryWhileRefused(_ -> {
                transfer.getLimit().checkCapacity(id.tableId(), origin);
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
        int writer = query.getGrant().workerIndex();
        if (fileCommits.values().stream()
                .anyMatch(commit -> pollCopy(commit.thenApply(List::of), writer, () -> false)
                        .isEmpty())) {
            // This worker's disk is stalled. The other replicas copy its unsynced files, and verify and sync their
            // copies.
            copyFiles();
            if (fileCommits.keySet().stream().allMatch(id -> isDurableWithout(id, writer))) {
                return durableWorkers;
            }
            // The stall may have failed a copy, which can succeed after it.
            fileCommits.values().forEach(driver::awaitFuture);
        }
        copyFiles();
        return durableWorkers;
    }

    /** Describes the failure of each replica whose disk has refused a segment. */
    List<String> listDiskErrors() {
        return diskErrorsByReplica.entrySet().stream()
                .map(entry -> "the disk of the worker at %s failed: %s".formatted(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Copies the large segments to the replicas on which they are not yet durable. */
    private void copyFiles() {
        copySegments(
                List.copyOf(fileCommits.keySet()),
                id -> id,
                ids -> CompletableFuture.allOf(
                                ids.stream().map(fileCommits::get).toArray(CompletableFuture<?>[]::new))
                        .thenApply(_ -> ids),
                (address, ids) -> transfer.replicateSegments(
                        address, ids, origin, query.getSilenceTimeout(), diskErrorsByReplica::put));
    }

    private void storeBatch() {
        copySegments(
                batch,
                SmallSegment::id,
                segments -> transfer.storeSegments(segments, origin),
                (address, segments) -> transfer.pushSegments(
                        address, segments, origin, query.getSilenceTimeout(), diskErrorsByReplica::put));
        batch.clear();
        batchBytes = 0;
    }

    private <T> void copySegments(
            List<T> segments,
            Function<T, SegmentId> getId,
            Function<List<T>, CompletableFuture<List<SegmentId>>> storeLocally,
            BiFunction<NodeAddress, List<T>, CompletableFuture<List<SegmentId>>> storeRemotely) {
        Map<Integer, List<T>> segmentsByReplica = groupByReplica(segments, getId);
        Stopwatch stopwatch = Stopwatch.createStarted();
        AtomicLong copyNanos = new AtomicLong();
        Map<Integer, CompletableFuture<List<SegmentId>>> pendingCopies = new TreeMap<>();
        Consumer<Integer> startCopy = replica -> {
            List<T> replicaSegments = requireNonNull(segmentsByReplica.get(replica));
            CompletableFuture<List<SegmentId>> copy =
                    replica == query.getGrant().workerIndex()
                            ? storeLocally.apply(replicaSegments)
                            : storeRemotely.apply(query.getAddress(replica), replicaSegments);
            pendingCopies.put(replica, copy.thenApply(ids -> {
                copyNanos.accumulateAndGet(stopwatch.elapsed().toNanos(), Math::max);
                return ids;
            }));
        };
        segmentsByReplica.keySet().forEach(startCopy);
        while (!pendingCopies.isEmpty()) {
            for (int replica :
                    Ordering.<Boolean>natural().onResultOf(this::isDegraded).sortedCopy(pendingCopies.keySet())) {
                List<SegmentId> replicaIds =
                        Lists.transform(requireNonNull(segmentsByReplica.get(replica)), getId::apply);
                // The copy continues, so the replica soon catches up.
                if (isDegraded(replica)
                        && replica != query.getGrant().workerIndex()
                        && !requireNonNull(pendingCopies.get(replica)).isDone()
                        && replicaIds.stream().allMatch(id -> isDurableWithout(id, replica))) {
                    pendingCopies.remove(replica);
                    continue;
                }
                // All pending links are watched at once, so that the workers of a lost host cost one timeout together.
                BooleanSupplier isLinkBroken = () -> stopwatch.elapsed().compareTo(COPY_POLL_INTERVAL) >= 0
                        && query.findBrokenLinks(
                                        Maps.filterValues(pendingCopies, copy -> !copy.isDone())
                                                .keySet(),
                                        MIN_LINK_TIMEOUT)
                                .contains(replica);
                Optional<List<SegmentId>> ids = retryWhileRefused(attemptIndex -> {
                    if (attemptIndex > 0) {
                        startCopy.accept(replica);
                    }
                    return pollCopy(requireNonNull(pendingCopies.get(replica)), replica, isLinkBroken);
                });
                if (ids.isPresent()) {
                    ids.get().forEach(id -> durableWorkers.put(id, replica));
                    pendingCopies.remove(replica);
                } else if (canOmitReplica(replica, replicaIds, Duration.ofNanos(copyNanos.get()), isLinkBroken)) {
                    pendingCopies.remove(replica);
                } else {
                    driver.sleep(STALL_RETRY_INTERVAL.toNanos());
                    if (isRefusedByStall(requireNonNull(pendingCopies.get(replica)))
                            && driver.awaitFuture(requestStallDuration(replica))
                                            .compareTo(DiskStallDetector.STALL_THRESHOLD)
                                    < 0) {
                        startCopy.accept(replica);
                    }
                }
            }
        }
    }

    /** All shards of a task have the same degraded workers. */
    private boolean isDegraded(int replica) {
        return Ints.contains(replicasByShard.values().iterator().next().degradedWorkers(), replica);
    }

    private boolean canOmitReplica(
            int replica, List<SegmentId> ids, Duration copyDuration, BooleanSupplier isLinkBroken) {
        Duration minStallDuration =
                Comparators.max(DiskStallDetector.STALL_THRESHOLD, copyDuration.multipliedBy(MIN_STALL_TO_COPY_RATIO));
        return ids.stream().allMatch(id -> isDurableWithout(id, replica))
                && (isLinkBroken.getAsBoolean()
                        || driver.awaitFuture(requestStallDuration(replica)).compareTo(minStallDuration) >= 0);
    }

    /** Returns the result of {@code copy}, or nothing as soon as the disk of {@code replica} is stalled or its link is broken. */
    private Optional<List<SegmentId>> pollCopy(
            CompletableFuture<List<SegmentId>> copy, int replica, BooleanSupplier isLinkBroken) {
        CompletableFuture<Duration> completion = copy.handle((_, _) -> Duration.ZERO);
        CompletableFuture<Duration> stall = CompletableFuture.completedFuture(Duration.ZERO);
        while (!copy.isDone()) {
            if (isLinkBroken.getAsBoolean()) {
                return Optional.empty();
            }
            awaitPollInterval(completion);
            if (!copy.isDone()) {
                // A silent replica leaves the previous request unanswered.
                if (stall.isDone() && !isStalled(stall)) {
                    stall = requestStallDuration(replica);
                    awaitPollInterval(stall.applyToEither(completion, Function.identity()));
                }
                if (!copy.isDone() && isStalled(stall)) {
                    return Optional.empty();
                }
            }
        }
        return isRefusedByStall(copy) ? Optional.empty() : Optional.of(copy.join());
    }

    private void awaitPollInterval(CompletableFuture<Duration> future) {
        driver.awaitFuture(
                future.copy().completeOnTimeout(Duration.ZERO, COPY_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
    }

    private static boolean isStalled(CompletableFuture<Duration> stall) {
        return stall.getNow(Duration.ZERO).compareTo(DiskStallDetector.STALL_THRESHOLD) >= 0;
    }

    private static boolean isRefusedByStall(CompletableFuture<?> copy) {
        return copy.isCompletedExceptionally() && DiskStallDetector.isRefusal(copy.exceptionNow());
    }

    private CompletableFuture<Duration> requestStallDuration(int replica) {
        return replica == query.getGrant().workerIndex()
                ? CompletableFuture.completedFuture(transfer.getStallDetector().getStallDuration())
                : transfer.requestStallDuration(query.getAddress(replica), query.getSilenceTimeout());
    }

    private boolean isDurableWithout(SegmentId id, int replica) {
        return !Ints.contains(requireNonNull(replicasByShard.get(id.shard())).requiredWorkers(), replica)
                && Arrays.stream(getReplicas(id))
                        .allMatch(worker -> worker == replica || durableWorkers.containsEntry(id, worker));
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
            SegmentId id = getId.apply(segment);
            for (int replica : getReplicas(id)) {
                if (!durableWorkers.containsEntry(id, replica)) {
                    segmentsByReplica
                            .computeIfAbsent(replica, _ -> new ArrayList<>())
                            .add(segment);
                }
            }
        }
        return segmentsByReplica;
    }

    private int[] getReplicas(SegmentId id) {
        return requireNonNull(replicasByShard.get(id.shard())).workers();
    }
}
