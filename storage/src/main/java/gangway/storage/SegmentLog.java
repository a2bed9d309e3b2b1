package gangway.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import gangway.columnar.DiskFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Stores small segments in shared files, so that concurrent writes to many shards need one sync. Thread-safe.
 *
 * <p>The segments of the file that takes appends are also kept in memory, because a growing file cannot be mapped once.
 */
final class SegmentLog {
    static final int FILE_BYTES = 4 << 20;

    /** A file is rewritten when less than one of this many of its bytes is live. */
    private static final int MAX_SPACE_AMPLIFICATION = 3;

    private record Location(LogFile file, LogFormat.Header header, byte @Nullable [] cachedBytes) {}

    /** A segment, which readers follow when it moves to another file. */
    private static final class Entry implements ByteSource {
        volatile Location location;

        Entry(Location location) {
            this.location = location;
        }

        @Override
        public long getByteCount() {
            return location.header().length();
        }

        @Override
        public void copyBytes(long offset, byte[] target, int length) throws IOException {
            Location current = location;
            if (current.cachedBytes() != null) {
                System.arraycopy(current.cachedBytes(), (int) offset, target, 0, length);
                return;
            }
            try {
                current.file().copyBytes(current.header().getSegmentOffset() + offset, target, length);
            } catch (IOException exception) {
                if (current.equals(location)) {
                    throw exception;
                }
            }
            // The previous location may have been deleted or erased during the read.
            if (!current.equals(location)) {
                copyBytes(offset, target, length);
            }
        }
    }

    /** One caller's segments. The other fields are guarded by the log's monitor. */
    private static final class Append {
        final List<SmallSegment> segments;
        boolean isDurable;

        @Nullable
        IOException failure;

        Append(List<SmallSegment> segments) {
            this.segments = segments;
        }
    }

    private final Path directory;
    private final Semaphore mappingPermits;
    private final Map<SegmentId, Entry> entries = new ConcurrentHashMap<>();
    private final BlockingQueue<Append> waitingAppends = new LinkedBlockingQueue<>();
    private final Set<LogFile> files = new LinkedHashSet<>();
    /** The files that have lost records, or were sealed, since the latest {@link #reclaimSpace}. */
    private final Set<LogFile> changedFiles = new LinkedHashSet<>();

    /** These files stay until {@link #deleteDamagedRecords}, because their read error may be transient. */
    private final Set<LogFile> unreadableFiles = new LinkedHashSet<>();

    private boolean deletesUnreadableFiles;

    /** The damage that the start has found. */
    private final ListMultimap<LogFile, LogFormat.ByteRange> damagedRanges = ArrayListMultimap.create();

    private @Nullable LogFile activeFile;

    /** Reads the existing files. None of them takes further appends, so a torn write is never followed by a later one. */
    SegmentLog(Path directory, Semaphore mappingPermits) throws IOException {
        this.directory = directory;
        this.mappingPermits = mappingPermits;
        for (Path path : LogFormat.listLogFiles(directory)) {
            // A killed process may have left records in the page cache, which this one would report as durable.
            DiskFiles.syncPath(path);
            DiskFiles.Contents contents = DiskFiles.readDespiteErrors(path);
            byte[] bytes = contents.bytes();
            LogFile file = new LogFile(path, bytes.length);
            files.add(file);
            if (contents.hadReadError()) {
                unreadableFiles.add(file);
            }
            LogFormat.findLiveRecords(path, bytes, file::scheduleErasure, range -> damagedRanges.put(file, range))
                    .forEach(header -> addRecord(new Location(file, header, null)));
            file.sealFile(mappingPermits);
            changedFiles.add(file);
        }
    }

    Set<SegmentId> listSegments() {
        return entries.keySet();
    }

    @Nullable
    ByteSource findSegment(SegmentId id) {
        return entries.get(id);
    }

    /**
     * Returns the bytes that are on disk, or null if the log does not have the segment. It does not take the monitor, which
     * an append holds during its sync.
     */
    byte @Nullable [] readFromDisk(SegmentId id) throws IOException {
        for (Location location = findLocation(id); location != null; location = findLocation(id)) {
            // A record is erased or deleted only after its entry has changed, so an unchanged entry validates the read.
            try {
                byte[] bytes = location.file().readSegment(location.header());
                if (location.equals(findLocation(id))) {
                    return bytes;
                }
            } catch (IOException exception) {
                if (location.equals(findLocation(id))) {
                    throw exception;
                }
            }
        }
        return null;
    }

    private @Nullable Location findLocation(SegmentId id) {
        Entry entry = entries.get(id);
        return entry == null ? null : entry.location;
    }

    /** Returns once {@code segments} are durable. The caller that gets the monitor writes those of all who wait for it. */
    void appendSegments(List<SmallSegment> segments) throws IOException {
        Append append = new Append(segments);
        waitingAppends.add(append);
        synchronized (this) {
            if (!append.isDurable && append.failure == null) {
                commitWaitingAppends();
            }
            if (!append.isDurable) {
                throw new IOException("cannot append to the segment log: " + append.failure, append.failure);
            }
        }
    }

    /** Returns whether the log had the segment. */
    synchronized boolean deleteSegment(SegmentId id) {
        Entry entry = entries.remove(id);
        if (entry != null) {
            removeRecord(entry.location);
        }
        return entry != null;
    }

    /** Deletes the files without live segments, rewrites those with few, and erases the deleted segments of the others. Appends proceed between two files. */
    void reclaimSpace() throws IOException {
        // Files that need no write go first, because the disk may be full.
        for (LogFile file : listChangedFiles()) {
            reclaimFile(file);
        }
    }

    /** Makes {@link #reclaimSpace} erase the damaged records, and rewrite the files that had a read error. */
    synchronized void deleteDamagedRecords() {
        deletesUnreadableFiles = true;
        changedFiles.addAll(unreadableFiles);
        damagedRanges.forEach((file, range) -> {
            if (files.contains(file) && !unreadableFiles.contains(file)) {
                file.scheduleErasure(range);
                changedFiles.add(file);
            }
        });
        damagedRanges.clear();
    }

    synchronized void unmapFiles() {
        files.forEach(LogFile::unmapFile);
    }

    private synchronized List<LogFile> listChangedFiles() {
        return ImmutableList.sortedCopyOf(Comparator.comparingInt(LogFile::getLiveByteCount), changedFiles);
    }

    private synchronized void reclaimFile(LogFile file) throws IOException {
        boolean isSparse =
                !file.equals(activeFile) && file.getLiveByteCount() < file.getByteCount() / MAX_SPACE_AMPLIFICATION;
        if (isSparse || (deletesUnreadableFiles && unreadableFiles.contains(file))) {
            moveSegments(file);
        }
        if (file.getLiveByteCount() == 0 && (deletesUnreadableFiles || !unreadableFiles.contains(file))) {
            if (file.equals(activeFile)) {
                activeFile = null;
            }
            file.deleteFile();
            files.remove(file);
            unreadableFiles.remove(file);
        } else {
            file.recordDeletions();
            file.eraseDeletedRecords();
        }
        changedFiles.remove(file);
    }

    private void moveSegments(LogFile file) throws IOException {
        List<SmallSegment> segments = new ArrayList<>();
        for (LogFormat.Header header : file.listLiveRecords()) {
            try {
                segments.add(new SmallSegment(header.id(), file.readSegment(header)));
            } catch (IOException _) {
                // The segment keeps the file until verification finds the damage and a copy replaces it.
            }
        }
        if (!segments.isEmpty()) {
            writeSegments(segments);
        }
    }

    private void commitWaitingAppends() {
        List<Append> appends = new ArrayList<>();
        waitingAppends.drainTo(appends);
        try {
            writeSegments(
                    appends.stream().flatMap(append -> append.segments.stream()).toList());
            appends.forEach(append -> append.isDurable = true);
        } catch (IOException exception) {
            appends.forEach(append -> append.failure = exception);
        }
    }

    private void writeSegments(List<SmallSegment> segments) throws IOException {
        if (activeFile != null && activeFile.getByteCount() >= FILE_BYTES) {
            retireActiveFile().sealFile(mappingPermits);
        }
        if (activeFile == null) {
            activeFile = LogFile.createFile(directory);
            files.add(activeFile);
        }
        LogFile file = activeFile;
        try {
            List<LogFormat.Header> headers = file.appendSegments(segments);
            for (int index = 0; index < headers.size(); index++) {
                addRecord(new Location(
                        file, headers.get(index), segments.get(index).bytes()));
            }
        } catch (IOException exception) {
            // After a failed sync, a later one would not report the loss of the same pages.
            retireActiveFile();
            throw exception;
        }
    }

    private LogFile retireActiveFile() {
        LogFile file = requireNonNull(activeFile);
        activeFile = null;
        changedFiles.add(file);
        for (LogFormat.Header header : file.listLiveRecords()) {
            requireNonNull(entries.get(header.id())).location = new Location(file, header, null);
        }
        return file;
    }

    private void addRecord(Location location) {
        location.file().addRecord(location.header());
        Entry entry = entries.putIfAbsent(location.header().id(), new Entry(location));
        if (entry != null) {
            removeRecord(entry.location);
            entry.location = location;
        }
    }

    private void removeRecord(Location location) {
        location.file().removeRecord(location.header());
        changedFiles.add(location.file());
    }
}
