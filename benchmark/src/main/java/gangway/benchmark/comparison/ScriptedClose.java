package gangway.benchmark.comparison;

import gangway.benchmark.GeneratedTable;
import gangway.benchmark.ProgressListener;
import gangway.benchmark.QueryResult;
import gangway.benchmark.monthend.AnswerChecker;
import gangway.benchmark.monthend.TraceQuery;
import gangway.benchmark.monthend.WidthClass;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.duckdb.DuckDBConnection;
import tools.jackson.databind.json.JsonMapper;

/** A close whose schema, Parquet data and traces a script in {@code benchmark/workloads} writes to {@code directory}. */
public record ScriptedClose(Path directory) {
    private static final Pattern CREATE_TABLE = Pattern.compile("(?s)CREATE TABLE (\\w+) \\(\\s*(.*?)\\n\\) ([^;]*);");
    private static final long ROWS_PER_PART = 1_000_000;

    /** Trino is left out, because these closes use PostgreSQL's dialect. */
    static void measureClose(String name, String script, BenchmarkOptions options, Results results) throws Exception {
        Path directory = options.cacheDirectory.resolve(
                "%s-%s-%s-%s".formatted(script, options.scale, options.seed, options.hotKeyShare));
        Commands.runCommand(List.of(
                "python",
                options.checkout.resolve("benchmark/workloads", script + ".py"),
                "--workers",
                options.workerCount,
                "--scale",
                options.scale,
                "--seed",
                options.seed,
                "--clients",
                options.clientCount,
                "--hot-key-share",
                options.hotKeyShare,
                "--output-directory",
                directory));
        ScriptedClose close = new ScriptedClose(directory);
        List<TraceQuery> warmUpTrace = close.readTrace("warm-up.jsonl").stream()
                .filter(query -> query.client() < options.warmUpClientCount)
                .toList();
        new CloseMeasurement(
                        options,
                        results,
                        new Dataset(directory, close.readTables()),
                        close.readTrace("trace.jsonl"),
                        warmUpTrace)
                .measureClose(name, EnumSet.complementOf(EnumSet.of(SystemName.POSTGRESQL, SystemName.TRINO)));
    }

    /** Runs {@code trace} directly on the Parquet files, which need not fit in memory. */
    public AnswerChecker computeAnswers(List<TraceQuery> trace)
            throws IOException, SQLException, ExecutionException, InterruptedException {
        Matcher table = CREATE_TABLE.matcher(Files.readString(directory.resolve("schema.sql")));
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            while (table.find()) {
                statement.execute("CREATE VIEW %s AS FROM %s".formatted(table.group(1), formatSource(table.group(1))));
            }
            return AnswerChecker.queryAnswers(
                    connection.unwrap(DuckDBConnection.class), trace, ProgressListener.SILENT);
        }
    }

    public List<TraceQuery> readTrace(String fileName) throws IOException {
        return Files.readAllLines(directory.resolve(fileName)).stream()
                .map(JsonMapper.shared()::readTree)
                .map(query -> new TraceQuery(
                        query.path("client").asInt(),
                        query.path("team").asString(),
                        query.path("start_ms").asInt(),
                        WidthClass.valueOf(query.path("class").asString().toUpperCase(Locale.ROOT)),
                        query.path("template").asString(),
                        query.path("sql").asString()))
                .toList();
    }

    public List<GeneratedTable> readTables() throws IOException, SQLException {
        List<GeneratedTable> tables = new ArrayList<>();
        Matcher table = CREATE_TABLE.matcher(Files.readString(directory.resolve("schema.sql")));
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
            while (table.find()) {
                String source = formatSource(table.group(1));
                Number rowCount = (Number)
                        Objects.requireNonNull(QueryResult.executeQuery(connection, "SELECT count(*) FROM " + source)
                                .rows()
                                .getFirst()
                                .getFirst());
                tables.add(new GeneratedTable(
                        table.group(1),
                        table.group(2),
                        table.group(3),
                        (int) Math.ceilDiv(rowCount.longValue(), ROWS_PER_PART),
                        (partIndex, output) -> writePart(source, partIndex, output)));
            }
        }
        return tables;
    }

    private String formatSource(String tableName) {
        Path path = directory.resolve("data", tableName);
        return quoteLiteral(path + (Files.isDirectory(path) ? "/*" : "") + ".parquet");
    }

    private void writePart(String source, int partIndex, Writer output) throws IOException {
        Path file = Files.createTempFile(directory, "part", ".csv");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:;threads=1");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (FROM %s LIMIT %s OFFSET %s) TO %s (HEADER false)"
                    .formatted(source, ROWS_PER_PART, partIndex * ROWS_PER_PART, quoteLiteral(file.toString())));
            try (Reader reader = Files.newBufferedReader(file)) {
                reader.transferTo(output);
            }
        } catch (SQLException exception) {
            throw new IOException(exception);
        } finally {
            Files.delete(file);
        }
    }

    private static String quoteLiteral(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
