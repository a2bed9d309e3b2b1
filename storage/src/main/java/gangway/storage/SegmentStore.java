package gangway.storage;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import gangway.columnar.DiskFiles;
import gangway.columnar.RowIdSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.roaringbitmap.RoaringBitmap;

/**
 * The segments in one directory: each in a file named {@code TABLE_SHARD_WRITE.segment}, or in the {@link SegmentLog}.
 * Thread-safe.
 */
public final class SegmentStore implements AutoCloseable {
    private static final Pattern SEGMENT_FILE_NAME = Pattern.compile("(-?\\d+)_(\\d+)_(-?\\d+)\\.segment");
    private static final String TEMPORARY_SUFFIX = ".pending";

    /** About half of Linux's default {@code vm.max_map_count}. At that limit, the JVM cannot even start a thread. */
    private static final int MAX_MAPPING_COUNT = 32_000;

    private final Path directory;
    private final Semaphore mappingPermits;
    private final int maxLoggedBytes;
    private final SegmentLog log;
    private final DiskSpace diskSpace;
    private final NavigableSet<SegmentId> storedIds = new ConcurrentSkipListSet<>();
    /** Has one element for each of {@link #storedIds}. */
    private final Multiset<Long> storedTableIds = ConcurrentHashMultiset.create();

    private final Map<SegmentId, OpenSegment> openSegments = new ConcurrentHashMap<>();
    private final AtomicLong maxWriteId = new AtomicLong();
    private final AtomicLong temporaryFileCount = new AtomicLong();

    /** Opens or creates a store that gives each new segment its own file, and deletes the files of unfinished writes. */
    public SegmentStore(Path directory) throws IOException {
        this(directory, new Semaphore(MAX_MAPPING_COUNT), 0);
    }

    /** Like the constructor, for a store that appends small segments to its log. */
    public static SegmentStore openWithLog(Path directory) throws IOException {
        return new SegmentStore(directory, new Semaphore(MAX_MAPPING_COUNT), SmallSegment.MAX_BYTES);
    }

    SegmentStore(Path directory, Semaphore mappingPermits, int maxLoggedBytes) throws IOException {
        this.maxLoggedBytes = maxLoggedBytes;
        this.mappingPermits = mappingPermits;
        this.directory = DiskFiles.createDirectories(directory);
        diskSpace = new DiskSpace(directory);
        // A killed process may have renamed a file without a sync, and this one would report it as durable.
        DiskFiles.syncPath(directory);
        for (Path file : MoreFiles.listFiles(directory)) {
            String name = file.getFileName().toString();
            Matcher matcher = SEGMENT_FILE_NAME.matcher(name);
            if (matcher.matches()) {
                addStoredId(new SegmentId(
                        Long.parseLong(matcher.group(1)),
                        Integer.parseInt(matcher.group(2)),
                        Long.parseLong(matcher.group(3))));
            } else if (name.endsWith(TEMPORARY_SUFFIX)) {
                Files.delete(file);
            }
        }
        log = new SegmentLog(directory, mappingPermits);
        for (SegmentId id : log.listSegments()) {
            publishLoggedSegment(id);
        }
    }

    public PendingSegment createSegment(SegmentId id) {
        return new PendingSegment(
                this, id, directory.resolve(temporaryFileCount.incrementAndGet() + TEMPORARY_SUFFIX), maxLoggedBytes);
    }

    /** Makes {@code segments} durable and readable with at most one sync, replacing any that have their ids. */
    public void storeSegments(List<SmallSegment> segments) throws IOException {
        log.appendSegments(segments);
        for (SmallSegment segment : segments) {
            publishLoggedSegment(segment.id());
        }
    }

    public boolean hasSegment(SegmentId id) {
        return storedIds.contains(id);
    }

    public DiskSpace getDiskSpace() {
        return diskSpace;
    }

    public int countSegments() {
        return storedIds.size();
    }

    public int countSegments(long tableId) {
        return storedTableIds.count(tableId);
    }

    /** Returns the highest write id of the segments that the store has held since it was opened, or 0. */
    public long getMaxWriteId() {
        return maxWriteId.get();
    }

    /** Returns a live, sorted view, which may be iterated during changes. */
    public NavigableSet<SegmentId> listSegments() {
        return Collections.unmodifiableNavigableSet(storedIds);
    }

    /**
     * Starts a scan that returns {@code columns} of the rows that pass all {@code filters}. Put the most selective
     * filter first.
     *
     * @throws UnreadableSegmentException unless the store holds every write of {@code shards}
     */
    public TableScan openScan(
            long tableId, List<ShardVersion> shards, List<StoredColumn> columns, List<ColumnFilter> filters) {
        return openScan(tableId, shards, columns, filters, new RowVisibility.Live());
    }

    /** Starts a scan of the rows with {@code visibility}. */
    public TableScan openScan(
            long tableId,
            List<ShardVersion> shards,
            List<StoredColumn> columns,
            List<ColumnFilter> filters,
            RowVisibility visibility) {
        List<List<OpenSegment>> segmentsByShard = new ArrayList<>();
        for (ShardVersion version : shards) {
            segmentsByShard.add(openSegments(tableId, version.shard(), version.writeIds()));
        }
        return new TableScan(segmentsByShard, columns, filters, visibility);
    }

    /** Starts a scan of the rows that are live in {@code shards}, and that the writes at the same index of {@code laterWriteIds} delete. */
    public TableScan openScanOfDeletedRows(
            long tableId, List<ShardVersion> shards, List<long[]> laterWriteIds, List<StoredColumn> columns) {
        TableScan scan = new TableScan(List.of(), columns, List.of(), new RowVisibility.Live());
        for (int index = 0; index < shards.size(); index++) {
            ShardVersion version = shards.get(index);
            scan.addDeletedRows(
                    openSegments(tableId, version.shard(), version.writeIds()),
                    openSegments(tableId, version.shard(), laterWriteIds.get(index)));
        }
        return scan;
    }

    /** {@code getCommitTime} gives the timestamp of each write of {@code inputs}. */
    public CompactionInputs openCompactionInputs(long tableId, ShardVersion inputs, LongUnaryOperator getCommitTime) {
        return new CompactionInputs(openSegments(tableId, inputs.shard(), inputs.writeIds()), getCommitTime);
    }

    /** Returns the ids of the rows that a layout change has copied from {@code sources} into the segments of {@code copies}. */
    public RowIdSet findCopiedRows(long tableId, ShardVersion copies, RowIdSet sources) {
        Map<Long, RoaringBitmap> positionsByWriteId = new HashMap<>();
        for (long writeId : copies.writeIds()) {
            openSegment(new SegmentId(tableId, copies.shard(), writeId))
                    .locator()
                    .searchCopies(
                            sources,
                            (position, _, _) -> positionsByWriteId
                                    .computeIfAbsent(writeId, _ -> new RoaringBitmap())
                                    .add(position));
        }
        return RowIdSet.fromBitmaps(positionsByWriteId);
    }

    /** Returns whether the segment has rows that were written without the column {@code columnId}. */
    public boolean lacksColumn(SegmentId id, int columnId) {
        return openSegment(id).lacksColumn(columnId);
    }

    public long getByteCount(SegmentId id) {
        return openSegment(id).file().getByteCount();
    }

    /** Returns up to {@code maxLength} raw bytes for a peer, whose commit verifies them; none at the end of the file. */
    public byte[] readBytes(SegmentId id, long offset, int maxLength) {
        try (SegmentFile file = openUnmapped(id)) {
            return file.readUnverified(offset, (int) Math.min(maxLength, file.getByteCount() - offset));
        }
    }

    /** Reads the segment from disk, and throws {@link UnreadableSegmentException} if it is missing or damaged. */
    public void verifySegment(SegmentId id) {
        verifyContents(openUnmapped(id));
    }

    /** Returns a hash that identifies the segment's content. It reads only the footer. */
    public long readFingerprint(SegmentId id) {
        return SegmentFooter.readFingerprint(openUnmapped(id));
    }

    /** Throws {@link UnreadableSegmentException} unless the segment has {@code fingerprint}. */
    public void requireFingerprint(SegmentId id, long fingerprint) {
        SegmentFooter.requireFingerprint(openUnmapped(id), fingerprint);
    }

    /** Deletes the segment if it exists. A scan that still reads it fails with {@link UnreadableSegmentException}. */
    public void deleteSegment(SegmentId id) throws IOException {
        boolean wasLogged = log.deleteSegment(id);
        synchronized (this) {
            if (storedIds.remove(id)) {
                storedTableIds.remove(id.tableId());
            }
            if (!wasLogged) {
                Files.deleteIfExists(getPath(id));
            }
            closeSegment(id);
        }
    }

    /**
     * Creates the directory again if it was removed, but not its parent. It holds both monitors, so that no segment counts as
     * durable before the new directory is.
     */
    public void restoreDirectory() throws IOException {
        if (Files.notExists(directory, LinkOption.NOFOLLOW_LINKS)) {
            synchronized (this) {
                synchronized (log) {
                    DiskFiles.syncPath(Files.createDirectory(directory).resolve(".."));
                }
            }
        }
    }

    /** Deletes the log records that were damaged at the start. The caller must know that it needs none of them. */
    public void deleteDamagedRecords() {
        log.deleteDamagedRecords();
    }

    /** Frees the space that deleted segments occupy in the log. */
    public void reclaimSpace() throws IOException {
        log.reclaimSpace();
    }

    /** Moves the segment to the directory {@code quarantine} beside the store's, and returns its new path. */
    public synchronized Path quarantineSegment(SegmentId id) throws IOException {
        Path quarantineDirectory = Files.createDirectories(directory.resolveSibling("quarantine"));
        DiskFiles.syncPath(directory.resolve(".."));
        Path target = quarantineDirectory.resolve(getPath(id).getFileName());
        byte[] loggedBytes = log.readFromDisk(id);
        if (loggedBytes != null) {
            Files.write(
                    target, loggedBytes, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        } else {
            Files.move(getPath(id), target, StandardCopyOption.ATOMIC_MOVE);
        }
        DiskFiles.syncPath(quarantineDirectory);
        deleteSegment(id);
        return target;
    }

    @Override
    public void close() {
        openSegments.keySet().forEach(this::closeSegment);
        log.unmapFiles();
    }

    /** Checks that {@code path} holds the whole, undamaged segment {@code id}. */
    void verifyFile(SegmentId id, Path path) {
        verifyContents(SegmentFile.openFile(id, path, mappingPermits));
    }

    static void verifyBytes(SegmentId id, byte[] bytes) {
        verifyContents(new SegmentFile(id, new ByteSource.InMemory(bytes)));
    }

    static void verifyContents(SegmentFile file) {
        try (OpenSegment segment = OpenSegment.open(file)) {
            segment.rowGroups().forEach(RowGroup::verifyChecksums);
        }
    }

    void installSegment(SegmentId id, Path temporaryFile) throws IOException {
        synchronized (this) {
            Files.move(temporaryFile, getPath(id), StandardCopyOption.ATOMIC_MOVE);
            closeSegment(id);
        }
        DiskFiles.syncPath(directory);
        addStoredId(id);
    }

    /** Lists a segment of the log, unless it was deleted meanwhile. An earlier copy may have had its own file. */
    private synchronized void publishLoggedSegment(SegmentId id) throws IOException {
        if (log.findSegment(id) != null && !addStoredId(id)) {
            Files.deleteIfExists(getPath(id));
            closeSegment(id);
        }
    }

    private synchronized boolean addStoredId(SegmentId id) {
        maxWriteId.accumulateAndGet(id.writeId(), Math::max);
        boolean isNew = storedIds.add(id);
        if (isNew) {
            storedTableIds.add(id.tableId());
        }
        return isNew;
    }

    private List<OpenSegment> openSegments(long tableId, int shard, long[] writeIds) {
        List<OpenSegment> segments = new ArrayList<>(writeIds.length);
        for (long writeId : writeIds) {
            segments.add(openSegment(new SegmentId(tableId, shard, writeId)));
        }
        return segments;
    }

    private OpenSegment openSegment(SegmentId id) {
        OpenSegment segment = openSegments.get(id);
        return segment != null ? segment : openSegments.computeIfAbsent(id, _ -> OpenSegment.open(openFile(id)));
    }

    /** Compiled code raises the fault of an unreadable mapped sector at some later instruction, which only a query survives. */
    private SegmentFile openUnmapped(SegmentId id) {
        try {
            byte[] loggedBytes = log.readFromDisk(id);
            return loggedBytes != null
                    ? new SegmentFile(id, new ByteSource.InMemory(loggedBytes))
                    : SegmentFile.openFile(id, getPath(id), /* mappingPermits= */ new Semaphore(0));
        } catch (IOException exception) {
            throw new UnreadableSegmentException(id, exception.toString(), exception);
        }
    }

    private SegmentFile openFile(SegmentId id) {
        ByteSource logged = log.findSegment(id);
        return logged != null ? new SegmentFile(id, logged) : SegmentFile.openFile(id, getPath(id), mappingPermits);
    }

    private void closeSegment(SegmentId id) {
        OpenSegment segment = openSegments.remove(id);
        if (segment != null) {
            segment.close();
        }
    }

    private Path getPath(SegmentId id) {
        return directory.resolve(id.tableId() + "_" + id.shard() + "_" + id.writeId() + ".segment");
    }
}
