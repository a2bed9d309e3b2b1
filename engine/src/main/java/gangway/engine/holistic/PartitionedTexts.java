package gangway.engine.holistic;

import com.google.common.math.IntMath;
import gangway.columnar.Buffers;
import gangway.columnar.ByteWords;
import gangway.columnar.DataType;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.columnar.simd.CopyLoops;
import gangway.engine.accumulator.GroupedRowConsumer;
import gangway.engine.vector.BatchSizes;
import gangway.engine.vector.TextVectors;
import gangway.expression.Checkpoints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The distinct strings of each group, for sets far larger than the CPU cache. It appends each row to one of many logs by
 * the hash of its string, and removes the duplicates later, one log at a time, so that no lookup misses the cache.
 *
 * <pre>record = hash:i32 group:i32 length:i32 byte*</pre>
 */
final class PartitionedTexts implements GroupedValues {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int GROUP_OFFSET = 4;
    private static final int LENGTH_OFFSET = 8;
    private static final int HEADER_BYTES = 12;
    private static final int LOG_BIT_COUNT = 6;
    private static final int CHUNK_BIT_COUNT = 12;
    private static final int CHUNK_BYTES = 1 << CHUNK_BIT_COUNT;
    private static final long MIN_COMPACTED_RECORD_COUNT = 1 << 20;

    private static final class Chunk {
        /** Longer than {@link #CHUNK_BYTES} only for a single record. */
        final byte[] bytes;

        int length;

        Chunk(int capacity) {
            bytes = new byte[capacity];
        }

        int countFreeBytes() {
            return bytes.length - length;
        }
    }

    private static final class Log {
        final List<Chunk> chunks = new ArrayList<>();
        Chunk openChunk = new Chunk(0);
        int recordCount;

        int claimRecord(int byteCount) {
            recordCount++;
            openChunk.length += byteCount;
            return openChunk.length - byteCount;
        }
    }

    private interface RecordConsumer {
        void acceptRecord(int hash, int group, byte[] bytes, int offset, int length);
    }

    private final Log[] logs = new Log[1 << LOG_BIT_COUNT];
    /** A record's hash, and one more than its chunk index and offset; 0 if the slot is empty. */
    private long[] slots = {};

    private int[] hashes = {};

    private int[] targetOffsets = {};
    private long recordCount;
    private long nextCompactionRecordCount = MIN_COMPACTED_RECORD_COUNT;
    private long chunkBytes;
    int prefetchedBits;

    PartitionedTexts() {
        Arrays.setAll(logs, _ -> new Log());
    }

    @Override
    public void addValues(int[] groups, Vector[] columns, int rowCount) {
        TextVector text = TextVectors.getEntries(columns[0]);
        int[] rows = TextVectors.getEntryIndexes(columns[0]);
        hashes = Buffers.ensureCapacity(hashes, rowCount);
        targetOffsets = Buffers.ensureCapacity(targetOffsets, rowCount);

        byte[][] targets = new byte[rowCount][];
        ByteWords.hashRows(text.bytes(), text.offsets(), rows, rowCount, hashes);
        for (int index = 0; index < rowCount; index++) {
            Log log = logs[hashes[index] >>> (Integer.SIZE - LOG_BIT_COUNT)];
            targetOffsets[index] = allocateRecord(log, text.getLength(rows[index])) + HEADER_BYTES;
            targets[index] = log.openChunk.bytes;
        }
        CopyLoops.scatterRows(text.bytes(), text.offsets(), rows, rowCount, targets, targetOffsets);
        for (int index = 0; index < rowCount; index++) {
            writeHeader(
                    targets[index],
                    targetOffsets[index] - HEADER_BYTES,
                    hashes[index],
                    groups[index],
                    text.getLength(rows[index]));
        }
        if (recordCount >= nextCompactionRecordCount) {
            compactLogs();
        }
    }

    /** Takes over the records of {@code other}, which must not be used again. {@code groupMap} translates their groups. */
    void absorbLogs(PartitionedTexts other, int[] groupMap) {
        for (int logIndex = 0; logIndex < logs.length; logIndex++) {
            Log log = other.logs[logIndex];
            for (Chunk chunk : log.chunks) {
                for (int offset = 0;
                        offset < chunk.length;
                        offset += HEADER_BYTES + (int) INTS.get(chunk.bytes, offset + LENGTH_OFFSET)) {
                    INTS.set(
                            chunk.bytes,
                            offset + GROUP_OFFSET,
                            groupMap[(int) INTS.get(chunk.bytes, offset + GROUP_OFFSET)]);
                }
            }
            logs[logIndex].chunks.addAll(log.chunks);
            logs[logIndex].recordCount += log.recordCount;
            Checkpoints.passCheckpoint();
        }
        recordCount += other.recordCount;
        nextCompactionRecordCount += other.recordCount;
        chunkBytes += other.chunkBytes;
    }

    @Override
    public long getEntryCount() {
        return recordCount;
    }

    @Override
    public void readEntries(boolean needsValues, GroupedRowConsumer consumer) {
        BatchWriter writer = new BatchWriter(needsValues, consumer);
        for (Log log : logs) {
            readDistinctRecords(log, writer);
        }
        writer.flushRows();
    }

    @Override
    public void readRows(GroupedRowConsumer consumer) {
        BatchWriter writer = new BatchWriter(true, consumer);
        for (Log log : logs) {
            for (Chunk chunk : log.chunks) {
                for (int offset = 0, length; offset < chunk.length; offset += HEADER_BYTES + length) {
                    length = (int) INTS.get(chunk.bytes, offset + LENGTH_OFFSET);
                    writer.acceptRecord(
                            0,
                            (int) INTS.get(chunk.bytes, offset + GROUP_OFFSET),
                            chunk.bytes,
                            offset + HEADER_BYTES,
                            length);
                }
            }
        }
        writer.flushRows();
    }

    @Override
    public long getRetainedBytes() {
        return chunkBytes + (long) Long.BYTES * slots.length;
    }

    private void appendRecord(Log log, int hash, int group, byte[] source, int offset, int length) {
        int recordOffset = allocateRecord(log, length);
        writeHeader(log.openChunk.bytes, recordOffset, hash, group, length);
        System.arraycopy(source, offset, log.openChunk.bytes, recordOffset + HEADER_BYTES, length);
    }

    /** Returns the offset in the open chunk of {@code log} of a new record for a string of {@code length} bytes. */
    private int allocateRecord(Log log, int length) {
        if (HEADER_BYTES + length > log.openChunk.countFreeBytes()) {
            openChunk(log, Math.max(CHUNK_BYTES, HEADER_BYTES + length));
        }
        recordCount++;
        return log.claimRecord(HEADER_BYTES + length);
    }

    private void openChunk(Log log, int capacity) {
        log.openChunk = new Chunk(capacity);
        log.chunks.add(log.openChunk);
        chunkBytes += capacity;
    }

    private static void writeHeader(byte[] bytes, int offset, int hash, int group, int length) {
        INTS.set(bytes, offset, hash);
        INTS.set(bytes, offset + GROUP_OFFSET, group);
        INTS.set(bytes, offset + LENGTH_OFFSET, length);
    }

    private void compactLogs() {
        recordCount = 0;
        chunkBytes = 0;
        for (int logIndex = 0; logIndex < logs.length; logIndex++) {
            Log compacted = new Log();
            readDistinctRecords(
                    logs[logIndex],
                    (hash, group, bytes, offset, length) ->
                            appendRecord(compacted, hash, group, bytes, offset, length));
            logs[logIndex] = compacted;
            Checkpoints.passCheckpoint();
        }
        nextCompactionRecordCount = Math.max(MIN_COMPACTED_RECORD_COUNT, 4 * recordCount);
    }

    private void readDistinctRecords(Log log, RecordConsumer consumer) {
        int slotCount = IntMath.ceilingPowerOfTwo(1 + 3 * log.recordCount);
        slots = Buffers.ensureCapacity(slots, slotCount);
        Arrays.fill(slots, 0, slotCount, 0);
        for (int chunkIndex = 0; chunkIndex < log.chunks.size(); chunkIndex++) {
            Chunk chunk = log.chunks.get(chunkIndex);
            prefetchedBits = ByteWords.prefetchRange(chunk.bytes, 0, chunk.length);
            for (int offset = 0, length; offset < chunk.length; offset += HEADER_BYTES + length) {
                length = (int) INTS.get(chunk.bytes, offset + LENGTH_OFFSET);
                int textHash = (int) INTS.get(chunk.bytes, offset);
                int group = (int) INTS.get(chunk.bytes, offset + GROUP_OFFSET);
                int hash = textHash + (int) ((group * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
                int slotIndex = hash << LOG_BIT_COUNT >>> Integer.numberOfLeadingZeros(slotCount - 1);
                while (slots[slotIndex] != 0
                        && !((int) (slots[slotIndex] >>> Integer.SIZE) == hash
                                && isSameRecord(log, (int) slots[slotIndex] - 1, chunk.bytes, offset, length))) {
                    slotIndex = (slotIndex + 1) & (slotCount - 1);
                }
                if (slots[slotIndex] == 0) {
                    slots[slotIndex] =
                            ((long) hash << Integer.SIZE) + ((long) chunkIndex << CHUNK_BIT_COUNT) + offset + 1;
                    consumer.acceptRecord(textHash, group, chunk.bytes, offset + HEADER_BYTES, length);
                }
            }
        }
    }

    private static boolean isSameRecord(Log log, int address, byte[] bytes, int offset, int length) {
        byte[] stored = log.chunks.get(address >>> CHUNK_BIT_COUNT).bytes;
        int storedOffset = address & (CHUNK_BYTES - 1);
        return (int) INTS.get(stored, storedOffset + LENGTH_OFFSET) == length
                && ByteWords.areRangesEqual(stored, storedOffset, bytes, offset, HEADER_BYTES + length);
    }

    private final class BatchWriter implements RecordConsumer {
        private final boolean needsValues;
        private final GroupedRowConsumer consumer;
        private final int[] groups = new int[BatchSizes.computeRowLimit(chunkBytes, recordCount)];
        private final VectorBuilder values = new VectorBuilder(DataType.TEXT);
        private int count;

        BatchWriter(boolean needsValues, GroupedRowConsumer consumer) {
            this.needsValues = needsValues;
            this.consumer = consumer;
        }

        @Override
        public void acceptRecord(int hash, int group, byte[] bytes, int offset, int length) {
            groups[count++] = group;
            if (needsValues) {
                values.appendText(bytes, offset, length);
            }
            if (count == groups.length) {
                flushRows();
            }
        }

        void flushRows() {
            if (count > 0) {
                consumer.addValues(groups, needsValues ? new Vector[] {values.build()} : new Vector[0], count);
                values.clear();
                count = 0;
            }
        }
    }
}
