package gangway.engine.holistic;

import com.google.common.collect.Iterables;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Gatherer;
import gangway.columnar.RowSelection;
import gangway.columnar.TextHasher;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.accumulator.GroupedRowConsumer;
import gangway.engine.key.RepeatFilter;
import gangway.engine.memory.ArrayPool;
import gangway.engine.vector.TextVectors;
import gangway.expression.Checkpoints;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The distinct strings of each group, while few pairs repeat. It keeps the rows in the order of their arrival. In the end a
 * {@link RepeatFilter} proves most of them unique by their hashes, and only the others go through {@link PartitionedTexts}.
 */
final class UniqueTexts implements GroupedValues {
    private static final int CHUNK_OVERHEAD_BYTES = 128;

    /** The rows of one batch. {@code hashes} are those of the strings, without the groups. */
    private record Chunk(int rowCount, TextVector texts, int[] groups, int[] hashes) {
        long getRetainedBytes() {
            return CHUNK_OVERHEAD_BYTES
                    + texts.bytes().length
                    + Integer.BYTES * ((long) texts.offsets().length + groups.length + hashes.length);
        }

        void recycleArrays() {
            ArrayPool.BYTES.recycleArray(texts.bytes());
            ArrayPool.INTS.recycleArray(texts.offsets());
            ArrayPool.INTS.recycleArray(groups);
            ArrayPool.INTS.recycleArray(hashes);
        }
    }

    private final Queue<Chunk> chunks = new ArrayDeque<>();
    private final TextHasher hasher = new TextHasher();
    private final RepeatFilter.Sampler sampler = new RepeatFilter.Sampler();
    private final int[] pairHashes = new int[Batch.MAX_ROW_COUNT];
    private final Gatherer gatherer = new Gatherer(DataType.TEXT);
    private final VectorBuilder flatTexts = new VectorBuilder(DataType.TEXT);
    private boolean areMostUnique = true;
    private long rowCount;
    private long chunkBytes;

    @Override
    public void addValues(int[] groups, Vector[] columns, int count) {
        if (count == 0) {
            return;
        }
        int[] hashes = ArrayPool.INTS.takeArray(count);
        TextVectors.hashRows(
                hasher, TextVectors.getEntries(columns[0]), TextVectors.getEntryIndexes(columns[0]), count, hashes);
        Chunk chunk = new Chunk(count, copyTexts(columns[0], count), ArrayPool.INTS.takeArray(count), hashes);
        System.arraycopy(groups, 0, chunk.groups, 0, count);
        chunks.add(chunk);
        rowCount += count;
        chunkBytes += chunk.getRetainedBytes();
        areMostUnique &= sampler.recordHashes(hashPairs(chunk), count);
    }

    /** Returns false once another form would be faster. */
    boolean areMostUnique() {
        return areMostUnique;
    }

    /** Estimates the number of distinct pairs of a group and a string. */
    long estimateDistinctCount() {
        return sampler.estimateDistinctCount();
    }

    /** Takes over the entries of {@code other}, which must not be used again. {@code groupMap} translates their groups. */
    void absorbChunks(UniqueTexts other, int[] groupMap) {
        for (Chunk chunk : other.chunks) {
            Gatherer.gatherInts(groupMap, chunk.groups, 0, chunk.rowCount, chunk.groups, 0);
            chunks.add(chunk);
            Checkpoints.passCheckpoint();
        }
        rowCount += other.rowCount;
        chunkBytes += other.chunkBytes;
    }

    @Override
    public long getEntryCount() {
        return rowCount;
    }

    @Override
    public void readEntries(boolean needsValues, GroupedRowConsumer consumer) {
        RepeatFilter filter = new RepeatFilter(rowCount);
        RepeatFilter.Workspace workspace = new RepeatFilter.Workspace();
        for (Chunk chunk : chunks) {
            filter.addHashes(hashPairs(chunk), chunk.rowCount, workspace);
            Checkpoints.passCheckpoint();
        }
        PartitionedTexts repeated = new PartitionedTexts();
        RowSelection selection = new RowSelection();
        int[] groups = new int[Batch.MAX_ROW_COUNT];
        int[] hashes = new int[Batch.MAX_ROW_COUNT];
        for (Chunk chunk : removeChunks()) {
            int count = chunk.rowCount;
            int[] results = filter.testHashes(hashPairs(chunk), count, workspace);
            RepeatFilter.selectRepeated(results, count, selection).gatherInts(chunk.groups, groups);
            selection.gatherInts(chunk.hashes, hashes);
            repeated.addHashedRows(groups, chunk.texts, selection.getRows(), hashes, selection.getCount());
            if (RepeatFilter.selectUnique(results, count, selection).getCount() > 0) {
                selection.gatherInts(chunk.groups, groups);
                consumer.addValues(
                        groups,
                        needsValues ? new Vector[] {gatherer.gather(chunk.texts, selection)} : new Vector[0],
                        selection.getCount());
            }
            chunk.recycleArrays();
        }
        repeated.readEntries(needsValues, consumer);
    }

    @Override
    public void readRows(GroupedRowConsumer consumer) {
        for (Chunk chunk : removeChunks()) {
            consumer.addValues(chunk.groups, new Vector[] {chunk.texts}, chunk.rowCount);
            chunk.recycleArrays();
        }
    }

    @Override
    public long getRetainedBytes() {
        return chunkBytes + flatTexts.getRetainedBytes();
    }

    /** Each chunk is freed as its rows are copied, so only the filter and the buffers of {@link PartitionedTexts} are added. */
    @Override
    public long getSpareBytes() {
        return RepeatFilter.BYTES_PER_HASH * rowCount + chunkBytes / 8;
    }

    /** Returns an iterable that removes each chunk as it returns it. */
    private Iterable<Chunk> removeChunks() {
        rowCount = 0;
        chunkBytes = 0;
        return Iterables.consumingIterable(chunks);
    }

    private TextVector copyTexts(Vector column, int count) {
        flatTexts.clear();
        if (!(column instanceof TextVector)) {
            flatTexts.appendRange(column, 0, count);
        }
        TextVector source = column instanceof TextVector text ? text : (TextVector) flatTexts.build();
        int[] sourceOffsets = source.offsets();
        int start = sourceOffsets[0];
        byte[] bytes = ArrayPool.BYTES.takeArray(sourceOffsets[count] - start);
        System.arraycopy(source.bytes(), start, bytes, 0, sourceOffsets[count] - start);
        int[] offsets = ArrayPool.INTS.takeArray(count + 1);
        for (int index = 0; index <= count; index++) {
            offsets[index] = sourceOffsets[index] - start;
        }
        return new TextVector(bytes, offsets, null);
    }

    private int[] hashPairs(Chunk chunk) {
        int[] hashes = chunk.hashes;
        int[] groups = chunk.groups;
        for (int index = 0; index < chunk.rowCount; index++) {
            pairHashes[index] = hashes[index] + groups[index] * 0x9E3779B9;
        }
        return pairHashes;
    }
}
