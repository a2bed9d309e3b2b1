package gangway.coordinator.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.User;
import gangway.control.ticket.RequestRecord;
import gangway.control.ticket.Ticket;
import gangway.coordinator.audit.StatementRecorder;
import gangway.coordinator.cluster.WriteVerifier;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.Authenticator;
import gangway.coordinator.security.Identity;
import gangway.expression.SessionValues;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A session's user, settings, transaction and current statement. */
public final class SessionState implements StatementRecorder.Source {
    private static final SqlError STATEMENT_TIMEOUT =
            new SqlError(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
    private static final SqlError IDLE_TIMEOUT = new SqlError(
            SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT, "terminating connection due to idle-in-transaction timeout");
    private static final int MAX_DISPLAYED_SQL_LENGTH = 1024;

    /** The current or latest statement, as other sessions may see it. */
    public record StatementStart(String sql, long timeMicros, long transactionTimeMicros) {}

    private final CoordinatorServices services;
    private final SessionClient client;
    private final Identity login;
    private final int processId;
    private final String temporarySchema;
    private volatile boolean hasCommittedTemporarySchema;
    private final Cancellation cancellation = new Cancellation();
    private final Transaction transaction;
    private final SessionMemory memory;
    private final RequestIds requestIds;
    private final SessionSequences sequences = new SessionSequences(this);
    private final SettingEditor settingEditor = new SettingEditor(this);
    private final StatementRecorder recorder;
    private volatile @Nullable SqlError drainCause;
    private volatile Identity latestIdentity;
    private final AtomicReference<StatementStart> statement =
            new AtomicReference<>(new StatementStart("", readClockMicros(), 0));

    private @Nullable Future<?> timer;

    /** The setting from which {@link #latestIdentity} was derived. */
    private @Nullable String latestRole;

    public SessionState(
            CoordinatorServices services,
            SessionClient client,
            Identity identity,
            Settings settings,
            int processId,
            String temporarySchema) {
        this.services = services;
        this.client = client;
        this.processId = processId;
        this.temporarySchema = temporarySchema;
        login = identity;
        latestIdentity = identity;
        memory =
                new SessionMemory(services.sessionMemory(), () -> latestIdentity.team(), cancellation, this::terminate);
        recorder = new StatementRecorder(services.getAuditReporter(), this, client.findAddress());
        transaction = new Transaction(
                services.getControlPlane(),
                new WriteVerifier(services.queries().getWorkers()),
                cancellation,
                memory,
                settings,
                catalog -> createAccess(latestIdentity, catalog),
                recorder::noteChange);
        requestIds = new RequestIds(this, settings.getValue(Setting.REQUEST_ID));
        checkRole(settings);
    }

    public CoordinatorServices getServices() {
        return services;
    }

    @Override
    public long getSavepointId() {
        return getTransaction().getSavepointId();
    }

    @Override
    public int getProcessId() {
        return processId;
    }

    public String getTemporarySchema() {
        return temporarySchema;
    }

    public Cancellation getCancellation() {
        return cancellation;
    }

    @Override
    public SessionMemory getMemory() {
        return memory;
    }

    public StatementRecorder getRecorder() {
        return recorder;
    }

    public Transaction getTransaction() {
        return transaction;
    }

    /** Thread-safe. */
    @Override
    public Settings getSettings() {
        return transaction.getSettings();
    }

    public SettingEditor getSettingEditor() {
        return settingEditor;
    }

    /** Returns the identity under which the latest statement ran. Thread-safe. */
    @Override
    public Identity getLatestIdentity() {
        return latestIdentity;
    }

    /** Thread-safe. */
    public StatementStart getLatestStatement() {
        return requireNonNull(statement.get());
    }

    /** Thread-safe. */
    public void eraseStatementIfIdle() {
        StatementStart latest = getLatestStatement();
        if (!latest.sql().isEmpty() && !cancellation.isActiveSince(System.nanoTime())) {
            statement.compareAndSet(
                    latest,
                    new StatementStart(Ticket.ERASED_TEXT, latest.timeMicros(), latest.transactionTimeMicros()));
        }
    }

    /** Returns the session's view of the catalog replica, which may lack recent commits of other coordinators. */
    public CatalogView getCatalogView() {
        CatalogView view = createCatalogView(transaction.getCatalog(), getSettings());
        latestIdentity = view.getAccess().identity();
        latestRole = getSettings().findRole();
        return view;
    }

    /** Returns {@code catalog} as the session's user sees it with {@code settings}. Thread-safe. */
    public CatalogView createCatalogView(Catalog catalog, Settings settings) {
        Identity identity = services.authenticator().getIdentity(catalog, login, settings.findRole());
        checkTemporarySchema();
        return new CatalogView(createAccess(identity, catalog), services.virtualTables(), temporarySchema, settings);
    }

    /** Returns the catalog of {@code view} as the refresh of the materialized view {@code table} sees it. Thread-safe. */
    public CatalogView createRefreshView(CatalogView view, TableDefinition table) {
        ViewDefinition query = view.getCatalog().findMaterializedQuery(table);
        if (query == null || !query.name().equals(table.name())) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "materialized view %s was dropped or renamed concurrently".formatted(table.name()));
        }
        return view.createOwnerView(query, login.isAdministrator());
    }

    /** Throws 28000 if the user may no longer log in, for a statement that does not read the catalog. */
    public void checkLogin() {
        var _ = services.authenticator().getIdentity(services.getControlPlane().getCatalog(), login, null);
    }

    /** Commits the transaction's changes together with its request ids. */
    public void commitChanges() {
        // The managers check all other attributes of the user.
        User user = services.getControlPlane().getCatalog().users().get(login.userName());
        if (user != null) {
            Authenticator.checkExpiry(user);
        }
        sequences.addUncommittedValues();
        checkTemporarySchema();
        boolean hasSchema = transaction.hasSchemaAfterChanges(temporarySchema, hasCommittedTemporarySchema);
        try {
            RequestRecord request = requestIds.createRecord();
            transaction.commit(
                    request, request != null || transaction.hasChanges() ? recorder.prepareCommit() : List.of());
            sequences.retainValues();
        } catch (SqlException exception) {
            if (exception.getState() != SqlState.SERIALIZATION_FAILURE) {
                sequences.retainValues();
            }
            if (hasSchema != hasCommittedTemporarySchema
                    && exception.getError().state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
                // The session could no longer tell whether it has lost its temporary schema.
                terminate(exception.getError());
            }
            throw exception;
        }
        hasCommittedTemporarySchema = hasSchema;
    }

    /** Terminates a session that has lost its temporary relations, because their names would now mean permanent ones. */
    private void checkTemporarySchema() {
        if (hasCommittedTemporarySchema
                && !services.getControlPlane().getCatalog().hasSchema(temporarySchema)) {
            SqlError error = new SqlError(
                            SqlState.ADMIN_SHUTDOWN,
                            "terminating connection because its temporary schema \"%s\" was dropped"
                                    .formatted(temporarySchema))
                    .withHint(
                            "An administrator dropped it, its coordinator was presumed lost, or another coordinator has the same --name.");
            terminate(error);
            throw new SqlException(error);
        }
    }

    private AccessControl createAccess(Identity identity, Catalog catalog) {
        return new AccessControl(
                identity,
                catalog,
                transaction.findSnapshotAttributes(),
                !services.authenticator().isPasswordRequired());
    }

    /** Returns whether the user still exists and may act for the team of its latest statement. Thread-safe. */
    public boolean isLatestTeamCurrent() {
        try {
            return services.authenticator()
                    .getIdentity(services.getControlPlane().getCatalog(), login, latestIdentity.team())
                    .team()
                    .equals(latestIdentity.team());
        } catch (SqlException _) {
            return false;
        }
    }

    /**
     * Runs a statement that changes the catalog on one synchronized version, so that the preconditions of its changes
     * describe the version on which it decided. A further {@link #synchronizeCatalog} releases that version.
     */
    public String executeOnFixedCatalog(Supplier<String> statement) {
        synchronizeCatalog();
        transaction.setFixedReplica(services.getControlPlane().getCatalog());
        try {
            return statement.get();
        } finally {
            // The session of a detached statement ends with its analysis, which leaves conflicts to the commit.
            if (!client.equals(SessionClient.DETACHED)) {
                transaction.setFixedReplica(null);
            }
        }
    }

    /** Runs {@code action} as after {@code SET ROLE team}. */
    public <T> T executeAsTeam(String team, Supplier<T> action) {
        Settings settings = getSettings();
        settingEditor.changeSetting(Setting.ROLE.getSqlName(), team, /* isLocal= */ true);
        try {
            return action.get();
        } finally {
            transaction.setSettings(settings);
            checkRole(settings);
        }
    }

    /** Takes the snapshot of a {@code REPEATABLE READ} transaction, unless it has one. */
    public void startDataAccess() {
        if (transaction.needsSnapshot()) {
            requestIds.checkAttachedIds();
        } else if (transaction.hasSnapshot()) {
            requestIds.recordSnapshotReuse();
        }
        transaction.startDataAccess(latestIdentity.team());
    }

    /**
     * Waits until the catalog replica includes every commit that preceded this call. A detached statement keeps its version,
     * which is that of its grant, or was synchronized when its session opened.
     */
    public void synchronizeCatalog() {
        if (client.equals(SessionClient.DETACHED)) {
            return;
        }
        transaction.setFixedReplica(null);
        reportMissingLeader();
        cancellation.awaitFuture(services.getControlPlane().synchronizeCatalog());
    }

    /** Tells the client why its statement is about to wait, if the managers have no leader. */
    public void reportMissingLeader() {
        if (!services.getControlPlane().hasLeader()) {
            sendNotice(
                    "waiting for the managers to elect a leader: a majority must be reachable, and a manager that has restarted also needs a majority of the others");
        }
    }

    /** Throws if the transaction's definitions exceed a limit. An administrator has none. */
    public void checkDefinitionLimits() {
        if (transaction.getDefinitionBytes() > 0 && !latestIdentity.isAdministrator()) {
            services.sessionMemory()
                    .definitions()
                    .checkCommit(
                            services.getControlPlane().getCatalog(),
                            latestIdentity.team(),
                            transaction.getDefinitionBytes(),
                            services.getControlPlane().getMaxCommitBytes());
        }
    }

    public static SqlException createConnectionRequired(String feature) {
        return new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                feature + " needs a connection",
                "Send the statement over the PostgreSQL protocol.");
    }

    /** Refuses to run a query during the analysis of a statement that has no connection, and no ticket yet. */
    public void requireConnection() {
        if (client.equals(SessionClient.DETACHED)) {
            throw createConnectionRequired("this schema change reads or writes rows, so it");
        }
    }

    public SessionValues getValues(List<String> explicitSearchPath) {
        Settings settings = getSettings();
        StatementStart start = getLatestStatement();
        return new SessionValues(
                settings.getValue(Setting.TIME_ZONE),
                start.transactionTimeMicros(),
                start.timeMicros(),
                login.userName(),
                requireNonNullElse(settings.findRole(), login.userName()),
                explicitSearchPath,
                processId,
                settings.getTextStyle());
    }

    /** Starts the statement's clock and timeout. {@code displayedSql} must contain no password. */
    public void startStatement(String displayedSql) {
        long nowMicros = readClockMicros();
        memory.releaseStatement();
        transaction.recordStatementStart(nowMicros);
        statement.set(new StatementStart(
                Ascii.truncate(displayedSql, MAX_DISPLAYED_SQL_LENGTH, "..."),
                nowMicros,
                transaction.getStartTimeMicros()));
        if (drainCause != null) {
            terminateWhenIdle(drainCause);
        }
        cancellation.startRequest();
        startTimeout();
        cancellation.throwIfCanceled();
    }

    /** Gives the current statement the times of the connection that submitted it. */
    public void restoreTimes(long transactionTimeMicros, long statementTimeMicros) {
        statement.set(new StatementStart(getLatestStatement().sql(), statementTimeMicros, transactionTimeMicros));
    }

    /** Cancels the current request once {@code statement_timeout} has passed from now. */
    public void startTimeout() {
        restartTimer(getSettings().getStatementTimeoutMillis(), () -> cancellation.cancelRequest(STATEMENT_TIMEOUT));
    }

    public void stopTimeout() {
        // Between requests the timer is that of idle_in_transaction_session_timeout.
        if (cancellation.isActiveSince(System.nanoTime())) {
            restartTimer(0, () -> {});
        }
    }

    /** Counts values that planning computes, until the next statement or the end of the request. Thread-safe. */
    public void reserveForStatement(long byteCount) {
        memory.reserveForStatement(byteCount);
        // A detached statement is also planned after its request has ended.
        if (!cancellation.isActiveSince(System.nanoTime())) {
            memory.releaseStatement();
        }
    }

    /** Marks the session as idle. */
    public void endRequest() {
        boolean isInBlock = transaction.getStatus() != TransactionStatus.IDLE;
        restartTimer(isInBlock ? getSettings().getIdleInTransactionTimeoutMillis() : 0, () -> terminate(IDLE_TIMEOUT));
        cancellation.endRequest();
        memory.releaseStatement();
    }

    /** Cancels the current statement and ends the connection. Thread-safe; does not block. */
    public void terminate(SqlError cause) {
        cancellation.terminate(cause);
        client.disconnect(cause);
    }

    /** Terminates the session now if it has no request or transaction, and otherwise before its next transaction. */
    public void terminateWhenIdle(SqlError cause) {
        drainCause = cause;
        if (cancellation.terminateIfIdle(cause, () -> transaction.getStatus() == TransactionStatus.IDLE)) {
            client.disconnectAfterResponse(cause);
        }
    }

    private void restartTimer(long delayMillis, Runnable action) {
        if (timer != null) {
            timer.cancel(false);
        }
        timer = delayMillis == 0
                ? null
                : ForkJoinPool.commonPool().schedule(action, delayMillis, TimeUnit.MILLISECONDS);
    }

    void checkRole(Settings settings) {
        if (settings.findRole() != null) {
            synchronizeCatalog();
        }
        latestIdentity = services.authenticator().getIdentity(transaction.getCatalog(), login, settings.findRole());
        latestRole = settings.findRole();
    }

    /** Returns the team of the next statement, which differs from the latest if a commit or rollback has restored the role. */
    String resolveTeam() {
        if (!Objects.equals(latestRole, getSettings().findRole())) {
            checkRole(getSettings());
        }
        return latestIdentity.team();
    }

    boolean isDetached() {
        return client.equals(SessionClient.DETACHED);
    }

    public SessionSequences getSequences() {
        return sequences;
    }

    public RequestIds getRequestIds() {
        return requestIds;
    }

    public void sendNotice(String message) {
        if (!Set.of("warning", "error").contains(getSettings().getValue(Setting.CLIENT_MIN_MESSAGES))) {
            client.sendNotice(new SqlError(SqlState.SUCCESSFUL_COMPLETION, message));
        }
    }

    public void sendWarning(SqlState state, String message) {
        if (!getSettings().getValue(Setting.CLIENT_MIN_MESSAGES).equals("error")) {
            client.sendNotice(new SqlError(state, message));
        }
    }

    public static long readClockMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
