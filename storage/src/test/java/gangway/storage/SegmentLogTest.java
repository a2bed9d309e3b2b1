package gangway.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SegmentLogTest {
    @TempDir
    Path directory;

    private SegmentLog log;

    @BeforeEach
    void openLog() throws IOException {
        log = new SegmentLog(directory, new Semaphore(100));
    }

    @AfterEach
    void closeLog() {
        log.unmapFiles();
    }

    @Test
    void recordsDeletionsAfterAPartiallyWrittenKey() throws IOException {
        List<SmallSegment> segments = List.of(createSegment(1, 20), createSegment(2, 20));
        log.appendSegments(segments);
        Path file = Iterables.getOnlyElement(LogFormat.listLogFiles(directory));
        Files.write(LogFormat.getDeletionsPath(file), new byte[3]);

        log.deleteSegment(segments.getFirst().id());
        log.reclaimSpace();

        assertContentsAfterRestart(List.of(segments.getLast()));
    }

    @Test
    void losesOnlyTheRecordThatHasADamagedByteOrIsCutOff() throws IOException {
        int length = 20;
        int recordBytes = LogFormat.HEADER_BYTES + length;
        List<SmallSegment> segments = IntStream.range(0, 3)
                .mapToObj(index -> createSegment(index, length))
                .toList();
        log.appendSegments(segments);
        Path file = Iterables.getOnlyElement(LogFormat.listLogFiles(directory));
        byte[] original = Files.readAllBytes(file);

        for (int offset = 0; offset < original.length; offset++) {
            byte[] flipped = original.clone();
            flipped[offset] ^= (byte) (1 << (offset % 8));
            Files.write(file, flipped);
            List<SmallSegment> intact = new ArrayList<>(segments);
            intact.remove(offset / recordBytes);
            assertContentsAfterRestart(intact);

            Files.write(file, Arrays.copyOf(original, offset));
            assertContentsAfterRestart(segments.subList(0, offset / recordBytes));
        }
    }

    @Test
    void doesNotMistakeTheContentsOfADamagedRecordForARecord() throws IOException {
        ByteBuffer forged = ByteBuffer.allocate(LogFormat.HEADER_BYTES + 4);
        LogFormat.putRecord(forged, Path.of("0.log"), LogFormat.HEADER_BYTES, new SegmentId(9, 9, 9), new byte[4]);
        log.appendSegments(List.of(new SmallSegment(new SegmentId(1, 0, 1), forged.array())));
        Files.write(LogFormat.listLogFiles(directory).getFirst(), new byte[1], StandardOpenOption.WRITE);

        assertContentsAfterRestart(List.of());
    }

    @Test
    void failsAnAppendToADeletedFileAndContinuesInANewOne() throws IOException {
        log.appendSegments(List.of(createSegment(1, 10)));
        Files.delete(LogFormat.listLogFiles(directory).getFirst());

        assertThatThrownBy(() -> log.appendSegments(List.of(createSegment(2, 10))))
                .isInstanceOf(IOException.class);
        log.appendSegments(List.of(createSegment(3, 10)));
        assertContentsAfterRestart(List.of(createSegment(3, 10)));
    }

    @Test
    void boundsItsSpaceAndKeepsSegmentsReadableWhileItMovesThem() throws Exception {
        int length = 50_000;
        List<SmallSegment> kept = new CopyOnWriteArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
            List<Callable<Void>> writes = IntStream.range(0, 800)
                    .<Callable<Void>>mapToObj(index -> () -> {
                        SmallSegment segment = createSegment(index, length);
                        log.appendSegments(List.of(segment));
                        if (index % 20 == 0) {
                            kept.add(segment);
                        } else {
                            log.deleteSegment(segment.id());
                        }
                        log.reclaimSpace();
                        assertReadable(kept);
                        return null;
                    })
                    .toList();
            for (Future<Void> write : executor.invokeAll(writes)) {
                write.get();
            }
        }

        assertThat(LogFormat.listLogFiles(directory).stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum())
                .isLessThan(3L * kept.size() * length + 2 * SegmentLog.FILE_BYTES);
        assertContentsAfterRestart(kept);
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3})
    void keepsLiveSegmentsWhenACrashUndoesDeletions(long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        Map<SegmentId, SmallSegment> liveSegments = new HashMap<>();
        for (int step = 0; step < 300; step++) {
            List<SmallSegment> segments = random.ints(0, 20)
                    .distinct()
                    .limit(4)
                    .mapToObj(writeId -> createSegment(writeId, 100))
                    .toList();
            if (random.nextBoolean()) {
                log.appendSegments(segments);
                segments.forEach(segment -> liveSegments.put(segment.id(), segment));
            } else {
                segments.forEach(segment -> log.deleteSegment(segment.id()));
                segments.forEach(segment -> liveSegments.remove(segment.id()));
            }
            if (random.nextInt(4) == 0) {
                crashAfterReclaim(random);
            }
            assertReadable(List.copyOf(liveSegments.values()));
        }
    }

    /** Neither the removal of a file nor a list of deletions is synced, so each may be undone. */
    private void crashAfterReclaim(SplittableRandom random) throws IOException {
        Map<Path, byte[]> earlierFiles = new HashMap<>();
        for (Path file : MoreFiles.listFiles(directory)) {
            earlierFiles.put(file, Files.readAllBytes(file));
        }
        log.reclaimSpace();
        closeLog();
        for (Path file : earlierFiles.keySet()) {
            if ((Files.notExists(file) || !file.toString().endsWith(LogFormat.SUFFIX)) && random.nextInt(3) == 0) {
                Files.write(file, earlierFiles.get(file));
            }
        }
        openLog();
    }

    private void assertContentsAfterRestart(List<SmallSegment> expected) throws IOException {
        closeLog();
        openLog();
        assertThat(log.listSegments()).containsExactlyInAnyOrderElementsOf(Lists.transform(expected, SmallSegment::id));
        assertReadable(expected);
    }

    private void assertReadable(List<SmallSegment> segments) throws IOException {
        for (SmallSegment segment : segments) {
            byte[] bytes = new byte[segment.bytes().length];
            log.findSegment(segment.id()).copyBytes(0, bytes, bytes.length);
            assertThat(Arrays.mismatch(bytes, segment.bytes())).isEqualTo(-1);
        }
    }

    private static SmallSegment createSegment(long writeId, int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(writeId).nextBytes(bytes);
        return new SmallSegment(new SegmentId(1, 0, writeId), bytes);
    }
}
