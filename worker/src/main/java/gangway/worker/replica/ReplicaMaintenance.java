package gangway.worker.replica;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import gangway.control.catalog.FileId;
import gangway.control.protocol.StorageManifest;
import gangway.control.worker.FileStore;
import gangway.control.worker.GrantReads;
import gangway.control.worker.StorageReconciler;
import gangway.rpc.RpcEndpoint;
import gangway.storage.SegmentId;
import gangway.storage.SegmentStore;
import gangway.storage.UnreadableSegmentException;
import gangway.transport.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the managers' manifests to the disk in the background: it copies missing files, deletes obsolete ones, and
 * finds damaged ones. Thread-safe.
 *
 * <p>A damaged file is reported as lost, but stays on disk until a good copy replaces it. A transient read error on every
 * replica therefore destroys nothing.
 */
public final class ReplicaMaintenance implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaMaintenance.class);

    /** For how long each page of the full comparison verifies files in rotation, which finds damage that no query reads. */
    private static final Duration SCRUB_TIME = Duration.ofMillis(5);

    private static final Duration SCRUB_TIME_AFTER_DAMAGE = Duration.ofSeconds(1);
    private static final Duration VERIFICATION_TIME_PER_MANIFEST = Duration.ofSeconds(1);

    /** No further manifest arrives during copies. After this time only urgent ones start, and the rest waits for the next. */
    private static final Duration COPY_START_TIMEOUT = Duration.ofSeconds(5);

    /** After this time, the copies of a manifest's large files no longer yield to queries, for the same reason. */
    private static final Duration COPY_PACING_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

    private final SegmentStore store;
    private final SegmentTransfer transfer;
    private final LongConsumer requestReconciliation;
    private final ExecutorService reconciliationThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("replica-maintenance").daemon().factory());
    private final Set<SegmentId> damagedIds = ConcurrentHashMap.newKeySet();

    private final RepairPacer pacer;
    private final Set<String> unreachableSources = ConcurrentHashMap.newKeySet();
    /** Concurrent copies of small segments share the syncs of the log. */
    private final ExecutorService repairThreads = SegmentTransfer.createPool("segment-repair-");

    private volatile long copyStartNanos;

    // Confined to the reconciliation thread.
    private final StorageReconciler reconciler;

    private Iterator<SegmentId> scrubIterator = Collections.emptyIterator();
    private long reconciliationStartNanos;

    /** Each table up to this id has had all of its files at some time since the start. */
    private long completeThroughTableId = Long.MIN_VALUE;

    /** {@code requestReconciliation} asks the managers for the files of a table. */
    public ReplicaMaintenance(
            RpcEndpoint endpoint,
            SegmentStore store,
            SegmentTransfer transfer,
            LongConsumer requestReconciliation,
            GrantReads grantReads,
            BooleanSupplier hasQueries) {
        pacer = new RepairPacer(hasQueries);
        reconciler = new StorageReconciler(new LocalFiles(), grantReads);
        this.store = store;
        this.transfer = transfer;
        this.requestReconciliation = requestReconciliation;
        endpoint.onMessage(SegmentTransfer.CheckSegment.class, (_, message) -> checkSegment(message.id()));
    }

    /** Has a segment that could not be read verified, and repaired if it is missing or damaged. Does not block. */
    public void checkSegment(SegmentId id) {
        damagedIds.add(id);
        requestReconciliation.accept(id.tableId());
    }

    /** Calls {@code onFinished} with the result, or with null if the reconciliation failed. */
    public void startReconciliation(StorageManifest manifest, Consumer<StorageReconciler.@Nullable Result> onFinished) {
        reconciliationThread.execute(() -> {
            StorageReconciler.Result result = null;
            try {
                transfer.getLimit().updateOwners(manifest);
                unreachableSources.clear();
                if (!manifest.copies().isEmpty()) {
                    restoreDirectory();
                }
                reconciliationStartNanos = System.nanoTime();
                verifyFiles(manifest);
                result = reconciler.reconcileFiles(manifest);
                deleteDamagedRecordsOnceRepaired(manifest);
                store.reclaimSpace();
            } catch (IOException | RuntimeException exception) {
                LOG.error("Could not reconcile the stored files", exception);
            }
            onFinished.accept(result);
            if (result != null
                    && !result.report().lostFiles().isEmpty()
                    && result.report().copies().isEmpty()) {
                LOG.warn(
                        "{} files are missing or damaged, and will be copied from other replicas",
                        result.report().lostFiles().size());
            }
        });
    }

    @Override
    public void close() {
        reconciliationThread.shutdownNow();
        repairThreads.shutdown();
        // A deletion in progress would invalidate the inventory of a planned stop.
        if (!Uninterruptibles.awaitTerminationUninterruptibly(reconciliationThread, CLOSE_TIMEOUT)) {
            LOG.warn("The reconciliation of files has not ended after {} s", CLOSE_TIMEOUT.toSeconds());
        }
    }

    /** After a failure the copies fail too, which the managers must learn. */
    private void restoreDirectory() {
        try {
            store.restoreDirectory();
        } catch (IOException exception) {
            LOG.warn("Could not create the segment directory again: {}", exception.toString());
        }
    }

    /** The id in a damaged log record is unreliable, so it may be the last copy of any file that this worker lacks. */
    private void deleteDamagedRecordsOnceRepaired(StorageManifest manifest) {
        StorageManifest.TableRange range = manifest.comparedRange();
        if (range != null
                && range.afterTableId() <= completeThroughTableId
                && range.throughTableId() > completeThroughTableId
                && manifest.tables().stream().allMatch(this::hasAllFiles)) {
            completeThroughTableId = range.throughTableId();
            if (range.isLast()) {
                store.deleteDamagedRecords();
            }
        }
    }

    private boolean hasAllFiles(StorageManifest.TableFiles table) {
        return table.shards().stream()
                .allMatch(shard -> shard.missingWriteIds().length == 0
                        && Arrays.stream(shard.storedWriteIds())
                                .allMatch(writeId ->
                                        store.hasSegment(new SegmentId(table.tableId(), shard.shard(), writeId))));
    }

    /** Verifies the suspect files, those that are about to be reported as stored, and the next few of all others. */
    private void verifyFiles(StorageManifest manifest) {
        Set<Long> listedTableIds =
                new HashSet<>(Lists.transform(manifest.tables(), StorageManifest.TableFiles::tableId));
        damagedIds.stream().filter(id -> listedTableIds.contains(id.tableId())).forEach(this::verifyFile);
        manifest.copies().forEach(task -> task.files().forEach(missing -> verifyFile(toSegmentId(missing.file()))));
        if (manifest.comparedRange() == null) {
            return;
        }
        if (!scrubIterator.hasNext()) {
            scrubIterator = store.listSegments().iterator();
        }
        // Damage is seldom confined to one file, and each file that a query finds instead costs that query an attempt.
        long deadlineNanos =
                System.nanoTime() + (damagedIds.isEmpty() ? SCRUB_TIME : SCRUB_TIME_AFTER_DAMAGE).toNanos();
        while (scrubIterator.hasNext() && System.nanoTime() - deadlineNanos < 0) {
            verifyFile(scrubIterator.next());
        }
    }

    private void verifyFile(SegmentId id) {
        try {
            if (store.hasSegment(id)) {
                store.verifySegment(id);
            }
            damagedIds.remove(id);
        } catch (UnreadableSegmentException exception) {
            LOG.warn("Found a damaged file: {}", exception.getMessage());
            if (damagedIds.add(id)) {
                requestReconciliation.accept(id.tableId());
            }
        }
    }

    static SegmentId toSegmentId(FileId file) {
        return new SegmentId(file.tableId(), file.shard(), file.writeId());
    }

    private final class LocalFiles implements FileStore {
        @Override
        public boolean hasFile(FileId file) {
            SegmentId id = toSegmentId(file);
            return store.hasSegment(id) && !damagedIds.contains(id);
        }

        @Override
        public Set<FileId> listFiles(StorageManifest.TableRange range) {
            return store
                    .listSegments()
                    .subSet(
                            new SegmentId(range.afterTableId(), Integer.MAX_VALUE, 0),
                            new SegmentId(range.throughTableId(), Integer.MAX_VALUE, 0))
                    .stream()
                    .map(id -> new FileId(id.tableId(), id.shard(), id.writeId()))
                    .collect(Collectors.toSet());
        }

        @Override
        public List<FileId> findDamagedFiles(Iterator<FileId> files) {
            List<FileId> damagedFiles = new ArrayList<>();
            // It gets as much time as the manifest's deletions took, which would otherwise starve it.
            long deadlineNanos = System.nanoTime()
                    + Math.max(VERIFICATION_TIME_PER_MANIFEST.toNanos(), System.nanoTime() - reconciliationStartNanos);
            while (files.hasNext() && System.nanoTime() - deadlineNanos < 0) {
                FileId file = files.next();
                verifyFile(toSegmentId(file));
                if (damagedIds.contains(toSegmentId(file))) {
                    damagedFiles.add(file);
                }
            }
            return damagedFiles;
        }

        @Override
        public boolean copyFile(FileId file, String sourceAddress, boolean isUrgent) {
            if (unreachableSources.contains(sourceAddress) || reconciliationThread.isShutdown()) {
                return false;
            }
            SegmentId id = toSegmentId(file);
            SegmentTransfer.CopyResult result = transfer.copySegment(
                    NodeAddress.parse(sourceAddress),
                    id,
                    (byteCount, elapsedNanos) -> pacer.awaitNextChunk(
                            byteCount, elapsedNanos, isUrgent || hasCopiedFor(COPY_PACING_TIMEOUT)),
                    _ -> {});
            switch (result) {
                case STORED -> damagedIds.remove(id);
                case SOURCE_UNREACHABLE, SOURCE_SILENT -> unreachableSources.add(sourceAddress);
                case FAILED -> {}
            }
            return result == SegmentTransfer.CopyResult.STORED;
        }

        @Override
        public void runCopies(List<Runnable> copies) {
            copyStartNanos = System.nanoTime();
            CompletableFuture.allOf(copies.stream()
                            .map(copy -> CompletableFuture.runAsync(copy, repairThreads))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }

        @Override
        public boolean shouldDeferCopies() {
            return hasCopiedFor(COPY_START_TIMEOUT);
        }

        private boolean hasCopiedFor(Duration duration) {
            return System.nanoTime() - copyStartNanos >= duration.toNanos();
        }

        @Override
        public void quarantineFile(FileId file) {
            try {
                LOG.warn(
                        "Moved a file whose commit a forced recovery has lost to {}",
                        store.quarantineSegment(toSegmentId(file)));
            } catch (IOException exception) {
                LOG.warn("Could not quarantine {}: {}", file, exception.toString());
            }
        }

        @Override
        public void deleteFile(FileId file) {
            try {
                store.deleteSegment(toSegmentId(file));
                damagedIds.remove(toSegmentId(file));
            } catch (IOException exception) {
                LOG.warn("Could not delete {}: {}", file, exception.toString());
            }
        }
    }
}
