package gangway.engine.holistic;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.ConstantVectors;
import gangway.columnar.DataType;
import gangway.columnar.DoubleVector;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.accumulator.Accumulator;
import gangway.engine.accumulator.Accumulators;
import gangway.engine.accumulator.ArgumentBinding;
import gangway.engine.accumulator.GroupedRowConsumer;
import gangway.engine.accumulator.MergeableAccumulator;
import gangway.engine.pipeline.Driver;
import gangway.engine.vector.Columns;
import gangway.engine.vector.RowBuffer;
import gangway.expression.AggregateFunction;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.PartialLayout;
import gangway.plan.node.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One {@link PartialLayout.ValueSet} of a table of groups, and the calls that are computed from it. Not thread-safe. */
public final class CollectedValues {
    /** A set of up to this size stays in the CPU cache, so it is cheap even if it removes few rows. */
    private static final long MAX_CACHED_BYTES = 1 << 20;

    /** Logs are merged without copying, but one driver then removes all of their duplicates. */
    private static final int LOGGED_ENTRIES_PER_MERGED_ROW = 4;

    /** The result or state columns of one call. Groups must be requested once, in order. */
    @FunctionalInterface
    public interface CallOutput {
        Vector[] getColumns(int startGroup, int count);
    }

    private final PartialLayout.ValueSet definition;
    private final List<AggregateCall> calls;
    private final List<DataType> entryTypes;

    private final ArgumentBinding inputBinding;
    private final ArgumentBinding entryBinding;
    private final DuplicateSampler sampler = new DuplicateSampler();
    /** Counted entries that skipped {@link #values}, each followed by its group. */
    private final RowBuffer skippedEntries;
    /** One for each call, once entries have had to be sorted. */
    private final List<SortedInputAccumulator> sortedEntries = new ArrayList<>();

    private GroupedValues values;
    private long lookupCount;
    private boolean areValuesPrimitive = true;
    private long[] wideGroups = {};

    public CollectedValues(
            PartialLayout layout,
            PartialLayout.ValueSet definition,
            List<AggregateCall> allCalls,
            List<DataType> inputTypes) {
        this.definition = definition;

        calls = Lists.transform(definition.callIndexes(), allCalls::get);
        AggregateCall call = calls.getFirst();
        int[] entryColumns = Ints.toArray(definition.columns());
        entryTypes = Columns.selectTypes(layout.types(), entryColumns);
        inputBinding = new ArgumentBinding(
                call,
                inputTypes,
                Ints.toArray(call.argumentColumns().subList(0, definition.getValueColumnCount())),
                call.filterColumn());
        entryBinding = new ArgumentBinding(call, layout.types(), entryColumns, findEntryFilter(layout));
        skippedEntries = new RowBuffer(Columns.concatenateTypes(entryTypes, List.of(DataType.INTEGER)));
        values = createValues();
    }

    /**
     * Adds rows of the aggregation's input, or of its partial layout if {@code hasEntries}. A tag must have been replaced
     * by whether it is that of this set.
     *
     * @param bypass if not null, it receives the entries whose duplicates are not worth removing
     */
    public void addRows(int[] groups, Batch batch, boolean hasEntries, @Nullable GroupedRowConsumer bypass) {
        boolean needsCounts = definition.isCounted() && !hasEntries;
        (hasEntries ? entryBinding : inputBinding)
                .addRows(
                        (entryGroups, columns, count) -> addEntries(
                                entryGroups,
                                needsCounts ? Columns.concatenateColumns(columns, ConstantVectors.ONES) : columns,
                                count,
                                bypass),
                        groups,
                        batch);
    }

    /** Takes over the entries of {@code other}, whose groups {@code groupMap} translates. */
    public void absorbEntries(CollectedValues other, int[] groupMap, Driver driver) {
        for (Batch batch : other.skippedEntries.listBatches()) {
            long[] groups = ((LongVector) batch.getColumn(entryTypes.size())).values();
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                groups[rowIndex] = groupMap[(int) groups[rowIndex]];
            }
        }
        skippedEntries.absorbRows(other.skippedEntries);
        areValuesPrimitive &= other.areValuesPrimitive;
        if (values instanceof DistinctValues distinct) {
            distinct.absorbLogs((DistinctValues) other.values, groupMap);
        }
        int[] mappedGroups = new int[Batch.MAX_ROW_COUNT];
        other.moveEntries(driver, (groups, columns, count) -> {
            Gatherer.gatherInts(groupMap, groups, 0, count, mappedGroups, 0);
            addEntries(mappedGroups, columns, count, null);
        });
    }

    public long getEntryCount() {
        return values.getEntryCount() + skippedEntries.getRowCount();
    }

    /** Estimates the work of {@link #absorbEntries} for this set, in entries that are added one by one. */
    public long estimateMergeRowCount() {
        return values instanceof DistinctValues distinct && distinct.hasLogs()
                ? getEntryCount() / LOGGED_ENTRIES_PER_MERGED_ROW
                : getEntryCount();
    }

    public long getRetainedBytes() {
        return values.getRetainedBytes() + skippedEntries.getRetainedBytes();
    }

    public long getSpareBytes() {
        return values.getSpareBytes() + skippedEntries.getRetainedBytes();
    }

    /** Removes the entries, and passes them to {@code consumer}. */
    public void moveEntries(Driver driver, GroupedRowConsumer consumer) {
        boolean ignoresCounts = definition.isCounted() && calls.getFirst().isDistinct();
        values.readRows((groups, columns, count) -> {
            if (ignoresCounts) {
                columns[columns.length - 1] = ConstantVectors.ONES;
            }
            consumer.addValues(groups, columns, count);
            driver.checkpoint();
        });
        values = createValues();
        int[] groups = new int[(int) Math.min(skippedEntries.getRowCount(), Batch.MAX_ROW_COUNT)];
        for (Batch batch : skippedEntries.removeBatches()) {
            Codes.narrowCodes(((LongVector) batch.getColumn(entryTypes.size())).values(), batch.rowCount(), groups);
            consumer.addValues(groups, Arrays.copyOf(batch.columns(), entryTypes.size()), batch.rowCount());
            driver.checkpoint();
        }
    }

    /** Frees the memory of the entries by moving them to sorters, which can spill. Afterwards only {@link #computeOutputs} reads them. */
    public void sortEntries(int groupCount, Driver driver) {
        while (sortedEntries.size() < calls.size()) {
            sortedEntries.add(
                    new SortedInputAccumulator(bindToEntries(calls.get(sortedEntries.size())), entryTypes, driver));
        }
        sortedEntries.forEach(sorted -> sorted.growGroups(groupCount));
        moveEntries(
                driver,
                (groups, columns, count) -> sortedEntries.forEach(sorted -> sorted.addValues(groups, columns, count)));
    }

    /**
     * Returns the output of each call of the set, after the last row.
     *
     * @param fractions gives the accumulator of the fraction of the percentile at an index among all calls
     */
    public List<CallOutput> computeOutputs(
            int groupCount, boolean emitsStates, IntFunction<Accumulator> fractions, Driver driver) {
        boolean isInMemory = sortedEntries.isEmpty();
        if (isInMemory && calls.stream().allMatch(CollectedValues::acceptsAnyOrder)) {
            return accumulateEntries(groupCount, driver).stream()
                    .map(function -> createOutput(function, emitsStates))
                    .toList();
        }
        PercentileSelector selector =
                isInMemory && areValuesPrimitive && calls.stream().allMatch(PercentileSelector::canCompute)
                        ? new PercentileSelector(groupCount, getEntryCount(), countRows(), driver::checkpoint)
                        : null;
        if (selector == null) {
            sortEntries(groupCount, driver);
        } else {
            moveEntries(driver, selector);
        }
        List<CallOutput> outputs = new ArrayList<>();
        for (AggregateCall call : calls) {
            int index = outputs.size();
            outputs.add((startGroup, count) -> {
                Vector fraction = call.argumentTypes().size() > definition.getValueColumnCount()
                        ? fractions.apply(definition.callIndexes().get(index)).getResults(startGroup, count)
                        : null;
                return selector == null
                        ? createOutput(
                                        sortedEntries.get(index).accumulateGroups(startGroup, count, fraction),
                                        emitsStates)
                                .getColumns(0, count)
                        : new Vector[] {
                            selector.selectPercentiles(call, startGroup, count, (DoubleVector) requireNonNull(fraction))
                        };
            });
        }
        return outputs;
    }

    public static CallOutput createOutput(Accumulator accumulator, boolean emitsStates) {
        return emitsStates
                ? ((MergeableAccumulator) accumulator)::getStates
                : (startGroup, count) -> new Vector[] {accumulator.getResults(startGroup, count)};
    }

    /** Removes all entries, and frees the sorters' memory and files. */
    public void clear() {
        values = createValues();
        skippedEntries.removeBatches();
        sortedEntries.forEach(Accumulator::clear);
        sortedEntries.clear();
    }

    /** Returns {@code call} with the column indexes of the entries, which lack a percentile's fraction. */
    private AggregateCall bindToEntries(AggregateCall call) {
        return new AggregateCall(
                call.function(),
                Ints.asList(Columns.createRange(0, definition.getValueColumnCount())),
                call.argumentTypes(),
                call.isDistinct(),
                AggregateCall.NO_FILTER,
                call.orderBy().stream()
                        .map(key -> new SortKey(
                                call.argumentColumns().indexOf(key.column()), key.isDescending(), key.isNullsFirst()))
                        .toList(),
                call.resultType());
    }

    private static boolean acceptsAnyOrder(AggregateCall call) {
        return call.orderBy().isEmpty() && !call.getStateTypes().isEmpty();
    }

    private List<Accumulator> accumulateEntries(int groupCount, Driver driver) {
        List<Accumulator> functions = calls.stream().map(Accumulators::create).toList();
        functions.forEach(function -> function.growGroups(groupCount));
        values.readEntries(needsValues(), (groups, columns, count) -> {
            functions.forEach(function -> function.addValues(groups, columns, count));
            driver.checkpoint();
        });
        return functions;
    }

    private void addEntries(int[] groups, Vector[] columns, int count, @Nullable GroupedRowConsumer bypass) {
        areValuesPrimitive &= columns[0] instanceof LongVector || columns[0] instanceof DoubleVector;
        if ((bypass == null && !definition.isCounted()) || !sampler.skipRows(count)) {
            lookUpEntries(groups, columns, count, bypass);
        } else if (bypass != null) {
            bypass.addValues(groups, columns, count);
        } else {
            wideGroups = Buffers.ensureCapacity(wideGroups, count);
            Codes.widenCodes(groups, 0, count, wideGroups);
            skippedEntries.appendBatch(
                    new Batch(count, Columns.concatenateColumns(columns, new LongVector(wideGroups, null))));
        }
    }

    /** Adds entries to {@link #values}, and adapts its form and the sampling to how many were new. */
    private void lookUpEntries(int[] groups, Vector[] columns, int count, @Nullable GroupedRowConsumer bypass) {
        long previousCount = values.getEntryCount();
        int previousValueCount = values.getNumberedValueCount();
        values.addValues(groups, columns, count);
        lookupCount += count;

        int valueCount = values.getNumberedValueCount();
        boolean areNearlyUnique = DuplicateSampler.areNearlyUnique(valueCount, lookupCount);
        if (bypass == null && values instanceof DistinctValues distinct) {
            distinct.deferLookupsIfLarge(areNearlyUnique);
        } else if (bypass == null || areNearlyUnique || values.getRetainedBytes() > MAX_CACHED_BYTES) {
            boolean shouldEmpty = sampler.recordLookups(
                    count,
                    values.getEntryCount() - previousCount,
                    valueCount - previousValueCount,
                    (double) valueCount / (double) lookupCount);
            if (shouldEmpty && bypass != null) {
                values.readRows(bypass);
                values = createValues();
            }
        }
    }

    /** Returns the column that is true in the rows of this set, unless those are the rows with a value. */
    private int findEntryFilter(PartialLayout layout) {
        if (layout.tagColumn() != PartialLayout.NO_TAG) {
            return layout.tagColumn();
        }
        return calls.getFirst().function().ignoresNulls()
                ? AggregateCall.NO_FILTER
                : definition.columns().getLast();
    }

    /** Returns the number of rows for which the entries of a counted set stand. */
    private long countRows() {
        long rowCount = ((CountedValues) values).countRows();
        for (Batch batch : skippedEntries.listBatches()) {
            rowCount += Arrays.stream(
                            ((LongVector) batch.getColumn(entryTypes.size() - 1)).values(), 0, batch.rowCount())
                    .sum();
        }
        return rowCount;
    }

    private boolean needsValues() {
        return calls.stream().anyMatch(call -> call.function() != AggregateFunction.COUNT);
    }

    private GroupedValues createValues() {
        lookupCount = 0;
        List<DataType> valueTypes = entryTypes.subList(0, definition.getValueColumnCount());
        return definition.isCounted() ? new CountedValues(valueTypes) : new DistinctValues(valueTypes, needsValues());
    }
}
