package gangway.engine.sort;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.columnar.BatchEncoder;
import gangway.columnar.DataType;
import gangway.engine.context.BatchReader;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.SpillFile;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Driver;
import gangway.engine.vector.BatchSizes;
import gangway.plan.node.SortKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Sorted runs of encoded batches. They stay in memory until it is refused, and then all move to disk. Not thread-safe. */
final class SortedRuns {
    private static final int MIN_MERGE_WIDTH = 4;
    private static final int MAX_MERGE_WIDTH = 64;
    /** A merge holds each run's page, its decoded batch, and up to one more copy of that. */
    private static final int COPIES_PER_MERGED_BATCH = 3;

    /** The batches on disk precede those in memory. Reading removes them. */
    private record Run(Queue<SpillFile.Block> blocks, Queue<byte[]> pages) {}

    private final List<DataType> types;
    private final List<SortKey> keys;
    private final TaskResources resources;
    private final MemoryReservation memory;
    private final MemoryReservation mergeMemory;
    private final List<SpillFile> files = new ArrayList<>();
    private List<Run> runs = new ArrayList<>();
    private long pageBytes;
    private long maxBatchBytes;
    private boolean isSpilling;

    SortedRuns(List<DataType> types, List<SortKey> keys, TaskResources resources) {
        this.types = types;
        this.keys = keys;
        this.resources = resources;
        memory = resources.createReservation();
        mergeMemory = resources.createReservation();
    }

    boolean isEmpty() {
        return runs.isEmpty();
    }

    void addRun(BatchReader sorted, Driver driver) {
        Run run = new Run(new ArrayDeque<>(), new ArrayDeque<>());
        runs.add(run);
        BatchEncoder encoder = new BatchEncoder();
        for (Batch batch = sorted.readBatch(); batch != null; batch = sorted.readBatch()) {
            byte[] page = encoder.encodeBatch(batch);
            maxBatchBytes = Math.max(maxBatchBytes, BatchSizes.estimateBytes(batch));
            if (!isSpilling && !memory.tryResize(pageBytes + page.length)) {
                moveToDisk(driver);
            }
            if (isSpilling) {
                spillPage(run, page);
            } else {
                run.pages.add(page);
                pageBytes += page.length;
            }
            driver.checkpoint();
        }
    }

    /** Frees the memory, and sends later runs directly to disk. */
    void moveToDisk(Driver driver) {
        isSpilling = true;
        for (int runIndex = 0; runIndex < runs.size() && pageBytes > 0; runIndex++) {
            Run run = runs.get(runIndex);
            while (!run.pages.isEmpty()) {
                spillPage(run, removePage(run));
                driver.checkpoint();
            }
        }
    }

    /** Takes over the runs of {@code other}, which must not be used again. */
    void absorbRuns(SortedRuns other) {
        runs.addAll(other.runs);
        files.addAll(other.files);
        memory.absorbReservation(other.memory);
        pageBytes += other.pageBytes;
        maxBatchBytes = Math.max(maxBatchBytes, other.maxBatchBytes);
    }

    /** Returns all rows in order, with ties in the order of the runs. No run may be added afterwards. */
    BatchReader readMerged(Driver driver) {
        int mergeWidth = reserveMerge(driver);
        while (runs.size() > mergeWidth) {
            List<Run> inputRuns = runs;
            List<SpillFile> inputFiles = List.copyOf(files);
            runs = new ArrayList<>();
            files.clear();
            for (List<Run> group : Lists.partition(inputRuns, mergeWidth)) {
                addRun(mergeRuns(group, driver), driver);
            }
            inputFiles.forEach(SpillFile::close);
        }
        return mergeRuns(runs, driver);
    }

    void release() {
        mergeMemory.release();
        memory.release();
        files.forEach(SpillFile::close);
    }

    /** Returns the number of runs that there is memory to merge at once. */
    private int reserveMerge(Driver driver) {
        int width = Math.min(runs.size(), MAX_MERGE_WIDTH);
        long bytesPerRun = COPIES_PER_MERGED_BATCH * maxBatchBytes;
        while (width > MIN_MERGE_WIDTH && !mergeMemory.tryResize(width * bytesPerRun)) {
            width = pageBytes > 0 ? width : Math.max(MIN_MERGE_WIDTH, width / 2);
            moveToDisk(driver);
        }
        mergeMemory.resize(width * bytesPerRun);
        return width;
    }

    private BatchReader mergeRuns(List<Run> group, Driver driver) {
        return new RunMerger(types, keys, group.stream().map(this::openReader).toList(), driver::checkpoint);
    }

    private BatchReader openReader(Run run) {
        BatchDecoder decoder = new BatchDecoder();
        return () -> {
            if (!run.blocks.isEmpty()) {
                return run.blocks.remove().readBatch(decoder);
            }
            return run.pages.isEmpty() ? null : decoder.decodeBatch(removePage(run));
        };
    }

    private byte[] removePage(Run run) {
        byte[] page = run.pages.remove();
        pageBytes -= page.length;
        memory.resize(pageBytes);
        return page;
    }

    private void spillPage(Run run, byte[] page) {
        if (files.isEmpty()) {
            files.add(resources.createSpillFile());
        }
        run.blocks.add(files.getFirst().appendPage(page));
    }
}
