package gangway.manager.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.sun.management.ThreadMXBean;
import gangway.control.protocol.LogEntry;
import gangway.manager.raft.DiskStatus;
import gangway.manager.raft.HardState;
import gangway.manager.raft.LogPosition;
import gangway.manager.raft.RaftEntry;
import gangway.manager.raft.Snapshot;
import gangway.manager.raft.StoredState;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RaftFilesTest {
    private static final List<String> MEMBERS = List.of("a:1", "b:1", "c:1");
    private static final HardState HARD_STATE = new HardState(0, 9, 2, DiskStatus.INTACT);

    @TempDir
    Path directory;

    private RaftFiles files;

    @BeforeEach
    void writeThreeEntries() throws IOException {
        files = new RaftFiles(directory, MEMBERS);
        files.replaceLog(HardState.INITIAL, LogPosition.START, List.of());
        files.writeHardState(HARD_STATE);
        for (int term = 1; term <= 3; term++) {
            files.writeEntries(term, List.of(new RaftEntry(term, createPayload(term))));
            files.flush();
        }
    }

    @AfterEach
    void closeFiles() throws IOException {
        files.close();
    }

    @Test
    void readsFlushedWritesIncludingReplacedEntries() throws IOException {
        files.writeEntries(2, List.of(new RaftEntry(7, createPayload(7))));
        files.flush();

        assertThat(readState().hardState()).isEqualTo(HARD_STATE);
        assertThat(readState().entries())
                .extracting(RaftEntry::payload)
                .containsExactly(createPayload(1), createPayload(7));
    }

    @Test
    void replacesTheLogWithoutCopyingItsPayloads() throws IOException {
        List<RaftEntry> entries = Stream.generate(() -> new RaftEntry(1, Arrays.copyOf(createPayload(1), 256 << 10)))
                .limit(64)
                .toList();
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        files.prepareLog(LogPosition.START, entries.subList(0, 32));
        files.replaceLog(HARD_STATE, LogPosition.START, entries);

        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(8 << 20);
        assertThat(readState().entries())
                .hasSameSizeAs(entries)
                .allMatch(entry ->
                        Arrays.equals(entry.payload(), entries.getFirst().payload()));
    }

    @Test
    void treatsInvalidLastBlockAsTornWriteIfItWasNotSynchronized() throws IOException {
        byte[] lengthBeforeWrite = Files.readAllBytes(directory.resolve("log.length"));
        files.writeEntries(4, List.of(new RaftEntry(4, createPayload(4))));
        files.flush();
        corruptPayload("log", 4);
        Files.write(directory.resolve("log.length"), lengthBeforeWrite);
        assertState(DiskStatus.INTACT, 1, 2, 3);
    }

    @ParameterizedTest(name = "zeroCount={0}")
    @ValueSource(ints = {0, 4096})
    void reportsTruncatedOrZeroedTailAsDamage(int zeroCount) throws IOException {
        byte[] bytes = Files.readAllBytes(directory.resolve("log"));
        byte[] prefix = Arrays.copyOf(bytes, Bytes.indexOf(bytes, createPayload(2)));
        Files.write(directory.resolve("log"), Bytes.concat(prefix, new byte[zeroCount]));
        assertState(DiskStatus.DAMAGED, 1);
    }

    @Test
    void reportsUnreadableLogAsDamage() throws IOException {
        // A directory opens, and each read fails.
        Files.delete(directory.resolve("log"));
        Files.createDirectory(directory.resolve("log"));

        assertThat(readState().hardState().diskStatus()).isEqualTo(DiskStatus.DAMAGED);
    }

    @Test
    void reportsDeletedLogAsDamage() throws IOException {
        Files.delete(directory.resolve("log"));
        assertState(DiskStatus.DAMAGED);
    }

    @ParameterizedTest(name = "preparedTerm={0}")
    @ValueSource(ints = {3, 4})
    void completesAPreparedLogWhoseTailMayHaveBeenReplaced(int preparedTerm) throws IOException {
        LogPosition base = new LogPosition(1, 1);
        List<RaftEntry> entries = Stream.of(2, 4, 5)
                .map(term -> new RaftEntry(term, createPayload(term)))
                .toList();
        files.writeSnapshot(new Snapshot(base, createPayload(8)));
        files.prepareLog(
                base,
                List.of(
                        entries.getFirst(),
                        new RaftEntry(preparedTerm, entries.get(1).payload())));
        assertState(DiskStatus.INTACT, 2, 3);

        files.replaceLog(HARD_STATE, base, entries);

        assertState(DiskStatus.INTACT, 2, 4, 5);
        assertThat(readState().hardState()).isEqualTo(HARD_STATE);
        corruptPayload("log", 5);
        assertThat(readState().hardState().diskStatus()).isEqualTo(DiskStatus.DAMAGED);
    }

    @Test
    void preparingALogDoesNotOverwriteTheOneThatIsBeingInstalled() throws Exception {
        List<RaftEntry> entries = List.of(new RaftEntry(1, createPayload(1)), new RaftEntry(2, createPayload(2)));
        FutureTask<Void> preparation = new FutureTask<>(() -> {
            files.prepareLog(new LogPosition(2, 2), List.of());
            return null;
        });
        Thread thread = new Thread(preparation);
        files.prepareLog(LogPosition.START, entries);

        // replaceLog calls toArray after it has taken the prepared file, and before it renames that file.
        files.replaceLog(HARD_STATE, LogPosition.START, new ArrayList<>(entries) {
            @Override
            public Object[] toArray() {
                if (thread.getState() == Thread.State.NEW) {
                    thread.start();
                }
                while (!EnumSet.of(Thread.State.BLOCKED, Thread.State.TERMINATED)
                        .contains(thread.getState())) {
                    Thread.onSpinWait();
                }
                return super.toArray();
            }
        });
        preparation.get();

        assertState(DiskStatus.INTACT, 1, 2);
    }

    @Test
    void keepsOneCopyOfEachDamagedLog() throws IOException {
        corruptPayload("log", 2);
        byte[] firstLog = Files.readAllBytes(directory.resolve("log"));
        assertState(DiskStatus.DAMAGED, 1);
        files.replaceLog(HARD_STATE, LogPosition.START, List.of(new RaftEntry(1, createPayload(1))));
        corruptPayload("log", 1);
        assertState(DiskStatus.DAMAGED);

        assertThat(Arrays.mismatch(Files.readAllBytes(directory.resolve("log.damaged")), firstLog))
                .isEqualTo(-1);
        assertThat(directory.resolve("log.2.damaged")).hasSameBinaryContentAs(directory.resolve("log"));
        assertThat(directory.resolve("log.3.damaged")).doesNotExist();
    }

    @Test
    void ignoresLengthOfReplacedLog() throws IOException {
        byte[] oldLength = Files.readAllBytes(directory.resolve("log.length"));
        files.replaceLog(HARD_STATE, LogPosition.START, List.of(new RaftEntry(1, createPayload(1))));
        Files.write(directory.resolve("log.length"), oldLength);
        assertState(DiskStatus.INTACT, 1);
    }

    @Test
    void reportsCorruptionOfSynchronizedLastBlockAsDamage() throws IOException {
        corruptPayload("log", 3);
        assertState(DiskStatus.DAMAGED, 1, 2);
    }

    @Test
    void reportsInvalidEarlierBlockAsDamageAndKeepsCopy() throws IOException {
        corruptPayload("log", 2);
        assertState(DiskStatus.DAMAGED, 1);
        assertThat(directory.resolve("log.damaged")).hasSameBinaryContentAs(directory.resolve("log"));
    }

    @Test
    void keepsLaterEntriesAfterCrashBetweenSnapshotAndCompaction() throws IOException {
        files.writeSnapshot(new Snapshot(new LogPosition(2, 2), createPayload(8)));
        assertState(DiskStatus.INTACT, 3);
    }

    @Test
    void discardsEntriesThatConflictWithInstalledSnapshot() throws IOException {
        files.writeSnapshot(new Snapshot(new LogPosition(5, 2), createPayload(8)));
        assertState(DiskStatus.INTACT);
    }

    @Test
    void reportsCorruptSnapshotAsDamage() throws IOException {
        LogPosition position = new LogPosition(2, 2);
        files.writeSnapshot(new Snapshot(position, createPayload(8)));
        files.replaceLog(HARD_STATE, position, List.of(new RaftEntry(3, createPayload(3))));
        corruptPayload("snapshot", 8);
        assertState(DiskStatus.DAMAGED);
        assertThat(directory.resolve("log.damaged")).hasSameBinaryContentAs(directory.resolve("log"));
    }

    @Test
    void refusesUnknownFormatVersion() throws IOException {
        files.writeSnapshot(new Snapshot(new LogPosition(2, 2), createPayload(8)));
        byte[] bytes = Files.readAllBytes(directory.resolve("snapshot"));
        ByteBuffer.wrap(bytes).putInt(8, 99);
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 8, 8 + ByteBuffer.wrap(bytes).getInt(12));
        ByteBuffer.wrap(bytes).putInt(4, (int) checksum.getValue());
        Files.write(directory.resolve("snapshot"), bytes);

        assertThatThrownBy(this::readState)
                .hasMessageEndingWith("has format version 99, but this release reads versions up to "
                        + LogEntry.CURRENT_FORMAT_VERSION);
    }

    private static byte[] createPayload(int value) {
        byte[] payload = new byte[32];
        Arrays.fill(payload, (byte) value);
        return payload;
    }

    private void corruptPayload(String fileName, int value) throws IOException {
        byte[] bytes = Files.readAllBytes(directory.resolve(fileName));
        bytes[Bytes.indexOf(bytes, createPayload(value)) + 5]++;
        Files.write(directory.resolve(fileName), bytes);
    }

    private StoredState readState() throws IOException {
        return new RaftFiles(directory, MEMBERS).readContents().state();
    }

    private void assertState(DiskStatus expectedStatus, Integer... expectedTerms) throws IOException {
        assertThat(readState().hardState().diskStatus()).isEqualTo(expectedStatus);
        assertThat(readState().entries()).extracting(RaftEntry::term).containsExactly(expectedTerms);
    }
}
