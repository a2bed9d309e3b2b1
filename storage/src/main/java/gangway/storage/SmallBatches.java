package gangway.storage;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Combines the few rows that a selective scan finds in each of many reads, because a batch costs the operators after the scan as much
 * as about a hundred rows. Not thread-safe.
 */
final class SmallBatches {
    /** A batch is small if this many of its size fit in a full one. */
    private static final int MIN_BATCHES_PER_FULL_BATCH = 32;

    private static final int MIN_DELAYED_READ_COUNT = 16;

    private final List<DataType> types;
    private @Nullable BatchBuilder builder;
    private int rowCount;

    private long readCount;
    private long dueReadCount;

    SmallBatches(List<DataType> types) {
        this.types = types;
    }

    static boolean isSmall(int rowCount, int maxRowCount) {
        return rowCount * MIN_BATCHES_PER_FULL_BATCH <= maxRowCount;
    }

    void countRead() {
        readCount++;
    }

    void addBatch(Batch batch) {
        if (builder == null || builder.getRetainedBytes() >= ScanCursor.MAX_BATCH_BYTES) {
            builder = new BatchBuilder(types);
        }
        if (rowCount == 0) {
            builder.clear();
            // A LIMIT or a sort bound that needs these rows thereby at most doubles the reads.
            dueReadCount = 2 * readCount + MIN_DELAYED_READ_COUNT;
        }
        builder.appendBatch(batch);
        rowCount += batch.rowCount();
        if (rowCount >= Batch.MAX_ROW_COUNT / 2 || builder.getRetainedBytes() >= ScanCursor.MAX_BATCH_BYTES) {
            dueReadCount = readCount;
        }
    }

    /** Returns whether the rows must be taken before the next read. */
    boolean isDue() {
        return rowCount > 0 && readCount >= dueReadCount;
    }

    /** Returns the rows, valid until the next {@link #addBatch}, or null if there are none. */
    @Nullable
    Batch takeRows() {
        if (rowCount == 0) {
            return null;
        }
        rowCount = 0;

        return requireNonNull(builder).build();
    }
}
