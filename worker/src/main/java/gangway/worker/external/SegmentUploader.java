package gangway.worker.external;

import com.google.common.io.ByteSource;
import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.SqlException;
import gangway.engine.context.BatchReader;
import gangway.engine.context.BatchSource;
import gangway.engine.context.DriverContext;
import gangway.objectstore.ObjectStore;
import gangway.objectstore.Transfers;
import gangway.plan.external.ExternalUnit.SegmentCopy;
import gangway.plan.external.ExternalWork;
import gangway.plan.external.StoredObject;
import gangway.storage.SegmentId;
import gangway.storage.SegmentStore;
import gangway.storage.UnreadableSegmentException;
import java.io.BufferedInputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Verifies this worker's segments and copies those that a backup lacks or has with other bytes. It reports an unreadable one, which another replica may have. */
final class SegmentUploader implements BatchSource {
    /** The upload of a larger segment is limited by its CPU time, and not by the store's latency. */
    private static final long MAX_SMALL_BYTES = 256 << 10;

    private static final int CHUNK_BYTES = 256 << 10;

    private final ExternalWork.CopySegments work;
    private final List<SegmentCopy> copies;
    private final SegmentStore segments;
    private final ObjectStore store;
    private final Transfers transfers;
    private final int workerIndex;
    private final Semaphore threadPermits;
    private final AtomicBoolean isStarted = new AtomicBoolean();

    /** Copies at most {@code threadCount} large segments at a time. */
    SegmentUploader(
            ExternalWork.CopySegments work,
            List<SegmentCopy> copies,
            SegmentStore segments,
            ObjectStore store,
            Transfers transfers,
            int workerIndex,
            int threadCount) {
        this.work = work;
        this.copies = copies;
        this.segments = segments;
        this.store = store;
        this.transfers = transfers;
        this.workerIndex = workerIndex;
        threadPermits = new Semaphore(threadCount);
    }

    @Override
    public BatchReader openReader(DriverContext driver) {
        if (isStarted.getAndSet(true)) {
            return () -> null;
        }
        List<List<@Nullable Object>> rows = Collections.synchronizedList(new ArrayList<>());
        ExternalContext.awaitTransfer(transfers.startForEach(copies, copy -> rows.add(copySegment(copy))), driver);
        return BatchSource.fromBatches(work.getOutputTypes(), List.of(Batch.fromRows(work.getOutputTypes(), rows)))
                .openReader(driver);
    }

    private List<@Nullable Object> copySegment(SegmentCopy copy) {
        SegmentId id = new SegmentId(copy.tableId(), copy.shard(), copy.writeId());
        String error = null;
        boolean wasCopied = false;
        List<Long> lackedColumnIds = List.of();
        int permitCount = copy.countBytes() > MAX_SMALL_BYTES ? 1 : 0;
        try {
            threadPermits.acquire(permitCount);
        } catch (InterruptedException exception) {
            throw new IllegalStateException("the task has ended", exception);
        }
        try {
            if (copy.key() != null) {
                segments.requireFingerprint(id, copy.fingerprint());
                segments.verifySegment(id);
                if (copy.savedObject() == null || !hasSegmentContent(copy.savedObject(), id)) {
                    store.writeObject(copy.key(), openContent(id), segments.getByteCount(id));
                    wasCopied = true;
                }
            }
            lackedColumnIds = copy.defaultColumnIds().stream()
                    .filter(columnId -> segments.lacksColumn(id, columnId))
                    .map(Long::valueOf)
                    .toList();
        } catch (UnreadableSegmentException exception) {
            error = exception.getMessage();
        } finally {
            threadPermits.release(permitCount);
        }
        return Arrays.asList(
                copy.tableId(),
                (long) copy.shard(),
                copy.writeId(),
                (long) workerIndex,
                error,
                lackedColumnIds,
                wasCopied);
    }

    /** A store that finds damage itself refuses the read. If it has failed altogether, so does the write that follows. */
    private boolean hasSegmentContent(StoredObject object, SegmentId id) {
        try {
            return object.byteCount() == segments.getByteCount(id)
                    && store.hasContent(object, (offset, length) -> segments.readBytes(id, offset, length));
        } catch (SqlException _) {
            return false;
        }
    }

    private ByteSource openContent(SegmentId id) {
        return new ByteSource() {
            @Override
            public InputStream openStream() {
                return new BufferedInputStream(new SegmentStream(segments, id), CHUNK_BYTES);
            }
        };
    }

    private static final class SegmentStream extends InputStream {
        private final SegmentStore segments;
        private final SegmentId id;
        private long offset;

        SegmentStream(SegmentStore segments, SegmentId id) {
            this.segments = segments;
            this.id = id;
        }

        @Override
        public int read() {
            byte[] target = new byte[1];
            return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
        }

        @Override
        public int read(byte[] target, int targetOffset, int maxLength) {
            byte[] bytes = segments.readBytes(id, offset, maxLength);
            System.arraycopy(bytes, 0, target, targetOffset, bytes.length);
            offset += bytes.length;
            return bytes.length == 0 && maxLength > 0 ? -1 : bytes.length;
        }

        @Override
        public long skip(long byteCount) {
            offset += byteCount;
            return byteCount;
        }

        /** Guava skips only as many bytes at once as this returns. */
        @Override
        public int available() {
            return Ints.saturatedCast(segments.getByteCount(id) - offset);
        }
    }
}
