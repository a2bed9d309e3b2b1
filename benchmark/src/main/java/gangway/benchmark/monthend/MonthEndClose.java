package gangway.benchmark.monthend;

import gangway.benchmark.GeneratedTable;
import gangway.benchmark.ProgressListener;
import gangway.benchmark.TableLoader;
import gangway.benchmark.monthend.TraceReplayer.ClientConnector;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;

/** The tables and trace of one month-end close. */
public record MonthEndClose(List<GeneratedTable> tables, List<TraceQuery> trace) {
    private static final int QUERIES_PER_CLIENT = 2;

    public static MonthEndClose generate(WorkloadSize size, long seed, int clientCount) {
        return new MonthEndClose(
                FreightTables.defineTables(size, seed),
                TraceGenerator.generateTrace(size, seed, clientCount, QUERIES_PER_CLIENT));
    }

    /** Loads the tables into a local cluster, replays the trace over its coordinators' URLs and checks every answer. */
    public ReplayReport loadAndRun(List<String> jdbcUrls, ProgressListener listener)
            throws SQLException, ExecutionException, InterruptedException {
        ClientConnector connector =
                (client, user) -> DriverManager.getConnection(jdbcUrls.get(client % jdbcUrls.size()), user, "");
        AtomicInteger connectionCount = new AtomicInteger();
        TableLoader.GANGWAY.loadTables(
                () -> connector.openConnection(connectionCount.getAndIncrement(), "admin"), tables, listener);
        List<QueryOutcome> outcomes = TraceReplayer.replayTrace(trace, connector, listener);
        return ReplayReport.checkOutcomes(outcomes, AnswerChecker.computeAnswers(tables, trace, listener));
    }
}
