package gangway.benchmark.comparison;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Futures;
import gangway.benchmark.GeneratedTable;
import gangway.benchmark.ProgressListener;
import gangway.benchmark.QueryResult;
import gangway.benchmark.monthend.QueryOutcome;
import gangway.benchmark.monthend.TraceQuery;
import gangway.benchmark.monthend.TraceReplayer;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** ClickHouse in one process, with each table sorted by its distribution key. One FIFO queue feeds one query per core. */
final class ClickHouseServer implements Database {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();
    private static final int POOL_SIZE = Runtime.getRuntime().availableProcessors();

    private final ExecutorService executor = Executors.newFixedThreadPool(POOL_SIZE);
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Path directory;
    private final URI address;
    private final Process process;

    ClickHouseServer(Path checkout, Path directory, int port) throws IOException {
        this.directory = directory;
        address = URI.create("http://127.0.0.1:" + port);
        ProcessBuilder builder = new ProcessBuilder(
                "node", checkout + "/benchmark/clickhouse/server.js", directory.toString(), Integer.toString(port));
        builder.environment().put("UV_THREADPOOL_SIZE", Integer.toString(POOL_SIZE));
        process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
        if (process.inputReader().readLine() == null) {
            throw new IOException("ClickHouse did not start");
        }
    }

    @Override
    public Connection openConnection(int client, String user) throws SQLException {
        throw new SQLFeatureNotSupportedException("embedded ClickHouse has no JDBC driver");
    }

    @Override
    public void loadDataset(Dataset dataset)
            throws IOException, SQLException, ExecutionException, InterruptedException {
        for (GeneratedTable table : dataset.writeCsvFiles().getTables()) {
            executeSql("CREATE TABLE %s (%s) ENGINE = MergeTree ORDER BY %s SETTINGS allow_nullable_key = 1"
                    .formatted(table.name(), table.columnDefinitions(), table.getKeyColumn()));
            executeSql("INSERT INTO %s SELECT * FROM file('%s', CSV)"
                    .formatted(
                            table.name(), dataset.getPartFile("csv", table, 0).resolveSibling("*.csv")));
            executeSql("OPTIMIZE TABLE %s FINAL".formatted(table.name()));
        }
    }

    @Override
    public List<QueryOutcome> replayTrace(List<TraceQuery> trace) throws ExecutionException, InterruptedException {
        return TraceReplayer.replayOnExecutor(
                trace,
                query -> Futures.getChecked(executor.submit(() -> executeSql(query.sql())), SQLException.class),
                ProgressListener.SILENT);
    }

    private QueryResult executeSql(String sql) throws IOException, SQLException, InterruptedException {
        HttpResponse<String> response = httpClient.send(
                HttpRequest.newBuilder(address)
                        .POST(HttpRequest.BodyPublishers.ofString(sql))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            throw new SQLException(response.body());
        }
        JsonNode result = MAPPER.readTree(response.body());
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (JsonNode values : result.path("data")) {
            List<@Nullable Object> row = new ArrayList<>();
            Streams.forEachPair(
                    values.valueStream(),
                    result.path("meta").valueStream(),
                    (value, column) -> row.add(
                            value.isNull()
                                    ? null
                                    : convertValue(value, column.path("type").asString())));
            rows.add(row);
        }
        return new QueryResult(rows);
    }

    private static Object convertValue(JsonNode value, String type) {
        if (type.contains("Float")) {
            return value.asDouble();
        }
        if (type.contains("Int") || type.contains("Decimal")) {
            return new BigDecimal(value.asString());
        }
        if (type.contains("DateTime")) {
            return Timestamp.valueOf(value.asString()).toString();
        }
        return value.isBoolean() ? value.asBoolean() : value.asString();
    }

    @Override
    public void close() throws IOException {
        executor.close();
        httpClient.close();
        process.destroyForcibly().onExit().join();
        MoreFiles.deleteRecursively(directory);
    }
}
