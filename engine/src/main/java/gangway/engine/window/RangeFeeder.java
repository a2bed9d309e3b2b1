package gangway.engine.window;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.Vector;
import gangway.engine.accumulator.ArgumentBinding;
import gangway.engine.accumulator.GroupedRowConsumer;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.plan.node.AggregateCall;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** Collects ranges of rows, each for one group, and passes some of their columns to a consumer in order and in batches. */
final class RangeFeeder {
    private final RowPages source;
    private final int[] columns;
    private final BiConsumer<int[], Batch> consumer;
    private final BatchGatherer gatherer;
    private int[] groups = {};
    private int[] selection = {};
    private int count;
    private int pageStart;
    private int pageEnd;

    /** {@code consumer} receives the group of each row, and the rows. */
    RangeFeeder(RowPages source, int[] columns, BiConsumer<int[], Batch> consumer) {
        this.source = source;
        this.columns = columns;
        this.consumer = consumer;
        gatherer = new BatchGatherer(Columns.selectTypes(source.getTypes(), columns));
    }

    /** Returns a feeder of the arguments of {@code call}, without the rows that the call ignores. */
    static RangeFeeder bindArguments(RowPages source, AggregateCall call, GroupedRowConsumer consumer) {
        int[] arguments = Ints.toArray(call.argumentColumns());
        boolean hasFilter = call.filterColumn() != AggregateCall.NO_FILTER;
        int[] columns = hasFilter ? Ints.concat(arguments, new int[] {call.filterColumn()}) : arguments;
        ArgumentBinding binding = new ArgumentBinding(
                call,
                Columns.selectTypes(source.getTypes(), columns),
                Columns.createRange(0, arguments.length),
                hasFilter ? arguments.length : AggregateCall.NO_FILTER);
        return new RangeFeeder(source, columns, (groups, batch) -> binding.addRows(consumer, groups, batch));
    }

    void addRange(int group, int start, int end) {
        for (int position = start; position < end; position++) {
            if (position < pageStart || position >= pageEnd || count == Batch.MAX_ROW_COUNT) {
                flushRows();
                pageStart = source.getPageStart(position);
                pageEnd = source.getPageEnd(position);
            }
            if (count == groups.length) {
                groups = Arrays.copyOf(groups, Math.max(8, 2 * count));
                selection = Arrays.copyOf(selection, groups.length);
            }
            groups[count] = group;
            selection[count++] = position - pageStart;
        }
    }

    void flushRows() {
        if (count > 0) {
            Vector[] page = new Vector[columns.length];
            Arrays.setAll(page, index -> source.getColumn(columns[index], pageStart));
            consumer.accept(groups, gatherer.gatherRows(page, selection, count));
            count = 0;
        }
    }
}
