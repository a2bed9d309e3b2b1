package gangway.manager.store;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import gangway.columnar.DiskFiles;
import gangway.manager.raft.DiskStatus;
import gangway.manager.raft.HardState;
import gangway.manager.raft.LogPosition;
import gangway.manager.raft.Membership;
import gangway.manager.raft.RaftEntry;
import gangway.manager.raft.RaftStorage;
import gangway.manager.raft.Snapshot;
import gangway.manager.raft.StoredState;
import gangway.manager.store.LogFileRecord.Block;
import gangway.manager.store.LogFileRecord.Entries;
import gangway.manager.store.LogFileRecord.Header;
import gangway.manager.store.LogFileRecord.StateChange;
import gangway.rpc.codec.ByteWriter;
import gangway.rpc.codec.Codec;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files in a manager's data directory. */
public final class RaftFiles implements RaftStorage, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftFiles.class);
    private static final String NEXT_LOG_NAME = "log.next";
    private static final String DAMAGED_SUFFIX = ".damaged";
    private static final Codec<Block> BLOCK_CODEC = Codec.of(Block.class);
    private static final Codec<Snapshot> SNAPSHOT_CODEC = Codec.of(Snapshot.class);
    private static final Codec<StoredState> RECOVERY_LOG_CODEC = Codec.of(StoredState.class);

    /**
     * What a data directory holds.
     *
     * @param members the addresses of the group that wrote it, or none if the log is missing
     * @param self the writer's index in {@code members}, if the log records it
     */
    public record Contents(List<String> members, @Nullable Integer self, StoredState state) {
        /** Returns the members after the last entry. Requires a log. */
        public Membership findMembership() {
            return state.findMembership(members);
        }
    }

    /** A log file that is not installed yet. */
    private record NextLog(Header header, List<RaftEntry> entries, BlockFile file) {}

    private final Path logFile;
    private final Path lengthFile;
    private final Path snapshotFile;
    private final Path recoveryLogFile;
    private volatile List<String> members;
    private volatile @Nullable Integer self;
    private final List<LogFileRecord> unflushedRecords = new ArrayList<>();
    private final AtomicReference<@Nullable NextLog> preparedLog = new AtomicReference<>();
    /** Keeps {@link #prepareLog} from overwriting the file that {@link #replaceLog} has yet to rename. */
    private final Object nextLogLock = new Object();

    private LogPosition snapshotPosition = LogPosition.START;
    private @Nullable BlockFile openLog;
    private @Nullable LengthFile openLength;

    public RaftFiles(Path directory, List<String> members) {
        this(directory, members, null);
    }

    /** Creates an accessor that records {@code members} and {@code self} in the logs it writes. */
    public RaftFiles(Path directory, List<String> members, @Nullable Integer self) {
        logFile = directory.resolve("log");
        lengthFile = directory.resolve("log.length");
        snapshotFile = directory.resolve("snapshot");
        recoveryLogFile = directory.resolve("log.recovery");
        this.members = members;
        this.self = self;
    }

    /** Replaces what the constructor was given. */
    public void setMembers(List<String> newMembers, @Nullable Integer newSelf) {
        members = newMembers;
        self = newSelf;
    }

    /** Reads the files. If they are damaged, it returns the usable part with {@link DiskStatus#DAMAGED}. */
    public Contents readContents() throws IOException {
        BlockFile.Contents snapshotBlocks = BlockFile.readFile(snapshotFile);
        BlockFile.Contents logBlocks = BlockFile.readFile(logFile);
        Snapshot snapshot = snapshotBlocks.payloads().isEmpty()
                ? Snapshot.NONE
                : SNAPSHOT_CODEC.decode(snapshotBlocks.payloads().getFirst());
        snapshotPosition = snapshot.position();

        Header header = new Header(List.of(), LogPosition.START, 0, null);
        HardState hardState = HardState.INITIAL;
        List<RaftEntry> entries = new ArrayList<>();
        for (byte[] payload : logBlocks.payloads()) {
            for (LogFileRecord record : BLOCK_CODEC.decode(payload).records()) {
                switch (record) {
                    case Header storedHeader -> header = storedHeader;
                    case StateChange change -> hardState = change.hardState();
                    case Entries written -> {
                        int retainedCount = Math.toIntExact(
                                written.firstIndex() - 1 - header.base().index());
                        entries.subList(retainedCount, entries.size()).clear();
                        entries.addAll(written.entries());
                    }
                }
            }
        }

        boolean isSnapshotMissing = header.base().index() > snapshotPosition.index();
        boolean isLogMissing =
                logBlocks.payloads().isEmpty() && (Files.exists(snapshotFile) || Files.exists(lengthFile));
        boolean isTailMissing = logBlocks.length() < LengthFile.readLength(lengthFile, header.logId());
        if (logBlocks.isDamaged() || isSnapshotMissing || isLogMissing || isTailMissing) {
            copyDamagedFiles();
            LOG.warn("{} or {} is damaged or missing; continuing with the usable part", logFile, snapshotFile);
            int term = Math.max(hardState.term(), snapshotPosition.term());
            hardState = hardState.withVote(term, HardState.NO_MEMBER).withDiskStatus(DiskStatus.DAMAGED);
        }
        return new Contents(
                header.members(), header.self(), StoredState.combineFiles(hardState, snapshot, header.base(), entries));
    }

    /** Records that the stored log lacks committed entries, so that it no longer counts toward a majority of intact logs. */
    public void markDamaged() throws IOException {
        Contents contents = readContents();
        setMembers(contents.members(), contents.self());
        StoredState state = contents.state();
        copyDamagedFiles();
        replaceLog(
                state.hardState().withDiskStatus(DiskStatus.DAMAGED),
                state.snapshot().position(),
                state.entries());
    }

    /** Leaves a damaged directory without entries or a snapshot. It keeps its term, and copies of both files. */
    public void discardState() throws IOException {
        Contents contents = readContents();
        setMembers(contents.members(), contents.self());
        copyDamagedFiles();
        replaceLog(contents.state().hardState().withDiskStatus(DiskStatus.DAMAGED), LogPosition.START, List.of());
        Files.deleteIfExists(snapshotFile);
    }

    /** Keeps both files before they are replaced, because they may hold the only copy of some entries. */
    private void copyDamagedFiles() throws IOException {
        for (Path file : List.of(logFile, snapshotFile)) {
            if (Files.exists(file)) {
                DiskFiles.syncPath(linkDamagedFile(file));
            }
        }
        DiskFiles.syncPath(logFile.resolveSibling("."));
    }

    /** Returns a second name for {@code file}, and leaves earlier copies alone. A link needs no space and reads nothing. */
    private static Path linkDamagedFile(Path file) throws IOException {
        for (int number = 1; ; number++) {
            Path copy = file.resolveSibling(file.getFileName() + (number == 1 ? "" : "." + number) + DAMAGED_SUFFIX);
            if (Files.notExists(copy)) {
                try {
                    return Files.createLink(copy, file);
                } catch (FileSystemException _) {
                    // Some file systems have no hard links.
                    return Files.copy(file, copy);
                }
            } else if (Files.isSameFile(copy, file)) {
                return copy;
            }
        }
    }

    @Override
    public void writeHardState(HardState hardState) {
        unflushedRecords.add(new StateChange(hardState));
    }

    @Override
    public void writeEntries(long firstIndex, List<RaftEntry> entries) {
        unflushedRecords.add(new Entries(firstIndex, entries));
    }

    @Override
    public void flush() throws IOException {
        if (!unflushedRecords.isEmpty()) {
            requireNonNull(openLog)
                    .appendBlock(List.of(ByteBuffer.wrap(BLOCK_CODEC.encode(new Block(unflushedRecords)))));
            requireNonNull(openLength).writeLength(openLog.getLength());
            unflushedRecords.clear();
        }
    }

    @Override
    public synchronized void writeSnapshot(Snapshot snapshot) throws IOException {
        if (snapshot.position().index() > snapshotPosition.index()) {
            writeFile(snapshotFile, SNAPSHOT_CODEC, snapshot);
            snapshotPosition = snapshot.position();
        }
    }

    /** Returns what {@link #writeRecoveryLog} has stored, or null if that file is missing or damaged. */
    public @Nullable StoredState readRecoveryLog() throws IOException {
        List<byte[]> payloads = BlockFile.readFile(recoveryLogFile).payloads();
        return payloads.isEmpty() ? null : RECOVERY_LOG_CODEC.decode(payloads.getFirst());
    }

    @Override
    public void writeRecoveryLog(StoredState log) throws IOException {
        writeFile(recoveryLogFile, RECOVERY_LOG_CODEC, log);
    }

    @Override
    public synchronized void deleteRecoveryLog(LogPosition recoverableSnapshot) throws IOException {
        if (recoverableSnapshot.equals(snapshotPosition)) {
            Files.deleteIfExists(getTemporaryFile(recoveryLogFile));
            if (Files.deleteIfExists(recoveryLogFile)) {
                DiskFiles.syncPath(recoveryLogFile.resolveSibling("."));
            }
        }
    }

    /** Any thread may call this. */
    public boolean hasRecoveryLog() {
        return Files.exists(recoveryLogFile);
    }

    /** Returns the paths of the copies that were kept after damage. Any thread may call this. */
    public List<String> listDamagedFiles() throws IOException {
        return MoreFiles.listFiles(requireNonNull(logFile.toAbsolutePath().getParent())).stream()
                .map(Path::toString)
                .filter(path -> path.endsWith(DAMAGED_SUFFIX))
                .sorted()
                .toList();
    }

    private static Path getTemporaryFile(Path target) {
        return target.resolveSibling(target.getFileName() + ".tmp");
    }

    /** Does not copy the encoded state or the large payloads that {@code value} contains. */
    private static List<ByteBuffer> encodeParts(Codec<?> codec, Record value) {
        ByteWriter writer = new ByteWriter(0, /* sharesArrays= */ true);
        codec.write(writer, value);
        return writer.listParts();
    }

    private static void writeFile(Path target, Codec<?> codec, Record value) throws IOException {
        try (BlockFile file = BlockFile.createFile(getTemporaryFile(target), encodeParts(codec, value))) {
            file.replaceFile(target);
        }
    }

    @Override
    public void prepareLog(LogPosition base, List<RaftEntry> entries) throws IOException {
        synchronized (nextLogLock) {
            discardLog(preparedLog.getAndSet(null));
            preparedLog.set(createLog(NEXT_LOG_NAME, base, entries));
        }
    }

    @Override
    public void replaceLog(HardState hardState, LogPosition base, List<RaftEntry> entries) throws IOException {
        synchronized (nextLogLock) {
            installLog(hardState, base, entries);
        }
    }

    private void installLog(HardState hardState, LogPosition base, List<RaftEntry> entries) throws IOException {
        NextLog next = preparedLog.getAndSet(null);
        if (next == null || !next.header().base().equals(base)) {
            discardLog(next);
            Files.deleteIfExists(logFile.resolveSibling(NEXT_LOG_NAME));
            next = createLog("log.tmp", base, entries);
        }
        BlockFile previousLog = openLog;
        openLog = next.file();
        try (LengthFile _ = openLength) {
            int mismatchIndex = Arrays.mismatch(next.entries().toArray(), entries.toArray());
            int storedCount = mismatchIndex < 0 ? entries.size() : mismatchIndex;
            openLog.appendBlock(encodeParts(
                    BLOCK_CODEC,
                    new Block(List.of(
                            new StateChange(hardState),
                            new Entries(
                                    base.index() + 1 + storedCount, entries.subList(storedCount, entries.size()))))));
            openLog.replaceFile(logFile);
        } finally {
            closeInBackground(previousLog);
        }
        // A member of a larger group learns from the others how long its log must be.
        openLength = new LengthFile(lengthFile, next.header().logId(), /* isSynchronous= */ members.size() == 1);
        openLength.writeLength(openLog.getLength());
        unflushedRecords.clear();
    }

    @Override
    public void close() throws IOException {
        discardLog(preparedLog.getAndSet(null));
        if (openLog != null) {
            openLog.close();
        }
        if (openLength != null) {
            openLength.close();
        }
    }

    private NextLog createLog(String fileName, LogPosition base, List<RaftEntry> entries) throws IOException {
        Header header = new Header(members, base, ThreadLocalRandom.current().nextLong(), self);
        List<ByteBuffer> block =
                encodeParts(BLOCK_CODEC, new Block(List.of(header, new Entries(base.index() + 1, entries))));
        return new NextLog(header, entries, BlockFile.createFile(logFile.resolveSibling(fileName), block));
    }

    private static void discardLog(@Nullable NextLog log) throws IOException {
        if (log != null) {
            log.file().close();
        }
    }

    /** Closing a replaced file frees its blocks, in time that follows its size. */
    private static void closeInBackground(@Nullable BlockFile file) {
        if (file != null) {
            var _ = ForkJoinPool.commonPool().submit(() -> {
                file.close();
                return null;
            });
        }
    }
}
