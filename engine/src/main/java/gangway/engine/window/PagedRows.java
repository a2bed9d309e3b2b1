package gangway.engine.window;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.columnar.DataType;
import gangway.columnar.Gatherer;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.context.BatchReader;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.SpillFile;
import gangway.engine.memory.TaskResources;
import gangway.engine.vector.BatchBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An append-only sequence of rows whose pages go to disk once memory is refused. Not thread-safe. */
final class PagedRows implements RowPages {
    /** Functions move a few cursors forward, so a few pages serve almost all reads. */
    private static final int MAX_CACHED_PAGE_COUNT = 8;

    private final List<DataType> types;
    private final TaskResources resources;
    private final MemoryReservation memory;
    private final List<Batch> leadingPages = new ArrayList<>();
    private final List<SpillFile.Block> spilledPages = new ArrayList<>();
    private final LinkedHashMap<Integer, Batch> cache = new LinkedHashMap<>(MAX_CACHED_PAGE_COUNT, 1, true);
    /** The position of each page's first row, and the row count. */
    private int[] pageStarts = {0};

    private int pageCount;
    private int lastPageIndex;
    private @Nullable SpillFile file;
    private BatchBuffer openPage;
    private long retainedBytes;

    PagedRows(List<DataType> types, TaskResources resources) {
        this.types = types;
        this.resources = resources;
        memory = resources.createReservation();
        openPage = new BatchBuffer(types, 0);
    }

    void appendBatch(Batch batch) {
        if (batch.rowCount() >= Integer.MAX_VALUE - getRowCount()) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a window partition cannot have %s rows or more".formatted(Integer.MAX_VALUE));
        }
        for (int offset = 0; offset < batch.rowCount(); ) {
            offset += openPage.appendRows(batch, null, offset, batch.rowCount() - offset);
            if (openPage.isFull()) {
                storeOpenPage();
            }
        }
    }

    /** Makes all rows readable. */
    void finishAppending() {
        if (openPage.getRowCount() > 0) {
            storeOpenPage();
        }
    }

    @Override
    public List<DataType> getTypes() {
        return types;
    }

    @Override
    public int getRowCount() {
        return pageStarts[pageCount] + openPage.getRowCount();
    }

    @Override
    public int getPageStart(int position) {
        return pageStarts[findPage(position)];
    }

    @Override
    public int getPageEnd(int position) {
        return pageStarts[findPage(position) + 1];
    }

    @Override
    public Vector getColumn(int columnIndex, int position) {
        return getPage(findPage(position)).getColumn(columnIndex);
    }

    @Override
    public Vector gatherValues(int columnIndex, int[] positions, int count, Gatherer gatherer) {
        VectorBuilder values = new VectorBuilder(types.get(columnIndex));
        for (int index = 0; index < count; index++) {
            values.appendRow(
                    getColumn(columnIndex, positions[index]), positions[index] - getPageStart(positions[index]));
        }
        return values.build();
    }

    @Override
    public BatchReader openReader() {
        Iterator<Integer> pageIndexes = IntStream.range(0, pageCount).iterator();
        return () -> pageIndexes.hasNext() ? getPage(pageIndexes.next()) : null;
    }

    @Override
    public void release() {
        memory.release();
        if (file != null) {
            file.close();
        }
    }

    private int findPage(int position) {
        if (position < pageStarts[lastPageIndex] || position >= pageStarts[lastPageIndex + 1]) {
            int index = Arrays.binarySearch(pageStarts, 0, pageCount, position);
            lastPageIndex = index >= 0 ? index : -index - 2;
        }
        return lastPageIndex;
    }

    private Batch getPage(int pageIndex) {
        if (pageIndex < leadingPages.size()) {
            return leadingPages.get(pageIndex);
        }
        Batch page = cache.computeIfAbsent(
                pageIndex - leadingPages.size(),
                index -> spilledPages.get(index).readBatch(new BatchDecoder()));
        if (cache.size() > MAX_CACHED_PAGE_COUNT) {
            cache.pollFirstEntry();
        }
        return page;
    }

    private void storeOpenPage() {
        pageStarts = Ints.ensureCapacity(pageStarts, pageCount + 2, pageCount);
        pageStarts[pageCount + 1] = getRowCount();
        pageCount++;
        retainedBytes += openPage.getRetainedBytes();
        Batch page = openPage.build();
        openPage = new BatchBuffer(types, 0);
        if (file == null && memory.tryResize(retainedBytes)) {
            leadingPages.add(page);
            return;
        }
        if (file == null) {
            file = resources.createSpillFile();
        }
        spilledPages.add(file.appendBatch(page));
    }
}
