package gangway.benchmark.feed;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code bin/feed} command, which measures batches of single-row changes. It works on PostgreSQL too. */
@Command(name = "bin/feed", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class FeedCommand implements Callable<Integer> {
    @Option(names = "--url", description = "The JDBC URL.")
    private String url = "jdbc:postgresql://127.0.0.1:5430/gangway?user=feed";

    @Option(
            names = "--rows",
            description = "The table's initial size. A table of that size from an earlier run is used again.")
    private long rowCount = 1_000_000;

    @Option(names = "--scattered", description = "Uses keys that do not rise with the load order, as UUIDs do not.")
    private boolean isScattered;

    @Option(names = "--change", description = "One of ${COMPLETION-CANDIDATES}.")
    private FeedClient.Change change = FeedClient.Change.UPSERT;

    @Option(names = "--connections", description = "Each has keys of its own.")
    private int connectionCount = 1;

    @Option(names = "--batch", description = "The statements of one batch and transaction.")
    private int batchSize = 5000;

    @Option(names = "--autocommit")
    private boolean isAutocommit;

    @Option(names = "--rate", description = "The rows per second of all connections; 0 for as many as possible.")
    private int rate;

    @Option(names = "--seconds")
    private int seconds = 10;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FeedCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws SQLException, InterruptedException, ExecutionException {
        String table = "feed_%s%s".formatted(rowCount, isScattered ? "_scattered" : "");
        try (Connection connection = DriverManager.getConnection(url);
                Statement statement = connection.createStatement();
                ExecutorService executor = Executors.newFixedThreadPool(connectionCount)) {
            createTable(statement, table);
            long initialTotal = queryLong(statement, "SELECT sum(revision) FROM " + table);
            FeedClient.Settings settings = new FeedClient.Settings(
                    url,
                    table,
                    rowCount,
                    isScattered,
                    change,
                    connectionCount,
                    batchSize,
                    isAutocommit,
                    rate,
                    Duration.ofSeconds(seconds));
            long startNanos = System.nanoTime();
            List<Future<FeedClient.Result>> futures = executor.invokeAll(IntStream.range(0, connectionCount)
                    .mapToObj(index -> new FeedClient(settings, index))
                    .toList());
            double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
            List<Long> delaysMillis = new ArrayList<>();
            long expectedTotal = initialTotal;
            for (Future<FeedClient.Result> future : futures) {
                delaysMillis.addAll(future.get().delaysMillis());
                expectedTotal += future.get().addedTotal();
            }
            Collections.sort(delaysMillis);
            // An upsert that copies its values replaces revisions that this run has not read, so only its last values
            // are known.
            boolean isExact = queryLong(statement, "SELECT count(*) - count(DISTINCT id) FROM " + table) == 0
                    && (change == FeedClient.Change.UPSERT
                            ? queryLong(
                                            statement,
                                            "SELECT sum(revision) FROM %s WHERE run = %s"
                                                    .formatted(table, FeedClient.RUN_ID))
                                    == expectedTotal - initialTotal
                            : queryLong(statement, "SELECT sum(revision) FROM " + table) == expectedTotal);
            System.out.printf(
                    "%s %s: %.0f rows/s; visible after %s ms at p50, %s ms at p99; totals %s%n",
                    table,
                    change,
                    (double) delaysMillis.size() * batchSize / elapsedSeconds,
                    delaysMillis.get(delaysMillis.size() / 2),
                    delaysMillis.get(delaysMillis.size() * 99 / 100),
                    isExact ? "exact" : "WRONG");
            return isExact ? 0 : 1;
        }
    }

    private void createTable(Statement statement, String table) throws SQLException {
        statement.execute(
                "CREATE TABLE IF NOT EXISTS %s (id bigint PRIMARY KEY, revision bigint NOT NULL, run bigint, status text, amount numeric(12, 2))"
                        .formatted(table));
        if (queryLong(statement, "SELECT count(*) FROM " + table) == 0) {
            statement.execute(
                    "INSERT INTO %s SELECT %s, 0, 0, 'status ' || n %% 7, n %% 100000 / 100.0 FROM generate_series(1::bigint, %s) n"
                            .formatted(
                                    table,
                                    isScattered
                                            ? "n * %s %% %s"
                                                    .formatted(FeedClient.SCATTER_FACTOR, FeedClient.SCATTER_MODULUS)
                                            : "n",
                                    rowCount));
        }
    }

    private static long queryLong(Statement statement, String sql) throws SQLException {
        try (ResultSet rows = statement.executeQuery(sql)) {
            rows.next();
            return rows.getLong(1);
        }
    }
}
