package gangway.engine.sort;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.columnar.DataType;
import gangway.engine.context.BatchReader;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.SpillFile;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Driver;
import gangway.engine.vector.BatchBuffer;
import gangway.engine.vector.RowBuffer;
import gangway.plan.node.SortKey;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stable sort of any number of rows. It writes a sorted run to disk whenever memory is refused. Not thread-safe. */
public final class ExternalSorter {
    private static final int MAX_MERGE_WIDTH = 32;

    private final List<DataType> types;
    private final List<SortKey> keys;
    private final TaskResources resources;
    private final MemoryReservation memory;
    private final RowBuffer rows;
    private final List<SpillFile> files = new ArrayList<>();
    private List<List<SpillFile.Block>> runs = new ArrayList<>();

    public ExternalSorter(List<DataType> types, List<SortKey> keys, TaskResources resources) {
        this.types = types;
        this.keys = keys;
        this.resources = resources;
        memory = resources.createReservation();
        rows = new RowBuffer(types);
    }

    /** Copies the rows at the first {@code count} elements of {@code selection}, or the first rows if it is null. */
    public void addRows(Batch batch, int @Nullable [] selection, int count, Driver driver) {
        rows.appendRows(batch, selection, 0, count);
        // Sorting concatenates the buffered batches, so two copies exist for a moment.
        if (!memory.tryResize(2 * rows.getRetainedBytes() + BatchSorter.BYTES_PER_ROW * rows.getRowCount())) {
            runs.add(writeRun(sortBufferedRows(driver), driver));
            memory.release();
        }
    }

    /** Takes over the rows of {@code other}, which must not be used again. */
    void absorbRows(ExternalSorter other, Driver driver) {
        runs.addAll(other.runs);
        files.addAll(other.files);
        other.memory.release();
        for (Batch batch : other.rows.removeBatches()) {
            addRows(batch, null, batch.rowCount(), driver);
        }
    }

    /** Returns all rows in order. No rows may be added afterwards. */
    public BatchReader readSorted(Driver driver) {
        if (runs.isEmpty()) {
            long sortedBytes = rows.getRetainedBytes() + Integer.BYTES * rows.getRowCount();
            BatchReader sorted = sortBufferedRows(driver);
            memory.resize(sortedBytes);
            return sorted;
        }
        runs.add(writeRun(sortBufferedRows(driver), driver));
        memory.release();
        while (runs.size() > MAX_MERGE_WIDTH) {
            List<SpillFile> inputFiles = List.copyOf(files);
            files.clear();
            List<List<SpillFile.Block>> mergedRuns = new ArrayList<>();
            for (List<List<SpillFile.Block>> group : Lists.partition(runs, MAX_MERGE_WIDTH)) {
                mergedRuns.add(writeRun(mergeRuns(group, driver), driver));
            }
            runs = mergedRuns;
            inputFiles.forEach(SpillFile::close);
        }
        return mergeRuns(runs, driver);
    }

    /** Frees the memory and files, after the last read. */
    public void release() {
        memory.release();
        files.forEach(SpillFile::close);
    }

    private BatchReader sortBufferedRows(Driver driver) {
        Batch batch = BatchBuffer.concatenateBatches(types, rows.removeBatches());
        return BatchSorter.readSorted(types, keys, batch, driver::checkpoint);
    }

    private List<SpillFile.Block> writeRun(BatchReader sorted, Driver driver) {
        if (files.isEmpty()) {
            files.add(resources.createSpillFile());
        }
        List<SpillFile.Block> run = new ArrayList<>();
        for (Batch batch = sorted.readBatch(); batch != null; batch = sorted.readBatch()) {
            run.add(files.getFirst().appendBatch(batch));
            driver.checkpoint();
        }
        return run;
    }

    private BatchReader mergeRuns(List<List<SpillFile.Block>> group, Driver driver) {
        List<BatchReader> readers = new ArrayList<>();
        for (List<SpillFile.Block> run : group) {
            Iterator<SpillFile.Block> blocks = run.iterator();
            BatchDecoder decoder = new BatchDecoder();
            readers.add(() -> blocks.hasNext() ? blocks.next().readBatch(decoder) : null);
        }
        return new RunMerger(types, keys, readers, driver::checkpoint);
    }
}
