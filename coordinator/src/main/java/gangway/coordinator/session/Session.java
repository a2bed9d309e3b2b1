package gangway.coordinator.session;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.coordinator.activity.SessionDirectory;
import gangway.coordinator.query.QueryRunner;
import gangway.coordinator.query.ResultColumn;
import gangway.coordinator.query.StatementResult;
import gangway.coordinator.state.SessionMemory;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Setting;
import gangway.coordinator.state.Settings;
import gangway.coordinator.state.TransactionStatus;
import gangway.expression.SessionValues;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's session. A request is any number of calls that prepare, bind and execute statements, followed by
 * {@link #finishRequest} or, after any exception, {@link #failRequest}.
 *
 * <p>Confined to one thread, except for the methods that say otherwise.
 */
public final class Session implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Session.class);
    private static final long MAX_UNCOUNTED_PARAMETER_BYTES = 64 << 10;

    private final SessionState state;
    private final int secretKey;
    private final Runnable onClose;
    private final PreparedStatements preparedStatements = new PreparedStatements();
    private final PastResultColumns pastColumns = new PastResultColumns();
    private final Portals portals;
    private final QueryRunner queries;
    private final TransactionControl transactionControl;
    private final AutocommitRetry retry;
    private final StatementDispatcher dispatcher;

    /** The syntax trees of the latest Query message, or the parameters of the latest Bind message. */
    private SessionMemory.Allocation messageAllocation;

    private long parameterBytes;
    private @Nullable Settings reportedSettings;

    Session(SessionDirectory.Registration registration, SessionDirectory directory, Runnable onClose) {
        this.onClose = onClose;
        state = registration.session();
        secretKey = registration.secretKey();
        portals = new Portals(state.getMemory(), state.getTransaction()::getSavepointId);
        messageAllocation = state.getMemory().openAllocation();
        queries = new QueryRunner(state, directory);
        transactionControl = new TransactionControl(state, queries, portals);
        retry = new AutocommitRetry(state, transactionControl, queries::createResolver);
        dispatcher = new StatementDispatcher(
                state,
                queries,
                new SessionStatements(state, queries, transactionControl, preparedStatements, portals),
                transactionControl,
                new WriteRecorder(state.getRequestIds(), state.getSequences(), transactionControl),
                retry);
        state.getTransaction().releaseCachedCatalog();
    }

    public int getProcessId() {
        return state.getProcessId();
    }

    public String getTeam() {
        return state.getLatestIdentity().team();
    }

    public int getSecretKey() {
        return secretKey;
    }

    public TransactionStatus getTransactionStatus() {
        return state.getTransaction().getStatus();
    }

    /** Returns what the text form of a value depends on. */
    public SessionValues getValues() {
        return state.getValues(List.of());
    }

    public PreparedStatements getPreparedStatements() {
        return preparedStatements;
    }

    public SessionMemory getMemory() {
        return state.getMemory();
    }

    public Portals getPortals() {
        return portals;
    }

    /** Returns at least one action. Each executes the next statement of {@code script}; the caller closes its result. */
    public List<Supplier<StatementResult>> parseScript(String script) {
        preparedStatements.removeStatement("");
        portals.closePortal("");
        messageAllocation.close();
        messageAllocation = state.getMemory().openAllocation();
        state.getRecorder().startStatement(script, /* isParsed= */ false);
        List<ParsedStatement> statements = ParsedStatement.parseScript(script, messageAllocation);
        if (statements.isEmpty()) {
            return List.of(() -> new StatementResult.Command(""));
        }
        return Lists.transform(statements, statement -> () -> {
            state.getRecorder().startStatement(statement.sentSql(), /* isParsed= */ true);
            state.startStatement(statement.sql());
            state.getTransaction().recordExecution(statements.size() > 1);
            PreparedStatement prepared = dispatcher.prepareStatement(statement, List.of());
            if (!prepared.parameterTypes().isEmpty()) {
                throw new SqlException(
                        SqlState.UNDEFINED_PARAMETER,
                        "there is no parameter $" + prepared.parameterTypes().size());
            }
            return dispatcher.executeStatement(prepared, List.of());
        });
    }

    /** Prepares one statement. A parameter whose type is missing or {@code UNKNOWN} gets an inferred type. */
    public void prepareStatement(String name, String sql, List<DataType> parameterTypes) {
        state.getRecorder().startStatement(sql, /* isParsed= */ false);
        if (name.isEmpty()) {
            preparedStatements.removeStatement(name);
        }
        preparedStatements.addStatement(name, state.getMemory(), allocation -> {
            ParsedStatement statement = ParsedStatement.parseSingleStatement(sql, allocation);
            state.getRecorder().startStatement(statement == null ? "" : statement.sentSql(), /* isParsed= */ true);
            state.startStatement(statement == null ? "" : statement.sql());
            PreparedStatement prepared = statement == null
                    ? PreparedStatement.EMPTY
                    : dispatcher.prepareStatement(statement, parameterTypes);
            return name.isEmpty() ? prepared : predictColumns(prepared);
        });
    }

    /** Returns the statement {@code name} for a Describe message, which fixes its result columns. */
    public PreparedStatement describeStatement(String name) {
        PreparedStatement statement = preparedStatements.getStatement(name);
        if (preparedStatements.markDescribed(name)) {
            state.startStatement(statement.sql());
            preparedStatements.replaceColumns(name, predictColumns(statement).columns());
        }
        return preparedStatements.getStatement(name);
    }

    private PreparedStatement predictColumns(PreparedStatement statement) {
        return pastColumns.applyLatestColumns(dispatcher.refreshColumns(statement));
    }

    /** Starts the clock of {@code statement} before its parameters are parsed, since {@code 'now'} is a valid timestamp. */
    public void startBinding(PreparedStatement statement) {
        parameterBytes = 0;
        state.getRecorder().startStatement(statement.sentSql(), /* isParsed= */ true);
        state.startStatement(statement.sql());
    }

    /** Waits until the memory is free that a parameter of {@code byteCount} bytes takes while its statement runs. */
    public void reserveParameter(DataType type, int byteCount) {
        // Each element becomes an object, and possibly a constant of the plan.
        parameterBytes += (long) byteCount * (type.kind() == TypeKind.ARRAY ? 16 : 3);
        if (parameterBytes > MAX_UNCOUNTED_PARAMETER_BYTES) {
            messageAllocation.awaitResize(parameterBytes);
        }
    }

    public void bindPortal(
            String name, String statementName, List<@Nullable Object> parameters, ValueFormats resultFormats) {
        PreparedStatement statement = preparedStatements.getStatement(statementName);
        dispatcher.checkTransactionStatus(statement);
        Portal portal = new Portal(statement, parameters, dispatcher.describeExecution(statement), resultFormats);
        portals.addPortal(name, portal, false);
        if (statement.readsStoredRelations()) {
            // A query reads the version of its Bind message, whatever precedes its Execute message.
            if (preparedStatements.markDescribed(statementName)) {
                List<ResultColumn> columns = portal.startUndescribedQuery(dispatcher);
                preparedStatements.replaceColumns(statementName, columns);
                pastColumns.recordColumns(statement, columns);
            } else if (statement.hasTimeParameter()) {
                pastColumns.recordColumns(
                        statement,
                        portal.startPastQuery(
                                dispatcher,
                                columns -> preparedStatements.replaceColumnsIfCurrent(
                                        statementName, statement.sql(), columns)));
            } else {
                portal.resumeExecution(dispatcher);
            }
        }
    }

    /** Starts or continues a portal, which owns the result. */
    public StatementResult executePortal(Portal portal) {
        if (portal.isStarted()) {
            state.getRecorder().resumeStatement(portal.getStatement().sentSql());
        } else {
            state.getRecorder().startStatement(portal.getStatement().sentSql(), /* isParsed= */ true);
        }
        state.startStatement(portal.getStatement().sql());
        dispatcher.checkTransactionStatus(portal.getStatement());
        state.getTransaction().recordExecution(/* isPartOfScript= */ false);
        return portal.resumeExecution(dispatcher);
    }

    /** Returns an empty batch, which the caller closes. */
    public StatementBatch openBatch() {
        return new StatementBatch(state, dispatcher);
    }

    /** Runs the portals of {@code batch}, which then has the results of those that succeeded. */
    public void executeBatch(StatementBatch batch) {
        state.startStatement(batch.getPortals().getFirst().getStatement().sql());
        state.getTransaction().recordExecution(/* isPartOfScript= */ false);
        dispatcher.executeBatch(batch);
    }

    /** Runs the statements that precede the current one in a pipeline, although that has already failed. */
    public void runEarlierStatements(Runnable execution) {
        state.getRecorder().runEarlierStatements(execution);
    }

    /** Declares that the client has the result of the latest statement, which therefore must not run again. */
    public void preventRetry() {
        retry.forgetWrite();
        queries.markInsertsAnswered();
    }

    /** Returns whether the end of the request would commit a request id. */
    public boolean hasImplicitRequestId() {
        return getTransactionStatus() == TransactionStatus.IDLE
                && !state.getRequestIds().getLatestId().isEmpty();
    }

    /** Returns whether a conflict of the commit would make the latest statement run again. */
    public boolean canRetry() {
        return retry.canRunAgain();
    }

    /** Stops {@code statement_timeout} while the client decides how its request continues. */
    public void suspendRequest() {
        state.stopTimeout();
    }

    /**
     * Commits the request's work, unless a transaction block is open. If a conflict made its statement run again,
     * returns the result that replaces the first, which the caller closes.
     */
    public @Nullable StatementResult finishRequest() {
        StatementResult newResult = null;
        messageAllocation.close();
        if (getTransactionStatus() == TransactionStatus.IDLE) {
            preparedStatements.discardUnnamedAnalysis();
            state.startTimeout();
            newResult = retry.commitTransaction();
        }
        state.getRecorder().finishStatement();
        state.getTransaction().releaseCachedCatalog();
        state.endRequest();
        return newResult;
    }

    /** Rolls back the request's work or fails the transaction block, and returns the error for the client. */
    public SqlError failRequest(Throwable failure) {
        messageAllocation.close();
        SqlError error = SqlError.fromThrowable(failure);
        if (error.state() == SqlState.INTERNAL_ERROR) {
            LOG.error("Statement failed: backend_pid={}", getProcessId(), failure);
        }
        transactionControl.fail(error);
        preparedStatements.discardUnnamedAnalysis();
        state.getTransaction().releaseCachedCatalog();
        state.endRequest();
        return requireNonNullElse(state.getCancellation().findTerminationError(), error);
    }

    /** Passes on the name and value of each reported setting that has changed since the last call. */
    @SuppressWarnings("ReferenceEquality") // Settings are immutable, so the same object means no change.
    public void reportChangedSettings(BiConsumer<String, String> consumer) {
        Settings settings = state.getSettings();
        if (settings == reportedSettings) {
            return;
        }
        for (Setting setting : Setting.REPORTED) {
            if (reportedSettings == null || !reportedSettings.getValue(setting).equals(settings.getValue(setting))) {
                consumer.accept(setting.getSqlName(), settings.getValue(setting));
            }
        }
        reportedSettings = settings;
    }

    /** Returns whether the current request started at or before {@code timeNanos}. Thread-safe. */
    public boolean isActiveSince(long timeNanos) {
        return state.getCancellation().isActiveSince(timeNanos);
    }

    /** Cancels the current statement and ends the connection. Thread-safe. */
    public void terminate(SqlError cause) {
        state.terminate(cause);
    }

    public boolean isTerminated() {
        return state.getCancellation().isTerminated();
    }

    /** Cancels the session's queries, rolls back its transaction and drops its temporary tables. */
    @Override
    public void close() {
        portals.closeAll();
        state.getRecorder().finishStatement();
        transactionControl.rollback();
        state.endRequest();
        state.getMemory().close();
        onClose.run();
    }
}
