package gangway.formats.file;

import gangway.expression.SessionValues;
import gangway.expression.value.ValueErrors;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** The files of one load, and what they share: the options, and the unit of each column's numbers. */
public final class LoadContext {
    public final FileOptions options;
    final Path temporaryDirectory;

    private final Consumer<String> noticeSink;
    private final List<SourceFile> files = new ArrayList<>();
    private final Map<String, String> unitsByColumnName = new HashMap<>();
    private final LakeTables lakeTables = new LakeTables();
    private LongConsumer valueReserver = _ -> {};

    /** {@code noticeSink} gets lines for the user: progress, skipped titles, and why a column is text. */
    public LoadContext(FileOptions options, Consumer<String> noticeSink) {
        this(options, noticeSink, Path.of(System.getProperty("java.io.tmpdir")));
    }

    LoadContext(FileOptions options, Consumer<String> noticeSink, Path temporaryDirectory) {
        this.temporaryDirectory = temporaryDirectory;
        this.noticeSink = noticeSink;
        this.options = options;
    }

    /** Adds a file, or the files under a directory, except those such as {@code _SUCCESS} and {@code .part.crc}. */
    public void addPath(Path path) throws IOException {
        if (!Files.isDirectory(path)) {
            files.add(openFile(path));
            return;
        }
        try (Stream<Path> entries = Files.list(path)) {
            for (Path entry : entries.sorted().toList()) {
                String name = entry.getFileName().toString();
                LakeTables.requireNoMetadata(entry);
                if (!name.matches("\\..*|_[^=]*")) {
                    addPath(entry);
                }
            }
        }
    }

    public List<SourceFile> getFiles() {
        return files;
    }

    void setValueReserver(LongConsumer reserver) {
        valueReserver = reserver;
    }

    /** Precedes the copying of values, which a dictionary may make far larger than their file. */
    void reserveValues(long byteCount) {
        valueReserver.accept(byteCount);
    }

    void sendNotice(String line) {
        noticeSink.accept(line);
    }

    SessionValues getSession() {
        return createSession(options.timeZone());
    }

    static SessionValues createSession(String timeZone) {
        return new SessionValues(timeZone, 0, 0, "", "", List.of(), 0);
    }

    /** Refuses a second currency in a column, and percentages among other numbers. {@code unit} may be empty. */
    void requireSingleUnit(String columnName, String unit) {
        String earlierUnit = unitsByColumnName.getOrDefault(columnName, unit);
        boolean isBareAmount = (unit.isEmpty() || earlierUnit.isEmpty()) && !(unit + earlierUnit).contains("%");
        if (!unit.equals(earlierUnit) && !isBareAmount) {
            throw ValueErrors.createInvalidParameter(
                    "the units '%s' and '%s' are mixed; move the unit to its own column, or load into a text column"
                            .formatted(earlierUnit, unit));
        }
        unitsByColumnName.put(columnName, unit.isEmpty() ? earlierUnit : unit);
    }

    private SourceFile openFile(Path path) throws IOException {
        if (!Files.isRegularFile(path)) {
            throw new LoadException(path + (Files.exists(path) ? " is not a regular file" : " does not exist"));
        }
        try (InputStream input = Files.newInputStream(path)) {
            String magic = new String(input.readNBytes(5), StandardCharsets.ISO_8859_1);
            if (magic.startsWith("PK\003\004")
                    || path.toString().matches("(?i).*\\.(bz2|xz|zst|7z|tar|tgz|tar\\.gz)")) {
                throw new LoadException(path + " is an archive or a workbook; unpack it, or save the sheet as CSV");
            }
            boolean isParquet = path.toString().endsWith(".parquet") || magic.equals("PAR1\025");
            if (!isParquet) {
                return new CsvFile(path, this);
            }
            lakeTables.requireOutsideOfTable(path);
            return new ParquetFile(path, path.toString(), RowGroupRange.WHOLE_FILE, _ -> true, this);
        }
    }
}
