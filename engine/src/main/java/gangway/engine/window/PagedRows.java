package gangway.engine.window;

import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Values;
import gangway.columnar.VectorBuilder;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.SpillFile;
import gangway.engine.memory.TaskResources;
import gangway.engine.vector.BatchBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An append-only sequence of rows with random access, whose pages go to disk once memory is refused. Not thread-safe. */
final class PagedRows {
    static final int PAGE_ROW_COUNT = Batch.MAX_ROW_COUNT;

    /** Functions move a few cursors forward, so a few pages serve almost all reads. */
    private static final int MAX_CACHED_PAGE_COUNT = 8;

    private final List<DataType> types;
    private final TaskResources resources;
    private final MemoryReservation memory;
    private final List<Batch> leadingPages = new ArrayList<>();
    private final List<SpillFile.Block> spilledPages = new ArrayList<>();
    private final LinkedHashMap<Integer, Batch> cache = new LinkedHashMap<>(MAX_CACHED_PAGE_COUNT, 1, true);
    private @Nullable SpillFile file;
    private BatchBuffer openPage;
    private long retainedBytes;
    private int rowCount;

    PagedRows(List<DataType> types, TaskResources resources) {
        this.types = types;
        this.resources = resources;
        memory = resources.createReservation();
        openPage = new BatchBuffer(types, 0);
    }

    void appendBatch(Batch batch) {
        if (batch.rowCount() >= Integer.MAX_VALUE - rowCount) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a window partition cannot have %s rows or more".formatted(Integer.MAX_VALUE));
        }
        rowCount += batch.rowCount();
        for (int offset = 0; offset < batch.rowCount(); ) {
            int count = Math.min(batch.rowCount() - offset, PAGE_ROW_COUNT - openPage.getRowCount());
            openPage.appendRange(batch, offset, count);
            offset += count;
            if (openPage.getRowCount() == PAGE_ROW_COUNT) {
                storeOpenPage();
                openPage = new BatchBuffer(types, PAGE_ROW_COUNT);
            }
        }
    }

    /** Makes all rows readable. */
    void finishAppending() {
        storeOpenPage();
    }

    List<DataType> getTypes() {
        return types;
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns the page that holds {@code position} at index {@code position % PAGE_ROW_COUNT}. It never changes. */
    Batch getPage(int position) {
        int pageIndex = position / PAGE_ROW_COUNT;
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

    @Nullable
    Object getValue(int columnIndex, int position) {
        return Values.getValue(
                types.get(columnIndex), getPage(position).getColumn(columnIndex), position % PAGE_ROW_COUNT);
    }

    void copyValue(int columnIndex, int position, VectorBuilder target) {
        target.appendRow(getPage(position).getColumn(columnIndex), position % PAGE_ROW_COUNT);
    }

    void release() {
        memory.release();
        if (file != null) {
            file.close();
        }
    }

    private void storeOpenPage() {
        retainedBytes += openPage.getRetainedBytes();
        if (file == null && memory.tryResize(retainedBytes)) {
            leadingPages.add(openPage.build());
            return;
        }
        if (file == null) {
            file = resources.createSpillFile();
        }
        spilledPages.add(file.appendBatch(openPage.build()));
    }
}
