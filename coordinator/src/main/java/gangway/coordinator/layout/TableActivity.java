package gangway.coordinator.layout;

import gangway.control.catalog.LayoutChange;
import gangway.control.catalog.Table;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.spread.SpreadPolicy;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** How a hashed table has changed since its keys were counted, which decides when they are counted again. */
final class TableActivity {
    /** A change of this fraction of the rows between two checks is taken to be part of a load. */
    private static final double LOAD_FRACTION = 0.02;

    /** A skewed table is counted again after this fraction of its rows has changed, and any spread one after all have. */
    private static final double RECOUNT_FRACTION = 0.25;

    private Table table;
    private long[] shardRowCounts;
    private long changedRowCount;
    private long countedRowCount;
    private List<Object> countedState = List.of();
    private double evaluatedMovedRowCount;

    /** The time before which the table is not examined again. */
    long nextAttemptMillis = Long.MIN_VALUE;

    /** The tables of the latest request, if it was refused. Another count is useless until all of them may change. */
    Set<Long> awaitedTableIds = Set.of();

    TableActivity(Table table, long[] shardRowCounts) {
        this.table = table;
        this.shardRowCounts = shardRowCounts;
        countedRowCount = getRowCount();
    }

    Table getTable() {
        return table;
    }

    long getRowCount() {
        return Arrays.stream(shardRowCounts).sum();
    }

    /** Records a later version of the table, and returns whether a load seems to be under way. */
    boolean updateTable(Table newTable, long[] newShardRowCounts) {
        long[] oldShardRowCounts = shardRowCounts;
        // The rows that a layout change has moved are no reason for another one.
        long rowCount =
                newTable.definition().distribution().equals(table.definition().distribution())
                        ? IntStream.range(0, oldShardRowCounts.length)
                                .mapToLong(shard -> Math.abs(newShardRowCounts[shard] - oldShardRowCounts[shard]))
                                .sum()
                        : Math.abs(Arrays.stream(newShardRowCounts).sum() - getRowCount());
        changedRowCount += rowCount;
        table = newTable;
        shardRowCounts = newShardRowCounts;
        return (double) rowCount > LOAD_FRACTION * (double) getRowCount();
    }

    /** Returns whether the table's largest shard is the one of the key with {@code keyHash}, and is too large. */
    boolean isSkewedBy(long keyHash) {
        int shard = table.definition()
                .distribution()
                .getHotKeys()
                .listShards(keyHash, shardRowCounts.length)
                .getFirst();
        return SpreadPolicy.isSkewed(shardRowCounts)
                && Arrays.stream(shardRowCounts).allMatch(rowCount -> rowCount <= shardRowCounts[shard]);
    }

    /** An emptied table keeps its map, because its next load probably has the same keys. */
    boolean mayNeedOtherMap() {
        if (getRowCount() < SpreadPolicy.MIN_EXCESS_ROW_COUNT
                || (describeState().equals(countedState)
                        && (double) changedRowCount < RECOUNT_FRACTION * (double) countedRowCount)) {
            return false;
        }
        TableDefinition definition = table.definition();
        return SpreadPolicy.isSkewed(shardRowCounts)
                || (!definition.distribution().getHotKeys().isEmpty()
                        && (definition.findSpreadColumn() == null || changedRowCount >= countedRowCount));
    }

    /** Returns whether the rows that exchanges have moved justify a rewrite, and have doubled since the table was counted. */
    boolean mayNeedOtherColumn(double movedRowCount) {
        evaluatedMovedRowCount = Math.min(evaluatedMovedRowCount, movedRowCount);
        return getRowCount() >= SpreadPolicy.MIN_EXCESS_ROW_COUNT
                && SpreadPolicy.mayRepayRewrite(movedRowCount, getRowCount())
                && movedRowCount >= 2 * evaluatedMovedRowCount;
    }

    void markCounted(double movedRowCount) {
        countedState = describeState();
        countedRowCount = getRowCount();
        changedRowCount = 0;
        evaluatedMovedRowCount = movedRowCount;
    }

    /** Returns what a count depends on besides the rows. It omits the map, which is the result of a count. */
    private List<Object> describeState() {
        Distribution.Hashed layout = (Distribution.Hashed) table.definition().distribution();
        LayoutChange change = table.layoutChange();
        Object repeatedChangeId = countedState.isEmpty() ? 0L : countedState.getLast();
        // A user's change may have replaced the automatic one, or that may have failed.
        if (change != null
                && (!change.request().isAutomatic()
                        || (change.outcome() != null && change.outcome().error() != null))) {
            repeatedChangeId = change.id();
        }
        return List.of(
                layout.withSpread(layout.spread().withoutHotKeys()),
                !layout.getHotKeys().isEmpty() && table.definition().findSpreadColumn() == null,
                repeatedChangeId);
    }
}
