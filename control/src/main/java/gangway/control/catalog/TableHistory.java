package gangway.control.catalog;

import com.google.common.collect.Iterables;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is known about the past of one table, which may have been dropped. Its size does not depend on the number of commits.
 *
 * @param horizonMicros before this time, only the times of snapshots are readable
 * @param lastDeletionMicros the latest commit that removed rows or columns
 * @param lastAlterMicros the latest commit that changed the definition
 * @param epochs in ascending order. The last one is current, unless the table was dropped.
 * @param originalColumnIds for each column that continues an earlier one under a new id, the first id of that sequence
 * @param byteCount the size of one replica of the files that only the history lists
 * @param heldByteCount the part of it that snapshots retain, which count toward the {@code storage_limit} of {@code owner}
 */
public record TableHistory(
        String owner,
        long retentionMillis,
        long horizonMicros,
        long lastDeletionMicros,
        long lastAlterMicros,
        List<Epoch> epochs,
        Map<Integer, Integer> originalColumnIds,
        @Nullable Drop drop,
        long byteCount,
        long heldByteCount) {
    public static final long DEFAULT_RETENTION_MILLIS = Duration.ofHours(24).toMillis();

    /** The name, the columns and the attributes that a table had when it was dropped. They outlast its last epoch. */
    public record Drop(
            long timeMicros, QualifiedName name, List<ColumnDefinition> columns, ObjectAttributes attributes) {
        Drop withColumns(List<ColumnDefinition> newColumns) {
            return new Drop(timeMicros, name, newColumns, attributes);
        }
    }

    static TableHistory createEmpty(Table table, long startMicros) {
        return new TableHistory(
                table.attributes().owner(),
                DEFAULT_RETENTION_MILLIS,
                0,
                0,
                0,
                List.of(Epoch.createCurrent(startMicros, table)),
                Map.of(),
                null,
                0,
                0);
    }

    public @Nullable Epoch findEpoch(long timeMicros) {
        return Iterables.find(epochs, epoch -> epoch.containsTime(timeMicros), null);
    }

    /** Returns the table that {@code UNDROP} would bring back, or null. */
    public @Nullable Table findDroppedTable() {
        return drop != null && epochs.getLast().endMicros() == drop.timeMicros()
                ? epochs.getLast().table()
                : null;
    }

    /** Returns the horizon that the retention period allows at {@code nowMicros}. */
    public long computeHorizon(CommitClock clock, long nowMicros) {
        return Math.max(horizonMicros, clock.subtractRetention(nowMicros, retentionMillis));
    }

    public int getOriginalColumnId(int columnId) {
        return originalColumnIds.getOrDefault(columnId, columnId);
    }
}
