package gangway.coordinator.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.WriteHistory;
import gangway.coordinator.execution.TableSnapshot;
import gangway.coordinator.state.SessionMemory;
import gangway.coordinator.state.SessionState;
import gangway.expression.EvaluationContext;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.RowChecker;
import gangway.sql.analysis.CheckConstraints;
import gangway.sql.analysis.RowLogic;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a transaction's consecutive {@code INSERT ... VALUES} statements. Drivers send a batch as one statement
 * per row; buffering them makes the batch one ticket and one file per shard. It also takes the upserts of one table whose
 * outcome is {@linkplain ChangeTemplate#isPredictable predictable}. Those are stored as of a {@link TableSnapshot}, unless they are
 * the only statement of their transaction and are answered only after its commit.
 */
final class InsertBuffer {
    private static final long MAX_BUFFERED_BYTES = 64L << 20;

    private record TableRows(String sql, TableDefinition table, BatchBuilder rows) {}

    /** The writers hold all of these rows as objects. */
    private static final long MAX_UPSERT_BYTES = 4L << 20;

    private static final int MAX_UPSERT_SHAPE_COUNT = 64;

    /** The JDBC driver divides one call into batches of about 256 statements. */
    private static final int MIN_DIVIDED_BATCH_SIZE = 200;

    /** The limit of consecutive flushes for commits whose keys are unknown. Without it, each of those commits would cost a ticket. */
    private static final int MAX_SPECULATIVE_FLUSH_COUNT = 3;

    private static final int MIN_BARRIER_SAMPLE_COUNT = 8;

    /** {@code queries} has each analysis once. Each row of {@code input} is one statement. */
    private record Upserts(ChangeInput input, List<AnalyzedQuery> queries, EvaluationContext context) {}

    private final SessionState session;
    private @Nullable Upserts upserts;
    private long upsertBytes;
    private @Nullable TableSnapshot snapshot;
    private int lastUpsertBatchSize;
    private int speculativeFlushCount;
    private long lastUpsertNanos;
    private long minBarrierNanos = Long.MAX_VALUE;
    private long barrierCount;
    private boolean isAnswered;
    private final TicketClient tickets;
    private final Map<Long, TableRows> rowsByTableId = new LinkedHashMap<>();

    /** A checker refers to the catalog version of its first statement, and has vectors that only that statement counts. */
    private final Map<Long, SoftReference<RowChecker>> checkersByTableId = new HashMap<>();

    private final SessionMemory memory;
    private SessionMemory.@Nullable Allocation allocation;
    private long bufferedBytes;

    InsertBuffer(TicketClient tickets, SessionState session) {
        this.session = session;
        memory = session.getMemory();
        this.tickets = tickets;
    }

    /** Copies complete rows of {@code table}. Constraints are checked now, so that the offending statement fails. */
    void appendRows(String sql, TableDefinition table, Batch batch, EvaluationContext context) {
        TableRows bufferedRows = rowsByTableId.get(table.id());
        if (bufferedRows != null && bufferedRows.table().schemaVersion() != table.schemaVersion()) {
            flushRows();
        }
        TableRows tableRows = rowsByTableId.computeIfAbsent(
                table.id(), _ -> new TableRows(sql, table, new BatchBuilder(table.getColumnTypes())));
        getChecker(table, context).checkRows(batch);
        BatchBuilder rows = tableRows.rows();
        bufferedBytes -= rows.getRetainedBytes();
        rows.appendBatch(batch);
        bufferedBytes += rows.getRetainedBytes();
        flushIfFull();
    }

    private RowChecker getChecker(TableDefinition table, EvaluationContext context) {
        SoftReference<RowChecker> reference = checkersByTableId.get(table.id());
        RowChecker checker = reference == null ? null : reference.get();
        if (checker == null) {
            checker = new RowChecker(table, CheckConstraints.compileChecks(table, context), context);
            checkersByTableId.put(table.id(), new SoftReference<>(checker));
        }
        return checker;
    }

    /** Precedes {@link #appendUpserts}, and returns whether it has synchronized the catalog replica. */
    boolean prepareUpserts(TableDefinition table) {
        if (session.getTransaction().hasSnapshot()) {
            return false;
        }
        if (snapshot != null && snapshot.tableId() == table.id()) {
            return !followsDividedBatch() && synchronizeAfterDelay();
        }
        if (snapshot != null) {
            flushRows();
        }
        session.reportMissingLeader();
        snapshot = session.getTransaction()
                .takeTableSnapshot(table.id(), session.getLatestIdentity().team());
        return true;
    }

    /**
     * Lets {@link #flushIfKeysChanged} see the commits since the last upsert, and returns whether that took a barrier. A barrier for each
     * upsert would triple its time, and no commit starts and ends in less time than the fastest barrier.
     */
    private boolean synchronizeAfterDelay() {
        long startNanos = System.nanoTime();
        if (barrierCount >= MIN_BARRIER_SAMPLE_COUNT && startNanos - lastUpsertNanos < minBarrierNanos) {
            return false;
        }
        session.synchronizeCatalog();
        minBarrierNanos = Math.min(minBarrierNanos, System.nanoTime() - startNanos);
        barrierCount++;
        return true;
    }

    /** Such upserts always share the snapshot, so that concurrent feeds do not divide each other's writes. */
    private boolean followsDividedBatch() {
        return lastUpsertBatchSize >= MIN_DIVIDED_BATCH_SIZE;
    }

    /** Ends the snapshot if a key of {@code input} has changed since, or else it would conflict with a commit that preceded it. */
    private void flushIfKeysChanged(ChangeInput input) {
        Catalog latest = session.getServices().getControlPlane().getCatalog();
        if (snapshot == null
                || snapshot.tableId() != input.getTable().id()
                || followsDividedBatch()
                || !snapshot.isOutdated(latest)) {
            return;
        }
        WriteHistory history =
                requireNonNull(latest.tables().get(snapshot.tableId())).history();
        long version = snapshot.getCatalogVersion();
        int flushCount = speculativeFlushCount;
        if (history.hasKeyAfter(version, input.hashKeys())) {
            flushRows();
            speculativeFlushCount = flushCount;
        } else if (flushCount < MAX_SPECULATIVE_FLUSH_COUNT && history.hasUnknownKeysAfter(version)) {
            flushRows();
            speculativeFlushCount = flushCount + 1;
        }
    }

    /** Takes the checked rows of {@code statements}. */
    @SuppressWarnings(
            "ReferenceEquality") // Statements that differ only in their values share the analysis of the plan cache.
    void appendUpserts(ChangeInput input, List<RowStatement> statements, EvaluationContext context) {
        if (upserts != null && !upserts.input().getTable().equals(input.getTable())) {
            flushRows();
        }
        flushIfKeysChanged(input);
        if (snapshot == null || snapshot.tableId() != input.getTable().id()) {
            var _ = prepareUpserts(input.getTable());
        }
        lastUpsertBatchSize = statements.size();
        if (upserts == null) {
            upserts = new Upserts(new ChangeInput(input.getTable()), new ArrayList<>(), context);
        }
        for (RowStatement statement : statements) {
            RowLogic logic = statement.query().getWriteTarget().rowLogic();
            if (!Iterables.any(
                    upserts.queries(), query -> query.getWriteTarget().rowLogic() == logic)) {
                upserts.queries().add(statement.query());
            }
        }
        upserts.input().addInput(input, upserts.input().getRows().size());
        upsertBytes += input.estimateBytes();
        lastUpsertNanos = System.nanoTime();
        flushIfFull();
    }

    private void flushIfFull() {
        if (allocation == null) {
            allocation = memory.openAllocation();
        }
        if (bufferedBytes > MAX_BUFFERED_BYTES
                || upsertBytes > MAX_UPSERT_BYTES
                || (upserts != null && upserts.queries().size() > MAX_UPSERT_SHAPE_COUNT)
                || !allocation.tryGrow(bufferedBytes + upsertBytes)) {
            flushRows();
        }
    }

    void markAnswered() {
        isAnswered = upserts != null;
    }

    boolean hasRows(TableDefinition table) {
        return rowsByTableId.containsKey(table.id())
                || (upserts != null && upserts.input().getTable().id() == table.id());
    }

    void flushRows() {
        // These go first, because the later writes of the transaction may not apply to the version of their snapshot.
        if (upserts != null) {
            if (session.getTransaction().isSingleStatement() && !isAnswered) {
                releaseSnapshot();
            }
            var _ = new ChangeRunner(session, tickets, snapshot)
                    .storeChanges(
                            upserts.input(),
                            upserts.queries(),
                            ChangeInput.Output.NOTHING,
                            upserts.context(),
                            requireNonNull(allocation));
        }
        for (TableRows tableRows : rowsByTableId.values()) {
            tickets.insertRows(
                    tableRows.sql(), tableRows.table(), tableRows.rows().build());
        }
        discardRows();
    }

    private void releaseSnapshot() {
        if (snapshot != null) {
            snapshot.release().run();
            snapshot = null;
        }
    }

    void discardRows() {
        rowsByTableId.clear();
        checkersByTableId.clear();
        bufferedBytes = 0;
        upserts = null;
        upsertBytes = 0;
        lastUpsertBatchSize = 0;
        speculativeFlushCount = 0;
        isAnswered = false;
        releaseSnapshot();
        if (allocation != null) {
            allocation.close();
            allocation = null;
        }
    }
}
