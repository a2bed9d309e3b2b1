package gangway.engine.aggregate;

import gangway.columnar.Batch;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates one driver's rows for a later merge. It flushes its groups as state rows when memory is refused, or
 * when they outgrow the CPU caches and later batches rarely revisit them. If keys do not repeat within batches either,
 * it stops grouping.
 */
abstract class LocalAggregation implements Operator {
    private static final int MIN_SAMPLED_GROUP_COUNT = 1 << 14;
    /** A table of up to this many groups stays in the CPU caches, so it is cheap even if it reduces little. */
    private static final long MAX_CACHED_GROUP_COUNT = 1 << 18;

    /** From this size, partitioning the rows costs less than growing a table that removes few of them. */
    private static final int MAX_UNPARTITIONED_GROUP_COUNT = 1 << 16;

    final Pipeline stateConsumer;
    private final AggregationLayout layout;
    final Driver driver;
    private @Nullable GroupTable table;
    private long tableRowCount;
    /** Twice the rows that hit the older half of the groups. Hits on recent groups would survive a flush. */
    private long revisitCount;

    private boolean isBypassed;

    /** Whether the keys have turned out to be few, although the first rows repeated none. */
    private boolean hasResumed;

    LocalAggregation(AggregationLayout layout, Driver driver, OperatorFactory consumer) {
        stateConsumer = new Pipeline(consumer, driver);
        this.layout = layout;
        this.driver = driver;
    }

    /** Returns whether the groups will be merged with others even if they all fit in memory. */
    abstract boolean isMergeExpected();

    /** Returns whether flushed state rows stay in this task, so that more of them cost no network traffic. */
    abstract boolean isMergeLocal();

    /** Returns whether the flushed rows have shown that at most about {@code keyCount} keys repeat again and again. */
    boolean hasFewRepeatedKeys(long keyCount) {
        return false;
    }

    @Override
    public final void processBatch(Batch batch) {
        if (isBypassed && !hasResumed && hasFewRepeatedKeys(MAX_CACHED_GROUP_COUNT)) {
            flushGroups();
            isBypassed = false;
            hasResumed = true;
        }
        if (table == null) {
            table = new GroupTable(layout, driver);
            tableRowCount = 0;
            revisitCount = 0;
            if (!isMergeLocal()) {
                table.setEntryBypass(stateConsumer::processBatch);
            }
        }
        if (isBypassed) {
            stateConsumer.processBatch(table.convertToStateRows(batch));
            return;
        }
        int previousGroupCount = table.getGroupCount();
        table.addInput(batch);
        tableRowCount += batch.rowCount();
        long groupCount = table.getGroupCount();
        revisitCount += groupCount == previousGroupCount
                ? 0
                : 2L * table.countRowsBelow(previousGroupCount / 2, batch.rowCount());
        boolean keepsGroups = hasResumed && groupCount <= 3 * MAX_CACHED_GROUP_COUNT / 2;
        // By the birthday bound, n draws from d keys repeat about n * n / (2 * d) times.
        boolean isRarelyRevisited = !keepsGroups
                && groupCount >= MIN_SAMPLED_GROUP_COUNT
                && revisitCount < groupCount / 3
                && (groupCount + revisitCount) * groupCount > 2 * revisitCount * MAX_CACHED_GROUP_COUNT;
        boolean isPartitioningCheaper = isMergeLocal()
                && !keepsGroups
                && (isRarelyRevisited || groupCount > MAX_UNPARTITIONED_GROUP_COUNT)
                && (isPartitioningCheaper(table, batch.rowCount())
                        || (isRarelyRevisited
                                && layout.canConvertStates()
                                && tableRowCount - groupCount < tableRowCount / 8));
        boolean hasMemory = table.tryReserveMemory();
        if (!hasMemory || isPartitioningCheaper || (isRarelyRevisited && (isMergeExpected() || layout.hasStateInput))) {
            isBypassed = layout.canConvertRows(isMergeLocal())
                    && (isPartitioningCheaper || tableRowCount - groupCount < tableRowCount / 3);
            if (hasMemory && !isBypassed) {
                // The arrays have the right size, and are still in the CPU cache.
                table.emitGroups(driver, stateConsumer::processBatch);
                table.clear();
                tableRowCount = 0;
                revisitCount = 0;
            } else {
                flushGroups();
            }
        }
    }

    /**
     * Returns whether a table that removes few rows will keep growing, and the last batch accessed it at random. Sorted
     * input hits only the newest groups, and a key set that is nearly complete still hits the oldest.
     */
    private boolean isPartitioningCheaper(GroupTable groups, int rowCount) {
        int groupCount = groups.getGroupCount();
        return tableRowCount < 3L * groupCount
                && rowCount >= Batch.MAX_ROW_COUNT / 4
                && groups.countRowsBelow(groupCount - 2 * Batch.MAX_ROW_COUNT, rowCount) > rowCount / 8
                && groups.countRowsBelow(groupCount / 8, rowCount) < rowCount / 32;
    }

    /** Removes and returns the groups that have not been flushed, if there are any. */
    final @Nullable GroupTable removeGroups() {
        if (table != null && tableRowCount == 0) {
            table.release();
        }
        GroupTable groups = tableRowCount == 0 ? null : table;
        table = null;
        return groups;
    }

    final void flushGroups() {
        GroupTable groups = removeGroups();
        if (groups != null) {
            groups.moveGroups(driver, stateConsumer::processBatch);
        }
    }
}
