package gangway.worker.replica;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.FileId;
import gangway.control.health.LinkTracker;
import gangway.control.query.SilenceDetector;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.LongRequests;
import gangway.rpc.query.ReadChunk;
import gangway.rpc.query.ReadChunk.Chunk;
import gangway.rpc.query.ReadFingerprints;
import gangway.rpc.query.VerifyFiles;
import gangway.storage.PendingSegment;
import gangway.storage.SegmentId;
import gangway.storage.SegmentStore;
import gangway.storage.SmallSegment;
import gangway.storage.UnreadableSegmentException;
import gangway.transport.NodeAddress;
import gangway.worker.replica.SegmentLimit.WriteOrigin;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies segments between workers. A writer pushes its small segments in one message. In all other cases the receiver pulls,
 * in chunks, so a slow disk needs no flow control. Thread-safe.
 */
public final class SegmentTransfer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentTransfer.class);
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int THREADS_PER_POOL = 8;
    private static final Duration READ_POOL_STALL_THRESHOLD = Duration.ofSeconds(1);

    /** A copy gives its thread to others once its source has been silent for this long. Each repeat doubles it. */
    private static final Duration FIRST_SILENCE_TIMEOUT = LinkTracker.MAX_TIMEOUT;

    private static final Duration SILENCE_POLL_INTERVAL = Duration.ofMillis(200);

    /** Asks a replica to copy segments from the sender. */
    record CopySegments(List<SegmentId> ids, WriteOrigin origin) {}

    /** Asks a replica to store segments. */
    record StoreSegments(List<SmallSegment> segments, WriteOrigin origin) {}

    /** The segments of a request that are now durable on the replica, and the error with which its disk refused any other. */
    record DurableSegments(List<SegmentId> ids, @Nullable String diskError) {}

    /** Tells a source that its copy of a segment failed verification on the receiver. */
    record CheckSegment(SegmentId id) {}

    /** Asks a replica for its {@link DiskStall}. */
    record GetDiskStall() {}

    /** The value of {@link DiskStallDetector#getStallDuration}. */
    record DiskStall(long durationMillis) {}

    private record TimedChunk(Chunk chunk, long elapsedNanos) {}

    /** The result of one copy. */
    enum CopyResult {
        STORED,
        FAILED,
        SOURCE_UNREACHABLE,
        SOURCE_SILENT
    }

    private final RpcEndpoint endpoint;
    private final SegmentStore store;
    private final SegmentLimit limit;
    private final DiskStallDetector stallDetector = new DiskStallDetector();

    /** Platform threads, because an fsync would block a carrier. Unlike {@link #copyThreads}, they wait for no peer. */
    private final ExecutorService diskThreads = createPool("segment-disk-");

    private final ExecutorService copyThreads = createPool("segment-copy-");

    /** Serves peers only while hung syncs may occupy all {@link #diskThreads}. */
    private final ExecutorService readThreads = createPool("segment-read-");

    /** The segments in {@link #commitSegment}, which peers can copy without waiting for this worker's sync. */
    private final Map<SegmentId, PendingSegment> committingSegments = new ConcurrentHashMap<>();

    /** Registers the request handlers with {@code endpoint}. */
    public SegmentTransfer(RpcEndpoint endpoint, SegmentStore store, SegmentLimit limit) {
        this.endpoint = endpoint;
        this.store = store;
        this.limit = limit;
        endpoint.onRequest(
                ReadChunk.class, (_, read) -> CompletableFuture.supplyAsync(() -> readChunk(read), selectReadPool()));
        endpoint.onBlockingRequest(ReadFingerprints.class, (_, request) -> readFingerprints(request.files()));
        endpoint.onRequest(
                StoreSegments.class,
                (_, request) -> storeSegments(request.segments(), request.origin())
                        .thenApply(ids -> new DurableSegments(ids, null))
                        .exceptionally(SegmentTransfer::reportDiskError));
        endpoint.onRequest(
                GetDiskStall.class,
                (_, _) -> CompletableFuture.completedFuture(
                        new DiskStall(stallDetector.getStallDuration().toMillis())));
        endpoint.onBlockingRequest(VerifyFiles.class, (_, request) -> findLostFiles(request));
        endpoint.onBlockingRequest(CopySegments.class, (source, request) -> {
            if (stallDetector.isStalled()) {
                throw DiskStallDetector.createRefusal();
            }
            limit.checkCapacity(request.ids().getFirst().tableId(), request.origin());
            return copySegments(source, request.ids());
        });
    }

    public SegmentLimit getLimit() {
        return limit;
    }

    public DiskStallDetector getStallDetector() {
        return stallDetector;
    }

    /** Completes with the stall duration of the disk of {@code replica}, or with zero if it does not answer. */
    public CompletableFuture<Duration> requestStallDuration(NodeAddress replica, Duration timeout) {
        return endpoint.request(replica, new GetDiskStall(), DiskStall.class, timeout)
                .thenApply(stall -> Duration.ofMillis(stall.durationMillis()))
                .exceptionally(_ -> Duration.ZERO);
    }

    /** Makes {@code file} durable and readable, and closes it. */
    public CompletableFuture<SegmentId> commitSegment(SegmentId id, PendingSegment file) {
        committingSegments.put(id, file);
        return CompletableFuture.supplyAsync(
                () -> {
                    try (file) {
                        stallDetector.runDurableWrite(file::commit);
                        return id;
                    } catch (IOException exception) {
                        throw new UnwritableSegmentException(id, exception);
                    } finally {
                        committingSegments.remove(id, file);
                    }
                },
                diskThreads);
    }

    /**
     * Makes {@code segments} of one table durable and readable on this worker, unless its {@link SegmentLimit} refuses them.
     * A stalled disk refuses them too, because its queue would fill the heap.
     */
    public CompletableFuture<List<SegmentId>> storeSegments(List<SmallSegment> segments, WriteOrigin origin) {
        if (stallDetector.isStalled()) {
            return CompletableFuture.failedFuture(DiskStallDetector.createRefusal());
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    limit.checkCapacity(segments.getFirst().id().tableId(), origin);
                    try {
                        stallDetector.runDurableWrite(() -> store.storeSegments(segments));
                        return segments.stream().map(SmallSegment::id).toList();
                    } catch (IOException exception) {
                        throw new UnwritableSegmentException(segments.getFirst().id(), exception);
                    }
                },
                diskThreads);
    }

    /**
     * Sends {@code segments} to {@code replica}, and completes with those that are durable there, possibly none. It fails only if
     * the replica's {@link SegmentLimit} or {@link DiskStallDetector} refuses them. {@code onDiskError} gets the cause if its disk does.
     */
    public CompletableFuture<List<SegmentId>> pushSegments(
            NodeAddress replica,
            List<SmallSegment> segments,
            WriteOrigin origin,
            Duration silenceTimeout,
            BiConsumer<NodeAddress, String> onDiskError) {
        return requestReplication(replica, new StoreSegments(segments, origin), silenceTimeout, onDiskError);
    }

    /** Like {@link #pushSegments}, for segments that the replica reads from this worker's store. */
    public CompletableFuture<List<SegmentId>> replicateSegments(
            NodeAddress replica,
            List<SegmentId> ids,
            WriteOrigin origin,
            Duration silenceTimeout,
            BiConsumer<NodeAddress, String> onDiskError) {
        return requestReplication(replica, new CopySegments(ids, origin), silenceTimeout, onDiskError);
    }

    private CompletableFuture<List<SegmentId>> requestReplication(
            NodeAddress replica, Object request, Duration silenceTimeout, BiConsumer<NodeAddress, String> onDiskError) {
        CompletableFuture<DurableSegments> reply =
                LongRequests.sendRequest(endpoint, replica, request, DurableSegments.class, silenceTimeout);
        return reply.thenApply(durable -> {
                    if (durable.diskError() != null) {
                        onDiskError.accept(replica, durable.diskError());
                    }
                    return durable.ids();
                })
                .exceptionally(failure -> {
                    // The writer repeats a refused copy. If it committed without a full replica, repair would bring
                    // that the
                    // same segments.
                    if (SegmentLimit.isRefusal(failure) || DiskStallDetector.isRefusal(failure)) {
                        throw new CompletionException(Throwables.getRootCause(failure));
                    }
                    LOG.warn("Could not replicate segments to {}: {}", replica, failure.toString());
                    return List.of();
                });
    }

    /** A full disk is no defect, so it gets no stack trace. */
    private static DurableSegments reportDiskError(Throwable failure) {
        if (!(failure.getCause() instanceof UnwritableSegmentException exception)) {
            throw failure instanceof CompletionException wrapper ? wrapper : new CompletionException(failure);
        }
        LOG.warn("This worker {}", exception.getMessage());
        return new DurableSegments(List.of(), String.valueOf(exception.getCause()));
    }

    /** Copies one segment durably from {@code source}. {@code throttle} receives the size of each chunk, and the nanoseconds since its request. */
    CopyResult copySegment(
            NodeAddress source, SegmentId id, ObjLongConsumer<Integer> throttle, Consumer<String> onDiskError) {
        return copySegment(source, id, throttle, onDiskError, () -> false);
    }

    private CopyResult copySegment(
            NodeAddress source,
            SegmentId id,
            ObjLongConsumer<Integer> throttle,
            Consumer<String> onDiskError,
            BooleanSupplier isSourceSilent) {
        if (isSourceSilent.getAsBoolean()) {
            return CopyResult.SOURCE_SILENT;
        }
        try (PendingSegment file = store.createSegment(id)) {
            long offset = 0;
            byte[] bytes;
            FileId fileId = new FileId(id.tableId(), id.shard(), id.writeId());
            CompletableFuture<TimedChunk> nextChunk = requestChunk(source, fileId, 0);
            do {
                while (!awaitPollInterval(nextChunk)) {
                    if (isSourceSilent.getAsBoolean()) {
                        return CopyResult.SOURCE_SILENT;
                    }
                }
                TimedChunk chunk = nextChunk.join();
                bytes = chunk.chunk().bytes();
                offset += bytes.length;
                if (bytes.length == CHUNK_BYTES) {
                    nextChunk = requestChunk(source, fileId, offset);
                }
                byte[] chunkBytes = bytes;
                stallDetector.runBufferedWrite(() -> file.appendBytes(chunkBytes));
                throttle.accept(bytes.length, chunk.elapsedNanos());
            } while (bytes.length == CHUNK_BYTES);
            stallDetector.runDurableWrite(file::commit);
            return CopyResult.STORED;
        } catch (IOException exception) {
            LOG.warn("Could not store {}: {}", id, exception.toString());
            onDiskError.accept(exception.toString());
            return CopyResult.FAILED;
        } catch (CompletionException | UnreadableSegmentException exception) {
            LOG.warn("Could not copy {} from {}: {}", id, source, exception.toString());
            if (exception instanceof CompletionException && !(exception.getCause() instanceof SqlException)) {
                return CopyResult.SOURCE_UNREACHABLE;
            }
            endpoint.send(source, new CheckSegment(id));
            return CopyResult.FAILED;
        }
    }

    /** Returns whether {@code chunk} has arrived. */
    private static boolean awaitPollInterval(CompletableFuture<TimedChunk> chunk) {
        return chunk.thenApply(_ -> true)
                .completeOnTimeout(false, SILENCE_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private CompletableFuture<TimedChunk> requestChunk(NodeAddress source, FileId file, long offset) {
        long startNanos = System.nanoTime();
        return new ReadChunk(file, offset)
                .sendRequest(endpoint, source)
                .thenApply(chunk -> new TimedChunk(chunk, System.nanoTime() - startNanos));
    }

    @Override
    public void close() {
        copyThreads.shutdownNow();
        readThreads.close();
        diskThreads.close();
    }

    /** Submits one file at a time, so that a large transaction does not occupy the disk threads. */
    private VerifyFiles.LostFiles findLostFiles(VerifyFiles request) {
        return new VerifyFiles.LostFiles(request.files().stream()
                .filter(file -> !awaitVerification(file))
                .toList());
    }

    /** Returns false if {@code file} is known to be lost. As on a silent worker, a file on a stalled disk counts as synced. */
    private boolean awaitVerification(FileId file) {
        CompletableFuture<Boolean> verification = null;
        while (!stallDetector.isStalled()) {
            if (verification == null) {
                verification = CompletableFuture.supplyAsync(() -> isIntact(file), diskThreads);
            }
            verification.copy().completeOnTimeout(true, 1, TimeUnit.SECONDS).join();
            if (verification.isDone()) {
                return verification.join();
            }
        }
        return true;
    }

    private boolean isIntact(FileId file) {
        try {
            store.verifySegment(ReplicaMaintenance.toSegmentId(file));
            return true;
        } catch (UnreadableSegmentException exception) {
            LOG.warn("Found a damaged file of an open write: {}", exception.getMessage());
            return false;
        }
    }

    /** Waits for a silent source on the calling thread, so that lost writers occupy none of the {@link #copyThreads}. */
    DurableSegments copySegments(NodeAddress source, List<SegmentId> ids) throws InterruptedException {
        AtomicBoolean isSourceReachable = new AtomicBoolean(true);
        AtomicReference<@Nullable String> diskError = new AtomicReference<>();
        Queue<SegmentId> storedIds = new ConcurrentLinkedQueue<>();
        Queue<SegmentId> remainingIds = new ConcurrentLinkedQueue<>(ids);
        Duration timeout = FIRST_SILENCE_TIMEOUT;
        do {
            long timeoutNanos = timeout.toNanos();
            BooleanSupplier isSilent = () -> endpoint.isSilentSince(source, System.nanoTime() - timeoutNanos);
            List<SegmentId> attemptedIds = List.copyOf(remainingIds);
            remainingIds.clear();
            copyThreads.invokeAll(Lists.transform(
                    attemptedIds,
                    id -> Executors.callable(() -> {
                        CopyResult result = isSourceReachable.get()
                                ? copySegment(source, id, (_, _) -> {}, diskError::set, isSilent)
                                : CopyResult.FAILED;
                        switch (result) {
                            case STORED -> storedIds.add(id);
                            case SOURCE_SILENT -> remainingIds.add(id);
                            case SOURCE_UNREACHABLE -> isSourceReachable.set(false);
                            case FAILED -> {}
                        }
                    })));
            timeout = Comparators.min(timeout.multipliedBy(2), SilenceDetector.MAX_TIMEOUT);
        } while (!remainingIds.isEmpty() && isSourceReachable.get() && answersProbe(source));
        return new DurableSegments(List.copyOf(storedIds), diskError.get());
    }

    private boolean answersProbe(NodeAddress source) {
        return endpoint.request(source, new GetDiskStall(), DiskStall.class, SilenceDetector.MAX_TIMEOUT)
                .handle((_, failure) -> failure == null)
                .join();
    }

    private ExecutorService selectReadPool() {
        return stallDetector.getStallDuration().compareTo(READ_POOL_STALL_THRESHOLD) >= 0 ? readThreads : diskThreads;
    }

    private Chunk readChunk(ReadChunk read) {
        SegmentId id = ReplicaMaintenance.toSegmentId(read.file());
        PendingSegment committing = committingSegments.get(id);
        byte[] bytes = committing == null ? null : committing.readBytes(read.offset(), CHUNK_BYTES);
        try {
            return new Chunk(bytes != null ? bytes : store.readBytes(id, read.offset(), CHUNK_BYTES));
        } catch (UnreadableSegmentException exception) {
            throw new SqlException(SqlState.IO_ERROR, exception.toString(), exception);
        }
    }

    private ReadFingerprints.Fingerprints readFingerprints(List<FileId> files) {
        ReadFingerprints.Fingerprints reply = new ReadFingerprints.Fingerprints(new HashMap<>(), new HashMap<>());
        for (FileId file : files) {
            try {
                reply.fingerprintsByFile().put(file, store.readFingerprint(ReplicaMaintenance.toSegmentId(file)));
            } catch (UnreadableSegmentException exception) {
                reply.errorsByFile().put(file, String.valueOf(exception.getMessage()));
            }
        }
        return reply;
    }

    static ExecutorService createPool(String namePrefix) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                THREADS_PER_POOL,
                THREADS_PER_POOL,
                5,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
