package gangway.coordinator.audit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.audit.StatementDetails;
import gangway.control.audit.StatementReport;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.ticket.QueryRequest;
import gangway.coordinator.security.Identity;
import gangway.coordinator.state.CatalogView;
import gangway.coordinator.state.SessionMemory;
import gangway.coordinator.state.Setting;
import gangway.coordinator.state.Settings;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.VirtualTableDefinition;
import gangway.planner.PreparedQuery;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports each statement of one session once, however many tickets it has. A statement is current until the next one starts or its
 * request ends. One that changes something is then held until its transaction ends, and its report travels in the commit.
 *
 * <p>The session's thread makes all calls but {@link #noteQuery} and {@link #noteReadRelation}, which a grant may make while that thread waits.
 */
public final class StatementRecorder {
    /** From this number of held statements, those of a batch share a record if they differ only in their constants. */
    public static final int MAX_SEPARATE_TEXT_COUNT = 32;

    /** From this number, inserts of further shapes share a record too, so that the records of any load fit in its commit. */
    private static final int MAX_SEPARATE_SHAPE_COUNT = 256;

    private static final long MAX_UNCOUNTED_BYTES = 256 << 10;
    private static final String INSERT_TAG_PREFIX = "INSERT 0 ";
    private static final SqlError ROLLED_BACK =
            new SqlError(SqlState.QUERY_CANCELED, "the transaction was rolled back");

    private record BatchShape(String table, String text) {}

    /** What a recorder needs to know of its session. */
    public interface Source {
        SessionMemory getMemory();

        Settings getSettings();

        Identity getLatestIdentity();

        int getProcessId();

        /** Returns the innermost savepoint of the current transaction. */
        long getSavepointId();
    }

    private final AuditReporter reporter;
    private final Source session;
    private final @Nullable InetAddress clientAddress;
    private final List<RecordedStatement> heldStatements = new ArrayList<>();

    /** By table, the latest record of buffered inserts, and the first whose rows have no ticket yet. */
    private final Map<String, RecordedStatement> latestBatches = new HashMap<>();

    private final Map<String, RecordedStatement> unflushedBatches = new HashMap<>();
    private final Map<BatchShape, RecordedStatement> batchesByShape = new HashMap<>();
    private volatile @Nullable RecordedStatement current;
    private final SessionMemory.Allocation allocation;
    private long heldBytes;

    /** The recorder does nothing if {@code clientAddress} is null. */
    public StatementRecorder(AuditReporter reporter, Source session, @Nullable InetAddress clientAddress) {
        this.reporter = reporter;
        this.session = session;
        allocation = session.getMemory().openAllocation();
        this.clientAddress = reporter.isEnabled() ? clientAddress : null;
    }

    /** Makes {@code sql} current. Unless it runs or fails, as after a mere Parse or Bind message, it leaves no record. */
    public void startStatement(String sql, boolean isParsed) {
        if (clientAddress != null) {
            finishStatement();
            current = new RecordedStatement(reporter.allocateKey(), sql, isParsed, session.getSavepointId());
        }
    }

    /** Records the current statement, an {@code EXECUTE} or a batch, with the text of what it runs. */
    public void replaceText(String sql) {
        RecordedStatement statement = current;
        if (statement != null) {
            statement.sql = RecordedText.truncateText(sql);
        }
    }

    /** Precedes a further fetch from a portal that has started. If that is not the current statement, its ticket has any failure. */
    public void resumeStatement(String sql) {
        RecordedStatement statement = current;
        if (statement != null && !statement.sql.equals(sql)) {
            finishStatement();
        }
    }

    /** Reports the start of the current statement, so that the history has it even if the coordinator is lost while it runs. Throws 53200 if
     * the held statements exceed the team's memory. Only such statements need that check, because the managers limit those with tickets. */
    public void markSensitive() {
        RecordedStatement statement = current;
        if (statement != null && !statement.isSensitive) {
            allocation.resize(Math.max(0, heldBytes - MAX_UNCOUNTED_BYTES));
            statement.isSensitive = true;
            statement.sentDetails = describeStatement(statement);
            reporter.sendReport(new StatementReport(statement.key, statement.sentDetails, null));
        }
    }

    /** Notes the relations of a query or write, before its privileges are checked. */
    public void noteQuery(CatalogView view, PreparedQuery query) {
        RecordedStatement statement = current;
        if (statement != null) {
            synchronized (statement) {
                statement.tablesRead.addAll(listTablesRead(view, query));
                statement.tablesWritten.addAll(listTablesWritten(query));
            }
        }
    }

    public void noteReadRelation(QualifiedName name) {
        RecordedStatement statement = current;
        if (statement != null) {
            synchronized (statement) {
                statement.tablesRead.add(name.toString());
            }
        }
    }

    public void noteWrittenRelation(QualifiedName name) {
        RecordedStatement statement = current;
        if (statement != null) {
            synchronized (statement) {
                statement.tablesWritten.add(name.toString());
            }
        }
    }

    /** Notes a change that the current statement adds to its transaction, whose catalog is {@code before}. */
    public void noteChange(CatalogChange change, Catalog before) {
        RecordedStatement statement = current;
        if (statement != null) {
            statement.isTransactional = true;
            QualifiedName name = findChangedName(change, before);
            if (name != null) {
                noteWrittenRelation(name);
            }
        }
    }

    public static @Nullable QualifiedName findChangedName(CatalogChange change, Catalog before) {
        Relation relation = switch (change) {
            case CatalogChange.CreateTable create -> create.definition();
            case CatalogChange.CreateView create -> create.definition();
            case CatalogChange.UndropTable undrop -> undrop.creation().definition();
            case CatalogChange.AlterTable alter ->
                before.findRelation(alter.definition().id());
            case CatalogChange.AlterView alter ->
                before.findRelation(alter.definition().id());
            case CatalogChange.DropRelation drop -> before.findRelation(drop.relationId());
            case CatalogChange.TruncateTable truncate -> before.findRelation(truncate.tableId());
            case CatalogChange.AlterRelationAttributes alter -> before.findRelation(alter.relationId());
            default -> null;
        };
        return relation == null ? null : relation.name();
    }

    public static List<String> listTablesRead(CatalogView view, PreparedQuery query) {
        return view.expandViews(query.getReadRelations())
                .filter(relation -> !(relation instanceof VirtualTableDefinition))
                .transform(Relation::name)
                .append(query.listPastNames())
                .transform(QualifiedName::toString)
                .toSortedSet(Comparator.naturalOrder())
                .asList();
    }

    public static List<String> listTablesWritten(PreparedQuery query) {
        PreparedQuery.WriteTarget target = query.findWriteTarget();
        return target == null ? List.of() : List.of(target.table().name().toString());
    }

    /**
     * Returns {@code request} as a ticket of the current statement.
     *
     * @param inputTable the table if the ticket writes rows from the coordinator. It then belongs to the inserts that buffered them, if any.
     */
    public QueryRequest describeTicket(QueryRequest request, @Nullable TableDefinition inputTable) {
        RecordedStatement batch = inputTable == null
                ? null
                : unflushedBatches.remove(inputTable.name().toString());
        RecordedStatement statement = batch != null ? batch : current;
        if (statement == null) {
            return request;
        }
        statement.hasTicket = true;
        statement.isTransactional |= request.isWrite();
        statement.sentDetails = describeStatement(statement);
        statement.isDelivered = () -> false;
        return request.withDetails(statement.sentDetails);
    }

    /** Lets the report of the end omit the details if {@code ticketId} shows that the managers have accepted {@code request}. */
    public void trackSubmission(QueryRequest request, CompletableFuture<Long> ticketId) {
        RecordedStatement statement = current;
        // With a request id, the statement may have joined the ticket of another.
        if (statement != null
                && request.details() != null
                && request.details().key() == statement.key
                && request.requestId() == null) {
            statement.isDelivered = () -> ticketId.state() == Future.State.SUCCESS;
        }
    }

    /** The current statement has returned its result. {@code commandTag} is null for {@code COPY}. */
    public void markExecuted(@Nullable String commandTag) {
        RecordedStatement statement = current;
        if (statement != null) {
            statement.identity = session.getLatestIdentity();
            if (!statement.hasTicket && commandTag != null && commandTag.startsWith(INSERT_TAG_PREFIX)) {
                statement.bufferedRowCount = Long.parseLong(commandTag.substring(INSERT_TAG_PREFIX.length()));
                statement.isTransactional = true;
            }
        }
    }

    /** Returns what takes the row count of the current statement's result, if that is read to its end. */
    public LongConsumer trackResult() {
        RecordedStatement statement = current;
        return statement == null ? _ -> {} : rowCount -> statement.resultRowCount = rowCount;
    }

    public boolean hasTicket() {
        RecordedStatement statement = current;
        return statement != null && statement.hasTicket;
    }

    /** The current statement stands for {@code statementCount} of a batch, whose rows a ticket has stored if {@code isStored}. */
    public void markBatchExecuted(long statementCount, long rowCount, boolean isStored) {
        RecordedStatement statement = current;
        if (statement != null) {
            statement.identity = session.getLatestIdentity();
            statement.isTransactional = true;
            statement.hasTicket |= isStored;
            statement.statementCount = statementCount;
            statement.bufferedRowCount = rowCount;
        }
    }

    /** Ends the current statement, which stands for a batch that has had no effect and runs again in parts. */
    public void discardStatement() {
        RecordedStatement statement = current;
        current = null;
        if (statement != null && statement.hasTicket) {
            reportEnd(statement, ROLLED_BACK, /* awaitsManagers= */ false);
        }
    }

    /** Runs the earlier statements of a pipeline. The current one becomes current again unless they fail. */
    public void runEarlierStatements(Runnable execution) {
        RecordedStatement statement = current;
        current = null;
        execution.run();
        finishStatement();
        current = statement;
    }

    /** Ends the current statement, for which the coordinator has seen no error. */
    public void finishStatement() {
        RecordedStatement statement = current;
        current = null;
        if (statement == null || !statement.isRecorded()) {
            return;
        }
        if (!statement.isTransactional) {
            // The loss of this coordinator would fail a ticket whose success the managers have yet to learn.
            reportEnd(
                    statement,
                    statement.isExecuted() ? null : ROLLED_BACK,
                    statement.isSensitive || statement.resultRowCount != null);
        } else if (statement.bufferedRowCount == null || statement.tablesWritten.size() != 1) {
            holdStatement(statement);
        } else {
            holdInsert(statement, statement.bufferedRowCount);
        }
    }

    private void holdStatement(RecordedStatement statement) {
        heldStatements.add(statement);
        heldBytes += statement.estimateBytes();
    }

    private void holdInsert(RecordedStatement insert, long rowCount) {
        String table = Iterables.getOnlyElement(insert.tablesWritten);
        RecordedStatement batch = latestBatches.get(table);
        BatchShape shape = null;
        if (batch == null || !batch.sql.equals(insert.sql)) {
            shape = heldStatements.size() < MAX_SEPARATE_TEXT_COUNT ? null : chooseShape(table, insert.sql);
            batch = shape == null ? null : batchesByShape.get(shape);
        }
        if (batch != null
                && !insert.hasTicket
                && batch.savepointId == insert.savepointId
                && Objects.equals(batch.identity, insert.identity)
                && batch.tablesRead.equals(insert.tablesRead)) {
            batch.statementCount += insert.statementCount;
            batch.bufferedRowCount = requireNonNull(batch.bufferedRowCount) + rowCount;
            if (shape != null && !batch.sql.equals(insert.sql)) {
                heldBytes -= batch.estimateBytes();
                batch.sql = shape.text();
                heldBytes += batch.estimateBytes();
            }
        } else {
            batch = insert;
            holdStatement(batch);
            if (shape != null) {
                batchesByShape.put(shape, batch);
            }
        }
        latestBatches.put(table, batch);
        if (rowCount > 0 && !insert.hasTicket) {
            unflushedBatches.putIfAbsent(table, batch);
        }
    }

    private BatchShape chooseShape(String table, String sql) {
        BatchShape shape = new BatchShape(table, RecordedText.describeShape(sql));
        return batchesByShape.size() < MAX_SEPARATE_SHAPE_COUNT || batchesByShape.containsKey(shape)
                ? shape
                : new BatchShape(table, RecordedText.MIXED_TEXT);
    }

    /** Ends the current statement with the error that its client gets, and the held ones that this failure undoes. */
    public void failStatement(SqlError error) {
        RecordedStatement statement = current;
        current = null;
        rollBack(error);
        if (statement != null && error.state() != SqlState.IN_FAILED_SQL_TRANSACTION) {
            RecordedText.Failure failure = RecordedText.redactFailure(statement.sql, error, statement.isParsed);
            statement.sql = failure.sql();
            reportEnd(
                    statement,
                    failure.error(),
                    error.state() == SqlState.INSUFFICIENT_PRIVILEGE
                            || error.state() == SqlState.READ_ONLY_SQL_TRANSACTION);
        }
    }

    /** Ends the held statements since the transaction's innermost savepoint, or all of them if {@code isWholeTransaction}. */
    public void recordRollback(boolean isWholeTransaction) {
        RecordedStatement statement = current;
        if (statement != null && statement.isTransactional) {
            finishStatement();
        }
        rollBack(isWholeTransaction ? 0 : session.getSavepointId(), ROLLED_BACK);
    }

    private void rollBack(SqlError cause) {
        // The message of another statement's failure is not for this record.
        rollBack(session.getSavepointId(), new SqlError(cause.state(), "the commit has failed"));
    }

    private void rollBack(long firstSavepointId, SqlError commitError) {
        latestBatches.clear();
        batchesByShape.clear();
        unflushedBatches.clear();
        while (!heldStatements.isEmpty() && heldStatements.getLast().savepointId >= firstSavepointId) {
            RecordedStatement statement = heldStatements.removeLast();
            heldBytes -= statement.estimateBytes();
            allocation.close();
            reportEnd(statement, statement.isInCommit ? commitError : ROLLED_BACK, /* awaitsManagers= */ false);
        }
    }

    /** Returns the change that reports the transaction's statements as succeeded if its commit does. */
    public List<CatalogChange> prepareCommit() {
        RecordedStatement last = current;
        // The only statement of a transaction stays current, because it runs again if the commit conflicts.
        if (last != null && last.isExecuted() && last.isTransactional && !heldStatements.isEmpty()) {
            finishStatement();
        }
        List<StatementReport> reports = new ArrayList<>();
        for (RecordedStatement statement : listUncommitted()) {
            statement.isInCommit = true;
            reports.add(createReport(statement, null));
        }
        return reports.isEmpty() ? List.of() : List.of(new CatalogChange.ReportStatements(reports));
    }

    /** Ends the transaction's statements, and reports those that were not in its commit. */
    public void recordCommit() {
        for (RecordedStatement statement : listUncommitted()) {
            if (!statement.isInCommit) {
                reportEnd(statement, null, /* awaitsManagers= */ false);
            }
            if (statement.equals(current)) {
                current = null;
            }
        }
        heldStatements.clear();
        heldBytes = 0;
        allocation.close();
        latestBatches.clear();
        batchesByShape.clear();
        unflushedBatches.clear();
    }

    /** Follows a commit that has failed for certain, and so has reported nothing. */
    public void recordFailedCommit() {
        listUncommitted().forEach(statement -> statement.isInCommit = false);
    }

    private List<RecordedStatement> listUncommitted() {
        RecordedStatement last = current;
        return last != null && last.isExecuted() && last.isTransactional
                ? ImmutableList.<RecordedStatement>builder()
                        .addAll(heldStatements)
                        .add(last)
                        .build()
                : heldStatements;
    }

    private void reportEnd(RecordedStatement statement, @Nullable SqlError error, boolean awaitsManagers) {
        StatementReport report = createReport(statement, error);
        if (statement.isInCommit && error != null && error.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
            // If the commit has succeeded, the managers no longer know the key, and ignore a report without details.
            report = new StatementReport(report.key(), null, report.end());
        }
        if (awaitsManagers) {
            reporter.commitReport(report);
        } else {
            reporter.enqueueReport(report);
        }
    }

    private StatementReport createReport(RecordedStatement statement, @Nullable SqlError error) {
        StatementDetails details = describeStatement(statement);
        return new StatementReport(
                statement.key,
                statement.isDelivered.getAsBoolean() && details.equals(statement.sentDetails) ? null : details,
                new StatementReport.End(
                        error,
                        statement.isTransactional ? statement.bufferedRowCount : statement.resultRowCount,
                        statement.statementCount));
    }

    /** The actor stays that of the first details, although the statement may be {@code SET ROLE}. */
    private StatementDetails describeStatement(RecordedStatement statement) {
        synchronized (statement) {
            List<String> tablesRead = List.copyOf(statement.tablesRead);
            List<String> tablesWritten = List.copyOf(statement.tablesWritten);
            return statement.sentDetails != null
                    ? statement.sentDetails.withSql(statement.sql).withTables(tablesRead, tablesWritten)
                    : new StatementDetails(
                            statement.key,
                            requireNonNullElse(statement.identity, session.getLatestIdentity())
                                    .toActor(requireNonNull(clientAddress)),
                            session.getSettings().getValue(Setting.APPLICATION_NAME),
                            session.getProcessId(),
                            statement.startedAtMillis,
                            statement.sql,
                            tablesRead,
                            tablesWritten);
        }
    }
}
