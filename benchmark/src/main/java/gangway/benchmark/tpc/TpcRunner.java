package gangway.benchmark.tpc;

import com.google.common.base.Stopwatch;
import gangway.benchmark.ConnectionFactory;
import gangway.benchmark.ProgressListener;
import gangway.benchmark.QueryResult;
import gangway.benchmark.TableLoader;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** Times the queries of a workload on any JDBC connection, and compares each answer with DuckDB's. */
public final class TpcRunner implements AutoCloseable {
    private final TpcWorkload workload;
    private final DuckDBConnection reference;

    /**
     * The runs of one query.
     *
     * @param rowCount the size of the expected answer
     * @param problem the error or the first difference of the last run, or null if every answer was right
     */
    public record Outcome(
            String name,
            int rowCount,
            Duration referenceDuration,
            List<Duration> durations,
            @Nullable String problem) {}

    /**
     * Opens DuckDB, and loads the data unless it is there.
     *
     * @param referenceFile a database file for this workload and scale factor, or null to hold the data in memory
     */
    public TpcRunner(TpcWorkload workload, @Nullable Path referenceFile)
            throws SQLException, ExecutionException, InterruptedException {
        this.workload = workload;
        reference = DriverManager.getConnection("jdbc:duckdb:" + Objects.toString(referenceFile, ""))
                .unwrap(DuckDBConnection.class);
        try (Statement statement = reference.createStatement()) {
            statement.execute(
                    "SET default_null_order = 'nulls_last_on_asc_first_on_desc'; SET integer_division = true");
        }
        if (QueryResult.executeQuery(reference, "SHOW TABLES").rows().isEmpty()) {
            TableLoader.DUCKDB.loadTables(reference::duplicate, workload.defineTables(1), ProgressListener.SILENT);
        }
    }

    /** Creates and fills the tables in Gangway, and returns the number of rows. */
    public long loadTables(ConnectionFactory database, int shardCount)
            throws SQLException, ExecutionException, InterruptedException {
        return TableLoader.GANGWAY.loadTables(database, workload.defineTables(shardCount), ProgressListener.SILENT);
    }

    /** Returns the queries, each with exactly one right answer. */
    public List<TpcQuery> createQueries() throws IOException, SQLException {
        List<TpcQuery> queries = new ArrayList<>();
        for (TpcQuery query : workload.createQueries(reference)) {
            try (PreparedStatement statement = reference.prepareStatement(query.sql())) {
                queries.add(query.withTotalOrder(statement.getMetaData().getColumnCount()));
            }
        }
        return queries;
    }

    /** Runs {@code query} {@code runCount} times, or until it fails or gives a wrong answer. */
    public Outcome runQuery(Connection connection, TpcQuery query, int runCount) throws SQLException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        QueryResult expected = QueryResult.executeQuery(reference, query.sql());
        Duration referenceDuration = stopwatch.elapsed();
        List<Duration> durations = new ArrayList<>();
        String problem = null;
        while (problem == null && durations.size() < runCount) {
            try {
                stopwatch.reset().start();
                QueryResult actual = QueryResult.executeQuery(connection, query.sql());
                durations.add(stopwatch.elapsed());
                problem = actual.findDifference(expected, true).orElse(null);
            } catch (SQLException exception) {
                problem = exception.getSQLState() + " " + exception.getMessage();
            }
        }
        return new Outcome(query.name(), expected.rows().size(), referenceDuration, durations, problem);
    }

    @Override
    public void close() throws SQLException {
        reference.close();
    }
}
