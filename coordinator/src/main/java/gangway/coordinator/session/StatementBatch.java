package gangway.coordinator.session;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlException;
import gangway.columnar.Values;
import gangway.coordinator.audit.RecordedText;
import gangway.coordinator.audit.StatementRecorder;
import gangway.coordinator.query.AnalyzedQuery;
import gangway.coordinator.query.BatchRunner;
import gangway.coordinator.query.PartialBatchException;
import gangway.coordinator.query.StatementResult;
import gangway.coordinator.state.SessionMemory;
import gangway.coordinator.state.SessionState;
import gangway.planner.PreparedQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive portals of a pipeline that write single rows of one table. They run as one write, and count as one statement of
 * their transaction. If that write fails, the batch is halved until the failing statement runs alone, so the client gets the results
 * before it and its own error.
 */
public final class StatementBatch implements AutoCloseable {
    private static final long MAX_BYTES = 8 << 20;
    private static final long PORTAL_BYTES = 256;

    private final SessionState session;
    private final StatementDispatcher dispatcher;
    private final SessionMemory.Allocation allocation;
    private final List<Portal> portals = new ArrayList<>();
    private final List<StatementResult> results = new ArrayList<>();

    /** A statement that looks up keys, if there is one, and otherwise any. */
    private @Nullable AnalyzedQuery leader;

    private long byteCount;
    private boolean isFull;
    private boolean hasRun;

    StatementBatch(SessionState session, StatementDispatcher dispatcher) {
        this.session = session;
        this.dispatcher = dispatcher;
        allocation = session.getMemory().openAllocation();
    }

    public static boolean canStartWith(PreparedStatement statement) {
        return statement.syntax() == null && statement.query() != null && BatchRunner.canStartBatch(statement.query());
    }

    public boolean canAdd(PreparedStatement statement) {
        return !isFull
                && statement.syntax() == null
                && statement.query() != null
                && BatchRunner.canShareBatch(requireNonNull(leader), statement.query());
    }

    public void addPortal(Portal portal) {
        AnalyzedQuery query = portal.getStatement().requireQuery();
        leader = leader == null || BatchRunner.looksUpKeys(query) ? query : leader;
        // The rows take about as much as the parameters, twice. A text of its own may hold literals instead.
        boolean hasOwnText =
                portals.isEmpty() || !portals.getLast().getStatement().equals(portal.getStatement());
        byteCount += PORTAL_BYTES
                + 3 * Values.estimateVariableBytes(portal.getParameters())
                + (hasOwnText ? PreparedStatements.estimateRetainedBytes(portal.getStatement()) : 0);
        portals.add(portal);
        isFull = byteCount > MAX_BYTES || !allocation.tryGrow(byteCount);
    }

    public List<Portal> getPortals() {
        return portals;
    }

    /** Returns the results of the leading statements that have succeeded in the latest run. */
    public List<StatementResult> getResults() {
        return results;
    }

    /** Runs all statements. After a conflict of their implicit transaction, it is called again. */
    void runStatements() {
        if (hasRun) {
            session.getRecorder().recordRollback(/* isWholeTransaction= */ true);
        }
        hasRun = true;
        discardResults();
        portals.forEach(Portal::releaseResult);
        runRange(portals);
    }

    private void runRange(List<Portal> range) {
        StatementRecorder recorder = session.getRecorder();
        Portal first = range.getFirst();
        recorder.startStatement(first.getStatement().sentSql(), /* isParsed= */ true);
        if (range.size() == 1) {
            StatementResult result = dispatcher.executeBatchMember(first);
            try {
                first.checkColumns(result);
            } catch (SqlException exception) {
                result.close();
                throw exception;
            }
            results.add(result);
            return;
        }
        recorder.noteQuery(
                session.getCatalogView(), first.getStatement().requireQuery().prepared());
        List<StatementResult> rangeResults;
        try {
            rangeResults = dispatcher.tryExecuteTogether(range);
        } catch (PartialBatchException exception) {
            List<StatementResult> earlierResults = exception.getEarlierResults();
            results.addAll(earlierResults);
            recordStatements(range.subList(0, earlierResults.size()), earlierResults);
            recorder.startStatement(
                    range.get(earlierResults.size()).getStatement().sentSql(), /* isParsed= */ true);
            throw exception.getFailure();
        }
        if (rangeResults == null) {
            recorder.discardStatement();
            runRange(range.subList(0, range.size() / 2));
            runRange(range.subList(range.size() / 2, range.size()));
        } else {
            results.addAll(rangeResults);
            recordStatements(range, rangeResults);
        }
    }

    /** Gives the query history one record for each text. If there are many, it has one for each shape, without the constants. */
    private void recordStatements(List<Portal> range, List<StatementResult> rangeResults) {
        boolean hasFewTexts = range.stream()
                        .map(portal -> portal.getStatement().sentSql())
                        .distinct()
                        .limit(StatementRecorder.MAX_SEPARATE_TEXT_COUNT + 1)
                        .count()
                <= StatementRecorder.MAX_SEPARATE_TEXT_COUNT;
        Map<Object, List<Integer>> indexesByKey = hasFewTexts ? new HashMap<>() : new IdentityHashMap<>();
        List<List<Integer>> groups = new ArrayList<>();
        for (int index = 0; index < range.size(); index++) {
            PreparedStatement statement = range.get(index).getStatement();
            PreparedQuery.WriteTarget target =
                    requireNonNull(statement.requireQuery().prepared().findWriteTarget());
            indexesByKey
                    .computeIfAbsent(hasFewTexts ? statement.sentSql() : target.rowLogic(), _ -> {
                        groups.add(new ArrayList<>());
                        return groups.getLast();
                    })
                    .add(index);
        }
        StatementRecorder recorder = session.getRecorder();
        boolean isStored = recorder.hasTicket();
        for (List<Integer> indexes : groups) {
            PreparedStatement statement = range.get(indexes.getFirst()).getStatement();
            if (indexes.getFirst() > 0) {
                recorder.startStatement(statement.sentSql(), /* isParsed= */ true);
                recorder.noteQuery(
                        session.getCatalogView(), statement.requireQuery().prepared());
            }
            if (indexes.stream()
                    .anyMatch(
                            index -> !range.get(index).getStatement().sentSql().equals(statement.sentSql()))) {
                recorder.replaceText(RecordedText.describeShape(statement.sentSql()));
            }
            long rowCount = indexes.stream()
                    .map(index -> rangeResults.get(index).getWriteTag())
                    .mapToLong(tag -> Long.parseLong(tag.substring(tag.lastIndexOf(' ') + 1)))
                    .sum();
            recorder.markBatchExecuted(indexes.size(), rowCount, isStored);
        }
    }

    private void discardResults() {
        results.forEach(StatementResult::close);
        results.clear();
    }

    @Override
    public void close() {
        discardResults();
        allocation.close();
    }
}
