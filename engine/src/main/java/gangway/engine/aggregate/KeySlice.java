package gangway.engine.aggregate;

import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.RowSelection;
import gangway.engine.aggregate.ClusteredInput.Page;
import gangway.engine.context.BatchReader;
import gangway.engine.pipeline.Driver;
import gangway.engine.vector.BatchGatherer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/**
 * The rows of a {@link ClusteredInput} whose key lies between two inclusive bounds.
 *
 * @param pages those that overlap the bounds, in the order of their least keys
 */
record KeySlice(int keyColumn, long minimum, long maximum, List<Page> pages) {
    private static final int MIN_ROW_COUNT = 1 << 15;

    /** A slice is this many times as wide as a typical page, so that few pages are read by two slices. */
    private static final int MIN_PAGE_SPANS = 3;

    /** Fewer slices would leave drivers idle, and their tables would be about as large as one for all rows. */
    private static final int MIN_SLICE_COUNT = 3;

    private static final int MAX_READS_PER_PAGE = 2;

    /** Returns disjoint slices that cover {@code allPages}, or none if the pages overlap too much. */
    static List<KeySlice> dividePages(List<Page> allPages, int keyColumn) {
        List<Page> sortedPages = allPages.stream()
                .sorted(Comparator.comparingLong(Page::minimum))
                .toList();
        long medianSpan = allPages.stream()
                .mapToLong(page -> page.maximum() - page.minimum())
                .sorted()
                .skip(allPages.size() / 2)
                .findFirst()
                .orElse(0);
        List<KeySlice> slices = new ArrayList<>();
        List<Page> openPages = new ArrayList<>();
        long readCount = 0;
        for (int pageIndex = 0; pageIndex < sortedPages.size(); ) {
            long minimum = sortedPages.get(pageIndex).minimum();
            openPages.removeIf(page -> page.maximum() < minimum);
            for (long rowCount = 0; pageIndex < sortedPages.size(); pageIndex++) {
                Page page = sortedPages.get(pageIndex);
                if (rowCount >= MIN_ROW_COUNT && (page.minimum() - minimum) / MIN_PAGE_SPANS > medianSpan) {
                    break;
                }
                openPages.add(page);
                rowCount += page.rowCount();
            }
            long maximum = openPages.stream().mapToLong(Page::maximum).max().orElseThrow();
            if (pageIndex < sortedPages.size()) {
                maximum = Math.min(maximum, sortedPages.get(pageIndex).minimum() - 1);
            }
            slices.add(new KeySlice(keyColumn, minimum, maximum, List.copyOf(openPages)));
            readCount += openPages.size();
            if (readCount > (long) MAX_READS_PER_PAGE * sortedPages.size()) {
                return List.of();
            }
        }
        return slices.size() < MIN_SLICE_COUNT ? List.of() : slices;
    }

    /** Returns an upper bound of the row count. */
    long countRows() {
        return pages.stream().mapToLong(Page::rowCount).sum();
    }

    /** Returns a reader of the leading columns that have {@code types}, which passes a checkpoint for each page. */
    BatchReader openReader(List<DataType> types, Driver driver) {
        Iterator<Page> remainingPages = pages.iterator();
        BatchDecoder decoder = new BatchDecoder();
        BatchGatherer gatherer = new BatchGatherer(types);
        RowSelection selection = new RowSelection();
        return () -> {
            while (remainingPages.hasNext()) {
                driver.checkpoint();
                Page page = remainingPages.next();
                Batch batch = decoder.decodeLeadingColumns(page.bytes(), types.size());
                selection.selectAll(batch.rowCount());
                if (page.minimum() < minimum || page.maximum() > maximum) {
                    selection.retainBetween(((LongVector) batch.getColumn(keyColumn)).values(), minimum, maximum);
                }
                if (selection.getCount() > 0) {
                    return gatherer.gatherRows(batch.columns(), selection);
                }
            }
            return null;
        };
    }
}
