package gangway.tests.faults.checker;

import static gangway.tests.faults.history.Event.ROWS_PER_WRITE;
import static java.util.Comparator.comparingLong;

import com.google.common.collect.Maps;
import gangway.tests.faults.checker.Violation.Promise;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event.BatchRead;
import gangway.tests.faults.history.Event.BatchRows;
import gangway.tests.faults.history.Event.BatchState;
import gangway.tests.faults.history.Event.BatchWrite;
import gangway.tests.faults.history.Event.CounterRead;
import gangway.tests.faults.history.Event.Increment;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * P6. Batches and counters only advance, so a read has two bounds. It must show at least what was confirmed or read
 * before it began, and at most what may have committed before it ended.
 */
record WriteCheck(History history, CheckReport report) {
    /** For each state of a batch, the time from which it may be visible, and the time after which it must be. */
    private record Timeline(Map<BatchState, Long> possibleMillis, Map<BatchState, Long> certainMillis) {
        Timeline() {
            this(new EnumMap<>(BatchState.class), new EnumMap<>(BatchState.class));
        }
    }

    void checkHistory() {
        NavigableMap<Long, Timeline> timelinesByBatch = new TreeMap<>();
        for (BatchWrite write : history.listEvents(BatchWrite.class)) {
            Timeline timeline = timelinesByBatch.computeIfAbsent(write.batchId(), _ -> new Timeline());
            if (write.commitRequested() && write.call().mayHaveCommitted()) {
                timeline.possibleMillis().merge(write.state(), write.call().startMillis(), Math::min);
            }
            if (write.commitRequested() && write.call().hasSucceeded()) {
                timeline.certainMillis().merge(write.state(), write.call().endMillis(), Math::min);
                if (write.rowCount() != ROWS_PER_WRITE) {
                    report.addViolation(Promise.P6, "wrong number of affected rows: " + write);
                }
            }
        }
        for (BatchRead read : history.listSuccesses(BatchRead.class).stream()
                .sorted(comparingLong(event -> event.call().endMillis()))
                .toList()) {
            Map<Long, BatchRows> rowsByBatch = Maps.uniqueIndex(read.batches(), BatchRows::batchId);
            rowsByBatch.keySet().forEach(batchId -> timelinesByBatch.computeIfAbsent(batchId, _ -> new Timeline()));
            timelinesByBatch
                    .tailMap(read.firstBatchId())
                    .forEach((batchId, timeline) ->
                            checkBatch(read.call(), batchId, rowsByBatch.get(batchId), timeline));
        }
        checkCounters();
    }

    /** {@code rows} is null if the read did not show the batch. */
    private void checkBatch(Call read, long batchId, BatchRows rows, Timeline timeline) {
        BatchState minState = findLatestState(timeline.certainMillis(), read.startMillis() - 1);
        BatchState maxState = findLatestState(timeline.possibleMillis(), read.endMillis());
        BatchState state;
        if (rows == null) {
            state = minState == BatchState.ABSENT ? BatchState.ABSENT : BatchState.DELETED;
        } else if (rows.equals(new BatchRows(batchId, ROWS_PER_WRITE, ROWS_PER_WRITE, 1, 1, 0))) {
            state = BatchState.INSERTED;
        } else if (rows.equals(new BatchRows(batchId, ROWS_PER_WRITE, ROWS_PER_WRITE, 2, 2, 0))) {
            state = BatchState.UPDATED;
        } else {
            report.addViolation(Promise.P6, "a write is partial, repeated or corrupt: %s in %s".formatted(rows, read));
            return;
        }
        if (state.compareTo(minState) < 0 || state.compareTo(maxState) > 0) {
            report.addViolation(
                    Promise.P6,
                    "batch %s is %s, expected %s to %s, in %s".formatted(batchId, state, minState, maxState, read));
        } else {
            timeline.certainMillis().merge(state, read.endMillis(), Math::min);
        }
    }

    private static BatchState findLatestState(Map<BatchState, Long> millisByState, long timeMillis) {
        return Maps.filterValues(millisByState, millis -> millis <= timeMillis).keySet().stream()
                .max(BatchState::compareTo)
                .orElse(BatchState.ABSENT);
    }

    private void checkCounters() {
        List<Call> increments = history.listEvents(Increment.class).stream()
                .map(Increment::call)
                .filter(Call::mayHaveCommitted)
                .toList();
        List<CounterRead> reads = history.listSuccesses(CounterRead.class);
        for (CounterRead read : reads) {
            long startMillis = read.call().startMillis();
            // Counting from the last earlier read keeps increments of unknown outcome from hiding a lost one.
            CounterRead base = reads.stream()
                    .filter(other -> other.call().endMillis() < startMillis)
                    .max(comparingLong(CounterRead::minValue))
                    .orElse(new CounterRead(new Call("", -1, -1, Call.SUCCESS, ""), ROWS_PER_WRITE, 0, 0));
            List<Call> confirmed = increments.stream()
                    .filter(call -> call.hasSucceeded() && call.endMillis() < startMillis)
                    .toList();
            long minValue = Math.max(
                    confirmed.size(),
                    base.minValue()
                            + confirmed.stream()
                                    .filter(call ->
                                            call.startMillis() > base.call().endMillis())
                                    .count());
            long maxValue = increments.stream()
                    .filter(call -> call.startMillis() <= read.call().endMillis())
                    .count();
            boolean isWhole = read.rowCount() == ROWS_PER_WRITE && read.minValue() == read.maxValue();
            if (!isWhole || read.minValue() < minValue || read.maxValue() > maxValue) {
                report.addViolation(
                        Promise.P6, "expected equal counters from %s to %s: %s".formatted(minValue, maxValue, read));
            }
        }
    }
}
