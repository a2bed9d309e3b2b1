package gangway.coordinator.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.audit.AuditRecord;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.Table;
import gangway.control.catalog.TeamOptions;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.activity.SessionDirectory;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.CoordinatorServices;
import gangway.coordinator.state.Setting;
import gangway.coordinator.state.Transaction;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.ViewDefinition;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the managers' history records into their tables, and deletes expired rows. Every coordinator polls, and the managers give the
 * records to one of them. A commit removes its records from the outbox or fails, so concurrent writers store nothing twice.
 */
public final class AuditWriter {
    private static final Logger LOG = LoggerFactory.getLogger(AuditWriter.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    /** After this many polls without progress, a coordinator writes although the managers prefer another. */
    private static final int TAKEOVER_POLL_COUNT = 3;

    /** The writer checks the outbox's size this often during a poll interval, and ends its pause at {@link #PRESSURE_BYTES}. */
    private static final int SIZE_CHECK_COUNT = 10;

    private static final long PRESSURE_BYTES = 4 << 20;
    private static final int MAX_CREATION_ATTEMPT_COUNT = 3;
    private static final Duration MAX_EXPIRY_INTERVAL = Duration.ofMinutes(30);
    private static final TeamOptions TEAM_OPTIONS = new TeamOptions(1, null, null, null, null, null);

    /** Counting delays the writes, so it starts again only after this multiple of its duration. */
    private static final int COUNT_INTERVAL_FACTOR = 10;

    private static final String COUNT_SQL = """
            SELECT team, sum(byte_count)::bigint FROM gangway.stored_statements
            WHERE team_key IS NOT NULL AND team IS NOT NULL AND byte_count IS NOT NULL GROUP BY team""";

    private final CoordinatorServices services;
    private final SessionDirectory directory;
    private final ControlPlane controlPlane;
    private final Duration retention;
    private final Stopwatch sinceExpiry = Stopwatch.createStarted();
    private long nextCountAtNanos = System.nanoTime();
    private long lastFirstPosition = -1;
    private int stalledPollCount;
    private boolean isWriter;

    public AuditWriter(CoordinatorServices services, SessionDirectory directory, Duration retention) {
        this.services = services;
        this.directory = directory;
        this.retention = retention;
        controlPlane = services.getControlPlane();
    }

    /** Runs until the thread is interrupted. */
    public void runPolls() {
        Blocking.awaitFuture(controlPlane.getRegistration());
        boolean hasFailed = false;
        while (!Thread.currentThread().isInterrupted()) {
            try {
                awaitNextPoll();
                storeRecords();
                hasFailed = false;
            } catch (InterruptedException _) {
                return;
            } catch (RuntimeException exception) {
                if (!hasFailed) {
                    SqlError error = SqlError.fromThrowable(exception);
                    LOG.atWarn()
                            .setCause(error.state() == SqlState.INTERNAL_ERROR ? exception : null)
                            .log("The write of the query history will be repeated: {}", error.message());
                }
                hasFailed = true;
            }
        }
    }

    private void awaitNextPoll() throws InterruptedException {
        for (int index = 0; index < SIZE_CHECK_COUNT; index++) {
            Thread.sleep(POLL_INTERVAL.dividedBy(SIZE_CHECK_COUNT));
            if (isWriter && Blocking.awaitFuture(readPositions(controlPlane)).byteCount() >= PRESSURE_BYTES) {
                return;
            }
        }
    }

    static CompletableFuture<ReadResult.AuditRecords> readPositions(ControlPlane controlPlane) {
        return controlPlane.readState(
                new ReadRequest.ListAuditRecords("", /* takesOver= */ false), ReadResult.AuditRecords.class);
    }

    private void storeRecords() {
        // It stays false after a failure, so that the next attempt waits for a whole interval.
        isWriter = false;
        ReadResult.AuditRecords page;
        do {
            page = Blocking.awaitFuture(controlPlane.readState(
                    new ReadRequest.ListAuditRecords(
                            controlPlane.getCoordinatorName(), stalledPollCount >= TAKEOVER_POLL_COUNT),
                    ReadResult.AuditRecords.class));
            boolean isEmpty = page.firstPosition() == page.endPosition();
            stalledPollCount = !isEmpty && page.firstPosition() == lastFirstPosition ? stalledPollCount + 1 : 0;
            lastFirstPosition = isEmpty ? -1 : page.firstPosition();
            if (!page.records().isEmpty()) {
                storePage(page);
            }
        } while (!page.records().isEmpty() && page.byteCount() >= PRESSURE_BYTES);
        isWriter = page.isWriter();
        if (page.isWriter()
                && sinceExpiry.elapsed().compareTo(Comparators.min(retention.dividedBy(2), MAX_EXPIRY_INTERVAL)) > 0) {
            sinceExpiry.reset().start();
            deleteExpiredRows();
        }
        if (page.isWriter() && System.nanoTime() - nextCountAtNanos >= 0) {
            long startNanos = System.nanoTime();
            try {
                countRowsIfChanged();
            } finally {
                nextCountAtNanos = startNanos + COUNT_INTERVAL_FACTOR * (System.nanoTime() - startNanos);
            }
        }
    }

    /** The managers add up the rows that they hand out. Expiry, an administrator's changes and a restore need a count of the table. */
    private void countRowsIfChanged() {
        ReadResult.AuditRecords positions = Blocking.awaitFuture(readPositions(controlPlane));
        Table table = AuditSchema.findStatements(Blocking.awaitFuture(controlPlane.synchronizeCatalog()));
        long tableRowCount = table == null ? 0 : table.writes().getRowCount();
        if (tableRowCount == positions.countedRowCount()) {
            return;
        }
        Map<String, Long> bytesByTeam = new TreeMap<>();
        if (tableRowCount > 0) {
            try (InternalSession session = openSession(services, directory)) {
                session.queryRows(COUNT_SQL)
                        .forEach(row -> bytesByTeam.put(
                                (String) requireNonNull(row.get(0)), (Long) requireNonNull(row.get(1))));
            }
        }
        Blocking.awaitFuture(controlPlane.commitTransaction(
                List.of(
                        new CatalogChange.RemoveAuditRecords(positions.firstPosition(), 0),
                        new CatalogChange.SetAuditCounts(bytesByTeam, tableRowCount)),
                List.of()));
    }

    private void storePage(ReadResult.AuditRecords page) {
        createMissingTables(services, directory);
        List<AuditRecord.StatementRecord> statements =
                ImmutableList.copyOf(Iterables.filter(page.records(), AuditRecord.StatementRecord.class));
        try (InternalSession session = openSession(services, directory)) {
            session.insertRows(AuditTables.STATEMENTS, ReplacedRows.replaceRows(session, statements));
            session.insertRows(
                    AuditTables.LOGINS,
                    ImmutableList.copyOf(Iterables.filter(page.records(), AuditRecord.LoginRecord.class)));
            session.commit(List.of(new CatalogChange.RemoveAuditRecords(
                    page.firstPosition(), page.records().size())));
        }
    }

    private void deleteExpiredRows() {
        if (!listMissingNames(controlPlane.getCatalog()).isEmpty()) {
            return;
        }
        // The managers' clock bounds the time, so that one coordinator's wrong clock deletes nothing.
        long nowMillis = Math.min(
                System.currentTimeMillis(),
                controlPlane.getCatalog().history().clock().timeMicros() / 1000);
        Instant horizon = Instant.ofEpochMilli(Math.max(0, nowMillis - retention.toMillis()));
        try (InternalSession session = openSession(services, directory)) {
            var _ = session.runWrite(
                    "DELETE FROM gangway.stored_statements WHERE submitted_at < '%s'".formatted(horizon));
            var _ = session.runWrite("DELETE FROM gangway.stored_logins WHERE logged_at < '%s'".formatted(horizon));
            session.commit(List.of());
        }
    }

    /** Creates the history's team, tables and views, unless they exist. */
    public static void createMissingTables(CoordinatorServices services, SessionDirectory directory) {
        ControlPlane controlPlane = services.getControlPlane();
        for (int attempt = 1;
                services.getAuditReporter().isEnabled()
                        && !listMissingNames(controlPlane.getCatalog()).isEmpty();
                attempt++) {
            try {
                createTables(services, directory);
            } catch (SqlException exception) {
                // A concurrent creation can win the first commit, and then the second.
                if (attempt == MAX_CREATION_ATTEMPT_COUNT) {
                    throw exception;
                }
                Blocking.awaitFuture(controlPlane.synchronizeCatalog());
            }
        }
    }

    private static void createTables(CoordinatorServices services, SessionDirectory directory) {
        ControlPlane controlPlane = services.getControlPlane();
        if (!controlPlane.getCatalog().hasSchema(AuditSchema.NAME)) {
            Blocking.awaitFuture(controlPlane.commitTransaction(
                    List.of(
                            new CatalogChange.CreateTeam(AuditSchema.TEAM, TEAM_OPTIONS, true),
                            new CatalogChange.CreateSchema(AuditSchema.NAME, AuditSchema.TEAM)),
                    List.of()));
        }
        try (InternalSession session = openSession(services, directory)) {
            Transaction transaction = session.getState().getTransaction();

            for (QualifiedName name : listMissingNames(transaction.getCatalog())) {
                session.runSchemaStatement(
                        requireNonNull(AuditTables.listDefinitions().get(name)));
                if (transaction.getCatalog().findRelation(name) instanceof ViewDefinition view) {
                    transaction.addChange(new CatalogChange.AlterRelationAttributes(
                            view.id(),
                            new AttributeChange.GrantPrivileges(ObjectAttributes.PUBLIC, Set.of(Privilege.SELECT))));
                }
            }
            session.commit(List.of());
        }
    }

    private static List<QualifiedName> listMissingNames(Catalog catalog) {
        return AuditTables.listDefinitions().keySet().stream()
                .filter(name -> catalog.findRelation(name) == null)
                .toList();
    }

    /** Returns whether {@code error} may be that of a query which came before the first write of the history. */
    public static boolean concernsMissingTable(SqlError error) {
        return error.state() == SqlState.UNDEFINED_TABLE
                && AuditTables.listDefinitions().keySet().stream()
                        .anyMatch(name -> error.message().contains(name.name()));
    }

    /** The search path has no schema in which a team could define a function. */
    private static InternalSession openSession(CoordinatorServices services, SessionDirectory directory) {
        return new InternalSession(
                services,
                directory,
                Map.of(
                        Setting.ROLE.getSqlName(),
                        AuditSchema.TEAM,
                        Setting.SEARCH_PATH.getSqlName(),
                        CatalogView.SYSTEM_SCHEMA),
                0);
    }
}
