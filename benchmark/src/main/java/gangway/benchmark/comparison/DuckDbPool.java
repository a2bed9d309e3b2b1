package gangway.benchmark.comparison;

import com.google.common.util.concurrent.Futures;
import gangway.benchmark.ProgressListener;
import gangway.benchmark.QueryResult;
import gangway.benchmark.TableLoader;
import gangway.benchmark.monthend.QueryOutcome;
import gangway.benchmark.monthend.TraceQuery;
import gangway.benchmark.monthend.TraceReplayer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.duckdb.DuckDBConnection;

/** An in-memory DuckDB in this process. One FIFO queue feeds one single-threaded query per core. */
final class DuckDbPool implements Database {
    private final DuckDBConnection database;
    private final Queue<Connection> idleConnections = new ConcurrentLinkedQueue<>();
    private final ExecutorService executor;

    DuckDbPool() throws SQLException {
        database = DriverManager.getConnection("jdbc:duckdb:;threads=1").unwrap(DuckDBConnection.class);
        int poolSize = Runtime.getRuntime().availableProcessors();
        for (int index = 0; index < poolSize; index++) {
            idleConnections.add(database.duplicate());
        }
        // A native call would pin the carrier of a client's virtual thread, and so delay other clients' submissions.
        executor = Executors.newFixedThreadPool(poolSize);
    }

    @Override
    public Connection openConnection(int client, String user) throws SQLException {
        return database.duplicate();
    }

    @Override
    public void loadDataset(Dataset dataset) throws SQLException, ExecutionException, InterruptedException {
        TableLoader.DUCKDB.loadTables(this::openAdminConnection, dataset.getTables(), ProgressListener.SILENT);
    }

    @Override
    public List<QueryOutcome> replayTrace(List<TraceQuery> trace) throws ExecutionException, InterruptedException {
        return TraceReplayer.replayOnExecutor(
                trace,
                query -> Futures.getChecked(executor.submit(() -> executeQuery(query.sql())), SQLException.class),
                ProgressListener.SILENT);
    }

    private QueryResult executeQuery(String sql) throws SQLException {
        Connection connection = idleConnections.remove();
        try {
            return QueryResult.executeQuery(connection, sql);
        } finally {
            idleConnections.add(connection);
        }
    }

    @Override
    public void close() throws IOException {
        executor.close();
        try (database) {
            for (Connection connection : idleConnections) {
                connection.close();
            }
        } catch (SQLException exception) {
            throw new IOException(exception);
        }
    }
}
