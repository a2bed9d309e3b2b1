package gangway.worker.replica;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.query.StallPolicy;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Measures for how long segment writes have been in progress without a successful sync. Thread-safe. */
public final class DiskStallDetector {
    public static final Duration STALL_THRESHOLD = StallPolicy.DETECTION_TIME;

    interface DiskWrite {
        void run() throws IOException;
    }

    private final SequencedSet<Stopwatch> runningWrites = new LinkedHashSet<>();
    private final Stopwatch sinceLastSync = Stopwatch.createStarted();

    /** Returns whether {@code failure} is that of {@link #createRefusal}, on this worker or on a peer. */
    public static boolean isRefusal(Throwable failure) {
        return Throwables.getRootCause(failure) instanceof SqlException exception
                && exception.getState() == SqlState.OBJECT_IN_USE;
    }

    static SqlException createRefusal() {
        return new SqlException(
                SqlState.OBJECT_IN_USE,
                "the disk has completed no sync for %s s".formatted(STALL_THRESHOLD.toSeconds()));
    }

    public synchronized Duration getStallDuration() {
        return runningWrites.isEmpty()
                ? Duration.ZERO
                : Comparators.min(runningWrites.getFirst().elapsed(), sinceLastSync.elapsed());
    }

    public boolean isStalled() {
        return getStallDuration().compareTo(STALL_THRESHOLD) >= 0;
    }

    /** Runs a write to the page cache, whose success does not show that the disk works. */
    void runBufferedWrite(DiskWrite write) throws IOException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        synchronized (this) {
            runningWrites.add(stopwatch);
        }
        try {
            write.run();
        } finally {
            synchronized (this) {
                runningWrites.remove(stopwatch);
            }
        }
    }

    /** Runs a write that ends with a sync. */
    void runDurableWrite(DiskWrite write) throws IOException {
        runBufferedWrite(write);
        synchronized (this) {
            sinceLastSync.reset().start();
        }
    }
}
