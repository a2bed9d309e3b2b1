package gangway.coordinator.query;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.HashMap;
import java.util.Map;

/**
 * Refuses a statement whose {@code currval} or {@code lastval} may belong to another row. An expression is evaluated for many rows
 * before the next one is, so such a statement changes a sequence twice without reading it in between. Thread-safe.
 */
final class SequenceCallOrder {
    private record SequenceKey(long tableId, int sequenceId) {}

    private static final class Calls {
        long unreadValueCount;
        boolean hasSkippedValue;
        boolean isRead;
    }

    private final Map<SequenceKey, Calls> callsByKey = new HashMap<>();
    private final boolean isSingleRow;
    private boolean areAllRead;

    SequenceCallOrder(boolean isSingleRow) {
        this.isSingleRow = isSingleRow;
    }

    synchronized void recordChange(long tableId, int sequenceId, int valueCount) {
        Calls calls = getCalls(tableId, sequenceId);
        calls.unreadValueCount += valueCount;
        calls.hasSkippedValue |= calls.unreadValueCount > 1;
        checkCalls(calls);
    }

    synchronized void recordRead(long tableId, int sequenceId) {
        recordRead(getCalls(tableId, sequenceId));
    }

    synchronized void recordReadOfAll() {
        areAllRead = true;
        callsByKey.values().forEach(this::recordRead);
    }

    private void recordRead(Calls calls) {
        calls.unreadValueCount = 0;
        calls.isRead = true;
        checkCalls(calls);
    }

    private Calls getCalls(long tableId, int sequenceId) {
        return callsByKey.computeIfAbsent(new SequenceKey(tableId, sequenceId), _ -> new Calls());
    }

    private void checkCalls(Calls calls) {
        if (!isSingleRow && calls.hasSkippedValue && (calls.isRead || areAllRead)) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "currval or lastval in a statement that takes several values of that sequence is not supported",
                    "Use the column that has the value, as in RETURNING id.");
        }
    }
}
