package gangway.control.catalog;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The committed writes of a table. Immutable and thread-safe.
 *
 * <p>It is stored by write and read by shard. The summary of a shard is computed at its first use, and later versions
 * keep it until a write changes that shard.
 */
public final class WriteSet {
    /**
     * The encoded form.
     *
     * @param writes in ascending order of their sequences
     */
    public record Contents(int shardCount, List<Write> writes, long rowCount, long byteCount) {}

    private record ShardSummary(long[] writeIds, long rowCount, long minCommitVersion) {}

    private static final ShardSummary EMPTY_SHARD = new ShardSummary(new long[0], 0, Long.MAX_VALUE);

    private final Contents contents;
    /** A race only repeats the work, because a summary has only final fields. */
    private volatile @Nullable ShardSummary @Nullable [] summaries;

    public WriteSet(Contents contents) {
        this.contents = contents;
    }

    static WriteSet createEmpty(int shardCount) {
        return new WriteSet(new Contents(shardCount, List.of(), 0, 0));
    }

    /** Returns the set with these segments, each shard's in scan order, as if they were committed in version 0. */
    public static WriteSet fromSegments(List<List<Segment>> segmentsByShard) {
        Map<Long, List<Write.Part>> partsByWriteId = new TreeMap<>();
        for (int shard = 0; shard < segmentsByShard.size(); shard++) {
            int position = 0;
            for (Segment segment : segmentsByShard.get(shard)) {
                partsByWriteId
                        .computeIfAbsent(segment.writeId(), _ -> new ArrayList<>())
                        .add(new Write.Part(shard, position++, segment));
            }
        }
        Builder builder = createEmpty(segmentsByShard.size()).new Builder();
        partsByWriteId.forEach((writeId, parts) ->
                builder.addWrite(writeId, 0, (long) partsByWriteId.size() + builder.writes.size(), parts, 0, 0));
        return builder.build();
    }

    /** Returns the set of {@code writes}, which are in commit order. */
    static WriteSet fromWrites(int shardCount, List<Write> writes) {
        Builder builder = createEmpty(shardCount).new Builder();
        for (Write write : writes) {
            write.listParts().forEach(part -> builder.addToTotals(part.segment(), 1));
            builder.writes.add(write);
        }
        return builder.build();
    }

    public Contents getContents() {
        return contents;
    }

    public boolean isEmpty() {
        return contents.writes().isEmpty();
    }

    public long getRowCount() {
        return contents.rowCount();
    }

    public long getRowCount(int shard) {
        return getSummary(shard).rowCount();
    }

    /** Returns the size of one replica of each shard. */
    public long getByteCount() {
        return contents.byteCount();
    }

    /** Returns the writes of a shard in scan order. The caller must not modify the array. */
    public long[] getWriteIds(int shard) {
        return getSummary(shard).writeIds();
    }

    /** Returns the segments of a shard in scan order. It visits all writes of the table. */
    public List<Segment> listSegments(int shard) {
        return sortSegments(listWrites(shard), shard);
    }

    /** Returns the shards that have a segment. */
    public BitSet findNonEmptyShards() {
        BitSet shards = new BitSet();
        contents.writes().forEach(write -> shards.or(BitSet.valueOf(write.shardBitmap())));
        return shards;
    }

    /** Returns the version of the shard's oldest commit, or {@code Long.MAX_VALUE} if it is empty. */
    long getMinCommitVersion(int shard) {
        return getSummary(shard).minCommitVersion();
    }

    /** Returns the writes that have a segment in {@code shard}, in commit order. */
    public List<Write> listWrites(int shard) {
        List<Write> writes = new ArrayList<>();
        for (Write write : contents.writes()) {
            if (write.hasShard(shard)) {
                writes.add(write);
            }
        }
        return writes;
    }

    /** Returns this set with one more write. Each file of a compaction replaces its {@code replacedWriteIds}. */
    WriteSet addWrite(
            long writeId, long commitVersion, List<ShardWrite> files, boolean isCompaction, long selectionAge) {
        return addWrite(writeId, commitVersion, files, isCompaction, selectionAge, 0);
    }

    /** Adds a write with {@link Write#timeMicros}. */
    WriteSet addWrite(
            long writeId,
            long commitVersion,
            List<ShardWrite> files,
            boolean isCompaction,
            long selectionAge,
            long timeMicros) {
        if (files.isEmpty()) {
            return this;
        }
        long sequence = isEmpty() ? 0 : contents.writes().getLast().sequence() + 1;
        Builder builder = new Builder();
        Map<Integer, Long> positionsByShard = Map.of();
        if (isCompaction) {
            positionsByShard = builder.copyUnreplacedSegments(files);
        } else {
            builder.writes.addAll(contents.writes());
        }
        List<Write.Part> parts = new ArrayList<>(files.size());
        for (ShardWrite file : files) {
            parts.add(new Write.Part(
                    file.shard(),
                    isCompaction ? positionsByShard.getOrDefault(file.shard(), sequence) : sequence,
                    new Segment(writeId, file.rowCount(), file.deletedRowCount(), file.byteCount())));
        }
        builder.addWrite(writeId, commitVersion, sequence, parts, selectionAge, timeMicros);
        WriteSet result = builder.build();
        @Nullable ShardSummary[] known = summaries;
        if (known != null) {
            @Nullable ShardSummary[] unchanged = known.clone();
            files.forEach(file -> unchanged[file.shard()] = null);
            result.summaries = unchanged;
        }
        return result;
    }

    /** Returns this set without its segments in {@code shards}, for a layout with {@code shardCount} shards. */
    WriteSet removeShards(BitSet shards, int shardCount) {
        Builder builder = createEmpty(shardCount).new Builder();
        for (Write write : contents.writes()) {
            List<Write.Part> parts = write.listParts();
            parts.removeIf(part -> shards.get(part.shard()));
            if (!parts.isEmpty()) {
                builder.addWrite(
                        write.writeId(),
                        write.commitVersion(),
                        write.sequence(),
                        parts,
                        write.selectionAge(),
                        write.timeMicros());
            }
        }
        return builder.build();
    }

    /** Returns, by write id, the shards in which the {@code files} of a compaction replace that write. */
    static Map<Long, BitSet> findReplacedShards(List<ShardWrite> files) {
        Map<Long, BitSet> shardsByWriteId = new HashMap<>();
        for (ShardWrite file : files) {
            for (Long replacedId : file.replacedWriteIds()) {
                shardsByWriteId.computeIfAbsent(replacedId, _ -> new BitSet()).set(file.shard());
            }
        }
        return shardsByWriteId;
    }

    private ShardSummary getSummary(int shard) {
        if (isEmpty()) {
            return EMPTY_SHARD;
        }
        @Nullable ShardSummary[] known = summaries;
        if (known == null) {
            known = new ShardSummary[contents.shardCount()];
            summaries = known;
        }
        ShardSummary summary = known[shard];
        if (summary == null) {
            summary = summarizeShard(shard);
            known[shard] = summary;
        }
        return summary;
    }

    private ShardSummary summarizeShard(int shard) {
        List<Write> writes = listWrites(shard);
        if (writes.isEmpty()) {
            return EMPTY_SHARD;
        }
        long[] writeIds = new long[writes.size()];
        long rowCount = 0;
        int index = 0;
        for (Segment segment : sortSegments(writes, shard)) {
            writeIds[index++] = segment.writeId();
            rowCount += segment.rowCount() - segment.deletedRowCount();
        }
        return new ShardSummary(writeIds, rowCount, writes.getFirst().commitVersion());
    }

    private static List<Segment> sortSegments(List<Write> writes, int shard) {
        Write.Part[] parts = new Write.Part[writes.size()];
        Arrays.setAll(parts, index -> writes.get(index).getPart(shard));
        Arrays.sort(parts, Comparator.comparingLong(Write.Part::position));
        return Lists.transform(Arrays.asList(parts), Write.Part::segment);
    }

    /** The next version of this set. Its totals start at those of this set, and its list of writes is empty. */
    private final class Builder {
        final List<Write> writes = new ArrayList<>(contents.writes().size() + 1);
        private long rowCount = contents.rowCount();
        private long byteCount = contents.byteCount();

        void addWrite(
                long writeId,
                long commitVersion,
                long sequence,
                List<Write.Part> parts,
                long selectionAge,
                long timeMicros) {
            parts.forEach(part -> addToTotals(part.segment(), 1));
            writes.add(Write.packParts(writeId, commitVersion, sequence, parts, selectionAge, timeMicros));
        }

        /** Returns the position of the first segment that {@code files} replace in each shard. */
        Map<Integer, Long> copyUnreplacedSegments(List<ShardWrite> files) {
            Map<Long, BitSet> replacedShardsByWriteId = findReplacedShards(files);
            Map<Integer, Long> positionsByShard = new HashMap<>();
            for (Write write : contents.writes()) {
                BitSet replacedShards = replacedShardsByWriteId.get(write.writeId());
                if (replacedShards == null) {
                    writes.add(write);
                    continue;
                }
                List<Write.Part> remainingParts = new ArrayList<>();
                for (Write.Part part : write.listParts()) {
                    if (replacedShards.get(part.shard())) {
                        addToTotals(part.segment(), -1);
                        positionsByShard.merge(part.shard(), part.position(), Math::min);
                    } else {
                        remainingParts.add(part);
                    }
                }
                if (!remainingParts.isEmpty()) {
                    writes.add(write.withParts(remainingParts));
                }
            }
            return positionsByShard;
        }

        WriteSet build() {
            return new WriteSet(
                    new Contents(contents.shardCount(), Collections.unmodifiableList(writes), rowCount, byteCount));
        }

        private void addToTotals(Segment segment, int sign) {
            rowCount += sign * (segment.rowCount() - segment.deletedRowCount());
            byteCount += sign * segment.byteCount();
        }
    }
}
