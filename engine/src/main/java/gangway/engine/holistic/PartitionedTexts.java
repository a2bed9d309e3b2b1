package gangway.engine.holistic;

import com.google.common.math.IntMath;
import com.google.common.primitives.Bytes;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.ByteWords;
import gangway.columnar.DataType;
import gangway.columnar.TextHasher;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.columnar.simd.CopyLoops;
import gangway.engine.accumulator.GroupedRowConsumer;
import gangway.engine.vector.TextVectors;
import gangway.expression.Checkpoints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.RoundingMode;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The distinct strings of each group, for sets far larger than the CPU cache. It appends each row to one of many logs by
 * the hash of its string, and removes the duplicates later, one log at a time, so that no lookup misses the cache.
 *
 * <pre>
 * record = header:i64 byte*
 * header = group:32 hash:24 length:8
 * </pre>
 */
final class PartitionedTexts implements GroupedValues {
    private static final VarHandle HEADERS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_LENGTH = 0xFF;
    private static final int LOG_BIT_COUNT = 6;
    private static final int LOG_COUNT = 1 << LOG_BIT_COUNT;
    private static final int CHUNK_BYTES = 2048;
    private static final int STAGING_BYTES_PER_LOG = CHUNK_BYTES + CopyLoops.SHORT_RANGE_BYTES;
    private static final long MIN_COMPACTED_RECORD_COUNT = 1 << 20;

    private final List<List<byte[]>> chunksByLog =
            Stream.<List<byte[]>>generate(ArrayList::new).limit(LOG_COUNT).toList();

    /** The latest records of each log. They stay in the cache, and only whole chunks are written to new memory. */
    private final byte[] staging = new byte[LOG_COUNT * STAGING_BYTES_PER_LOG];

    private final int[] stagedLengths = new int[LOG_COUNT];

    /** The strings that are too long for a record, beside which a cache miss costs little. */
    private final PartitionedCodes longTexts = new PartitionedCodes(List.of(DataType.TEXT));

    private final TextHasher hasher = new TextHasher();
    private int[] hashBuffer = {};
    private int[] textOffsets = {};

    /** The log that is being read, and the offset of the string of each of its records that is not a known duplicate. */
    private byte[] records = {};

    private int[] keptOffsets = {};

    /** Elements of {@link #keptOffsets}, or 0. */
    private int[] slots = {};

    private long recordCount;
    private long nextCompactionRecordCount = MIN_COMPACTED_RECORD_COUNT;
    private long chunkBytes;

    @Override
    public void addValues(int[] groups, Vector[] columns, int rowCount) {
        TextVector text = TextVectors.getEntries(columns[0]);
        int[] rows = TextVectors.getEntryIndexes(columns[0]);
        hashBuffer = Buffers.ensureCapacity(hashBuffer, rowCount);
        TextVectors.hashRows(hasher, text, rows, rowCount, hashBuffer);
        addHashedRows(groups, text, rows, hashBuffer, rowCount);
    }

    /** Adds the first {@code rowCount} {@code rows} of {@code text}, and overwrites their {@code hashes}. */
    void addHashedRows(int[] groups, TextVector text, int[] rows, int[] hashes, int rowCount) {
        textOffsets = Buffers.ensureCapacity(textOffsets, rowCount);
        for (int start = 0; start < rowCount; ) {
            int end = allocateRecords(text.offsets(), rows, hashes, start, rowCount);
            CopyLoops.scatterRows(text.bytes(), text.offsets(), rows, start, end, staging, textOffsets);
            writeHeaders(groups, hashes, start, end);
            recordCount += end - start;
            start = end;
            if (end < rowCount && text.getLength(rows[end]) > MAX_LENGTH) {
                Vector row = new TextVector(
                        text.bytes(), Arrays.copyOfRange(text.offsets(), rows[end], rows[end] + 2), null);
                longTexts.addValues(new int[] {groups[start++]}, new Vector[] {row}, 1);
            } else if (end < rowCount) {
                closeChunk(getLog(hashes[end]));
            }
        }
        if (recordCount >= nextCompactionRecordCount) {
            compactLogs();
        }
    }

    /** Takes over the entries of {@code other}, which must not be used again. {@code groupMap} translates their groups. */
    void absorbLogs(PartitionedTexts other, int[] groupMap) {
        for (int log = 0; log < LOG_COUNT; log++) {
            other.closeChunk(log);
            for (byte[] chunk : other.chunksByLog.get(log)) {
                translateGroups(chunk, groupMap);
                addChunk(log, chunk);
            }
            Checkpoints.passCheckpoint();
        }
        other.longTexts.readRows((groups, columns, count) -> longTexts.addValues(
                Arrays.stream(groups, 0, count).map(group -> groupMap[group]).toArray(), columns, count));
        recordCount += other.recordCount;
        nextCompactionRecordCount += other.recordCount;
    }

    @Override
    public long getEntryCount() {
        return recordCount + longTexts.getEntryCount();
    }

    @Override
    public void readEntries(boolean needsValues, GroupedRowConsumer consumer) {
        int[] groups = new int[Batch.MAX_ROW_COUNT];
        VectorBuilder values = new VectorBuilder(DataType.TEXT);
        for (int log = 0; log < LOG_COUNT; log++) {
            int keptCount = removeDuplicates(loadLog(log));
            for (int start = 0; start < keptCount; start += groups.length) {
                int count = Math.min(groups.length, keptCount - start);
                values.clear();
                for (int index = 0; index < count; index++) {
                    long header = getHeader(records, keptOffsets[start + index]);
                    groups[index] = (int) (header >>> Integer.SIZE);
                    if (needsValues) {
                        values.appendText(records, keptOffsets[start + index], getLength(header));
                    }
                }
                consumer.addValues(groups, needsValues ? new Vector[] {values.build()} : new Vector[0], count);
            }
        }
        longTexts.readEntries(needsValues, consumer);
    }

    @Override
    public long getRetainedBytes() {
        return chunkBytes
                + staging.length
                + records.length
                + (long) Integer.BYTES * (slots.length + keptOffsets.length)
                + longTexts.getRetainedBytes();
    }

    /** Chunks are never resized, and only one log at a time is copied. */
    @Override
    public long getSpareBytes() {
        return getRetainedBytes() - chunkBytes + 8 * chunkBytes / LOG_COUNT;
    }

    /**
     * Gives the rows from {@code start} their {@link #textOffsets}, and replaces each hash by the lower half of the header.
     * Returns the first row that does not fit, or {@code end}.
     */
    private int allocateRecords(int[] offsets, int[] rows, int[] hashes, int start, int end) {
        for (int index = start; index < end; index++) {
            int length = offsets[rows[index] + 1] - offsets[rows[index]];
            int log = getLog(hashes[index]);
            int textOffset = stagedLengths[log] + Long.BYTES;
            if (length > Math.min(MAX_LENGTH, CHUNK_BYTES - textOffset)) {
                return index;
            }
            stagedLengths[log] = textOffset + length;
            textOffsets[index] = log * STAGING_BYTES_PER_LOG + textOffset;
            hashes[index] = (hashes[index] << Byte.SIZE) | length;
        }
        return end;
    }

    private void writeHeaders(int[] groups, int[] hashes, int start, int end) {
        for (int index = start; index < end; index++) {
            setHeader(staging, textOffsets[index], groups[index], hashes[index]);
        }
    }

    private void closeChunk(int log) {
        int start = log * STAGING_BYTES_PER_LOG;
        addChunk(log, Arrays.copyOfRange(staging, start, start + stagedLengths[log]));
        stagedLengths[log] = 0;
    }

    private void addChunk(int log, byte[] chunk) {
        chunksByLog.get(log).add(chunk);
        chunkBytes += chunk.length;
    }

    private void compactLogs() {
        recordCount = 0;
        for (int log = 0; log < LOG_COUNT; log++) {
            int keptCount = removeDuplicates(loadLog(log));
            int end = 0;
            for (int index = 0; index < keptCount; index++) {
                int byteCount = Long.BYTES + getLength(getHeader(records, keptOffsets[index]));
                System.arraycopy(records, keptOffsets[index] - Long.BYTES, records, end, byteCount);
                end += byteCount;
            }
            chunksByLog.get(log).forEach(chunk -> chunkBytes -= chunk.length);
            chunksByLog.get(log).clear();
            addChunk(log, Arrays.copyOf(records, end));
            recordCount += keptCount;
            Checkpoints.passCheckpoint();
        }
        nextCompactionRecordCount = Math.max(MIN_COMPACTED_RECORD_COUNT, 4 * recordCount);
    }

    /** Copies a log to {@link #records}, lists all of its records in {@link #keptOffsets}, and returns their count. */
    private int loadLog(int log) {
        closeChunk(log);
        int end = 0;
        for (byte[] chunk : chunksByLog.get(log)) {
            records = Bytes.ensureCapacity(records, end + chunk.length, end);
            System.arraycopy(chunk, 0, records, end, chunk.length);
            end += chunk.length;
        }
        keptOffsets = Buffers.ensureCapacity(keptOffsets, end / Long.BYTES);
        int count = 0;
        for (int offset = Long.BYTES; offset <= end; offset += getLength(getHeader(records, offset)) + Long.BYTES) {
            keptOffsets[count++] = offset;
        }
        return count;
    }

    /** Keeps the distinct records among the first {@code count} of {@link #keptOffsets}, and returns their count. */
    private int removeDuplicates(int count) {
        int slotBitCount = IntMath.log2(2 + 4 * count, RoundingMode.CEILING);
        slots = Buffers.ensureCapacity(slots, 1 << slotBitCount);
        Arrays.fill(slots, 0, 1 << slotBitCount, 0);
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int offset = keptOffsets[index];
            long header = getHeader(records, offset);
            int slotIndex = (int) ((header * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - slotBitCount));
            while (slots[slotIndex] != 0
                    && (getHeader(records, slots[slotIndex]) != header
                            || !ByteWords.areRangesEqual(
                                    records, slots[slotIndex], records, offset, getLength(header)))) {
                slotIndex = (slotIndex + 1) & ((1 << slotBitCount) - 1);
            }
            if (slots[slotIndex] == 0) {
                slots[slotIndex] = offset;
                keptOffsets[keptCount++] = offset;
            }
        }
        return keptCount;
    }

    private static void translateGroups(byte[] chunk, int[] groupMap) {
        for (int offset = Long.BYTES; offset <= chunk.length; ) {
            long header = getHeader(chunk, offset);
            setHeader(chunk, offset, groupMap[(int) (header >>> Integer.SIZE)], (int) header);
            offset += getLength(header) + Long.BYTES;
        }
    }

    private static long getHeader(byte[] bytes, int textOffset) {
        return (long) HEADERS.get(bytes, textOffset - Long.BYTES);
    }

    private static void setHeader(byte[] bytes, int textOffset, int group, int lowerHalf) {
        HEADERS.set(bytes, textOffset - Long.BYTES, ((long) group << Integer.SIZE) | Integer.toUnsignedLong(lowerHalf));
    }

    private static int getLength(long header) {
        return (int) header & MAX_LENGTH;
    }

    /** A {@link KeyTable} takes the upper bits of the same hash, so the strings of one log would otherwise all collide there. */
    private static int getLog(int hash) {
        return (hash * 0x9E3779B9) >>> (Integer.SIZE - LOG_BIT_COUNT);
    }
}
