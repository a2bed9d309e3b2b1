package gangway.engine.aggregate;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.accumulator.Accumulator;
import gangway.engine.accumulator.Accumulators;
import gangway.engine.accumulator.ArgumentBinding;
import gangway.engine.accumulator.MergeableAccumulator;
import gangway.engine.context.BatchReader;
import gangway.engine.key.BitmapKeyIndex;
import gangway.engine.key.KeyFinder;
import gangway.engine.key.KeyNumbering;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.RangeReader;
import gangway.engine.vector.Columns;
import gangway.engine.vector.Selections;
import gangway.plan.node.AggregateCall;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The groups of one driver or one partition, with the state of every call. Not thread-safe. */
final class GroupTable {
    private static final int PRESET_BYTES_PER_VALUE = 4 * Long.BYTES;

    private record PresetKeys(BitmapKeyIndex index, KeyFinder finder, long[] buffer) {}

    private final AggregationLayout layout;
    private final KeyNumbering keys;
    private final Accumulator[] accumulators;
    private final ArgumentBinding[] bindings;
    private final MemoryReservation memory;

    /** If not null, it numbers the groups instead of {@link #keys}. */
    private @Nullable PresetKeys presetKeys;

    private int[] groups = {};

    GroupTable(AggregationLayout layout, Driver driver) {
        this.layout = layout;
        keys = KeyNumbering.createForGroups(layout.keyTypes);
        memory = driver.resources().createReservation();
        accumulators = new Accumulator[layout.calls.size()];
        bindings = new ArgumentBinding[accumulators.length];
        for (int callIndex = 0; callIndex < accumulators.length; callIndex++) {
            AggregateCall call = layout.calls.get(callIndex);
            bindings[callIndex] = new ArgumentBinding(call, layout.inputTypes);
            accumulators[callIndex] = call.isDecomposable()
                    ? Accumulators.create(call)
                    : BufferingAccumulator.create(call, bindings[callIndex].getArgumentTypes(), driver);
            accumulators[callIndex].growGroups(getGroupCount());
        }
    }

    /** Without key columns there is one group, even before the first row. */
    int getGroupCount() {
        if (presetKeys != null) {
            return presetKeys.index.getKeyCount();
        }
        return layout.keyTypes.isEmpty() ? 1 : keys.getKeyCount();
    }

    void expectGroups(int groupCount) {
        keys.expectKeys(groupCount);
    }

    /**
     * Gives an empty table with one key column the groups of {@code index}, which must include every key that is added
     * before {@link #clear}. Does nothing if there is no memory for all of them.
     */
    void presetGroups(BitmapKeyIndex index) {
        if (memory.tryResize((long) PRESET_BYTES_PER_VALUE * layout.stateRowTypes.size() * index.getKeyCount())) {
            presetKeys = new PresetKeys(index, index.createFinder(), new long[Batch.MAX_ROW_COUNT]);
        }
    }

    /** Adds rows of the plan node's input. */
    void addInput(Batch batch) {
        if (layout.hasStateInput) {
            addStateRows(batch);
            return;
        }
        assignGroups(batch, layout.inputKeyColumns);
        for (int callIndex = 0; callIndex < accumulators.length; callIndex++) {
            bindings[callIndex].addRows(accumulators[callIndex], groups, batch);
        }
    }

    void addStateRows(Batch batch) {
        assignGroups(batch, layout.stateKeyColumns);
        for (int callIndex = 0; callIndex < accumulators.length; callIndex++) {
            ((MergeableAccumulator) accumulators[callIndex])
                    .addStates(groups, Columns.selectColumns(batch, layout.stateColumns[callIndex]), batch.rowCount());
        }
    }

    /** Returns how many of the {@code rowCount} rows that were added last have a group below {@code groupLimit}. */
    int countRowsBelow(int groupLimit, int rowCount) {
        int count = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            count += (groups[rowIndex] - groupLimit) >>> 31;
        }
        return count;
    }

    /** Returns one state row for each input row. A table that is used for this must hold no groups. */
    Batch convertToStateRows(Batch batch) {
        if (layout.hasStateInput) {
            return batch;
        }
        for (int callIndex = 0; callIndex < accumulators.length; callIndex++) {
            accumulators[callIndex].clear();
            accumulators[callIndex].growGroups(batch.rowCount());
            bindings[callIndex].addRows(accumulators[callIndex], Selections.getIdentity(), batch);
        }
        return createStateRows(Columns.selectColumns(batch, layout.inputKeyColumns), 0, batch.rowCount());
    }

    /** Reserves the memory to hold the groups and to grow their arrays; returns false if the table must not grow. */
    boolean tryReserveMemory() {
        return memory.tryResize(2 * getRetainedBytes());
    }

    private long getRetainedBytes() {
        long retainedBytes = keys.getRetainedBytes();
        for (Accumulator accumulator : accumulators) {
            retainedBytes += accumulator.getRetainedBytes();
        }
        return retainedBytes;
    }

    /** Returns a finder of the groups. Afterwards only rows of existing groups may be added. */
    KeyFinder createFinder() {
        return presetKeys == null ? keys.createFinder() : presetKeys.finder;
    }

    /** Pushes the state rows to {@code consumer}, and releases the table. */
    void moveGroups(Pipeline consumer) {
        Pipeline.transferBatches(readStateRows(), consumer);
        release();
    }

    BatchReader readStateRows() {
        return new RangeReader(
                getGroupCount(),
                getRetainedBytes() / 2,
                (startGroup, count) -> createStateRows(getKeys(startGroup, count), startGroup, count));
    }

    BatchReader readResults() {
        return new RangeReader(getGroupCount(), getRetainedBytes() / 2, (startGroup, count) -> {
            Vector[] results = new Vector[accumulators.length];
            Arrays.setAll(results, callIndex -> accumulators[callIndex].getResults(startGroup, count));
            return new Batch(count, Columns.concatenateColumns(getKeys(startGroup, count), results));
        });
    }

    /** Removes all groups, and keeps the arrays and the reservation. Requires mergeable calls and no finder. */
    void clear() {
        keys.clear();
        presetKeys = null;
        for (Accumulator accumulator : accumulators) {
            accumulator.clear();
            accumulator.growGroups(getGroupCount());
        }
    }

    /** Frees the reservations and files. The table must not be used again. */
    void release() {
        memory.release();
        for (int callIndex = 0; callIndex < accumulators.length; callIndex++) {
            if (!layout.calls.get(callIndex).isDecomposable()) {
                accumulators[callIndex].clear();
            }
        }
    }

    private void assignGroups(Batch batch, int[] keyColumns) {
        groups = Buffers.ensureCapacity(groups, batch.rowCount());
        if (keyColumns.length > 0) {
            KeyFinder numbering = presetKeys == null ? keys::insertKeys : presetKeys.finder;
            numbering.findKeys(Columns.selectColumns(batch, keyColumns), batch.rowCount(), groups);
            for (Accumulator accumulator : accumulators) {
                accumulator.growGroups(getGroupCount());
            }
        }
    }

    private Vector[] getKeys(int startGroup, int count) {
        if (presetKeys == null) {
            return keys.getKeys(startGroup, count);
        }
        presetKeys.index.listKeys(startGroup, count, presetKeys.buffer);
        return new Vector[] {new LongVector(presetKeys.buffer, null)};
    }

    private Batch createStateRows(Vector[] keyColumns, int startGroup, int count) {
        Vector[] columns = Arrays.copyOf(keyColumns, layout.stateRowTypes.size());
        for (int callIndex = 0; callIndex < accumulators.length; callIndex++) {
            Vector[] states = ((MergeableAccumulator) accumulators[callIndex]).getStates(startGroup, count);
            System.arraycopy(states, 0, columns, layout.stateColumns[callIndex][0], states.length);
        }
        return new Batch(count, columns);
    }
}
