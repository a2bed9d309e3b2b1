package gangway.engine.aggregate;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.accumulator.Accumulator;
import gangway.engine.accumulator.Accumulators;
import gangway.engine.key.KeyTable;
import gangway.engine.pipeline.Driver;
import gangway.expression.AggregateFunction;
import gangway.plan.node.AggregateCall;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates a {@code DISTINCT} call with a table of (group, value) pairs. The function sees each pair's first row. */
final class DistinctAccumulator extends BufferingAccumulator {
    private final Driver driver;
    private final Accumulator function;
    private final Gatherer gatherer;
    private final boolean isCount;
    private @Nullable KeyTable pairs;
    private long[] groupKeys = {};
    private int[] pairIds = {};
    private int[] selection = {};
    private int[] selectedGroups = {};

    DistinctAccumulator(AggregateCall call, List<DataType> boundTypes, Driver driver) {
        super(call, boundTypes, driver);
        this.driver = driver;
        function = Accumulators.create(call);
        gatherer = new Gatherer(boundTypes.getFirst());
        isCount = call.function() == AggregateFunction.COUNT;
        pairs = new KeyTable(List.of(DataType.INTEGER, boundTypes.getFirst()));
    }

    /** Excludes the functions whose result shows the order of their rows, which PostgreSQL sorts. */
    static boolean canCompute(AggregateCall call) {
        return call.isDistinct()
                && call.argumentTypes().size() == 1
                && call.orderBy().isEmpty()
                && !call.getStateTypes().isEmpty();
    }

    @Override
    void bufferRows(int[] groups, Vector[] arguments, int rowCount) {
        groupKeys = Buffers.ensureCapacity(groupKeys, rowCount);
        pairIds = Buffers.ensureCapacity(pairIds, rowCount);
        selection = Buffers.ensureCapacity(selection, rowCount);
        selectedGroups = Buffers.ensureCapacity(selectedGroups, rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            groupKeys[rowIndex] = groups[rowIndex];
        }
        int nextId = requireNonNull(pairs).getKeyCount();
        pairs.insertKeys(new Vector[] {new LongVector(groupKeys, null), arguments[0]}, rowCount, pairIds);
        boolean[] nulls = arguments[0].nulls();
        int count = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            // Ids are assigned in order of first occurrence.
            int isNew = (nextId - 1 - pairIds[rowIndex]) >>> 31;
            nextId += isNew;
            selection[count] = rowIndex;
            count += nulls != null && nulls[rowIndex] ? 0 : isNew;
        }
        Gatherer.gatherInts(groups, selection, 0, count, selectedGroups, 0);
        function.growGroups(getGroupCount());
        function.addValues(
                selectedGroups,
                isCount ? new Vector[0] : new Vector[] {gatherer.gather(arguments[0], selection, count)},
                count);
    }

    @Override
    long getBufferBytes() {
        return 2 * (requireNonNull(pairs).getRetainedBytes() + function.getRetainedBytes());
    }

    @Override
    void moveRows(Accumulator target) {
        KeyTable table = requireNonNull(pairs);
        pairs = null;
        function.clear();
        for (int startId = 0; startId < table.getKeyCount(); startId += Batch.MAX_ROW_COUNT) {
            int[] groups = new int[Math.min(Batch.MAX_ROW_COUNT, table.getKeyCount() - startId)];
            Vector[] keys = table.getKeys(startId, groups.length);
            Arrays.setAll(groups, index -> (int) ((LongVector) keys[0]).values()[index]);
            target.addValues(groups, new Vector[] {keys[1]}, groups.length);
            driver.checkpoint();
        }
    }

    @Override
    Vector computeResults(int startGroup, int count) {
        function.growGroups(getGroupCount());
        return function.getResults(startGroup, count);
    }
}
