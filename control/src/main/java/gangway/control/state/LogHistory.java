package gangway.control.state;

import com.google.common.collect.Iterables;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Write;
import gangway.control.protocol.HistoryPosition;
import gangway.control.protocol.LogRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The epochs of the log, one for each leader's term. They tell whether what a worker has seen is part of this log, or of
 * entries that the managers have lost. Whatever precedes the first known epoch counts as part of it.
 */
public final class LogHistory {
    private static final int MAX_EPOCH_COUNT = 1024;

    /** {@code firstWriteId} is the lowest id that could still commit when the epoch began. */
    public record Epoch(long id, long firstStateIndex, long firstWriteId) {}

    public record Snapshot(List<Epoch> epochs, long lastWriteId, LogRecord.@Nullable ReportLostHistory loss) {}

    private final ApplyContext context;
    private final List<Epoch> epochs = new ArrayList<>();
    private long lastWriteId;
    private LogRecord.@Nullable ReportLostHistory loss;

    LogHistory(ApplyContext context, @Nullable Snapshot snapshot) {
        this.context = context;
        if (snapshot != null) {
            epochs.addAll(snapshot.epochs());
            lastWriteId = snapshot.lastWriteId();
            loss = snapshot.loss();
        }
    }

    public HistoryPosition getPosition() {
        return new HistoryPosition(epochs.isEmpty() ? 0 : epochs.getLast().id(), context.stateIndex);
    }

    /** Returns whether this log led through {@code position}, and has granted a write with at least {@code writeId}. */
    public boolean containsState(HistoryPosition position, long writeId) {
        if (position.stateIndex() > context.stateIndex
                || writeId > (epochs.isEmpty() ? context.stateIndex : lastWriteId)) {
            return false;
        }
        Epoch epoch =
                Iterables.find(epochs.reversed(), known -> known.firstStateIndex() <= position.stateIndex(), null);
        return epoch == null || epoch.id() == position.epochId();
    }

    /** Returns the proof that the log lacks committed entries, or null. Only forced recovery removes it. */
    public LogRecord.@Nullable ReportLostHistory getLoss() {
        return loss;
    }

    /** Precedes each entry. Those of releases up to 0.4.0 have no {@code epochId}. */
    void enterEpoch(long epochId, List<Long> openWriteIds) {
        if (epochId != 0 && epochId != getPosition().epochId()) {
            if (epochs.isEmpty()) {
                lastWriteId = context.stateIndex;
            } else if (epochs.size() == MAX_EPOCH_COUNT) {
                epochs.removeFirst();
            }
            long firstStateIndex = context.stateIndex + 1;
            epochs.add(new Epoch(epochId, firstStateIndex, Iterables.getFirst(openWriteIds, firstStateIndex)));
        }
        recordWrites(openWriteIds);
    }

    /** Follows each admission pass. {@code openWriteIds} are in ascending order. */
    void recordWrites(List<Long> openWriteIds) {
        lastWriteId = Math.max(lastWriteId, Iterables.getLast(openWriteIds, 0L));
    }

    /** A deposed leader also gets reports of states that it lacks, so only the check in the log decides. */
    void checkReport(LogRecord.ReportLostHistory report) {
        if (loss == null && !containsState(report.position(), report.maxWriteId())) {
            loss = report;
        }
    }

    /**
     * Returns the lowest id of a write whose commit may be lost because the managers resumed from an old state, or
     * {@code Long.MAX_VALUE}. That may have happened in any epoch after the newest stored write, even if no worker has reported it.
     */
    long findFirstLostWriteId(Catalog catalog) {
        // Epoch ids are wall times, so the managers resumed in an epoch after the worker's, unless a clock was wrong.
        long seenEpochId = loss == null ? Long.MAX_VALUE : loss.position().epochId();
        long maxStoredWriteId = catalog.tables().values().stream()
                .flatMap(table -> table.writes().getContents().writes().stream())
                .mapToLong(Write::writeId)
                .max()
                .orElse(0);
        return epochs.stream()
                .filter(epoch -> epoch.id() > seenEpochId || epoch.firstStateIndex() > maxStoredWriteId)
                .mapToLong(Epoch::firstWriteId)
                .findFirst()
                .orElse(loss == null ? Long.MAX_VALUE : epochs.getLast().firstWriteId());
    }

    @Nullable
    Snapshot createSnapshot() {
        return epochs.isEmpty() ? null : new Snapshot(List.copyOf(epochs), lastWriteId, loss);
    }
}
