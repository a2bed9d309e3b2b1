package gangway.engine.accumulator;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.columnar.simd.SelectionLoops;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.plan.node.AggregateCall;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes the argument columns of a call to an accumulator, and applies its {@code FILTER}. Not thread-safe. */
public final class ArgumentBinding {
    private final List<DataType> inputTypes;
    private final int[] argumentColumns;
    private final int filterColumn;
    private @Nullable BatchGatherer gatherer;
    private int[] selection = {};
    private int[] selectedGroups = {};

    /** Binds the arguments of {@code call}, followed by its {@code ORDER BY} columns. */
    public ArgumentBinding(AggregateCall call, List<DataType> inputTypes) {
        this.inputTypes = inputTypes;
        List<Integer> columns = new ArrayList<>(call.argumentColumns());
        call.orderBy().forEach(key -> columns.add(key.column()));
        argumentColumns = Ints.toArray(columns);
        filterColumn = call.filterColumn();
    }

    public List<DataType> getArgumentTypes() {
        return Columns.selectTypes(inputTypes, argumentColumns);
    }

    public void addRows(Accumulator accumulator, int[] groups, Batch batch) {
        Vector[] arguments = Columns.selectColumns(batch, argumentColumns);
        int rowCount = batch.rowCount();
        if (filterColumn == AggregateCall.NO_FILTER) {
            accumulator.addValues(groups, arguments, rowCount);
            return;
        }
        if (gatherer == null) {
            gatherer = new BatchGatherer(getArgumentTypes());
        }
        selection = Buffers.ensureCapacity(selection, rowCount);
        selectedGroups = Buffers.ensureCapacity(selectedGroups, rowCount);
        LongVector condition = (LongVector) batch.getColumn(filterColumn);
        int selectedCount = SelectionLoops.selectTrue(condition.values(), condition.nulls(), rowCount, selection);
        Gatherer.gatherInts(groups, selection, 0, selectedCount, selectedGroups, 0);
        accumulator.addValues(
                selectedGroups,
                gatherer.gatherRows(arguments, selection, selectedCount).columns(),
                selectedCount);
    }
}
