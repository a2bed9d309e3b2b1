package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.BatchEncoder;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.PastTables;
import gangway.control.catalog.Table;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.RequestKey;
import gangway.control.ticket.RequestRecord;
import gangway.coordinator.result.ResultSource;
import gangway.coordinator.result.ResultSpool;
import gangway.coordinator.security.Identity;
import gangway.expression.SessionValues;
import gangway.node.spool.SpoolSpace;
import gangway.plan.DistributedPlan;
import gangway.plan.catalog.PastTable;
import gangway.plan.external.ExternalUnit;
import gangway.plan.node.WriteRules;
import gangway.planner.ExecutionTarget;
import gangway.rpc.query.HistoryScan;
import gangway.sql.analysis.OutputColumn;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A statement to run under a ticket.
 *
 * @param columns the result columns; none for a write
 * @param readRelations the relations that the statement names, which decide who may read a retained result
 * @param transaction what the statement sees at its grant. A detached write commits the changes together with its rows.
 * @param timeoutMillis the {@code statement_timeout}, or 0 for none
 * @param reanalysis specifies a connection's statement anew, after its relations have changed in the given catalog
 * @param expandedBytes the heap of a detached statement's expanded views and folded constants, which planning may increase;
 *     null if the statement cannot be analyzed again from {@code request}
 */
public record QuerySpecification(
        QueryRequest request,
        SessionValues session,
        List<OutputColumn> columns,
        List<ResultSource.ReadRelation> readRelations,
        TransactionView transaction,
        long timeoutMillis,
        Work work,
        Authorization authorization,
        @Nullable Function<Catalog, QuerySpecification> reanalysis,
        @Nullable LongSupplier expandedBytes) {
    static final int HEAP_BYTES_PER_SQL_CHARACTER = 40;
    private static final int HEAP_BYTES_PER_STATEMENT = 8 << 10;

    public static final String SPLIT_READS_SETTING = "gangway.split_reads";
    public static final String RESULT_CACHE_SETTING = "gangway.result_cache";

    public QuerySpecification(
            QueryRequest request,
            SessionValues session,
            List<OutputColumn> columns,
            List<ResultSource.ReadRelation> readRelations,
            TransactionView transaction,
            long timeoutMillis,
            Work work,
            Authorization authorization,
            @Nullable Function<Catalog, QuerySpecification> reanalysis) {
        this(
                request,
                session,
                columns,
                readRelations,
                transaction,
                timeoutMillis,
                work,
                authorization,
                reanalysis,
                null);
    }

    /** What runs once the ticket is granted. */
    public sealed interface Work {}

    /**
     * Work on workers.
     *
     * @param planner is called for the first plan and for each new one, and may block
     * @param maxThreadsPerWorker the session's bound, or {@code Integer.MAX_VALUE}; the team's limit applies as well
     * @param input the rows of the plan's {@code ClientInput}, if it has one
     */
    public record DistributedWork(
            Function<ExecutionTarget, DistributedPlan> planner,
            int maxThreadsPerWorker,
            @Nullable InputBuffer input) implements Work {}

    /** Work on the coordinator, which has a ticket with an empty vector only because it is detached. It may block. */
    public record LocalWork(Supplier<List<Batch>> body) implements Work {
        /** Runs the work, and returns its rows in a spool of {@code spoolFactory}. */
        ResultSpool runIntoSpool(Supplier<ResultSpool> spoolFactory) {
            List<Batch> batches = body.get();
            BatchEncoder encoder = new BatchEncoder();
            ResultSpool spool = spoolFactory.get();
            // Local results are small, so they stay in memory if they can't be spilled.
            var _ = spool.appendPages(
                    batches.stream().map(encoder::encodeBatch).toList(),
                    batches.stream().mapToLong(Batch::rowCount).sum());
            return spool;
        }
    }

    /** The work of a detached statement that has to be analyzed before it is planned or run. */
    record UnanalyzedWork() implements Work {}

    /** Specifies a write that the cluster makes for no user. */
    public static QuerySpecification createInternal(
            QueryRequest request, TransactionView transaction, Work work, Authorization authorization) {
        return new QuerySpecification(
                request, SessionValues.DEFAULT, List.of(), List.of(), transaction, 0, work, authorization, null);
    }

    static QuerySpecification createUnanalyzed(QueryRequest request, long timeoutMillis) {
        return new QuerySpecification(
                request.toDetached(),
                SessionValues.DEFAULT,
                List.of(),
                List.of(),
                TransactionView.EMPTY,
                timeoutMillis,
                new UnanalyzedWork(),
                _ -> false,
                null);
    }

    /** Keeps the statement's times, so that {@code now()} does not depend on whether it is analyzed again. */
    QuerySpecification discardAnalysis() {
        return createUnanalyzed(
                request.withTimes(session.transactionTimeMicros(), session.statementTimeMicros()), timeoutMillis);
    }

    boolean canDiscardAnalysis() {
        return expandedBytes != null;
    }

    boolean isAnalyzed() {
        return !(work instanceof UnanalyzedWork);
    }

    /** Returns the approximate heap that {@link #discardAnalysis} frees. Client rows are held as batches and as pages. */
    long estimateAnalysisBytes() {
        InputBuffer input = findInput();
        return HEAP_BYTES_PER_STATEMENT
                + HEAP_BYTES_PER_SQL_CHARACTER * request.estimateBytes()
                + requireNonNull(expandedBytes).getAsLong()
                + (input == null ? 0 : 2 * input.getBufferedBytes());
    }

    /**
     * Stands in for an adopted statement that needs its session. The ticket keeps its position for the return of its
     * coordinator, and fails if it is admitted before then.
     */
    static QuerySpecification createPlaceholder(QueryRequest request) {
        Work work = new LocalWork(() -> {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the statement was admitted while the coordinator of its session had no lease");
        });
        QueryRequest detachedRequest = QueryRequest.createSessionless(
                request.team(), request.userName(), "", null, request.sql(), /* isDetached= */ true);
        return new QuerySpecification(
                detachedRequest,
                SessionValues.DEFAULT,
                List.of(),
                List.of(),
                TransactionView.EMPTY,
                0,
                work,
                Authorization.INTERNAL,
                null);
    }

    Catalog applyTransaction(Catalog catalog) {
        return transaction.overlay().apply(transaction.selectBase(catalog), transaction.changes());
    }

    /** Like {@link #applyTransaction}, with the past tables that the statement reads, so that it can be planned. */
    Catalog createLayout(Catalog committedCatalog) {
        return PastTables.addTables(applyTransaction(committedCatalog), committedCatalog, listPastTables());
    }

    private List<PastTable> listPastTables() {
        if (work instanceof DistributedWork distributed && distributed.planner() instanceof ExportPlanner planner) {
            return planner.query().getPastTables();
        }
        return work instanceof DistributedWork distributed && distributed.planner() instanceof StatementPlanner planner
                ? planner.query().getPastTables()
                : List.of();
    }

    /** Calls {@link Authorization#checkStatement} on the transaction's view of {@code committedCatalog}. */
    boolean checkAuthorization(Catalog committedCatalog) {
        return authorization.checkStatement(applyTransaction(committedCatalog));
    }

    /** Returns whether other connections and coordinators can ask for the result. */
    boolean retainsResult() {
        return request.isDetached() || (request.requestId() != null && !request.isWrite());
    }

    /** Returns the commit of a statement that is its whole transaction, and has made {@code write}. */
    TransactionCommit createCommit(WriteResult write) {
        RequestKey key = request.findRequestKey();
        return new TransactionCommit(
                transaction.appendWrite(write),
                write.writeIds(),
                key == null ? null : RequestRecord.createDetached(request.team(), key, request.hashStatement()));
    }

    @Nullable
    CompactionJob findCompactionJob() {
        return work instanceof DistributedWork distributed
                        && distributed.planner() instanceof CompactionPlanner(CompactionJob job, HistoryScan _)
                ? job
                : null;
    }

    @Nullable
    CopyPassPlanner findCopyPassPlanner() {
        return work instanceof DistributedWork distributed && distributed.planner() instanceof CopyPassPlanner planner
                ? planner
                : null;
    }

    /** Returns the units of each task in the first stage of {@code plan}, if that has an {@code ExternalSource}. */
    Map<Integer, List<ExternalUnit>> assignExternalUnits(DistributedPlan plan) {
        return work instanceof DistributedWork distributed && distributed.planner() instanceof ExternalPlanner planner
                ? planner.assignUnits(plan)
                : Map.of();
    }

    @Nullable
    List<Integer> findMergeKeyColumnIds() {
        return work instanceof DistributedWork distributed && distributed.planner() instanceof StatementPlanner planner
                ? planner.query().findMergeKeyColumnIds()
                : null;
    }

    @Nullable
    WritePlanner findWritePlanner() {
        return work instanceof DistributedWork distributed && distributed.planner() instanceof WritePlanner planner
                ? planner
                : null;
    }

    WriteRules getWriteRules() {
        WritePlanner planner = findWritePlanner();
        return planner == null ? WriteRules.NONE : planner.getWriteRules();
    }

    /** Returns null for a read of the current rows of the planned table {@code tableId}. */
    @Nullable
    HistoryScan findHistoryScan(long tableId) {
        for (PastTable past : listPastTables()) {
            if (past.definition().id() == tableId) {
                return new HistoryScan.PastRead(past.tableId(), past.timeMicros());
            }
        }
        return work instanceof DistributedWork distributed && distributed.planner() instanceof CompactionPlanner planner
                ? planner.history()
                : null;
    }

    boolean isCompaction() {
        return findCompactionJob() != null;
    }

    /** Returns the writes of {@code shard} that the statement reads. */
    long[] selectWriteIds(Table table, int shard) {
        CompactionJob job = findCompactionJob();
        return job != null ? job.listLiveInputs(table, shard) : table.writes().getWriteIds(shard);
    }

    @Nullable
    InputBuffer findInput() {
        return work instanceof DistributedWork distributed ? distributed.input() : null;
    }

    /** Returns whether the rows that the client has sent, if any, can be read again. */
    boolean isInputReplayable() {
        InputBuffer input = findInput();
        return input == null || input.isReplayable();
    }

    /** Frees the rows that the client has sent, if any; see {@link InputBuffer#discardInput}. */
    void discardInput(@Nullable SqlError error) {
        InputBuffer input = findInput();
        if (input != null) {
            input.discardInput(error);
        }
    }

    ResultSpool createSpool(SpoolSpace space, boolean hasPriority) {
        return retainsResult()
                ? ResultSpool.createRetainable(
                        space, new ResultSource(Identity.fromRequest(request), readRelations), hasPriority)
                : ResultSpool.createExclusive(space, request.team(), hasPriority);
    }

    boolean allowsResultCache() {
        return !"off".equals(request.settings().get(RESULT_CACHE_SETTING));
    }

    boolean startsWithSplits() {
        return "on".equals(request.settings().get(SPLIT_READS_SETTING));
    }
}
