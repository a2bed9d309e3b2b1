package gangway.worker.external;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.engine.context.DriverContext;
import gangway.engine.context.Quota;
import gangway.engine.context.TaskContext;
import gangway.objectstore.Transfers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one task holds for its transfers. Closing it frees all of that, also after a failure. Thread-safe. */
final class ExternalContext implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ExternalContext.class);

    final Transfers transfers = new Transfers();
    final Reservations memory;
    final Reservations disk;

    private final Path directory;
    private final Set<Runnable> closeActions = ConcurrentHashMap.newKeySet();

    /** The task's part of a quota. Interrupted transfers may outlast the task, so it ignores what follows its end. */
    static final class Reservations implements Quota {
        private final Supplier<Quota> quota;
        private long reservedBytes;
        private boolean isClosed;

        private Reservations(Supplier<Quota> quota) {
            this.quota = quota;
        }

        @Override
        public synchronized boolean tryReserve(long byteCount) {
            boolean isReserved = !isClosed && quota.get().tryReserve(byteCount);
            reservedBytes += isReserved ? byteCount : 0;
            return isReserved;
        }

        @Override
        public synchronized void reserve(long byteCount) {
            checkState(!isClosed, "the task has ended");
            quota.get().reserve(byteCount);
            reservedBytes += byteCount;
        }

        @Override
        public synchronized void release(long byteCount) {
            if (!isClosed && byteCount > 0) {
                reservedBytes -= byteCount;
                quota.get().release(byteCount);
            }
        }

        private synchronized void close() {
            release(reservedBytes);
            isClosed = true;
        }
    }

    ExternalContext(TaskContext task) {
        memory = new Reservations(task::getMemoryQuota);
        disk = new Reservations(task::getDiskQuota);
        directory = task.getSpillDirectory().resolve("transfers-" + UUID.randomUUID());
    }

    /** Waits without a core, and throws what {@code transfer} has thrown. */
    static <T> T awaitTransfer(CompletableFuture<T> transfer, DriverContext driver) {
        CountDownLatch completion = new CountDownLatch(1);
        var _ = transfer.whenComplete((_, _) -> completion.countDown());
        driver.awaitExternalEvent(completion);
        if (transfer.isCompletedExceptionally()) {
            Throwable failure = transfer.exceptionNow();
            throw new SqlException(SqlError.fromThrowable(failure), failure);
        }
        return transfer.resultNow();
    }

    static SqlException createDiskError(IOException cause) {
        return new SqlException(SqlState.DISK_FULL, "cannot write a temporary file: " + cause, cause);
    }

    /** Creates a directory that ends with the task at the latest. */
    Path createDirectory() throws IOException {
        return Files.createTempDirectory(Files.createDirectories(directory), "");
    }

    static void deleteDirectory(Path path) {
        try {
            if (Files.exists(path)) {
                MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException exception) {
            LOG.warn("Cannot delete {}", path, exception);
        }
    }

    /** Returns an action that runs {@code action} once. The end of the task runs it unless the caller has. */
    Runnable registerCloseAction(Runnable action) {
        closeActions.add(action);
        return () -> {
            if (closeActions.remove(action)) {
                action.run();
            }
        };
    }

    @Override
    public void close() {
        closeActions.forEach(Runnable::run);
        closeActions.clear();
        transfers.closeAndRun(() -> deleteDirectory(directory));
        memory.close();
        disk.close();
    }
}
