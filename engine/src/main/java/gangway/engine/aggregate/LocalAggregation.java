package gangway.engine.aggregate;

import gangway.columnar.Batch;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates one driver's rows for a later merge. It flushes its groups as state rows when memory is refused, and stops
 * grouping if that does not reduce the row count.
 */
abstract class LocalAggregation implements Operator {
    private static final int MIN_SAMPLED_GROUP_COUNT = 1 << 14;
    /** A table of up to this many groups stays in the CPU caches, so it is cheap even if it reduces little. */
    private static final long MAX_CACHED_GROUP_COUNT = 1 << 18;

    final Pipeline stateConsumer;
    private final AggregationLayout layout;
    private final Driver driver;
    private @Nullable GroupTable table;
    private long tableRowCount;
    private boolean isBypassed;

    LocalAggregation(AggregationLayout layout, Driver driver, OperatorFactory consumer) {
        stateConsumer = new Pipeline(consumer, driver);
        this.layout = layout;
        this.driver = driver;
    }

    /** Returns whether the groups will be merged with others even if they all fit in memory. */
    abstract boolean isMergeExpected();

    @Override
    public final void processBatch(Batch batch) {
        if (table == null) {
            table = new GroupTable(layout, driver);
            tableRowCount = 0;
        }
        if (isBypassed) {
            stateConsumer.processBatch(table.convertToStateRows(batch));
            return;
        }
        table.addInput(batch);
        tableRowCount += batch.rowCount();
        boolean isFull = !table.tryReserveMemory();
        long groupCount = table.getGroupCount();
        long repeatedCount = tableRowCount - groupCount;
        // By the birthday bound, n rows drawn from d keys repeat about n * n / (2 * d) times.
        boolean exceedsCache = groupCount >= MIN_SAMPLED_GROUP_COUNT
                && tableRowCount * groupCount > 2 * repeatedCount * MAX_CACHED_GROUP_COUNT;
        isBypassed = repeatedCount < tableRowCount / 4 && (isFull || (exceedsCache && isMergeExpected()));
        if (isFull || isBypassed) {
            flushGroups();
        }
    }

    /** Removes and returns the groups that have not been flushed, if there are any. */
    final @Nullable GroupTable removeGroups() {
        GroupTable groups = tableRowCount == 0 ? null : table;
        table = null;
        return groups;
    }

    final void flushGroups() {
        GroupTable groups = removeGroups();
        if (groups != null) {
            groups.moveGroups(stateConsumer);
        }
    }
}
