package gangway.manager.raft;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a {@link RaftLog} that are not durable yet. The host takes them in batches, one at a time, and performs
 * them while the replica handles further events.
 */
final class WriteQueue {
    private record Batch(List<DiskWrite> writes, List<Runnable> listeners) {
        Batch() {
            this(new ArrayList<>(), new ArrayList<>());
        }
    }

    private final RaftStorage storage;
    private Batch nextBatch = new Batch();
    private @Nullable Batch runningBatch;

    WriteQueue(RaftStorage storage) {
        this.storage = storage;
    }

    void addWrite(DiskWrite write) {
        nextBatch.writes().add(write);
    }

    /** Runs {@code listener} once all writes so far are durable. Listeners run in the order of these calls. */
    void runWhenDurable(Runnable listener) {
        if (!nextBatch.writes().isEmpty()) {
            nextBatch.listeners().add(listener);
        } else if (runningBatch != null) {
            runningBatch.listeners().add(listener);
        } else {
            listener.run();
        }
    }

    /** Returns null if there is nothing to write, or until {@link #finishBatch}. */
    @Nullable
    DiskWrite startBatch() {
        List<DiskWrite> writes = nextBatch.writes();
        if (runningBatch != null || writes.isEmpty()) {
            return null;
        }
        runningBatch = nextBatch;
        nextBatch = new Batch();
        return () -> {
            for (DiskWrite write : writes) {
                write.performWrite();
            }
            storage.flush();
        };
    }

    void finishBatch() {
        List<Runnable> listeners = requireNonNull(runningBatch).listeners();
        runningBatch = null;
        listeners.forEach(Runnable::run);
    }
}
