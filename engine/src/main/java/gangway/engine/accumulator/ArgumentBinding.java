package gangway.engine.accumulator;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.RowSelection;
import gangway.columnar.Vector;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.expression.AggregateFunction;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes the argument columns of a call to an accumulator, without the rows that the call ignores. Not thread-safe. */
public final class ArgumentBinding {
    private final List<DataType> inputTypes;
    private final int[] argumentColumns;
    private final int filterColumn;
    /** The number of leading arguments in which a NULL makes the call ignore the row. */
    private final int strictArgumentCount;

    /** Whether the call needs only the number of selected rows, and not their values. */
    private final boolean isCount;

    private @Nullable BatchGatherer gatherer;
    private @Nullable RowSelection selection;
    private int[] selectedGroups = {};

    /** Binds the columns of {@link #listColumns}. */
    public ArgumentBinding(AggregateCall call, List<DataType> inputTypes) {
        this(call, inputTypes, Ints.toArray(listColumns(call)), call.filterColumn());
    }

    /** Binds {@code argumentColumns} and {@code filterColumn} instead of the columns that {@code call} names. */
    public ArgumentBinding(AggregateCall call, List<DataType> inputTypes, int[] argumentColumns, int filterColumn) {
        this.inputTypes = inputTypes;
        this.argumentColumns = argumentColumns;
        this.filterColumn = filterColumn;
        strictArgumentCount = call.function().getState() == AggregateFunction.State.BIVARIATE_MOMENTS
                ? 2
                : Math.min(argumentColumns.length, call.function().ignoresNulls() ? 1 : 0);
        isCount = call.function() == AggregateFunction.COUNT && call.isDecomposable();
    }

    /** Returns the arguments of {@code call}, followed by its other {@code ORDER BY} columns. */
    public static List<Integer> listColumns(AggregateCall call) {
        List<Integer> columns = new ArrayList<>(call.argumentColumns());
        for (SortKey key : call.orderBy()) {
            if (!columns.contains(key.column())) {
                columns.add(key.column());
            }
        }
        return columns;
    }

    public List<DataType> getArgumentTypes() {
        return Columns.selectTypes(inputTypes, argumentColumns);
    }

    public void addRows(GroupedRowConsumer accumulator, int[] groups, Batch batch) {

        Vector[] arguments = Columns.selectColumns(batch, argumentColumns);
        int rowCount = batch.rowCount();
        boolean hasNulls = strictArgumentCount > 0
                && (arguments[0].nulls() != null || arguments[strictArgumentCount - 1].nulls() != null);
        if (filterColumn == AggregateCall.NO_FILTER && !hasNulls) {
            accumulator.addValues(groups, arguments, rowCount);
            return;
        }
        if (gatherer == null || selection == null) {
            gatherer = new BatchGatherer(getArgumentTypes());
            selection = new RowSelection();
        }
        selection.selectAll(rowCount);
        if (filterColumn != AggregateCall.NO_FILTER) {
            selection.retainTrue((LongVector) batch.getColumn(filterColumn));
        }
        for (int index = 0; index < strictArgumentCount; index++) {
            boolean[] nulls = arguments[index].nulls();
            if (nulls != null) {
                // Vector instructions drop a row faster than an accumulator's scalar loop skips it.
                selection.retainFlags(nulls, false);
                arguments[index] = arguments[index].withNulls(null);
            }
        }
        if (selection.getCount() == 0) {
            return;
        }
        selectedGroups = Buffers.ensureCapacity(selectedGroups, rowCount);
        selection.gatherInts(groups, selectedGroups);
        accumulator.addValues(
                selectedGroups,
                isCount
                        ? new Vector[0]
                        : gatherer.gatherRows(arguments, selection).columns(),
                selection.getCount());
    }
}
