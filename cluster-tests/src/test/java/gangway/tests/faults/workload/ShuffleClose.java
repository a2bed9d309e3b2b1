package gangway.tests.faults.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.workload.SqlSession.Reply;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * A close that sends many bytes with little computation, so that the links limit it. Its analysts join a table with itself on
 * a column that is not its distribution key, while other clients count rows and insert them. Every answer is checked.
 */
public final class ShuffleClose {
    private static final int TEAM_COUNT = 12;
    private static final int QUERIES_PER_ANALYST = 3;
    private static final int START_INTERVAL_MILLIS = 1000;
    private static final int BACKGROUND_CLIENT_COUNT = 2;
    private static final int BACKGROUND_DELAY_MILLIS = 200;
    private static final int ROWS_PER_WRITE = 50;

    /** A row's text consists of this many digests, so that neither a dictionary nor compression removes it. */
    private static final int DIGESTS_PER_ROW = 8;

    /** A prime, so that the join matches each row once. */
    private static final int KEY_MULTIPLIER = 7919;

    /** {@code retryCount} counts the grants after each ticket's first. */
    public record Outcome(
            List<Call> shuffles, List<Call> counts, List<Call> writes, List<String> wrongAnswers, long retryCount) {}

    private final ClusterEndpoints endpoints;
    private final long seed;
    private final int rowCount;
    private final int analystCount;
    private final List<String> digests;
    private final AtomicLong nextBatchId = new AtomicLong();
    private final Queue<Long> confirmedBatchIds = new ConcurrentLinkedQueue<>();
    private final Queue<String> wrongAnswers = new ConcurrentLinkedQueue<>();

    /** Creates the tables and the teams. */
    public ShuffleClose(ClusterEndpoints endpoints, long seed, int rowCount, int analystCount) throws SQLException {
        this.endpoints = endpoints;
        this.seed = seed;
        this.rowCount = rowCount;
        this.analystCount = analystCount;
        digests =
                IntStream.range(0, rowCount).mapToObj(this::computeFirstDigest).toList();
        List<String> digestCalls = IntStream.range(0, DIGESTS_PER_ROW)
                .mapToObj(index -> "md5('%s:%s:' || id)".formatted(seed, index))
                .toList();
        List<String> statements = new ArrayList<>(List.of(
                "CREATE TABLE documents (id bigint, next_id bigint, body text) DISTRIBUTED BY (id)",
                "INSERT INTO documents SELECT id, (id::bigint * %s + 1) %% %s, %s FROM generate_series(0, %s) id"
                        .formatted(KEY_MULTIPLIER, rowCount, String.join(" || ", digestCalls), rowCount - 1),
                "ANALYZE documents",
                "CREATE TABLE entries (batch_id bigint, row_index int) DISTRIBUTED BY (row_index)"));
        for (int index = 0; index <= TEAM_COUNT; index++) {
            String team = getTeam(index);
            statements.add("CREATE TEAM " + team);
            statements.add("CREATE USER %s PASSWORD '%s' TEAM %s".formatted(team, endpoints.readPassword(), team));
            statements.add("GRANT ALL ON ALL TABLES IN SCHEMA public TO " + team);
        }
        try (Connection connection = endpoints.openConnection(0, "admin")) {
            for (String sql : statements) {
                SqlSession.executeUpdate(connection, sql);
            }
        }
    }

    /** Runs the same queries at each call. */
    public Outcome runClose() throws ExecutionException, InterruptedException, SQLException {
        return runClose(() -> {});
    }

    /** Also runs {@code otherWork} beside the analysts. The counts and writes continue until it has ended. */
    public Outcome runClose(Runnable otherWork) throws ExecutionException, InterruptedException, SQLException {
        long previousTicketId = queryNumber("SELECT max(ticket_id) FROM gangway.tickets");
        wrongAnswers.clear();
        Queue<Call> shuffles = new ConcurrentLinkedQueue<>();
        Queue<Call> counts = new ConcurrentLinkedQueue<>();
        Queue<Call> writes = new ConcurrentLinkedQueue<>();
        AtomicBoolean isFinished = new AtomicBoolean();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> analysts = IntStream.range(0, analystCount)
                    .<Future<?>>mapToObj(index -> executor.submit(() -> shuffles.addAll(runAnalyst(index))))
                    .toList();
            List<Future<?>> otherClients = IntStream.range(0, 2 * BACKGROUND_CLIENT_COUNT)
                    .<Future<?>>mapToObj(index -> executor.submit(() -> {
                        try (SqlSession session = openSession(TEAM_COUNT, index)) {
                            while (!isFinished.get()) {
                                if (index < BACKGROUND_CLIENT_COUNT) {
                                    writes.add(writeBatch(session));
                                } else {
                                    counts.add(checkQuery(session, "SELECT count(body) FROM documents", rowCount));
                                }
                                Thread.sleep(BACKGROUND_DELAY_MILLIS);
                            }
                        }
                        return null;
                    }))
                    .toList();
            try {
                otherWork.run();
                awaitClients(analysts);
            } finally {
                isFinished.set(true);
            }
            awaitClients(otherClients);
        }
        long retryCount = queryNumber(
                "SELECT sum(attempt - 1) FROM gangway.tickets WHERE attempt > 1 AND ticket_id > " + previousTicketId);
        checkBatches();
        return new Outcome(
                List.copyOf(shuffles), List.copyOf(counts), List.copyOf(writes), List.copyOf(wrongAnswers), retryCount);
    }

    private List<Call> runAnalyst(int analystIndex) throws InterruptedException {
        Random random = new Random(seed + (long) KEY_MULTIPLIER * analystIndex);
        List<Call> calls = new ArrayList<>();
        // The smaller of two draws gives the first teams most analysts.
        int teamIndex = random.ints(2, 0, TEAM_COUNT).min().orElseThrow();
        try (SqlSession session = openSession(teamIndex, analystIndex)) {
            Thread.sleep(random.nextInt(START_INTERVAL_MILLIS));
            for (int count = 0; count < QUERIES_PER_ANALYST; count++) {
                int endId = rowCount / 2 + random.nextInt(rowCount / 2);
                long expectedSum = IntStream.range(0, endId)
                        .filter(id -> digests.get(id).compareTo(digests.get(computeNextId(id))) < 0)
                        .asLongStream()
                        .sum();
                String sql = "SELECT sum(a.id) FROM documents a JOIN documents b ON a.next_id = b.id"
                        + " WHERE a.body < b.body AND a.id < " + endId;
                calls.add(checkQuery(session, sql, expectedSum));
            }
        }
        return calls;
    }

    private Call checkQuery(SqlSession session, String sql, long expected) {
        Reply<List<Long>> reply = session.queryRows(sql, row -> row.getLong(1));
        if (reply.call().hasSucceeded() && !reply.value().equals(List.of(expected))) {
            wrongAnswers.add("expected %s, got %s for %s".formatted(expected, reply.value(), sql));
        }
        return reply.call();
    }

    private Call writeBatch(SqlSession session) {
        long batchId = nextBatchId.getAndIncrement();
        String sql =
                "INSERT INTO entries SELECT %s, n FROM generate_series(1, %s) n".formatted(batchId, ROWS_PER_WRITE);
        Call call = session.sendRequest(0L, connection -> SqlSession.executeUpdate(connection, sql))
                .call();
        if (call.hasSucceeded()) {
            confirmedBatchIds.add(batchId);
        }
        return call;
    }

    /** The table must have each row of each confirmed batch once, and no other row. */
    private void checkBatches() {
        try (SqlSession session = openSession(TEAM_COUNT, 0)) {
            Reply<List<Long>> reply = session.queryRows("""
                    SELECT CASE WHEN count(*) = %1$s AND count(DISTINCT row_index) = %1$s THEN batch_id ELSE -1 END
                    FROM entries GROUP BY batch_id ORDER BY 1""".formatted(ROWS_PER_WRITE), row -> row.getLong(1));
            List<Long> expected = confirmedBatchIds.stream().sorted().toList();
            if (!reply.value().equals(expected)) {
                wrongAnswers.add("expected the batches %s, got %s".formatted(expected, reply));
            }
        }
    }

    private long queryNumber(String sql) throws SQLException {
        try (SqlSession session = new SqlSession(endpoints, "admin", () -> 0)) {
            Reply<List<Long>> reply = session.queryRows(sql, row -> row.getLong(1));
            if (!reply.call().hasSucceeded()) {
                throw new SQLException(reply.call().message(), reply.call().sqlState());
            }
            return reply.value().getFirst();
        }
    }

    private SqlSession openSession(int teamIndex, int clientIndex) {
        return new SqlSession(
                endpoints,
                getTeam(teamIndex),
                () -> clientIndex % endpoints.coordinators().size());
    }

    private int computeNextId(int id) {
        return (int) (((long) id * KEY_MULTIPLIER + 1) % rowCount);
    }

    /** The first digest decides the order of two texts. */
    @SuppressWarnings("deprecation") // It matches the SQL function, and protects nothing.
    private String computeFirstDigest(int id) {
        return Hashing.md5().hashString(seed + ":0:" + id, UTF_8).toString();
    }

    private static String getTeam(int teamIndex) {
        return "team_" + teamIndex;
    }

    private static void awaitClients(List<Future<?>> clients) throws ExecutionException, InterruptedException {
        for (Future<?> client : clients) {
            client.get();
        }
    }
}
