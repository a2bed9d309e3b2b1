package gangway.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WriteSetTest {
    private static final int SHARD_COUNT = 130;

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3})
    void agreesWithOneSegmentListPerShard(long seed) {
        Random random = new Random(seed);
        List<List<Segment>> expected = Stream.<List<Segment>>generate(ArrayList::new)
                .limit(SHARD_COUNT)
                .toList();
        WriteSet writes = WriteSet.createEmpty(SHARD_COUNT);
        for (int version = 1; version <= 100; version++) {
            // Writes commit in another order than that of their ids.
            long writeId = random.nextLong(1L << 50);
            boolean isCompaction = random.nextInt(3) == 0;
            List<ShardWrite> files = random.ints(1 + random.nextInt(SHARD_COUNT), 0, SHARD_COUNT)
                    .distinct()
                    .mapToObj(shard -> addSegment(expected.get(shard), shard, writeId, isCompaction, random))
                    .toList();
            writes = version == 50
                    ? WriteSet.fromSegments(expected)
                    : writes.addWrite(writeId, version, files, isCompaction, 0);

            long rowCount = 0;
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                Shard view = new Shard(expected.get(shard), List.of());
                assertThat(writes.listSegments(shard)).isEqualTo(view.segments());
                assertThat(writes.getWriteIds(shard)).isEqualTo(view.getWriteIds());
                assertThat(writes.getRowCount(shard)).isEqualTo(view.getRowCount());
                rowCount += view.getRowCount();
            }
            assertThat(writes.getRowCount()).isEqualTo(rowCount);
        }
    }

    private static ShardWrite addSegment(
            List<Segment> segments, int shard, long writeId, boolean isCompaction, Random random) {
        List<Segment> replaced = segments.stream()
                .filter(_ -> isCompaction && random.nextBoolean())
                .toList();
        Segment added = new Segment(writeId, drawCount(random), drawCount(random), drawCount(random));
        segments.add(replaced.isEmpty() ? segments.size() : segments.indexOf(replaced.getFirst()), added);
        segments.removeAll(replaced);
        return new ShardWrite(
                shard,
                added.rowCount(),
                added.deletedRowCount(),
                added.byteCount(),
                List.of(),
                Lists.transform(replaced, Segment::writeId));
    }

    private static long drawCount(Random random) {
        return random.nextLong(1L << random.nextInt(42));
    }
}
