package gangway.tests.faults.workload;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import gangway.benchmark.GeneratedTable;
import gangway.benchmark.ProgressListener;
import gangway.benchmark.TableLoader;
import gangway.benchmark.monthend.AnswerChecker;
import gangway.benchmark.monthend.FreightTables;
import gangway.benchmark.monthend.TraceGenerator;
import gangway.benchmark.monthend.TraceQuery;
import gangway.benchmark.monthend.WorkloadSize;
import gangway.tests.faults.history.Event;
import gangway.tests.faults.history.HistoryFile;
import gangway.tests.faults.workload.SqlSession.Reply;
import gangway.tests.fixture.ObjectStoreServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntSupplier;

/**
 * Runs month-end queries, writes and HTTP tickets against an empty cluster, and records every request. It uses only the
 * coordinators' public ports, and knows nothing about faults.
 */
public final class Workload implements AutoCloseable {
    public static final int DEFAULT_LEDGER_DELAY_MILLIS = 250;

    private static final int THREAD_LIMIT = 2;
    private static final double SCALE = 0.005;
    private static final int QUERIES_PER_CLIENT = 20;
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
    private static final String LEFTOVERS_SQL = """
            SELECT 'ticket ' || ticket_id || ' is ' || state FROM gangway.tickets WHERE state IN ('queued', 'running')
            UNION ALL SELECT 'ticket ' || ticket_id || ' reserves threads on ' || worker FROM gangway.reservations
            UNION ALL SELECT team || ' has threads on ' || worker FROM gangway.worker_threads
                WHERE reserved_threads + running_threads > 0
            UNION ALL SELECT name || ' is ' || state FROM gangway.nodes WHERE state <> 'live'
            UNION ALL SELECT table_name || ' shard ' || shard || ' is ' || state || ' on ' || worker FROM gangway.shards
                WHERE state <> 'in_sync'""";

    private interface Step {
        void runStep(SqlSession session) throws Exception;
    }

    private record Client(String team, IntSupplier coordinatorIndexes, int delayMillis, Step step) {}

    private final ClusterEndpoints endpoints;
    private final HistoryFile history;
    private final TicketClient tickets;
    private final WriteClients writes;
    private final ReadClients reads;
    private final AdministrationClients administration;
    private final ClaimClients claims;
    private final List<TraceQuery> trace;
    private final SqlSession adminSession;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> runningClients = new ArrayList<>();
    private final List<Client> extraClients = new ArrayList<>();
    private final List<String> extraSchema = new ArrayList<>();
    private List<String> teams = List.of();
    private int ledgerDelayMillis = DEFAULT_LEDGER_DELAY_MILLIS;
    private HotKeyClient hotKeys;
    private boolean expectsCacheHits;
    private volatile boolean isStopping;

    /** Loads the month-end tables, and computes the expected answers for {@code analystCount} clients. */
    public Workload(ClusterEndpoints endpoints, HistoryFile history, long seed, int analystCount)
            throws SQLException, ExecutionException, InterruptedException {
        this.endpoints = endpoints;
        this.history = history;
        adminSession = new SqlSession(endpoints, "admin", endpoints::drawCoordinatorIndex);
        WorkloadSize size =
                new WorkloadSize(SCALE, queryInteger("SELECT count(*) FROM gangway.nodes WHERE role = 'worker'"));
        // The checker requires this limit of every team, and an automatic layout change can start during the load.
        try (Connection connection = endpoints.openConnection(0, "admin")) {
            SqlSession.executeUpdate(
                    connection, "CREATE TEAM gangway_layout WITH (thread_limit = %s)".formatted(THREAD_LIMIT));
        }
        List<GeneratedTable> tables = FreightTables.defineTables(size, seed);
        trace = TraceGenerator.generateTrace(size, seed, analystCount, QUERIES_PER_CLIENT);
        TableLoader.GANGWAY.loadTables(() -> endpoints.openConnection(0, "admin"), tables, ProgressListener.SILENT);
        tickets = new TicketClient(endpoints, history);
        writes = new WriteClients(history, tickets);
        administration = new AdministrationClients(history);
        claims = new ClaimClients(history, administration);
        reads = new ReadClients(history, tickets, AnswerChecker.computeAnswers(tables, trace, ProgressListener.SILENT));
    }

    /** Adds clients that rotate a table, repeat whole transactions, and read snapshots, the past and cached results. It precedes {@link #startClients}. */
    public void addTransactionClients() {
        IntSupplier anyCoordinator = endpoints::drawCoordinatorIndex;
        TransactionClients transactions = new TransactionClients(history);
        extraClients.addAll(List.of(
                new Client("inbox_writer", anyCoordinator, 700, writes::writeBatchToInbox),
                new Client("inbox_writer", anyCoordinator, 700, writes::writeBatchTwice),
                new Client("admin", anyCoordinator, 500, transactions::rotateInbox),
                new Client("admin", anyCoordinator, 700, new SnapshotClient(history, writes)::runStep),
                new Client("reader", anyCoordinator, 100, transactions::compareReports)));
        addCacheAndHistoryClients();
    }

    private void addCacheAndHistoryClients() {
        IntSupplier anyCoordinator = endpoints::drawCoordinatorIndex;
        PostingClients postings = new PostingClients(history);
        extraSchema.addAll(PostingClients.SCHEMA);
        extraSchema.addAll(PrivilegeClient.SCHEMA);
        extraSchema.add(AdministrationClients.RECOVERY_SCHEMA);
        extraClients.addAll(List.of(
                new Client(PostingClients.TEAM, anyCoordinator, 700, postings::writeVersion),
                new Client(PostingClients.TEAM, anyCoordinator, 500, postings::readPastVersions),
                new Client(PostingClients.TEAM, anyCoordinator, 500, postings::readView),
                new Client("admin", anyCoordinator, 2000, postings::refreshView),
                new Client(PrivilegeClient.TEAM, anyCoordinator, 700, new PrivilegeClient(endpoints, history)::runStep),
                new Client("admin", anyCoordinator, 2000, administration::recoverFromMistakes)));
        for (int index = 0; index < endpoints.coordinators().size(); index++) {
            int coordinatorIndex = index;
            extraClients.add(
                    new Client(PostingClients.TEAM, () -> coordinatorIndex, 200, postings::readCurrentVersion));
        }
    }

    /** Adds clients that keep changing the layouts of written and of month-end tables. It precedes {@link #startClients}. */
    public void addLayoutClients() {
        for (List<String> actions : AdministrationClients.LAYOUT_CYCLES) {
            PeekingIterator<String> cycle = Iterators.peekingIterator(Iterators.cycle(actions));
            extraClients.add(new Client(
                    "admin",
                    endpoints::drawCoordinatorIndex,
                    1000,
                    session -> administration.changeLayout(session, cycle)));
        }
        hotKeys = new HotKeyClient(history, administration);
        extraClients.add(new Client("admin", endpoints::drawCoordinatorIndex, 1000, hotKeys::runStep));
    }

    /**
     * Lets the history of the larger tables expire during the run. With the default retention, each layout change adds a copy of its table
     * to what every later move of a shard must copy. It follows {@link #addLayoutClients} and precedes {@link #startClients}.
     */
    public void shortenHistoryRetention() {
        extraSchema.add(HotKeyClient.CREATE_SQL);
        for (String table : List.of(
                "entries", "replicated_entries", "keyed_entries", "numbers", "charges", "shipments", "visits")) {
            extraSchema.add("ALTER TABLE %s SET (history_retention = '20 seconds')".formatted(table));
        }
    }

    /** Adds clients that take backups, and that copy from and to {@code server}. It precedes {@link #startClients}. */
    public void addObjectStorageClients(ObjectStoreServer server, Path directory) {
        IntSupplier anyCoordinator = endpoints::drawCoordinatorIndex;
        ObjectCopyClients copies = new ObjectCopyClients(history, writes, server, directory);
        BackupClient backups = new BackupClient(endpoints, history, writes, server, directory);
        extraSchema.addAll(ObjectCopyClients.SCHEMA);
        extraSchema.add(BackupClient.SCHEMA);
        extraClients.addAll(List.of(
                new Client("importer", anyCoordinator, 300, copies::loadBatch),
                new Client("exporter", anyCoordinator, 300, copies::exportBatches),
                new Client("admin", anyCoordinator, 1000, _ -> backups.runStep())));
    }

    /** Adds a team that exhausts the memory of coordinators and workers. It precedes {@link #startClients}. */
    public void addNoisyTeam() {
        for (int index = 0; index < 2; index++) {
            extraClients.add(new Client(Event.NOISY_TEAM, () -> 0, 1000, reads::exhaustCoordinatorMemory));
        }
        // A second client would only queue behind this one, for max_run_time, and then exceed the checker's limit for
        // P5.
        extraClients.add(
                new Client(Event.NOISY_TEAM, endpoints::drawCoordinatorIndex, 1000, reads::runLargeAggregates));
    }

    /** A cluster that verifies its result cache reports no hit. */
    public void setExpectsCacheHits(boolean expectsCacheHits) {
        this.expectsCacheHits = expectsCacheHits;
    }

    public void setLedgerDelay(int delayMillis) {
        ledgerDelayMillis = delayMillis;
    }

    /** Creates the teams and starts the clients. An analyst waits {@code analystDelayMillis} between queries. */
    public void startClients(int analystDelayMillis) throws SQLException {
        List<Client> clients = defineClients(analystDelayMillis);
        clients.addAll(extraClients);
        teams = clients.stream()
                .map(Client::team)
                .filter(team -> !team.equals("admin"))
                .distinct()
                .toList();
        createSchema();
        history.appendEvent(new Event.Limits(
                teams, THREAD_LIMIT, queryInteger("SELECT max(thread_capacity) FROM gangway.workers")));
        for (Client client : clients) {
            runningClients.add(executor.submit(() -> {
                try (SqlSession session = new SqlSession(endpoints, client.team(), client.coordinatorIndexes())) {
                    while (!isStopping) {
                        client.step().runStep(session);
                        Thread.sleep(client.delayMillis());
                    }
                }
                return null;
            }));
        }
    }

    /** Stops the clients, waits until the cluster is idle and repaired, and reads all written data once more. */
    public void finishRun() throws ExecutionException, InterruptedException {
        isStopping = true;
        for (Future<?> client : runningClients) {
            client.get();
        }
        long deadlineMillis = System.currentTimeMillis() + RECOVERY_TIMEOUT.toMillis();
        List<String> leftovers;
        do {
            Thread.sleep(200);
            Reply<List<String>> reply = adminSession.queryRows(LEFTOVERS_SQL, row -> row.getString(1));
            leftovers = reply.call().hasSucceeded()
                    ? reply.value()
                    : List.of(reply.call().toString());
        } while (!leftovers.isEmpty() && System.currentTimeMillis() < deadlineMillis);
        history.appendEvent(new Event.Recovery(System.currentTimeMillis(), leftovers));
        writes.readBatches(adminSession, 0);
        writes.readCounters(adminSession);
        claims.verifyClaims(adminSession);
        reads.readWorkerCounters(adminSession, teams);
        administration.verifyCompaction(adminSession);
        if (expectsCacheHits && teams.contains(PostingClients.TEAM)) {
            administration.verifyCacheHit(adminSession, PostingClients.TEAM);
        }
        if (hotKeys != null) {
            hotKeys.verifySpreading(adminSession, RECOVERY_TIMEOUT);
        }
        administration.verifyQueryHistory(adminSession);
        trace.stream()
                .collect(groupingBy(TraceQuery::templateName))
                .values()
                .forEach(queries -> reads.runTraceQuery(adminSession, queries.getFirst()));
    }

    private List<Client> defineClients(int analystDelayMillis) {
        IntSupplier anyCoordinator = endpoints::drawCoordinatorIndex;
        List<Client> clients = new ArrayList<>(List.of(
                new Client("streaming", anyCoordinator, 500, reads::streamLargeResult),
                new Client("http_reader", anyCoordinator, 100, _ -> reads.runTicketBurst("http_reader")),
                new Client("http_reader", anyCoordinator, 100, _ -> reads.runTicketBurst("http_reader")),
                new Client("http_writer", anyCoordinator, 500, _ -> writes.writeBatchOverHttp("http_writer")),
                new Client("merger", anyCoordinator, 500, writes::mergeBatch),
                new Client("feed", anyCoordinator, 500, writes::feedBatch),
                new Client("reader", anyCoordinator, 2000, claims::verifyClaims),
                new Client("reader", anyCoordinator, 5000, session -> writes.readBatches(session, 0)),
                new Client(
                        "admin",
                        anyCoordinator,
                        2000,
                        session -> administration.changeLimit(session, "http_reader", THREAD_LIMIT)),
                new Client("admin", anyCoordinator, 1000, administration::changeNewTable),
                new Client("admin", anyCoordinator, 10_000, administration::changeSharedTable),
                new Client("admin", anyCoordinator, 1000, session -> reads.readWorkerCounters(session, teams))));
        for (int index = 0; index < endpoints.coordinators().size(); index++) {
            int coordinatorIndex = index;
            IntSupplier coordinator = () -> coordinatorIndex;
            clients.add(new Client(Event.getHolderTeam("coordinator-" + index), coordinator, 200, reads::holdThreads));
            clients.add(new Client("writer_" + index, coordinator, 300, writes::writeBatch));
            clients.add(new Client("claimer_" + index, coordinator, 100, claims::claimSlots));
            clients.add(new Client("upserter_" + index, coordinator, 500, writes::upsertCounters));
            clients.add(new Client("incrementer_" + index, coordinator, 500, writes::incrementCounters));
            clients.add(new Client("reader", coordinator, 300, writes::readRecentBatches));
            clients.add(new Client("reader", coordinator, 300, writes::readCounters));
            clients.add(new Client("admin", coordinator, ledgerDelayMillis, reads::readLedger));
        }
        FairClients fairClients = new FairClients(history, tickets);
        for (String userName : FairClients.USER_NAMES) {
            clients.add(new Client(FairClients.TEAM, anyCoordinator, 100, _ -> fairClients.runTicketBurst(userName)));
        }
        for (List<TraceQuery> queries :
                trace.stream().collect(groupingBy(TraceQuery::client)).values()) {
            Iterator<TraceQuery> cycle = Iterators.cycle(queries);
            clients.add(new Client(
                    queries.getFirst().team(),
                    anyCoordinator,
                    analystDelayMillis,
                    session -> reads.runTraceQuery(session, cycle.next())));
        }
        return clients;
    }

    private void createSchema() throws SQLException {
        try (Connection connection = endpoints.openConnection(0, "admin")) {
            for (String sql : Iterables.concat(
                    ReadClients.SCHEMA, WriteClients.SCHEMA, List.of(ClaimClients.SCHEMA), extraSchema)) {
                SqlSession.executeUpdate(connection, sql);
            }
            for (String team : teams) {
                for (String sql : List.of(
                        "CREATE TEAM %s WITH (thread_limit = %s, max_run_time = '30 seconds')"
                                .formatted(team, THREAD_LIMIT),
                        "CREATE USER %s PASSWORD '%s' TEAM %s".formatted(team, endpoints.readPassword(), team),
                        "GRANT ALL ON ALL TABLES IN SCHEMA public TO " + team)) {
                    SqlSession.executeUpdate(connection, sql);
                }
            }
            for (String sql : FairClients.listSetupStatements(endpoints.readPassword())) {
                SqlSession.executeUpdate(connection, sql);
            }
        }
    }

    private int queryInteger(String sql) throws SQLException {
        Reply<List<Integer>> reply = adminSession.queryRows(sql, row -> row.getInt(1));
        if (!reply.call().hasSucceeded()) {
            throw new SQLException(reply.call().message(), reply.call().sqlState());
        }
        return reply.value().getFirst();
    }

    @Override
    public void close() {
        executor.shutdownNow();
        tickets.close();
        adminSession.close();
    }
}
