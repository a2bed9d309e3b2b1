package gangway.cli.backup;

import com.google.common.base.Stopwatch;
import gangway.plan.external.ExternalUnit.SegmentCopy;
import java.time.Duration;
import java.util.List;

/** Counts the segments of a backup, and prints how far it is every few seconds. Thread-safe. */
final class CopyProgress {
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

    private final Stopwatch sinceLastReport = Stopwatch.createStarted();
    private long totalCount;
    private long totalBytes;
    private long finishedBytes;
    private long copiedCount;
    private long copiedBytes;

    /** Starts on the segments of a version. What was copied for an earlier one still counts as copied. */
    synchronized void startVersion(List<SegmentCopy> copies) {
        totalCount = copies.size();
        totalBytes = copies.stream().mapToLong(SegmentCopy::byteCount).sum();
        finishedBytes = 0;
    }

    synchronized void recordSegment(SegmentCopy copy, boolean wasCopied) {
        finishedBytes += copy.byteCount();
        copiedCount += wasCopied ? 1 : 0;
        copiedBytes += wasCopied ? copy.byteCount() : 0;
        if (sinceLastReport.elapsed().compareTo(REPORT_INTERVAL) >= 0) {
            System.out.printf("%d%% saved. %s%n", 100 * finishedBytes / Math.max(1, totalBytes), describeCopies());
            sinceLastReport.reset().start();
        }
    }

    static void reportDamage(String savedName, String reason) {
        System.err.printf("%s is damaged, and is copied again: %s%n", savedName, reason);
    }

    synchronized String describeCopies() {
        return "Copied %,d of %,d bytes, in %,d of %,d segments"
                .formatted(copiedBytes, totalBytes, copiedCount, totalCount);
    }
}
