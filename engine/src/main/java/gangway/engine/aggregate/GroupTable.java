package gangway.engine.aggregate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.ConstantVectors;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.accumulator.Accumulator;
import gangway.engine.accumulator.Accumulators;
import gangway.engine.accumulator.ArgumentBinding;
import gangway.engine.accumulator.MergeableAccumulator;
import gangway.engine.accumulator.SharedMoments;
import gangway.engine.context.BatchReader;
import gangway.engine.holistic.CollectedValues;
import gangway.engine.holistic.SortedInputAccumulator;
import gangway.engine.key.BitmapKeyIndex;
import gangway.engine.key.KeyFinder;
import gangway.engine.key.KeyNumbering;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.RangeReader;
import gangway.engine.vector.Columns;
import gangway.engine.vector.Selections;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.PartialLayout;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The groups of one driver or one partition, with the state or the collected values of every call. Not thread-safe.
 * A table of mergeable calls may pass to another driver between steps. */
final class GroupTable {
    private static final int PRESET_BYTES_PER_VALUE = 4 * Long.BYTES;
    private static final int SCRATCH_BYTES_PER_STATE = 16;
    private static final int SCRATCH_BYTES_PER_SET = 48;

    private record PresetKeys(BitmapKeyIndex index, KeyFinder finder, long[] buffer) {}

    private record CallState(
            AggregateCall call, Accumulator accumulator, ArgumentBinding binding, int[] stateColumns) {}

    private final AggregationLayout layout;
    private final KeyNumbering keys;
    private final Map<Integer, CallState> statesByCall = new LinkedHashMap<>();
    private final CallState[] states;
    private final CollectedValues[] valueSets;
    private final EntryWriter entryWriter;
    private final MemoryReservation memory;
    /** Covers the per-batch arrays of the calls, which spilling would not free. */
    private final MemoryReservation scratchMemory;
    /** If not null, it numbers the groups instead of {@link #keys}. */
    private @Nullable PresetKeys presetKeys;

    private @Nullable Consumer<Batch> entryBypass;
    private int[] groups = {};

    GroupTable(AggregationLayout layout, Driver driver) {
        this.layout = layout;
        keys = KeyNumbering.createForGroups(layout.keyTypes);
        entryWriter = new EntryWriter(layout, keys);
        memory = driver.resources().createReservation();
        scratchMemory = driver.resources().createReservation();
        for (int callIndex = 0; callIndex < layout.calls.size(); callIndex++) {
            AggregateCall call = layout.getStateCall(callIndex);
            if (call != null) {
                ArgumentBinding binding = new ArgumentBinding(call, layout.inputTypes);
                Accumulator accumulator = call.isDecomposable()
                        ? createAccumulator(call)
                        : new SortedInputAccumulator(call, binding.getArgumentTypes(), driver);
                statesByCall.put(callIndex, new CallState(call, accumulator, binding, layout.stateColumns[callIndex]));
            }
        }
        states = statesByCall.values().toArray(new CallState[0]);
        valueSets = new CollectedValues[layout.partial.valueSets().size()];
        Arrays.setAll(
                valueSets,
                index -> new CollectedValues(
                        layout.partial, layout.partial.valueSets().get(index), layout.calls, layout.inputTypes));
        growStates();
    }

    /** Without key columns there is one group, even before the first row. */
    int getGroupCount() {
        if (presetKeys != null) {
            return presetKeys.index.getKeyCount();
        }
        return layout.keyTypes.isEmpty() ? 1 : keys.getKeyCount();
    }

    /** Returns the number of rows that {@link #moveGroups} would emit. */
    long getStateRowCount() {
        long rowCount = getGroupCount();
        for (CollectedValues values : valueSets) {
            rowCount += values.getEntryCount();
        }
        return rowCount;
    }

    /** Estimates the work of {@link #absorbGroups} for this table, in state rows. */
    long estimateMergeRowCount() {
        long rowCount = getGroupCount();
        for (CollectedValues values : valueSets) {
            rowCount += values.estimateMergeRowCount();
        }
        return rowCount;
    }

    void expectGroups(int groupCount) {
        keys.expectKeys(groupCount);
    }

    /** Permits the table to pass values that rarely repeat to {@code consumer} as state rows, instead of collecting them. */
    void setEntryBypass(Consumer<Batch> consumer) {
        entryBypass = consumer;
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
        for (CallState state : states) {
            if (!(state.accumulator instanceof SharedMoments)) {
                state.binding.addRows(state.accumulator, groups, batch);
            }
        }
        collectValues(batch, false);
    }

    void addStateRows(Batch batch) {
        assignGroups(batch, layout.stateKeyColumns);
        for (CallState state : states) {
            addStates(state, groups, batch);
        }
        if (layout.partial.tagColumn() == PartialLayout.NO_TAG) {
            collectValues(batch, true);
        } else {
            collectTaggedEntries(batch);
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
        Batch rows = createStateRows(
                Columns.selectColumns(batch, layout.inputKeyColumns),
                batch.rowCount(),
                state -> convertToStates(state, batch));
        for (PartialLayout.ValueSet set : layout.partial.valueSets()) {
            List<Integer> arguments =
                    layout.calls.get(set.callIndexes().getFirst()).argumentColumns();
            for (int index = 0; index < set.columns().size(); index++) {
                rows.columns()[set.columns().get(index)] = index < set.getValueColumnCount()
                        ? batch.getColumn(arguments.get(index))
                        : ConstantVectors.ONES;
            }
        }
        return rows;
    }

    /** Returns the results of state rows whose keys are unique. Requires a table without groups, and a layout without value sets. */
    Batch convertToResults(Batch stateRows) {
        int rowCount = stateRows.rowCount();
        Vector[] columns = Arrays.copyOf(stateRows.columns(), layout.keyTypes.size() + states.length);
        for (int index = 0; index < states.length; index++) {
            CallState state = states[index];
            state.accumulator.clear();
            state.accumulator.growGroups(rowCount);
            addStates(state, Selections.getIdentity(), stateRows);
            columns[layout.keyTypes.size() + index] = state.accumulator.getResults(0, rowCount);
        }
        return new Batch(rowCount, columns);
    }

    /** Reserves the memory to hold the groups and to grow their arrays; returns false if the table must not grow. */
    boolean tryReserveMemory() {
        long byteCount = 2 * getGroupBytes() + keys.getGrowthBytes();
        for (CollectedValues values : valueSets) {
            byteCount += values.getRetainedBytes() + values.getSpareBytes();
        }
        return memory.tryResize(byteCount);
    }

    /** Moves the collected values to sorters, which can spill, and returns true if they held most of the memory. */
    boolean trySortValues(Driver driver) {
        if (getValueBytes() <= getGroupBytes()) {
            return false;
        }
        for (CollectedValues values : valueSets) {
            values.sortEntries(getGroupCount(), driver);
        }
        return true;
    }

    /** Returns a finder of the groups. Afterwards only rows of existing groups may be added. */
    KeyFinder createFinder() {
        return presetKeys == null ? keys.createFinder() : presetKeys.finder;
    }

    /** Passes the state rows to {@code consumer}, and releases the table. */
    void moveGroups(Driver driver, Consumer<Batch> consumer) {
        memory.shrink(getGroupBytes() + getValueBytes());
        emitGroups(driver, consumer);
        release();
    }

    /** Passes the state rows to {@code consumer}. The table must then be cleared or released. */
    void emitGroups(Driver driver, Consumer<Batch> consumer) {
        BatchReader stateRows = readStateRows();
        for (Batch batch = stateRows.readBatch(); batch != null; batch = stateRows.readBatch()) {
            consumer.accept(batch);
        }
        for (int index = 0; index < valueSets.length; index++) {
            valueSets[index].moveEntries(driver, entryWriter.writeTo(index, consumer));
        }
    }

    /** Merges the groups of {@code other} into this table, and releases it. */
    void absorbGroups(GroupTable other, Driver driver) {
        IntBuffer groupMap = IntBuffer.allocate(other.getGroupCount());
        BatchReader stateRows = other.readStateRows();
        for (Batch batch = stateRows.readBatch(); batch != null; batch = stateRows.readBatch()) {
            addStateRows(batch);
            groupMap.put(groups, 0, batch.rowCount());
            driver.checkpoint();
        }
        for (int index = 0; index < valueSets.length; index++) {
            valueSets[index].absorbEntries(other.valueSets[index], groupMap.array(), driver);
        }
        other.release();
    }

    BatchReader readResults(Driver driver) {
        CollectedValues.CallOutput[] outputs = new CollectedValues.CallOutput[layout.calls.size()];
        statesByCall.forEach((callIndex, state) ->
                outputs[callIndex] = CollectedValues.createOutput(state.accumulator, layout.isDisjoint));
        for (int index = 0; index < valueSets.length; index++) {
            Iterator<CollectedValues.CallOutput> setOutputs = valueSets[index]
                    .computeOutputs(
                            getGroupCount(),
                            layout.isDisjoint,
                            callIndex -> requireNonNull(statesByCall.get(callIndex)).accumulator,
                            driver)
                    .iterator();
            layout.partial
                    .valueSets()
                    .get(index)
                    .callIndexes()
                    .forEach(callIndex -> outputs[callIndex] = setOutputs.next());
        }
        return readGroups((startGroup, count) -> {
            List<Vector> columns = Lists.newArrayList(getKeys(startGroup, count));
            for (CollectedValues.CallOutput output : outputs) {
                Collections.addAll(columns, output.getColumns(startGroup, count));
            }
            return new Batch(count, columns.toArray(new Vector[0]));
        });
    }

    /** Removes all groups, and keeps the arrays and the reservation. Requires mergeable calls and no finder. */
    void clear() {
        keys.clear();
        presetKeys = null;
        for (CallState state : states) {
            state.accumulator.clear();
        }
        growStates();
        Arrays.asList(valueSets).forEach(CollectedValues::clear);
    }

    /** Frees the reservations and files. The table must not be used again. */
    void release() {
        memory.release();
        scratchMemory.release();
        for (CallState state : states) {
            if (state.accumulator instanceof SortedInputAccumulator) {
                state.accumulator.clear();
            }
        }
        Arrays.asList(valueSets).forEach(CollectedValues::clear);
    }

    private Accumulator createAccumulator(AggregateCall call) {
        Accumulator accumulator = Accumulators.create(call);
        // Input states of the same arguments can differ, because one may be that of their distinct values.
        if (!layout.hasStateInput && SharedMoments.canShare(accumulator)) {
            for (CallState state : statesByCall.values()) {
                Accumulator shared = SharedMoments.tryCreate(call, state.call, state.accumulator);
                if (shared != null) {
                    return shared;
                }
            }
        }
        return accumulator;
    }

    private static void addStates(CallState state, int[] groups, Batch stateRows) {
        Vector[] columns = Columns.selectColumns(stateRows, state.stateColumns);
        if (columns.length > 1 || !ConstantVectors.isConstantNull(columns[0])) {
            ((MergeableAccumulator) state.accumulator).addStates(groups, columns, stateRows.rowCount());
        }
    }

    private void collectValues(Batch batch, boolean hasEntries) {
        for (int index = 0; index < valueSets.length; index++) {
            addToSet(index, batch, hasEntries);
        }
    }

    private void collectTaggedEntries(Batch batch) {
        LongVector tags = (LongVector) batch.getColumn(layout.partial.tagColumn());
        BitSet setIndexes = new BitSet();
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
            if (!tags.isNull(rowIndex)) {
                setIndexes.set((int) tags.values()[rowIndex]);
            }
        }
        long[] isInSet = new long[batch.rowCount()];
        Vector[] columns = batch.columns().clone();
        columns[layout.partial.tagColumn()] = new LongVector(isInSet, tags.nulls());
        setIndexes.stream().forEach(setIndex -> {
            Arrays.setAll(isInSet, rowIndex -> tags.values()[rowIndex] == setIndex ? 1 : 0);
            addToSet(setIndex, new Batch(batch.rowCount(), columns), true);
        });
    }

    private void addToSet(int setIndex, Batch batch, boolean hasEntries) {
        valueSets[setIndex].addRows(
                groups, batch, hasEntries, entryBypass == null ? null : entryWriter.writeTo(setIndex, entryBypass));
    }

    private BatchReader readStateRows() {
        return readGroups((startGroup, count) -> createStateRows(
                getKeys(startGroup, count),
                count,
                state -> ((MergeableAccumulator) state.accumulator).getStates(startGroup, count)));
    }

    private BatchReader readGroups(RangeReader.RangeFunction function) {
        // About half of the memory is spare capacity.
        return new RangeReader(getGroupCount(), getGroupBytes() / 2, function);
    }

    private long getGroupBytes() {
        long retainedBytes = keys.getRetainedBytes();
        for (CallState state : states) {
            retainedBytes += state.accumulator.getRetainedBytes();
        }
        return retainedBytes;
    }

    private long getValueBytes() {
        long retainedBytes = 0;
        for (CollectedValues values : valueSets) {
            retainedBytes += values.getRetainedBytes();
        }
        return retainedBytes;
    }

    private void assignGroups(Batch batch, int[] keyColumns) {
        groups = Buffers.ensureCapacity(groups, batch.rowCount());
        scratchMemory.resize((long) groups.length
                * (SCRATCH_BYTES_PER_STATE * states.length + SCRATCH_BYTES_PER_SET * valueSets.length));
        if (keyColumns.length > 0) {
            KeyFinder numbering = presetKeys == null ? keys::insertKeys : presetKeys.finder;
            numbering.findKeys(Columns.selectColumns(batch, keyColumns), batch.rowCount(), groups);
            growStates();
        }
    }

    private void growStates() {
        for (CallState state : states) {
            state.accumulator.growGroups(getGroupCount());
        }
    }

    private Vector[] getKeys(int startGroup, int count) {
        if (presetKeys == null) {
            return keys.getKeys(startGroup, count);
        }
        presetKeys.index.listKeys(startGroup, count, presetKeys.buffer);
        return new Vector[] {new LongVector(presetKeys.buffer, null)};
    }

    private static Vector[] convertToStates(CallState state, Batch batch) {
        AggregateCall call = state.call;
        if (call.filterColumn() == AggregateCall.NO_FILTER) {
            if (call.argumentColumns().isEmpty()) {
                return new Vector[] {ConstantVectors.ONES};
            }
            if (isArgumentOwnState(call)) {
                return new Vector[] {batch.getColumn(call.argumentColumns().getFirst())};
            }
        }
        state.accumulator.clear();
        state.accumulator.growGroups(batch.rowCount());
        state.binding.addRows(state.accumulator, Selections.getIdentity(), batch);
        return ((MergeableAccumulator) state.accumulator).getStates(0, batch.rowCount());
    }

    private static boolean isArgumentOwnState(AggregateCall call) {
        return switch (call.function()) {
            case MIN, MAX -> true;
            case SUM ->
                call.resultType().hasFixedScale()
                        || call.resultType().getRepresentation()
                                == call.argumentTypes().getFirst().getRepresentation();
            default -> false;
        };
    }

    private Batch createStateRows(Vector[] keyColumns, int count, Function<CallState, Vector[]> stateReader) {
        Vector[] columns = Arrays.copyOf(keyColumns, layout.stateRowTypes.size());
        for (CallState state : states) {
            Vector[] stateVectors = stateReader.apply(state);
            System.arraycopy(stateVectors, 0, columns, state.stateColumns[0], stateVectors.length);
        }
        for (int column = columns.length - 1; column >= 0 && columns[column] == null; column--) {
            columns[column] = ConstantVectors.getNulls(layout.stateRowTypes.get(column));
        }
        return new Batch(count, columns);
    }
}
