package gangway.engine.aggregate;

import com.google.common.math.IntMath;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.ConstantVectors;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.accumulator.Accumulators;
import gangway.engine.accumulator.GroupedRowConsumer;
import gangway.engine.accumulator.MergeableAccumulator;
import gangway.engine.key.KeyNumbering;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.PartialLayout;
import java.util.Arrays;
import java.util.function.Consumer;

/** Turns the entries of value sets into rows of the partial layout. Not thread-safe. */
final class EntryWriter {
    private final AggregationLayout layout;
    private final KeyNumbering keys;
    /** Empty states and NULL values, for {@link #capacity} rows. */
    private final Vector[] emptyRows;

    private int capacity;
    private long[] tags = {};

    EntryWriter(AggregationLayout layout, KeyNumbering keys) {
        this.layout = layout;
        this.keys = keys;
        emptyRows = new Vector[layout.stateRowTypes.size()];
    }

    /** Returns a consumer of the entries of the set at {@code setIndex}, which pushes their rows to {@code output}. */
    GroupedRowConsumer writeTo(int setIndex, Consumer<Batch> output) {
        int firstColumn = layout.partial.valueSets().get(setIndex).columns().getFirst();
        return (groups, entries, count) -> {
            growEmptyRows(count);
            Vector[] columns = emptyRows.clone();
            System.arraycopy(keys.gatherKeys(groups, count), 0, columns, 0, layout.keyTypes.size());
            System.arraycopy(entries, 0, columns, firstColumn, entries.length);
            if (layout.partial.tagColumn() != PartialLayout.NO_TAG) {
                tags = Buffers.ensureCapacity(tags, count);
                Arrays.fill(tags, 0, count, setIndex);
                columns[layout.partial.tagColumn()] = new LongVector(tags, null);
            }
            output.accept(new Batch(count, columns));
        };
    }

    private void growEmptyRows(int rowCount) {
        if (rowCount <= capacity) {
            return;
        }
        capacity = IntMath.ceilingPowerOfTwo(rowCount);
        Arrays.setAll(emptyRows, column -> ConstantVectors.getNulls(layout.stateRowTypes.get(column)));
        for (int callIndex = 0; callIndex < layout.calls.size(); callIndex++) {
            AggregateCall call = layout.getStateCall(callIndex);
            if (call != null) {
                MergeableAccumulator empty = (MergeableAccumulator) Accumulators.create(call);
                empty.growGroups(capacity);
                Vector[] states = empty.getStates(0, capacity);
                for (int index = 0; index < states.length; index++) {
                    if (!states[index].isNull(0)) {
                        emptyRows[layout.stateColumns[callIndex][index]] = states[index];
                    }
                }
            }
        }
    }
}
