package gangway.storage;

import gangway.columnar.DiskReserve;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;

/** Tells whether the disk of a directory is nearly full. Thread-safe. */
public final class DiskSpace {
    /** A write that fills the disk frees its space as it fails, and needs more for its next attempt. */
    private static final Duration SHORTAGE_AFTER_FAILURE = Duration.ofSeconds(10);

    private final File directory;
    private volatile long shortageEndNanos = System.nanoTime();

    DiskSpace(Path directory) {
        this.directory = directory.toFile();
    }

    /** It may block while the disk hangs. */
    public boolean isNearlyFull() {
        return System.nanoTime() - shortageEndNanos < 0 || isBelowReserve();
    }

    /** It may block while the disk hangs. */
    public long getTotalBytes() {
        return directory.getTotalSpace();
    }

    /** It may block while the disk hangs. */
    public long getFreeBytes() {
        return directory.getUsableSpace();
    }

    void recordWriteFailure() {
        if (isBelowReserve()) {
            shortageEndNanos = System.nanoTime() + SHORTAGE_AFTER_FAILURE.toNanos();
        }
    }

    private boolean isBelowReserve() {
        return getFreeBytes() < DiskReserve.computeReserveBytes(getTotalBytes());
    }
}
