package gangway.worker.query;

import gangway.columnar.DiskFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends one line of JSON for the worker's start, and for each reservation and release. Not thread-safe. */
public final class AuditLog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

    /** Lines are synchronized in the background, because a reservation must not wait for the disk. */
    private static final long SYNC_INTERVAL_MILLIS = 1000;

    private final Path path;
    private final OutputStream output;
    private final AtomicBoolean hasUnsyncedLines = new AtomicBoolean();
    private final ScheduledExecutorService syncExecutor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("audit-sync").daemon().factory());

    /** Opens the log and records the start, which implies the release of every earlier reservation. */
    public AuditLog(Path path) throws IOException {
        this.path = path;
        output = new FileOutputStream(path.toFile(), true);
        DiskFiles.syncPath(path.toAbsolutePath().resolveSibling("."));
        removePartialLine();
        appendEvent("start", 0, 0, "", 0);
        var _ = syncExecutor.scheduleWithFixedDelay(this::syncLines, 0, SYNC_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Writes without buffering, so that the line survives a kill. A full disk does not stop queries. */
    void appendEvent(String event, long ticketId, long grantIndex, String team, int threadCount) {
        String line = "{\"event\": \"" + event + "\", \"ticket_id\": " + ticketId + ", \"team\": \"" + escapeJson(team)
                + "\", \"threads\": " + threadCount + ", \"time_ms\": " + System.currentTimeMillis()
                + ", \"grant_index\": " + grantIndex + "}\n";
        try {
            output.write(line.getBytes(StandardCharsets.UTF_8));
            hasUnsyncedLines.set(true);
        } catch (IOException exception) {
            LOG.error("Could not append {} to the audit log: {}", line.strip(), exception.toString());
            removePartialLine();
        }
    }

    /** A full disk or a power loss can leave one, which would make the next line invalid too. */
    private void removePartialLine() {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            long length = file.length();
            for (; length > 0; length--) {
                file.seek(length - 1);
                if (file.read() == '\n') {
                    break;
                }
            }
            file.setLength(length);
        } catch (IOException exception) {
            LOG.error("Could not check the last line of the audit log {}: {}", path, exception.toString());
        }
    }

    @Override
    public void close() throws IOException {
        syncExecutor.close();
        syncLines();
        output.close();
    }

    private void syncLines() {
        try {
            if (hasUnsyncedLines.getAndSet(false)) {
                DiskFiles.syncPath(path);
            }
        } catch (IOException exception) {
            LOG.error("Could not synchronize the audit log {}: {}", path, exception.toString());
        }
    }

    private static String escapeJson(String text) {
        StringBuilder escaped = new StringBuilder();
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character == '"' || character == '\\') {
                escaped.append("\\u%04x".formatted((int) character));
            } else {
                escaped.append(character);
            }
        }
        return escaped.toString();
    }
}
