package gangway.manager.store;

import com.google.common.util.concurrent.Uninterruptibles;
import gangway.manager.raft.HardState;
import gangway.manager.raft.RaftEntry;
import gangway.manager.raft.RaftStorage;
import gangway.manager.raft.StoredState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes to {@link RaftFiles} on its own thread, with one fsync for all writes that arrived during the previous one.
 * After an I/O error it reports nothing as durable again, because the contents of the files are then unknown.
 */
public final class GroupCommitStorage implements RaftStorage, AutoCloseable {
    private static final class Batch {
        /** If set, this is written before {@code records}. */
        @Nullable
        StoredState replacement;

        final List<LogRecord> records = new ArrayList<>();
        final List<Runnable> actions = new ArrayList<>();
    }

    private final RaftFiles files;
    private final Executor actionExecutor;
    private final Consumer<IOException> failureListener;
    private final Thread thread =
            Thread.ofPlatform().name("raft-storage").daemon().unstarted(this::writeBatches);
    private @Nullable Batch pendingBatch;
    private boolean isWriting;
    private boolean isClosed;

    /** Takes ownership of {@code files}. {@code actionExecutor} runs an action synchronously, under the replica's lock. */
    public GroupCommitStorage(RaftFiles files, Executor actionExecutor, Consumer<IOException> failureListener) {
        this.files = files;
        this.actionExecutor = actionExecutor;
        this.failureListener = failureListener;
        thread.start();
    }

    @Override
    public synchronized void writeHardState(HardState hardState) {
        openBatch().records.add(new LogRecord.StateChange(hardState));
    }

    @Override
    public synchronized void writeEntries(long firstIndex, List<RaftEntry> entries) {
        openBatch().records.add(new LogRecord.Entries(firstIndex, entries));
    }

    @Override
    public synchronized void replaceState(StoredState state) {
        Batch batch = openBatch();
        batch.records.clear();
        batch.replacement = state;
    }

    @Override
    public void runWhenDurable(Runnable action) {
        synchronized (this) {
            if (isWriting || pendingBatch != null) {
                openBatch().actions.add(action);
                return;
            }
        }
        action.run();
    }

    private Batch openBatch() {
        if (pendingBatch == null) {
            pendingBatch = new Batch();
            notifyAll();
        }
        return pendingBatch;
    }

    private synchronized @Nullable Batch takeBatch() throws InterruptedException {
        isWriting = false;
        while (pendingBatch == null && !isClosed) {
            wait();
        }
        isWriting = true;
        Batch batch = isClosed ? null : pendingBatch;
        pendingBatch = null;
        return batch;
    }

    private void writeBatches() {
        try (files) {
            for (Batch batch = takeBatch(); batch != null; batch = takeBatch()) {
                if (batch.replacement != null) {
                    files.replaceState(batch.replacement);
                }
                if (!batch.records.isEmpty()) {
                    files.appendRecords(batch.records);
                }
                batch.actions.forEach(actionExecutor::execute);
            }
        } catch (IOException exception) {
            failureListener.accept(exception);
        } catch (InterruptedException exception) {
            throw new IllegalStateException("the storage thread was interrupted", exception);
        }
    }

    /** Waits for the write in progress and drops the others. The caller must not hold the replica's lock. */
    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
            notifyAll();
        }
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
