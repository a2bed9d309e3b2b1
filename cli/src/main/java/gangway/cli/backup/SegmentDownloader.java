package gangway.cli.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import gangway.cli.client.ConnectionOptions;
import gangway.columnar.DiskFiles;
import gangway.columnar.SqlState;
import gangway.control.catalog.FileId;
import gangway.coordinator.backup.BackupRequest;
import gangway.plan.external.ExternalUnit.SegmentCopy;
import gangway.plan.external.StoredObject;
import gangway.storage.SegmentFiles;
import gangway.storage.SegmentId;
import gangway.storage.UnreadableSegmentException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Copies the segments of one version to a directory. */
final class SegmentDownloader {
    private static final long SNAPSHOT_EXTENSION_INTERVAL_MILLIS = 1000;

    private final Path directory;
    private final Queue<SegmentCopy> remainingCopies;
    private final CopyProgress progress;
    private final BackupRequest.Copied outcome = BackupRequest.Copied.createEmpty();

    SegmentDownloader(Path directory, List<SegmentCopy> copies, CopyProgress progress) {
        this.directory = directory;
        this.progress = progress;
        remainingCopies = new ConcurrentLinkedQueue<>(copies);
    }

    /** Copies on further connections, while {@code snapshotHolder} keeps the segments from being deleted. */
    BackupRequest.Copied copySegments(ConnectionOptions server, BackupClient snapshotHolder, int connectionCount)
            throws IOException, SQLException {
        if (remainingCopies.isEmpty()) {
            return outcome;
        }
        Path versionDirectory = DiskFiles.createDirectories(
                requireNonNull(getTarget(remainingCopies.element()).getParent()));
        snapshotHolder.sendRequest(new BackupRequest.ExtendSnapshot());
        try (ExecutorService threads = Executors.newFixedThreadPool(connectionCount)) {
            try {
                List<Future<?>> loops = new ArrayList<>();
                for (int index = 0; index < connectionCount; index++) {
                    loops.add(threads.submit(() -> {
                        server.runConnected(connection -> copyRemainingSegments(new BackupClient(connection)));
                        return null;
                    }));
                }
                threads.shutdown();
                while (!threads.awaitTermination(SNAPSHOT_EXTENSION_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
                    snapshotHolder.sendRequest(new BackupRequest.ExtendSnapshot());
                }
                for (Future<?> loop : loops) {
                    loop.get();
                }
            } catch (ExecutionException | InterruptedException exception) {
                Throwable cause = requireNonNullElse(exception.getCause(), exception);
                Throwables.throwIfInstanceOf(cause, IOException.class);
                throw new IllegalStateException(cause);
            } finally {
                remainingCopies.clear();
            }
        }
        DiskFiles.syncPath(versionDirectory);
        return outcome;
    }

    private void copyRemainingSegments(BackupClient client) throws IOException, SQLException {
        try {
            for (SegmentCopy copy = remainingCopies.poll(); copy != null; copy = remainingCopies.poll()) {
                StoredObject reusable = copy.savedObject();
                boolean isReused = reusable != null && isIntact(copy, directory.resolve(reusable.key()));
                if (isReused || tryCopyFromAnyReplica(client, copy)) {
                    recordLackedColumns(
                            copy,
                            isReused
                                    ? directory.resolve(requireNonNull(reusable).key())
                                    : getTarget(copy));
                    progress.recordSegment(copy, !isReused);
                }
            }
        } finally {
            remainingCopies.clear();
        }
    }

    private static boolean isIntact(SegmentCopy copy, Path path) {
        try {
            SegmentFiles.verifyFile(getSegmentId(copy), copy.fingerprint(), path);
            return true;
        } catch (UnreadableSegmentException exception) {
            CopyProgress.reportDamage(path.toString(), String.valueOf(exception.getMessage()));
            return false;
        }
    }

    private void recordLackedColumns(SegmentCopy copy, Path path) {
        try (SegmentFiles files = new SegmentFiles(_ -> path)) {
            for (int columnId : copy.defaultColumnIds()) {
                if (files.lacksColumn(getSegmentId(copy), columnId)) {
                    outcome.lackedColumnIds()
                            .computeIfAbsent(copy.tableId(), _ -> ConcurrentHashMap.newKeySet())
                            .add(columnId);
                }
            }
        }
    }

    private boolean tryCopyFromAnyReplica(BackupClient client, SegmentCopy copy) throws IOException, SQLException {
        String reason = "no replica is available";
        for (int replicaIndex = 0; ; replicaIndex++) {
            try {
                if (tryCopyFromReplica(client, copy, replicaIndex)) {
                    return true;
                }
                outcome.errorsByFile().put(FileId.fromCopy(copy), reason);
                return false;
            } catch (UnreadableSegmentException exception) {
                reason = String.valueOf(exception.getMessage());
            } catch (SQLException exception) {
                if (!BackupClient.hasState(exception, SqlState.IO_ERROR)) {
                    throw exception;
                }
                reason = String.valueOf(exception.getMessage());
            }
        }
    }

    /** Returns false if {@code replicaIndex} is beyond the last replica. */
    private boolean tryCopyFromReplica(BackupClient client, SegmentCopy copy, int replicaIndex)
            throws IOException, SQLException {
        Path target = getTarget(copy);
        Path temporaryFile =
                Files.createTempFile(requireNonNull(target.getParent()), target.getFileName() + "-", ".pending");
        try {
            try (OutputStream output = Files.newOutputStream(temporaryFile)) {
                for (long offset = 0; offset < copy.byteCount(); ) {
                    if (!(client.sendRequest(new BackupRequest.ReadSegment(
                                    copy.groupId(), FileId.fromCopy(copy), offset, replicaIndex))
                            instanceof BackupRequest.Bytes(byte[] chunk))) {
                        return false;
                    }
                    output.write(chunk);
                    offset = chunk.length == 0 ? copy.byteCount() : offset + chunk.length;
                }
            }
            DiskFiles.syncPath(temporaryFile);
            SegmentFiles.verifyFile(getSegmentId(copy), copy.fingerprint(), temporaryFile);
            Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
            return true;
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    private Path getTarget(SegmentCopy copy) {
        return directory.resolve(requireNonNull(copy.key()));
    }

    private static SegmentId getSegmentId(SegmentCopy copy) {
        return new SegmentId(copy.tableId(), copy.shard(), copy.writeId());
    }
}
