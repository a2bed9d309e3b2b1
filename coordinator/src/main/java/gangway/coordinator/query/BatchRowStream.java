package gangway.coordinator.query;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.coordinator.state.SessionMemory;
import gangway.engine.context.BatchReader;
import java.util.List;
import java.util.function.Supplier;

/** A row stream over a sequence of batches. */
final class BatchRowStream implements RowStream {
    private static final Batch NO_ROWS = new Batch(0);
    private static final BatchReader NO_BATCHES = () -> null;

    private final BatchReader reader;
    private final Supplier<BatchReader> previews;
    private final Runnable awaitQueryEnd;
    private final Runnable onClose;
    private Batch batch;
    private int nextRowIndex;
    private boolean isComplete;
    private boolean isClosed;

    /** Stays set if a read throws. Clients discard the rows of a failed statement, so a later read would skip them. */
    private boolean isReading;

    BatchRowStream(Batch rows) {
        this(rows, () -> {});
    }

    BatchRowStream(Batch rows, Runnable onClose) {
        this(NO_BATCHES, () -> NO_BATCHES, onClose);
        batch = rows;
    }

    /** {@code previews} supplies readers of the batches that {@code reader} could return next without waiting. */
    BatchRowStream(BatchReader reader, Supplier<BatchReader> previews, Runnable onClose) {
        this(reader, previews, () -> {}, onClose);
    }

    BatchRowStream(BatchReader reader, Supplier<BatchReader> previews, Runnable awaitQueryEnd, Runnable onClose) {
        this.awaitQueryEnd = awaitQueryEnd;
        this.previews = previews;
        this.reader = reader;
        this.onClose = onClose;
        batch = NO_ROWS;
    }

    /** Reads all of {@code source} into memory, and closes it. */
    static BatchRowStream copyRows(RowStream source, List<ResultColumn> columns, SessionMemory memory) {
        BatchBuilder rows = new BatchBuilder(Lists.transform(columns, ResultColumn::type));
        SessionMemory.Allocation allocation = memory.openAllocation();
        try (source) {
            source.readRows(ALL_ROWS, (batch, rowIndex) -> {
                rows.appendRange(batch, rowIndex, 1);
                allocation.resize(rows.getRetainedBytes());
            });
        } catch (RuntimeException exception) {
            allocation.close();
            throw exception;
        }
        return new BatchRowStream(rows.build(), allocation::close);
    }

    @Override
    public boolean isInMemory() {
        return reader.equals(NO_BATCHES);
    }

    @Override
    public long readRows(long maxRowCount, RowConsumer consumer) {
        if (isClosed && !isComplete) {
            throw new SqlException(SqlState.INVALID_CURSOR_NAME, "the cursor was closed before its last row was read");
        }
        if (isReading) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the cursor cannot be read after a failed fetch");
        }
        isReading = true;
        long rowCount = 0;
        while (rowCount < maxRowCount && !isComplete) {
            if (nextRowIndex == batch.rowCount()) {
                TeamCarriers.yieldIfDue();
                advanceBatch();
            } else {
                consumer.acceptRow(batch, nextRowIndex++);
                rowCount++;
            }
        }
        isReading = false;
        return rowCount;
    }

    @Override
    public RowStream openPreview() {
        BatchRowStream preview = new BatchRowStream(isClosed ? NO_BATCHES : previews.get(), () -> NO_BATCHES, () -> {});
        preview.batch = batch;
        preview.nextRowIndex = isClosed ? 0 : nextRowIndex;
        return preview;
    }

    @Override
    public void awaitStoredRows() {
        // A failed read has already reported its error.
        if (!isClosed && !isReading) {
            awaitQueryEnd.run();
        }
    }

    private void advanceBatch() {
        Batch nextBatch = reader.readBatch();
        nextRowIndex = 0;
        if (nextBatch == null) {
            isComplete = true;
            close();
        } else {
            batch = nextBatch;
        }
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            batch = NO_ROWS;
            onClose.run();
        }
    }
}
