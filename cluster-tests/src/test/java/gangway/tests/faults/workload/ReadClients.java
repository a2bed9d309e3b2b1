package gangway.tests.faults.workload;

import com.google.common.util.concurrent.Uninterruptibles;
import gangway.benchmark.QueryResult;
import gangway.benchmark.monthend.AnswerChecker;
import gangway.benchmark.monthend.TraceQuery;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event.LedgerRead;
import gangway.tests.faults.history.Event.Query;
import gangway.tests.faults.history.Event.Reservation;
import gangway.tests.faults.history.Event.Submission;
import gangway.tests.faults.history.Event.WorkerRead;
import gangway.tests.faults.history.HistoryFile;
import gangway.tests.faults.workload.SqlSession.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** The requests that read constant tables and system tables. Thread-safe. */
record ReadClients(HistoryFile history, TicketClient tickets, AnswerChecker answers) {
    /** Enough rows for a result of over 1 MiB, whose first rows reach the client before the query has ended. */
    private static final long NUMBER_COUNT = 30_000;

    private static final long NUMBER_SUM = NUMBER_COUNT * (NUMBER_COUNT + 1) / 2;
    private static final int TICKETS_PER_BURST = 6;

    static final List<String> SCHEMA = List.of(
            "CREATE TABLE numbers (n bigint, padding text) WITH (shards = 16) DISTRIBUTED BY (n)",
            "INSERT INTO numbers SELECT n, repeat('x', 100) || n FROM generate_series(1, " + NUMBER_COUNT + ") n");

    void runTraceQuery(SqlSession session, TraceQuery query) {
        Reply<QueryResult> reply =
                session.sendRequest(null, connection -> QueryResult.executeQuery(connection, query.sql()));
        String difference = reply.call().hasSucceeded()
                ? answers.findDifference(query, reply.value())
                        .map(text -> text + " for " + query.sql())
                        .orElse("")
                : "";
        history.appendEvent(new Query(reply.call(), query.templateName(), difference));
    }

    /** Reads a large result, whose last rows are delayed so that faults interrupt it. */
    void streamLargeResult(SqlSession session) {
        Reply<List<Long>> reply = session.queryRows(
                "SELECT n, padding, pg_sleep(CASE WHEN n = " + NUMBER_COUNT + " THEN 1 ELSE 0 END) FROM numbers",
                row -> row.getLong(1));
        long distinctSum =
                reply.value().stream().distinct().mapToLong(Long::longValue).sum();
        history.appendEvent(Query.compareAnswers(
                reply.call(),
                "LARGE_RESULT",
                List.of(NUMBER_COUNT, NUMBER_SUM),
                List.of((long) reply.value().size(), distinctSum)));
    }

    /** Holds threads on every worker until the team's {@code max_run_time} or a fault ends the query. */
    void holdThreads(SqlSession session) {
        Call call =
                session.queryRows("SELECT pg_sleep(3600) FROM numbers", _ -> 0).call();
        history.appendEvent(Query.compareAnswers(call, "HOLD", "an error", "a result"));
    }

    /** Opens cursors until the coordinator refuses one, and holds them for a second. */
    void exhaustCoordinatorMemory(SqlSession session) {
        Call call = session.sendRequest(null, connection -> {
                    try {
                        for (int index = 0; index < 999; index++) {
                            SqlSession.executeUpdate(
                                    connection,
                                    "DECLARE c%s CURSOR WITH HOLD FOR SELECT repeat('x', 1000) || g FROM generate_series(1, 20000) g"
                                            .formatted(index));
                        }
                        return null;
                    } finally {
                        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
                    }
                })
                .call();
        history.appendEvent(new Query(call, "CURSORS", ""));
    }

    /** Computes a single value of 300 MB, and then one of 30 GB, which ends only at a limit. */
    void runLargeAggregates(SqlSession session) {
        runAggregate(session, "AGGREGATE", "SELECT cardinality(array_agg(repeat(padding, 100))) FROM numbers");
        runAggregate(
                session,
                "OVERSIZED_AGGREGATE",
                "SELECT cardinality(array_agg(padding || g)) FROM numbers, generate_series(1, 10000) g");
    }

    private void runAggregate(SqlSession session, String name, String sql) {
        history.appendEvent(new Query(session.queryRows(sql, _ -> 0).call(), name, ""));
    }

    /** Submits more tickets than the team's limit admits, so that some are queued when a fault begins. */
    void runTicketBurst(String team) throws InterruptedException {
        List<Submission> submissions = new ArrayList<>();
        for (int index = 0; index < TICKETS_PER_BURST; index++) {
            submissions.add(tickets.submitQuery(
                    team, UUID.randomUUID().toString(), "SELECT n, pg_sleep(0.2) FROM numbers WHERE n - 1 = " + index));
        }
        for (int index = 0; index < TICKETS_PER_BURST; index++) {
            Submission submission = submissions.get(index);
            if (submission.call().hasSucceeded()
                    && tickets.awaitOutcome(submission).call().hasSucceeded()) {
                TicketClient.Response result = tickets.fetchResult(submission);
                // Status 410 is the documented reply when the coordinator that held the result has restarted.
                if (result.status() != 410) {
                    List<Integer> values = result.body()
                            .path("rows")
                            .valueStream()
                            .map(row -> row.get(0).asInt())
                            .toList();
                    history.appendEvent(Query.compareAnswers(result.call(), "HTTP_RESULT", List.of(index + 1), values));
                }
            }
        }
    }

    void readLedger(SqlSession session) {
        Reply<List<Reservation>> reply = session.queryRows(
                "SELECT ticket_id, grant_index, coordinator, team, worker, threads FROM gangway.reservations",
                row -> new Reservation(
                        row.getLong(1),
                        row.getLong(2),
                        row.getString(3),
                        row.getString(4),
                        row.getString(5),
                        row.getInt(6)));
        history.appendEvent(new LedgerRead(reply.call(), reply.value()));
    }

    /** Reads the peak of {@code teams} only, because other teams of a shared cluster have other limits. */
    void readWorkerCounters(SqlSession session, List<String> teams) {
        String sql = """
                SELECT (SELECT max(peak_running_threads) FROM gangway.worker_threads
                        WHERE starts_with(team, 'gangway_') OR team IN ('%s')),
                       (SELECT max(violation_count) FROM gangway.workers)""".formatted(String.join("', '", teams));
        Reply<List<int[]>> reply = session.queryRows(sql, row -> new int[] {row.getInt(1), row.getInt(2)});
        int[] counters = reply.call().hasSucceeded() ? reply.value().getFirst() : new int[2];
        history.appendEvent(new WorkerRead(reply.call(), counters[0], counters[1]));
    }
}
