package gangway.control.worker;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import gangway.control.catalog.FileId;
import gangway.control.protocol.LostWrites;
import gangway.control.protocol.StorageManifest;
import gangway.control.protocol.StorageManifest.CopyTask;
import gangway.control.protocol.StorageManifest.FilePins;
import gangway.control.protocol.StorageManifest.MissingFile;
import gangway.control.protocol.StorageManifest.ShardFiles;
import gangway.control.protocol.StorageManifest.TableFiles;
import gangway.control.protocol.StorageManifest.TableRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Deletes the files that nothing can read any more.
 *
 * <p>A write id is the index of the write's grant. A file can therefore be part only of the states between its write id
 * and the first manifest without it, and only a reader of its table at one of those indexes pins it. A retained
 * file counts as absent from the manifest, so that later readers do not pin it, but it stays until the catalog has released it.
 *
 * <p>A file from before a forced recovery may be needed wherever it lies, so it also waits for the leader's release.
 */
final class FileCollector {
    private final FileStore store;
    private final GrantReads grantReads;
    private final Random random = new Random(0);
    /** For each unreferenced file of each table, the index of the first manifest that did not list it. */
    private final NavigableMap<Long, Map<FileId, Long>> unreferencedFilesByTable = new TreeMap<>();

    /** For each file of an aborted write, the index of the manifest that reported the abort. */
    private final Map<FileId, Long> abortedFiles = new LinkedHashMap<>();

    FileCollector(FileStore store, GrantReads grantReads) {
        this.store = store;
        this.grantReads = grantReads;
    }

    boolean hasUnreferencedFiles() {
        return !unreferencedFilesByTable.isEmpty() || !abortedFiles.isEmpty();
    }

    /**
     * Returns the tables that the next manifest must list. A file is deleted only by a manifest that has both its table and
     * the pins, because forced recovery can make it referenced again.
     */
    Set<Long> collectFiles(StorageManifest manifest) {
        deleteAbortedFiles(manifest);
        unmarkCopiedFiles(manifest.copies());
        Set<Long> listedTableIds = findUnreferencedFiles(manifest);
        FilePins pins = manifest.pins();
        if (pins == null) {
            return listedTableIds;
        }
        Set<FileId> releasedFiles = Set.copyOf(manifest.releasedFiles());
        Set<FileId> retainedFiles = listFiles(manifest, ShardFiles::retainedWriteIds);
        Set<Long> collectableTableIds = new TreeSet<>();
        unreferencedFilesByTable.forEach((tableId, sinceIndexes) -> {
            for (FileId file : findUnpinnedFiles(tableId, sinceIndexes, pins)) {
                if (retainedFiles.contains(file)
                        || (precedesRecovery(file, manifest) && !releasedFiles.contains(file))) {
                    continue;
                }
                if (listedTableIds.contains(tableId)) {
                    removeFile(file, manifest.writes().lostWrites());
                    sinceIndexes.remove(file);
                } else {
                    collectableTableIds.add(tableId);
                }
            }
        });
        unreferencedFilesByTable.values().removeIf(Map::isEmpty);
        return collectableTableIds;
    }

    /** Returns files that await their release. The selection varies, so that needed files do not keep the others waiting. */
    List<FileId> selectStrayFiles(StorageManifest manifest) {
        List<FileId> files = new ArrayList<>();
        unreferencedFilesByTable
                .values()
                .forEach(sinceIndexes ->
                        files.addAll(Sets.filter(sinceIndexes.keySet(), file -> precedesRecovery(file, manifest))));
        Collections.shuffle(files, random);
        return List.copyOf(files.subList(0, Math.min(files.size(), StorageManifest.MAX_REPORTED_FILE_COUNT)));
    }

    private static boolean precedesRecovery(FileId file, StorageManifest manifest) {
        return file.writeId() <= LostWrites.getRecoveryIndex(manifest.writes().lostWrites());
    }

    /** No reader pins these files, but a log that lacks the abort may end with the commit, which forced recovery applies. */
    private void deleteAbortedFiles(StorageManifest manifest) {
        Set<Long> abortedWriteIds = Set.copyOf(manifest.writes().abortedWriteIds());
        if (!abortedWriteIds.isEmpty()) {
            store.listFiles(TableRange.ALL).stream()
                    .filter(file -> abortedWriteIds.contains(file.writeId()))
                    .forEach(file -> abortedFiles.putIfAbsent(file, manifest.stateIndex()));
        }
        abortedFiles.keySet().removeIf(file -> precedesRecovery(file, manifest));
        FilePins pins = manifest.pins();
        if (pins != null) {
            Set<FileId> files = Maps.filterEntries(
                            abortedFiles,
                            entry -> !pins.recovery().isPinned(entry.getKey().writeId(), entry.getValue()))
                    .keySet();
            files.forEach(store::deleteFile);
            files.clear();
        }
    }

    /** A shard that returns to this worker gets new readers of its old files, possibly before a manifest lists their table. */
    private void unmarkCopiedFiles(List<CopyTask> copies) {
        for (CopyTask task : copies) {
            for (MissingFile missing : task.files()) {
                unreferencedFilesByTable.computeIfPresent(missing.file().tableId(), (_, sinceIndexes) -> {
                    sinceIndexes.remove(missing.file());
                    return sinceIndexes.isEmpty() ? null : sinceIndexes;
                });
            }
        }
    }

    /** Recomputes the unreferenced files of the tables that {@code manifest} covers, and returns those that have any. */
    private Set<Long> findUnreferencedFiles(StorageManifest manifest) {
        List<TableRange> ranges = new ArrayList<>();
        TableRange comparedRange = manifest.comparedRange();
        if (comparedRange != null) {
            ranges.add(comparedRange);
        }

        for (TableFiles table : manifest.tables()) {
            if (comparedRange == null || !comparedRange.containsTable(table.tableId())) {
                ranges.add(new TableRange(table.tableId() - 1, table.tableId()));
            }
        }
        Set<FileId> referencedFiles =
                listFiles(manifest, shard -> Longs.concat(shard.storedWriteIds(), shard.missingWriteIds()));
        referencedFiles.removeAll(listFiles(manifest, ShardFiles::retainedWriteIds));
        Set<Long> openWriteIds = new HashSet<>(manifest.writes().openWriteIds());
        Map<Long, Map<FileId, Long>> found = new TreeMap<>();
        for (TableRange range : ranges) {
            for (FileId file : store.listFiles(range)) {
                boolean mayCommit = file.writeId() > manifest.stateIndex() || openWriteIds.contains(file.writeId());
                if (!mayCommit && !referencedFiles.contains(file)) {
                    long sinceIndex = unreferencedFilesByTable
                            .getOrDefault(file.tableId(), Map.of())
                            .getOrDefault(file, manifest.stateIndex());
                    found.computeIfAbsent(file.tableId(), _ -> new LinkedHashMap<>())
                            .put(file, sinceIndex);
                }
            }
            unreferencedFilesByTable
                    .subMap(range.afterTableId(), false, range.throughTableId(), true)
                    .clear();
        }
        unreferencedFilesByTable.putAll(found);
        return found.keySet();
    }

    private static Set<FileId> listFiles(StorageManifest manifest, Function<ShardFiles, long[]> getWriteIds) {
        Set<FileId> files = new HashSet<>();
        for (TableFiles table : manifest.tables()) {
            for (ShardFiles shard : table.shards()) {
                for (long writeId : getWriteIds.apply(shard)) {
                    files.add(new FileId(table.tableId(), shard.shard(), writeId));
                }
            }
        }
        return files;
    }

    private List<FileId> findUnpinnedFiles(long tableId, Map<FileId, Long> sinceIndexes, FilePins pins) {
        long maxSinceIndex = Collections.max(sinceIndexes.values());
        NavigableSet<Long> pinnedIndexes = new TreeSet<>(pins.snapshotIndexes());
        for (long grantIndex : pins.liveGrants().grantIndexes()) {
            if (grantIndex <= maxSinceIndex && grantReads.mayReadTable(grantIndex, tableId)) {
                pinnedIndexes.add(grantIndex);
            }
        }
        List<FileId> files = new ArrayList<>();
        sinceIndexes.forEach((file, sinceIndex) -> {
            Long nextPinnedIndex = pinnedIndexes.higher(file.writeId());
            boolean isPinned = nextPinnedIndex != null && nextPinnedIndex <= sinceIndex;
            if (!isPinned && !pins.recovery().isPinned(file.writeId(), sinceIndex)) {
                files.add(file);
            }
        });
        return files;
    }

    private void removeFile(FileId file, List<LostWrites> lostWrites) {
        if (lostWrites.stream().anyMatch(lost -> lost.containsWrite(file.writeId()))) {
            store.quarantineFile(file);
        } else {
            store.deleteFile(file);
        }
    }
}
