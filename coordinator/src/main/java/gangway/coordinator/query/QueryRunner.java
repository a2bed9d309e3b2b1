package gangway.coordinator.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.activity.SessionDirectory;
import gangway.coordinator.audit.AuditWriter;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.execution.ReadSet;
import gangway.coordinator.pgcatalog.Identifiers;
import gangway.coordinator.pgcatalog.PostgresCatalog;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionMemory;
import gangway.coordinator.state.SessionState;
import gangway.engine.vector.BatchSizes;
import gangway.expression.EvaluationContext;
import gangway.plan.LocalPlan;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.VirtualTableDefinition;
import gangway.planner.BoundQuery;
import gangway.planner.Planner;
import gangway.planner.PreparedQuery;
import gangway.sql.analysis.OutputColumn;
import gangway.sql.syntax.LiteralInsert;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes and runs a session's queries and writes.
 *
 * <p>Analysis uses the catalog replica without asking the managers, although the replica may lag. Two checks make that
 * safe. An error is reported only after the replica has been synchronized. And a grant brings the replica up to date,
 * so the analysis and the privileges are checked again before the statement runs.
 */
public final class QueryRunner {

    /** The SQLSTATE classes that an old definition can cause. Even 42601 can: an INSERT may fill a new column. */
    private static final ImmutableSet<String> CATALOG_DEPENDENT_CLASSES =
            ImmutableSet.of("0A", "22", "3F", "40", "42", "72");

    /** A write with more returned rows sends them before its commit, and so is not repeated if that fails. */
    private static final long MAX_WITHHELD_ROW_COUNT = 10_000;

    private final SessionState session;
    private final SessionDirectory directory;
    private final TicketClient tickets;
    private final InsertBuffer insertBuffer;
    private final BatchRunner batches;

    public QueryRunner(SessionState session, SessionDirectory directory) {
        this.session = session;
        this.directory = directory;
        tickets = new TicketClient(session, this::bindAgain);
        insertBuffer = new InsertBuffer(tickets, session);
        batches = new BatchRunner(session, this, insertBuffer);
    }

    public BatchRunner getBatches() {
        return batches;
    }

    TicketClient getTickets() {
        return tickets;
    }

    public EvaluationContext createContext(CatalogView view) {
        return createContext(view, null);
    }

    /** Returns the context of a statement that evaluates the defaults of {@code writtenTable}. */
    EvaluationContext createContext(CatalogView view, @Nullable TableDefinition writtenTable) {
        return createContext(view, writtenTable, /* isSingleRow= */ false);
    }

    private EvaluationContext createContext(
            CatalogView view, @Nullable TableDefinition writtenTable, boolean isSingleRow) {
        EvaluationContext context = new StatementContext(
                session, directory, view, new SequenceFunctions(session, view, writtenTable, isSingleRow));
        return view.isOwnerView() ? new OwnerContext(session, context, view) : context;
    }

    /** Returns the resolver of a statement that is not bound yet. */
    public PastResolver createResolver(CatalogView view) {
        return new PastResolver(session, view, createContext(view), null);
    }

    /** A view takes its columns and dependencies from the present tables, whatever {@code gangway.snapshot} is. */
    public AnalyzedQuery analyzeViewQuery(String sql) {
        return retryWithFreshCatalog(view -> analyzeQuery(
                sql,
                List.of(),
                null,
                new PastResolver(session, view, createContext(view), null, /* usesSnapshotSetting= */ false)));
    }

    public AnalyzedQuery analyzeQuery(String sql, List<DataType> parameterTypes) {
        return analyzeQuery(sql, parameterTypes, null);
    }

    /** Throws 40001, as does any later analysis of the statement, if the columns of {@code tableSource} have changed. */
    public AnalyzedQuery analyzeQuery(
            String sql, List<DataType> parameterTypes, AnalyzedQuery.@Nullable TableSource tableSource) {
        return retryWithFreshCatalog(view -> analyzeQuery(sql, parameterTypes, tableSource, createResolver(view)));
    }

    private AnalyzedQuery analyzeQuery(
            String sql,
            List<DataType> parameterTypes,
            AnalyzedQuery.@Nullable TableSource tableSource,
            PastResolver resolver) {
        List<String> searchPath = resolver.view().getSearchPath();
        Planner planner = session.getServices().planner();
        EvaluationContext context = resolver.context();
        if (tableSource != null
                && !OutputColumn.haveSameNamesAndTypes(
                        tableSource.columns(),
                        planner.prepareQuery(tableSource.sql(), parameterTypes, resolver, searchPath, context)
                                .getColumns())) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the result columns of the query of CREATE TABLE AS have changed since the statement started");
        }
        LiteralInsert insert = LiteralInsert.scanStatement(sql);
        if (insert != null) {
            PreparedQuery firstRow =
                    planner.prepareQuery(insert.firstRowSql(), parameterTypes, resolver, searchPath, context);
            LiteralRows rows = LiteralRows.convertValues(
                    insert, requireNonNull(firstRow.findWriteTarget()).table(), context);
            if (rows != null) {
                return new AnalyzedQuery(sql, firstRow, searchPath, rows, tableSource, AnalyzedQuery.Purpose.STATEMENT);
            }
        }
        return new AnalyzedQuery(
                sql,
                planner.prepareQuery(sql, parameterTypes, resolver, searchPath, context),
                searchPath,
                null,
                tableSource,
                AnalyzedQuery.Purpose.STATEMENT);
    }

    /**
     * Returns {@code query}, or its new analysis if a commit that preceded this call has changed what it uses. A grant comes
     * too late for the types that a client is told, or with which its parameters are parsed.
     */
    public AnalyzedQuery refreshQuery(AnalyzedQuery query, List<DataType> parameterTypes) {
        PreparedQuery.WriteTarget target = query.prepared().findWriteTarget();
        // The first of the buffered INSERTs has synchronized the replica, and the transaction guards its table since.
        if ((target == null || insertBuffer.hasRows(target.table()))
                && Iterables.all(query.prepared().getReadRelations(), VirtualTableDefinition.class::isInstance)) {
            return query;
        }
        session.synchronizeCatalog();
        return query.isCurrent(createResolver(session.getCatalogView()))
                ? query
                : analyzeQuery(query.sql(), parameterTypes);
    }

    /** Authorizes and binds {@code query}, after analyzing it again if the catalog has changed under it. */
    public QueryInvocation bindQuery(AnalyzedQuery query, List<@Nullable Object> parameters) {
        List<Relation> readRelations = query.prepared().getReadRelations();
        if (!readRelations.isEmpty()) {
            insertBuffer.flushRows();
        }
        if (query.prepared().callsCatalogFunction()
                || readRelations.stream().anyMatch(PostgresCatalog::describesCatalog)) {
            session.synchronizeCatalog();
        }
        QueryInvocation invocation = retryWithFreshCatalog(view -> bindQuery(query, parameters, view));
        // A local plan can come from a view, and has no grant that would reveal a newer definition.
        if (!Iterables.all(invocation.query().prepared().getReadRelations(), VirtualTableDefinition.class::isInstance)
                && invocation.bound().findLocalPlan() != null) {
            session.synchronizeCatalog();
            return bindAgain(invocation, session.getCatalogView());
        }
        return invocation;
    }

    /** May be called from any thread while the session waits for the statement. */
    private QueryInvocation bindAgain(QueryInvocation invocation, CatalogView view) {
        return bindQuery(invocation.query(), invocation.parameters(), view);
    }

    private QueryInvocation bindQuery(AnalyzedQuery query, List<@Nullable Object> parameters, CatalogView sessionView) {
        CatalogView view = query.selectView(session, sessionView);
        PreparedQuery.WriteTarget target = query.prepared().findWriteTarget();
        EvaluationContext context = createContext(
                view,
                target == null ? null : target.table(),
                query.literalRows() == null && query.prepared().evaluatesOneRow());
        PastResolver resolver = new PastResolver(session, view, context, parameters);
        AnalyzedQuery currentQuery = query.isCurrent(resolver)
                ? query
                : analyzeQuery(query.sql(), query.prepared().getParameterTypes(), query.tableSource(), resolver)
                        .withPurpose(query.purpose());
        session.getRecorder().noteQuery(view, currentQuery.prepared());
        currentQuery.checkPrivileges(view);
        BoundQuery bound = currentQuery
                .prepared()
                .bindParameters(
                        parameters,
                        context,
                        QueryInvocation.createLayout(session, view, currentQuery),
                        table -> session.getServices()
                                .virtualTables()
                                .readRows(table, view.createScanRequest(), context));
        return new QueryInvocation(currentQuery, parameters, view, context, bound, session);
    }

    /** Runs {@code action} once more, with a synchronized catalog, if it fails on a name, a type or a privilege. */
    private <T> T retryWithFreshCatalog(Function<CatalogView, T> action) {
        try {
            return action.apply(session.getCatalogView());
        } catch (SqlException exception) {
            SqlState state = exception.getState();
            if (!CATALOG_DEPENDENT_CLASSES.contains(state.getCode().substring(0, 2))) {
                throw exception;
            }
            if (AuditWriter.concernsMissingTable(exception.getError())) {
                AuditWriter.createMissingTables(session.getServices(), directory);
            }
            session.synchronizeCatalog();
            return action.apply(session.getCatalogView());
        }
    }

    public StatementResult runStatement(AnalyzedQuery query, List<@Nullable Object> parameters) {
        PreparedQuery.WriteTarget target = query.prepared().findWriteTarget();
        if (target == null) {
            return runQuery(query, parameters);
        }
        checkReturning(query);
        List<StatementResult> results =
                !session.getTransaction().isSingleStatement() && ChangeTemplate.isPredictable(query)
                        ? batches.tryRunBatch(List.of(new RowStatement(query, parameters)))
                        : null;
        if (results != null) {
            session.getRecorder().noteQuery(session.getCatalogView(), query.prepared());
            return results.getFirst();
        }
        return executeWrite(query, parameters).toResult();
    }

    void checkReturning(AnalyzedQuery query) {
        if (query.returnsRows() && !session.getRequestIds().getLatestId().isEmpty()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "RETURNING with gangway.request_id is not supported, because a repeat could not return the rows",
                    "Read the rows with a separate query.");
        }
    }

    /** Starts a query, and returns when its first rows can be read. */
    public StatementResult.Rows runQuery(AnalyzedQuery query, List<@Nullable Object> parameters) {
        QueryInvocation invocation = bindQuery(query, parameters);
        LocalPlan localPlan = invocation.bound().findLocalPlan();
        if (localPlan != null) {
            session.getTransaction().recordUse(invocation.listUsedTables());
            Batch batch = invocation.runLocalPlan(localPlan);
            return new StatementResult.Rows(
                    "SELECT",
                    invocation.query().getColumns(),
                    new BatchRowStream(
                            batch,
                            session.getMemory().openAllocation().resize(BatchSizes.estimateValueBytes(batch))::close));
        }
        StatementResult.Rows setvalResult = new SetvalQuery(session, this).tryRunQuery(invocation);
        if (setvalResult != null) {
            return setvalResult;
        }
        TicketClient.SubmittedQuery submitted = tickets.submitQuery(invocation);
        RowStream rows = tickets.awaitRows(submitted.handle());
        if (submitted.request().requestId() != null) {
            session.getRequestIds()
                    .recordRetainedRead(
                            submitted.request(),
                            Blocking.awaitFuture(submitted.handle().getTicketId()),
                            submitted.handle().isJoined());
        }
        recordUnplannedTables(submitted);
        return new StatementResult.Rows(
                "SELECT", submitted.getInvocation().query().getColumns(), rows);
    }

    /** Runs a query that another statement needs, and returns its boxed rows. Throws 42P02 if it has a parameter. */
    public List<List<@Nullable Object>> queryRows(String sql) {
        AnalyzedQuery query = analyzeQuery(sql, List.of());
        if (!query.prepared().getParameterTypes().isEmpty()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "this statement cannot have parameters");
        }
        return queryRows(query);
    }

    /** Analyzes a statement that {@code ALTER TABLE} or {@code ANALYZE} runs on a table for its owner. */
    public AnalyzedQuery analyzeMaintenance(String sql) {
        return analyzeQuery(sql, List.of()).withPurpose(AnalyzedQuery.Purpose.MAINTENANCE);
    }

    /** Analyzes the insertion of the new rows of the materialized view {@code table}, as its owner. */
    public AnalyzedQuery analyzeRefresh(TableDefinition table) {
        String sql = "REFRESH MATERIALIZED VIEW " + Identifiers.quoteName(table.name());
        return analyzeQuery(
                        sql,
                        List.of(),
                        null,
                        createResolver(session.createRefreshView(session.getCatalogView(), table)))
                .withPurpose(AnalyzedQuery.Purpose.REFRESH);
    }

    public List<List<@Nullable Object>> queryRows(AnalyzedQuery query) {
        session.requireConnection();
        try (StatementResult.Rows result = runQuery(query, List.of())) {
            return result.stream().collectRows(Lists.transform(result.columns(), ResultColumn::type));
        }
    }

    /** Runs a write as part of the transaction, and returns the number of affected rows. */
    public long runWrite(AnalyzedQuery query, List<@Nullable Object> parameters) {
        WriteOutcome outcome = executeWrite(query, parameters);
        outcome.toResult().close();
        return outcome.rowCount();
    }

    private WriteOutcome executeWrite(AnalyzedQuery query, List<@Nullable Object> parameters) {
        session.requireConnection();
        if (!insertBuffer.hasRows(
                requireNonNull(query.prepared().findWriteTarget()).table())) {
            // Buffered rows are not computed again at their grant. The later INSERTs of a batch avoid the round trip.
            session.synchronizeCatalog();
        }
        QueryInvocation invocation = bindQuery(query, parameters);
        PreparedQuery.WriteTarget target =
                requireNonNull(invocation.query().prepared().findWriteTarget());
        session.getTransaction().requireWritable(target.operation().name());
        LocalPlan localPlan = invocation.bound().findLocalPlan();
        if (localPlan != null) {
            session.getTransaction().recordUse(invocation.listUsedTables());
        }
        Batch rows = localPlan == null ? null : invocation.tryComputeInsertedRows(localPlan);
        if (rows == null) {
            insertBuffer.flushRows();
            // The writers would return the rows by shard.
            return target.rowLogic().isOrdered()
                    ? new ChangeRunner(session, tickets).queryAndInsertRows(invocation)
                    : runDistributedWrite(invocation);
        }
        // The statement must wait for the check of its keys. The flush of a buffer would need the INSERT privilege,
        // which a refresh does not.
        if (target.table().hasEnforcedKey()
                || query.returnsRows()
                || query.purpose() == AnalyzedQuery.Purpose.REFRESH) {
            insertBuffer.flushRows();
            try (SessionMemory.Allocation _ = invocation.reserveInsertMemory(rows)) {
                return new ChangeRunner(session, tickets).runInsert(invocation, rows);
            }
        }
        if (rows.rowCount() > 0) {
            try (SessionMemory.Allocation _ = invocation.reserveInsertMemory(rows)) {
                insertBuffer.appendRows(query.sql(), target.table(), rows, invocation.context());
            }
        }
        return new WriteOutcome(query, rows.rowCount(), null);
    }

    private WriteOutcome runDistributedWrite(QueryInvocation invocation) {
        TicketClient.SubmittedQuery submitted = tickets.submitQuery(invocation);
        RowStream rows = null;
        try {
            long rowCount =
                    tickets.awaitWrite(submitted.handle(), invocation.query().listWritePrivileges());
            recordUnplannedTables(submitted);
            rows = invocation.query().returnsRows() ? tickets.awaitRows(submitted.handle()) : null;
            AnalyzedQuery query = submitted.getInvocation().query();
            return new WriteOutcome(
                    query,
                    rowCount,
                    rows == null || rowCount > MAX_WITHHELD_ROW_COUNT
                            ? rows
                            : BatchRowStream.copyRows(rows, query.getColumns(), session.getMemory()));
        } finally {
            if (rows == null) {
                submitted.handle().close();
            }
        }
    }

    /** A table counts as used even if the optimizer has removed it from the plan. */
    void recordUnplannedTables(TicketClient.SubmittedQuery submitted) {
        session.getTransaction()
                .recordRead(new ReadSet(
                        submitted.handle().getReadSet().catalogVersion(),
                        submitted.getInvocation().listUsedTables()));
    }

    /** Stores the buffered rows of {@code INSERT} statements. Required before a commit, a savepoint or a utility statement. */
    public void flushInserts() {
        insertBuffer.flushRows();
    }

    /** Stores complete rows of {@code table} under one ticket, as part of the transaction. */
    public void insertRows(String sql, TableDefinition table, Batch rows) {
        var _ = tickets.insertRows(sql, table, rows);
    }

    public SessionDirectory getDirectory() {
        return directory;
    }

    /** Declares that the client has the results of the buffered statements. */
    public void markInsertsAnswered() {
        insertBuffer.markAnswered();
    }

    public void discardInserts() {
        insertBuffer.discardRows();
    }
}
