package gangway.formats.file;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.BinaryValues;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Reads batches whose values stay small when they are expanded. A footer does not show how often a dictionary's large values repeat,
 * and Hardwood's batch size is fixed, so an oversized batch makes it read again with a smaller size, up to the same row.
 */
final class BoundedColumnReaders implements Closeable {
    interface Opener {
        ColumnReaders openReaders(int batchRowCount) throws IOException;
    }

    private final Opener opener;
    private final long maxBatchBytes;
    private final Map<Integer, ColumnReader> readersByLeafIndex = new HashMap<>();
    private ColumnReaders readers;
    private long readRowCount;

    /** A batch's largest value does not count toward {@code maxBatchBytes}. */
    BoundedColumnReaders(Opener opener, int maxBatchRowCount, long maxBatchBytes) throws IOException {
        this.opener = opener;
        this.maxBatchBytes = maxBatchBytes;
        readers = openReaders(maxBatchRowCount);
    }

    /** With a power of two, a batch starts wherever a larger one did. */
    private ColumnReaders openReaders(int maxBatchRowCount) throws IOException {
        ColumnReaders newReaders = opener.openReaders(Integer.highestOneBit(maxBatchRowCount));
        for (int index = 0; index < newReaders.getColumnCount(); index++) {
            ColumnReader reader = newReaders.getColumnReader(index);
            readersByLeafIndex.put(reader.getColumnSchema().columnIndex(), reader);
        }
        return newReaders;
    }

    /** Moves to the next batch and returns its row count, or -1 at the end. */
    int advanceBatch() throws IOException {
        while (readers.nextBatch()) {
            int rowCount = readers.getRecordCount();
            LongSummaryStatistics sizes = new LongSummaryStatistics();
            readersByLeafIndex.values().forEach(reader -> sizes.combine(measureBinaryValues(reader)));
            if (rowCount <= 1 || sizes.getSum() - Math.max(0, sizes.getMax()) <= maxBatchBytes) {
                readRowCount += rowCount;
                return rowCount;
            }
            readers.close();
            readers = openReaders((int) Math.max(1, rowCount * maxBatchBytes / sizes.getSum() / 2));
            long skippedRowCount = 0;
            while (skippedRowCount < readRowCount && readers.nextBatch()) {
                skippedRowCount += readers.getRecordCount();
            }
            verify(skippedRowCount == readRowCount, "skipped %s rows, expected %s", skippedRowCount, readRowCount);
        }
        return -1;
    }

    /** Returns the byte counts of the binary values in the reader's current batch. */
    static LongSummaryStatistics measureBinaryValues(ColumnReader reader) {
        LongSummaryStatistics sizes = new LongSummaryStatistics();
        PhysicalType type = reader.getColumnSchema().type();
        if (type == PhysicalType.BYTE_ARRAY
                || type == PhysicalType.FIXED_LEN_BYTE_ARRAY
                || type == PhysicalType.INT96) {
            BinaryValues values = reader.getBinaryValues();
            for (int index = 0; index < reader.getValueCount(); index++) {
                sizes.accept(reader.getLeafValidity().isNull(index) ? 0 : values.end(index) - values.start(index));
            }
        }
        return sizes;
    }

    /** {@code leafIndex} is the column's index in the file. */
    ColumnReader getReader(int leafIndex) {
        return requireNonNull(readersByLeafIndex.get(leafIndex));
    }

    @Override
    public void close() throws IOException {
        readers.close();
    }
}
