package gangway.engine.window;

import gangway.columnar.Batch;
import gangway.engine.vector.BatchGatherer;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** Collects ranges of rows, each for one group, and passes them to an accumulator in order and in batches. */
final class RangeFeeder {
    private final PagedRows source;
    private final BiConsumer<int[], Batch> consumer;
    private final BatchGatherer gatherer;
    private int[] groups = {};
    private int[] selection = {};
    private int count;
    private int pageStart;

    /** {@code consumer} receives the group of each row, and the rows. */
    RangeFeeder(PagedRows source, BiConsumer<int[], Batch> consumer) {
        this.source = source;
        this.consumer = consumer;
        gatherer = new BatchGatherer(source.getTypes());
    }

    void addRange(int group, int start, int end) {
        for (int position = start; position < end; position++) {
            int rowIndex = position % PagedRows.PAGE_ROW_COUNT;
            if (position - rowIndex != pageStart || count == Batch.MAX_ROW_COUNT) {
                flushRows();
                pageStart = position - rowIndex;
            }
            if (count == groups.length) {
                groups = Arrays.copyOf(groups, Math.max(8, 2 * count));
                selection = Arrays.copyOf(selection, groups.length);
            }
            groups[count] = group;
            selection[count++] = rowIndex;
        }
    }

    void flushRows() {
        if (count > 0) {
            consumer.accept(
                    groups, gatherer.gatherRows(source.getPage(pageStart).columns(), selection, count));
            count = 0;
        }
    }
}
