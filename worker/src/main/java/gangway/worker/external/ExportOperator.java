package gangway.worker.external;

import com.google.common.io.ByteSource;
import gangway.columnar.Batch;
import gangway.engine.context.DriverContext;
import gangway.engine.pipeline.Operator;
import gangway.engine.vector.BatchSizes;
import gangway.formats.file.ParquetWriter;
import gangway.objectstore.ObjectStore;
import gangway.plan.external.ExportTarget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Uploads one driver's rows as Parquet files. It completes no upload, so nothing of a failed or outdated attempt can become
 * visible.
 */
final class ExportOperator implements Operator {
    private static final long MAX_FILE_BYTES = 1L << 30;
    private static final long MAX_ROW_GROUP_BYTES = 32 << 20;

    /** A driver that is short of memory ends its row groups early, but not before they have this size. */
    private static final long MIN_ROW_GROUP_BYTES = 1 << 20;

    /** The writer holds the values, their dictionaries and their pages. */
    private static final int HEAP_BYTES_PER_VALUE_BYTE = 2;

    private static final int FIRST_BUFFER_BYTES = 64 << 10;

    private final ExportTarget target;
    private final ObjectStore store;
    private final ExternalContext context;
    private final Supplier<String> keyAllocator;
    private final DriverContext driver;
    private final Operator downstream;
    private @Nullable OpenFile file;
    private long rowGroupBytes;

    ExportOperator(
            ExportTarget target,
            ObjectStore store,
            ExternalContext context,
            Supplier<String> keyAllocator,
            DriverContext driver,
            Operator downstream) {
        this.target = target;
        this.store = store;
        this.context = context;
        this.keyAllocator = keyAllocator;
        this.driver = driver;
        this.downstream = downstream;
    }

    @Override
    public void processBatch(Batch batch) {
        if (file == null) {
            file = new OpenFile(keyAllocator.get());
        }
        long batchBytes = BatchSizes.estimateValueBytes(batch);
        if (rowGroupBytes < MIN_ROW_GROUP_BYTES) {
            context.memory.reserve(HEAP_BYTES_PER_VALUE_BYTE * batchBytes);
        } else if (rowGroupBytes >= MAX_ROW_GROUP_BYTES
                || !context.memory.tryReserve(HEAP_BYTES_PER_VALUE_BYTE * batchBytes)) {
            file.writer.endRowGroup();
            releaseRowGroup();
            context.memory.reserve(HEAP_BYTES_PER_VALUE_BYTE * batchBytes);
        }
        rowGroupBytes += batchBytes;
        file.writer.writeBatch(batch);
        file.rowCount += batch.rowCount();
        if ((long) file.partTags.size() * ObjectStore.MIN_PART_BYTES >= MAX_FILE_BYTES) {
            finishFile();
        }
    }

    @Override
    public void finish() {
        finishFile();
        downstream.finish();
    }

    private void finishFile() {
        if (file != null) {
            downstream.processBatch(Batch.fromRows(ExportTarget.UPLOAD_TYPES, List.of(file.finishUpload())));
            releaseRowGroup();
            file = null;
        }
    }

    private void releaseRowGroup() {
        context.memory.release(HEAP_BYTES_PER_VALUE_BYTE * rowGroupBytes);
        rowGroupBytes = 0;
    }

    /** It fills one part while the previous one is in flight. */
    private final class OpenFile {
        final ParquetWriter writer;
        final List<CompletableFuture<String>> partTags = new ArrayList<>();
        long rowCount;

        private final CompletableFuture<ObjectStore.Upload> upload;
        private byte[] buffer = new byte[0];
        private int bufferedBytes;
        private int sentBufferBytes;

        OpenFile(String key) {
            upload = context.transfers.startCall(() -> store.startUpload(key));
            writer = new ParquetWriter(
                    target.columnNames(),
                    target.columnTypes(),
                    ParquetWriter.Codec.valueOf(target.codecName()),
                    this::appendBytes);
        }

        private void appendBytes(ByteBuffer bytes) {
            driver.checkpoint();
            while (bytes.hasRemaining()) {
                if (bufferedBytes == ObjectStore.MIN_PART_BYTES) {
                    sendPart();
                }
                if (bufferedBytes == buffer.length) {
                    int capacity = partTags.isEmpty()
                            ? Math.clamp(2L * buffer.length, FIRST_BUFFER_BYTES, ObjectStore.MIN_PART_BYTES)
                            : ObjectStore.MIN_PART_BYTES;
                    context.memory.reserve(capacity - buffer.length);
                    buffer = Arrays.copyOf(buffer, capacity);
                }
                int length = Math.min(bytes.remaining(), buffer.length - bufferedBytes);
                bytes.get(buffer, bufferedBytes, length);
                bufferedBytes += length;
            }
        }

        private void sendPart() {
            awaitSentPart();
            ObjectStore.Upload started = ExternalContext.awaitTransfer(upload, driver);
            int partIndex = partTags.size();
            int length = bufferedBytes;
            ByteSource content = ByteSource.wrap(buffer).slice(0, length);
            partTags.add(context.transfers.startCall(() -> store.writePart(started, partIndex, content, length)));
            sentBufferBytes = buffer.length;
            buffer = new byte[0];
            bufferedBytes = 0;
        }

        private void awaitSentPart() {
            if (!partTags.isEmpty()) {
                var _ = ExternalContext.awaitTransfer(partTags.getLast(), driver);
                context.memory.release(sentBufferBytes);
                sentBufferBytes = 0;
            }
        }

        /** Returns the file's row of {@link ExportTarget#UPLOAD_TYPES}. */
        List<Object> finishUpload() {
            writer.finishFile();
            sendPart();
            awaitSentPart();
            return List.of(
                    upload.resultNow().key(),
                    upload.resultNow().id(),
                    partTags.stream().map(CompletableFuture::resultNow).toList(),
                    rowCount);
        }
    }
}
