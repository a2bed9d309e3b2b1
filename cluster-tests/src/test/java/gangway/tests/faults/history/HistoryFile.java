package gangway.tests.faults.history;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** The file {@code history.jsonl} of a run's directory, with one event per line. Thread-safe. */
public final class HistoryFile implements Closeable {
    private static final String FILE_NAME = "history.jsonl";

    private final Writer writer;

    public HistoryFile(Path directory) throws IOException {
        writer = Files.newBufferedWriter(Files.createDirectories(directory).resolve(FILE_NAME));
    }

    public static List<Event> readEvents(Path directory) throws IOException {
        try (Stream<String> lines = Files.lines(directory.resolve(FILE_NAME))) {
            return lines.map(line -> JsonMapper.shared().readValue(line, Event.class))
                    .toList();
        }
    }

    public void appendEvent(Event event) {
        try {
            writer.write(JsonMapper.shared().writeValueAsString(event) + "\n");
            writer.flush();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
