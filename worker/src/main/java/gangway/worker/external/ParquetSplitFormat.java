package gangway.worker.external;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import gangway.columnar.Batch;
import gangway.columnar.ConstantVectors;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.context.DriverContext;
import gangway.expression.SessionValues;
import gangway.formats.CopyColumn;
import gangway.formats.file.ParquetImport;
import gangway.formats.file.ParquetOptions;
import gangway.objectstore.ObjectStore;
import gangway.plan.external.ExternalUnit.ParquetSplit;
import gangway.plan.external.ExternalWork;
import gangway.plan.external.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads splits of Parquet files. The local copy of a large file is sparse: it has the footer and the split's row groups. */
final class ParquetSplitFormat implements DownloadSource.UnitFormat<ParquetSplit> {
    private static final Logger LOG = LoggerFactory.getLogger(ParquetSplitFormat.class);
    private static final int TAIL_BYTES = 64 << 10;
    private static final int RESERVATION_STEP_BYTES = 64 << 10;
    private static final LongVector ZEROS = new LongVector(new long[Batch.MAX_ROW_COUNT], null);

    private final ExternalWork.ReadParquet work;
    private final ObjectStore store;
    private final ExternalContext context;
    private final ParquetImport.Target target;

    ParquetSplitFormat(
            ExternalWork.ReadParquet work, ObjectStore store, ExternalContext context, SessionValues session) {
        this.work = work;
        this.store = store;
        this.context = context;
        target = new ParquetImport.Target(
                work.tableName(),
                List.copyOf(Lists.transform(
                        work.columns(), column -> new CopyColumn(column.name(), column.type(), column.isNullable()))),
                work.unlistedColumnNames(),
                ParquetOptions.parse(work.options(), /* isInput= */ true, work.hasColumnList()),
                session);
    }

    @Override
    public Function<DriverContext, DownloadSource.UnitReader> downloadUnit(
            ParquetSplit split, Path directory, LongConsumer reserveDisk) throws IOException {
        StoredObject object = split.object();
        long size = object.byteCount();
        String url = work.bucket().formatUrl(object.key());
        Path path = directory.resolve("object.parquet");
        // Every row group has a split, even if the footer places it beyond the end.
        Range<Long> offsets =
                Range.closedOpen(split.startOffset(), split.endOffset() == size ? Long.MAX_VALUE : split.endOffset());
        try (FileChannel file = FileChannel.open(path, CREATE_NEW, WRITE)) {
            boolean isWholeFile = split.countBytes() == size;
            if (isWholeFile) {
                copyRange(object, Range.closedOpen(0L, size), file, reserveDisk);
            } else {
                copyFooter(object, url, file, reserveDisk);
            }
            ParquetImport rows = new ParquetImport(path, url, offsets, target);
            if (!isWholeFile) {
                rows.listRequiredRanges().forEach(range -> copyRange(object, range, file, reserveDisk));
            }
            reserveDisk.accept(rows.needsLocalCopy() ? 2 * size : 0);
            return driver -> new SplitReader(rows, path, driver);
        }
    }

    private void copyFooter(StoredObject object, String url, FileChannel file, LongConsumer reserveDisk)
            throws IOException {
        long tailOffset = Math.max(0, object.byteCount() - TAIL_BYTES);
        ByteBuffer tail = ByteBuffer.wrap(store.readBytes(object, tailOffset, (int) (object.byteCount() - tailOffset)));
        long footerOffset = object.byteCount() - ParquetImport.getFooterLength(url, tail);
        while (tail.hasRemaining()) {
            file.write(tail, tailOffset + tail.position());
        }
        copyRange(object, Range.closedOpen(Math.min(footerOffset, tailOffset), tailOffset), file, reserveDisk);
        copyRange(object, Range.closedOpen(0L, (long) ParquetImport.MAGIC_BYTES), file, reserveDisk);
    }

    private void copyRange(StoredObject object, Range<Long> range, FileChannel file, LongConsumer reserveDisk) {
        long startOffset = Math.clamp(range.lowerEndpoint(), 0, object.byteCount());
        long endOffset = Math.clamp(range.upperEndpoint(), 0, object.byteCount());
        reserveDisk.accept(endOffset - startOffset);
        store.copyRange(object, startOffset, endOffset, file);
    }

    private final class SplitReader implements DownloadSource.UnitReader {
        private final ParquetImport rows;
        private final Path path;
        private final DriverContext driver;

        /** For each column of the work, its index in the file's batches, or -1. */
        private final int[] sourceIndexes;

        private final long readerBytes;
        private long reservedValueBytes;
        private long usedValueBytes;

        SplitReader(ParquetImport rows, Path path, DriverContext driver) {
            this.rows = rows;
            this.path = path;
            this.driver = driver;
            sourceIndexes = target.columns().stream()
                    .mapToInt(rows.getMatchedColumns()::indexOf)
                    .toArray();
            readerBytes = rows.estimateReaderBytes();
            context.memory.reserve(readerBytes);
        }

        @Override
        public @Nullable Batch readBatch() {
            driver.checkpoint();
            usedValueBytes = 0;
            Batch batch = rows.readBatch(this::reserveValues);
            if (batch == null) {
                return null;
            }
            Vector[] vectors = new Vector[2 * sourceIndexes.length];
            for (int index = 0; index < sourceIndexes.length; index++) {
                boolean isAbsent = sourceIndexes[index] < 0;
                vectors[index] = isAbsent
                        ? ConstantVectors.getNulls(target.columns().get(index).type())
                        : batch.getColumn(sourceIndexes[index]);
                vectors[sourceIndexes.length + index] = isAbsent ? ConstantVectors.ONES : ZEROS;
            }
            return new Batch(batch.rowCount(), vectors);
        }

        private void reserveValues(long byteCount) {
            usedValueBytes += byteCount;
            if (usedValueBytes > reservedValueBytes) {
                long addedBytes = usedValueBytes - reservedValueBytes + RESERVATION_STEP_BYTES;
                context.memory.reserve(addedBytes);
                reservedValueBytes += addedBytes;
            }
        }

        /** Hardwood's mapping lasts until a collection, and would keep the blocks of the deleted file. */
        @Override
        public void close() {
            context.memory.release(readerBytes + reservedValueBytes);
            try (FileChannel file = FileChannel.open(path, WRITE)) {
                rows.close();
                file.truncate(0);
            } catch (IOException exception) {
                LOG.warn("Cannot truncate {}", path, exception);
            }
        }
    }
}
