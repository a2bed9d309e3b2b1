package gangway.coordinator.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Values;
import gangway.control.catalog.Privilege;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.StatementDigest;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.execution.ExportPlanner;
import gangway.coordinator.execution.InputBuffer;
import gangway.coordinator.execution.QueryHandle;
import gangway.coordinator.execution.QuerySpecification;
import gangway.coordinator.execution.TableSnapshot;
import gangway.coordinator.execution.TransactionView;
import gangway.coordinator.execution.WriteResult;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.Identity;
import gangway.coordinator.state.Cancellation;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.RequestIds;
import gangway.coordinator.state.SessionMemory;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Setting;
import gangway.coordinator.state.Settings;
import gangway.engine.vector.BatchSizes;
import gangway.expression.SessionValues;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.external.ExportTarget;
import gangway.planner.Planner;
import gangway.planner.PreparedQuery;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Submits a session's work under tickets, and waits for it in a way that the client can observe and cancel. */
final class TicketClient {
    /** Without a request id, a ticket stores a statement only within these limits, because it is a log entry. */
    private static final int MAX_SQL_LENGTH = 8192;

    private static final int MAX_PARAMETER_LENGTH = 256;
    private static final int MAX_REQUEST_BYTES = 4 << 20;

    /** A query or write with a ticket. If its relations change while it is queued, it is bound again under that ticket. */
    record SubmittedQuery(QueryRequest request, QueryHandle handle, AtomicReference<QueryInvocation> latestInvocation) {
        QueryInvocation getInvocation() {
            return requireNonNull(latestInvocation.get());
        }
    }

    /** The columns of a query may change until its grant, so {@code describeTarget} takes them. */
    record Export(Function<List<ResultColumn>, ExportTarget> describeTarget, Consumer<AccessControl> authorization) {
        ExportTarget getTarget(QueryInvocation invocation) {
            return describeTarget.apply(invocation.query().getColumns());
        }
    }

    private final SessionState session;
    private final BiFunction<QueryInvocation, CatalogView, QueryInvocation> rebinder;

    TicketClient(SessionState session, BiFunction<QueryInvocation, CatalogView, QueryInvocation> rebinder) {
        this.rebinder = rebinder;
        this.session = session;
    }

    static QuerySpecification.Work createInsertWork(TableDefinition table, Batch rows, Settings settings) {
        return new QuerySpecification.DistributedWork(
                target -> Planner.planInsert(table, List.of(rows), target),
                settings.getMaxThreadsPerWorker(),
                InputBuffer.fromBatches(table.getColumnTypes(), List.of(rows)));
    }

    SubmittedQuery submitQuery(QueryInvocation invocation) {
        return submitQuery(invocation, session.getSettings().getExecutionValues());
    }

    /** Submits a query that runs even if its result is cached, so that it has measurements. */
    SubmittedQuery submitMeasuredQuery(QueryInvocation invocation) {
        return submitQuery(
                invocation,
                ImmutableMap.<String, String>builder()
                        .putAll(session.getSettings().getExecutionValues())
                        .put(QuerySpecification.RESULT_CACHE_SETTING, "off")
                        .buildKeepingLast());
    }

    private SubmittedQuery submitQuery(QueryInvocation invocation, Map<String, String> settingValues) {
        PreparedQuery prepared = invocation.query().prepared();
        QueryRequest request = session.getRecorder()
                .describeTicket(
                        createRequest(
                                // The ticket of a refresh belongs to the user who sent it.
                                invocation.view().isOwnerView() ? session.getCatalogView() : invocation.view(),
                                invocation.query().sql(),
                                prepared.getParameterTypes(),
                                invocation.parameters(),
                                prepared.findWriteTarget() == null ? prepared : null,
                                prepared.findWriteTarget() != null,
                                settingValues),
                        null);
        if (request.estimateBytes() > MAX_REQUEST_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a read with a request id has %s bytes of text and parameters, but the limit is %s bytes"
                            .formatted(request.estimateBytes(), MAX_REQUEST_BYTES),
                    "Send it without gangway.request_id.");
        }
        AtomicReference<QueryInvocation> latestInvocation = new AtomicReference<>();
        return new SubmittedQuery(
                request,
                submitSpecification(specifyQuery(
                        request,
                        invocation,
                        session.getTransaction().captureView(),
                        session.getSettings(),
                        latestInvocation,
                        null)),
                latestInvocation);
    }

    /** Submits a query whose rows go to object storage. No other coordinator can adopt it, and its result describes the uploads. */
    SubmittedQuery submitExport(String sql, QueryInvocation invocation, Export export) {
        Settings settings = session.getSettings();
        QueryRequest request = session.getRecorder()
                .describeTicket(
                        createRequest(
                                invocation.view(),
                                sql,
                                List.of(),
                                List.of(),
                                null,
                                /* isWrite= */ false,
                                settings.getExecutionValues()),
                        null);
        AtomicReference<QueryInvocation> latestInvocation = new AtomicReference<>();
        return new SubmittedQuery(
                request,
                submitSpecification(specifyQuery(
                        request,
                        invocation,
                        session.getTransaction().captureView(),
                        settings,
                        latestInvocation,
                        export)),
                latestInvocation);
    }

    private QuerySpecification specifyQuery(
            QueryRequest request,
            QueryInvocation invocation,
            TransactionView transaction,
            Settings settings,
            AtomicReference<QueryInvocation> latestInvocation,
            @Nullable Export export) {
        latestInvocation.set(invocation);
        invocation.bound().recordKeyUses(session.getServices().planner().getKeyUsage());
        return new QuerySpecification(
                request,
                invocation.context().getSession(),
                invocation.query().prepared().getColumns(),
                invocation.describeReadRelations(),
                transaction,
                settings.getStatementTimeoutMillis(),
                export == null
                        ? invocation.createDistributedWork(settings)
                        : new QuerySpecification.DistributedWork(
                                new ExportPlanner(invocation.bound(), export.getTarget(invocation)),
                                settings.getMaxThreadsPerWorker(),
                                null),
                catalog -> {
                    CatalogView view =
                            invocation.query().selectView(session, session.createCatalogView(catalog, settings));
                    if (!invocation.isCurrent(view)) {
                        return false;
                    }
                    invocation.query().checkPrivileges(view);
                    if (export != null) {
                        export.authorization().accept(view.getAccess());
                    }

                    return true;
                },
                catalog -> specifyQuery(
                        request,
                        rebinder.apply(invocation, session.createCatalogView(catalog, settings)),
                        transaction,
                        settings,
                        latestInvocation,
                        export));
    }

    /** Submits a write of rows that come from the coordinator. */
    QueryHandle submitInput(String sql, TableDefinition table, QuerySpecification.Work work) {
        return submitInput(sql, table, work, _ -> {});
    }

    /** Submits a write of rows that come from outside the cluster. The grant also checks {@code authorization}. */
    QueryHandle submitInput(
            String sql, TableDefinition table, QuerySpecification.Work work, Consumer<AccessControl> authorization) {
        session.getCatalogView().requireOutsideSnapshot(table);
        return submitWork(sql, work, table, view -> {
            authorization.accept(view.getAccess());
            view.getAccess().requirePrivilege(table, Privilege.INSERT);
        });
    }

    /** Submits work that reads and writes no table, and that no other coordinator could adopt. */
    QueryHandle submitTask(String sql, QuerySpecification.Work work, Consumer<AccessControl> authorization) {
        return submitWork(sql, work, null, view -> authorization.accept(view.getAccess()));
    }

    /** Submits work that writes {@code table}, unless that is null. {@code authorization} runs at the grant. */
    QueryHandle submitWork(
            String sql,
            QuerySpecification.Work work,
            @Nullable TableDefinition table,
            Consumer<CatalogView> authorization) {
        return submitWork(sql, work, table, null, authorization);
    }

    /** Like the other overload, for work that reads {@code tableSnapshot}, unless that is null. */
    QueryHandle submitWork(
            String sql,
            QuerySpecification.Work work,
            @Nullable TableDefinition table,
            @Nullable TableSnapshot tableSnapshot,
            Consumer<CatalogView> authorization) {
        CatalogView view = session.getCatalogView();
        Settings settings = session.getSettings();
        return submitSpecification(new QuerySpecification(
                session.getRecorder()
                        .describeTicket(
                                createRequest(
                                        view,
                                        sql,
                                        List.of(),
                                        List.of(),
                                        null,
                                        table != null,
                                        settings.getExecutionValues()),
                                table),
                session.getValues(view.getExplicitSearchPath()),
                List.of(),
                List.of(),
                session.getTransaction().captureView().withTableSnapshot(tableSnapshot),
                settings.getStatementTimeoutMillis(),
                work,
                catalog -> {
                    authorization.accept(session.createCatalogView(catalog, settings));
                    return true;
                },
                null));
    }

    /** Stores {@code rows} under one ticket and adds them to the transaction. */
    long insertRows(String sql, TableDefinition table, Batch rows) {
        try (QueryHandle handle = submitInput(sql, table, createInsertWork(table, rows, session.getSettings()))) {
            return awaitWrite(handle, List.of(Privilege.INSERT));
        }
    }

    /** Waits until the write is stored, adds it to the transaction and returns its row count. */
    long awaitWrite(QueryHandle handle, List<Privilege> privileges) {
        WriteResult result = handle.awaitWrite(this::sendQueueNotice);
        session.getTransaction().recordRead(handle.getReadSet());
        session.getTransaction().addWrite(Blocking.awaitFuture(handle.getTicketId()), result, privileges);
        return result.rowCount();
    }

    /** Waits until the first rows can be read. The stream owns {@code handle}, which is closed on failure. */
    RowStream awaitRows(QueryHandle handle) {
        handle.discardStatistics();
        return awaitMeasuredRows(handle);
    }

    /** Like {@link #awaitRows}, but {@code handle} keeps its statistics. */
    RowStream awaitMeasuredRows(QueryHandle handle) {
        try {
            handle.awaitResult(this::sendQueueNotice);
        } catch (RuntimeException exception) {
            handle.close();
            throw exception;
        }
        session.getTransaction().recordRead(handle.getReadSet());
        Cancellation cancellation = session.getCancellation();
        SessionMemory.Allocation allocation = session.getMemory().openAllocation();
        LongConsumer onResultEnd = session.getRecorder().trackResult();
        AtomicLong rowCount = new AtomicLong();
        return new BatchRowStream(
                () -> {
                    // A cursor is read by later requests than the one that submitted its query.
                    cancellation.setTarget(handle::cancel);
                    cancellation.throwIfCanceled();
                    Batch batch = handle.readBatch();
                    // The page, the preview with its own decoder, and the output buffer are as large as the batch.
                    allocation.resize(batch == null ? 0 : 4 * BatchSizes.estimateValueBytes(batch));
                    if (batch == null) {
                        onResultEnd.accept(rowCount.get());
                    } else {
                        rowCount.addAndGet(batch.rowCount());
                    }
                    return batch;
                },
                handle::openPreview,
                () -> {
                    cancellation.setTarget(handle::cancel);
                    handle.awaitEnd();
                },
                () -> {
                    allocation.close();
                    handle.close();
                });
    }

    /** {@code read} is null for a write, and for other work that cannot run again from its text. */
    private QueryRequest createRequest(
            CatalogView view,
            String sql,
            List<DataType> types,
            List<@Nullable Object> values,
            @Nullable PreparedQuery read,
            boolean isWrite,
            Map<String, String> settingValues) {
        // An adopter would parse the literals with the settings and the time of this execution.
        SessionValues literalSession =
                read == null || read.hasSameLiteralValues(session.getValues(view.getExplicitSearchPath()))
                        ? null
                        : read.getLiteralSession();
        Identity identity = view.getAccess().identity();
        String requestId = isWrite || read != null ? findTicketRequestId(isWrite) : null;
        // The whole statement tells a repeated read from another one that reuses the request id.
        boolean isComplete = read != null
                && (requestId != null
                        || (sql.length() <= MAX_SQL_LENGTH && Iterables.all(values, TicketClient::isSmallValue)));
        boolean needsSession = !isComplete
                || literalSession != null
                || session.getTransaction().hasChanges()
                || session.getTransaction().hasSnapshot()
                || view.getSearchPath().contains(view.getTemporarySchema());
        return new QueryRequest(
                identity.team(),
                identity.userName(),
                session.getSettings().getValue(Setting.APPLICATION_NAME),
                session.getProcessId(),
                requestId,
                isComplete ? sql : Ascii.truncate(sql, MAX_SQL_LENGTH, "..."),
                isComplete ? types : List.of(),
                isComplete ? values : List.of(),
                settingValues,
                isWrite,
                /* isDetached= */ false,
                /* deletedTableId= */ 0,
                needsSession,
                identity.userId(),
                identity.isAdministrator(),
                session.getLatestStatement().transactionTimeMicros(),
                session.getLatestStatement().timeMicros(),
                requestId == null || isWrite ? 0 : hashContext(view, types, literalSession),
                /* writtenTableId= */ 0,
                /* details= */ null);
    }

    /** The resolved search path includes the session's temporary schema, if it has one. */
    private long hashContext(CatalogView view, List<DataType> parameterTypes, @Nullable SessionValues literalSession) {
        return StatementDigest.hashStatement(
                "",
                session.getSettings().listResultSettings(),
                literalSession == null ? "" : literalSession.timeZone() + literalSession.textStyle(),
                List.of(view.getSearchPath(), Lists.transform(parameterTypes, DataType::getOid)));
    }

    /** A read whose ticket has a request id may get an earlier result, so it has one only if it is the first use of the id, outside a block. */
    private @Nullable String findTicketRequestId(boolean isWrite) {
        RequestIds requestIds = session.getRequestIds();
        boolean isFirstUse = requestIds.attachPendingId();
        return isWrite || (isFirstUse && requestIds.allowsRetainedRead())
                ? Strings.emptyToNull(requestIds.getLatestId())
                : null;
    }

    private static boolean isSmallValue(@Nullable Object value) {
        return !(value instanceof List) && Values.estimateVariableBytes(value) <= MAX_PARAMETER_LENGTH;
    }

    private QueryHandle submitSpecification(QuerySpecification specification) {
        session.getCancellation().throwIfCanceled();
        session.reportMissingLeader();
        QueryHandle handle = session.getServices().queries().submitQuery(specification);
        session.getRecorder().trackSubmission(specification.request(), handle.getTicketId());
        session.getCancellation().setTarget(handle::cancel);
        return handle;
    }

    private void sendQueueNotice(QueryHandle.QueueNotice notice) {
        session.sendNotice(notice.formatMessage());
    }
}
