package gangway.benchmark.comparison;

import gangway.benchmark.ProgressListener;
import gangway.benchmark.monthend.QueryOutcome;
import gangway.benchmark.monthend.TraceQuery;
import gangway.benchmark.monthend.TraceReplayer;
import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** A running system under test. Closing it ends its processes. */
interface Database extends Closeable {
    Connection openConnection(int client, String user) throws SQLException;

    default Connection openAdminConnection() throws SQLException {
        return openConnection(0, "admin");
    }

    void loadDataset(Dataset dataset) throws IOException, SQLException, ExecutionException, InterruptedException;

    default List<QueryOutcome> replayTrace(List<TraceQuery> trace)
            throws SQLException, ExecutionException, InterruptedException {
        return TraceReplayer.replayTrace(trace, this::openConnection, ProgressListener.SILENT);
    }

    /** Called after the load and the warm-up, before the first timed run. */
    default void finishPreparation() throws IOException {}
}
