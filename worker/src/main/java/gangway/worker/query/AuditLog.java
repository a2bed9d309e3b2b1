package gangway.worker.query;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends one line of JSON for the worker's start, and for each reservation and release. Not thread-safe. */
public final class AuditLog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

    private final OutputStream output;

    /** Opens the log and records the start, which implies the release of every earlier reservation. */
    public AuditLog(Path path) throws IOException {
        output = new FileOutputStream(path.toFile(), true);
        appendEvent("start", 0, 0, "", 0);
    }

    /** Writes without buffering, so that the line survives a kill. A full disk does not stop queries. */
    void appendEvent(String event, long ticketId, long grantIndex, String team, int threadCount) {
        String line = "{\"event\": \"" + event + "\", \"ticket_id\": " + ticketId + ", \"team\": \"" + escapeJson(team)
                + "\", \"threads\": " + threadCount + ", \"time_ms\": " + System.currentTimeMillis()
                + ", \"grant_index\": " + grantIndex + "}\n";
        try {
            output.write(line.getBytes(StandardCharsets.UTF_8));
        } catch (IOException exception) {
            LOG.error("Could not append {} to the audit log: {}", line.strip(), exception.toString());
        }
    }

    @Override
    public void close() throws IOException {
        output.close();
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
