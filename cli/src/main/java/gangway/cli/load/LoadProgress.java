package gangway.cli.load;

import com.google.common.base.Stopwatch;
import java.nio.file.Path;

/** Prints the progress of one pass over a file to standard error, at most once a second. */
final class LoadProgress {
    private final String activity;
    private final Stopwatch sinceLastReport = Stopwatch.createStarted();

    LoadProgress(String verb, Path path) {
        activity = verb + " " + path;
    }

    void reportProgress(long completedAmount, long totalAmount) {
        if (sinceLastReport.elapsed().toSeconds() >= 1) {
            System.err.printf("%s: %d%%%n", activity, 100 * completedAmount / Math.max(totalAmount, 1));
            sinceLastReport.reset().start();
        }
    }
}
