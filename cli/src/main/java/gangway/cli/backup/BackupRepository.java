package gangway.cli.backup;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlException;
import gangway.control.catalog.FileId;
import gangway.coordinator.backup.BackupManifest;
import gangway.coordinator.backup.BackupTable;
import gangway.plan.external.ExternalUnit;
import gangway.plan.external.StoredObject;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a backup, and the segments that they share.
 *
 * <pre>
 * manifest                                              version 1
 * manifest.N                                            version N, which is written after its segments
 * segments/CLUSTER-RECOVERY/N/TABLE_SHARD_WRITE.segment   copied for version N
 * segments/TABLE_SHARD_WRITE.segment                    of a backup of 0.5.0 or earlier, which is version 1
 * </pre>
 *
 * <p>Concurrent commands need no lock. Version N uses only segments of version N - 1 and those under its own number, and exists only
 * if no other command has taken that number. Pruning keeps the latest version and everything under a higher number.
 */
record BackupRepository(BackupStore store) {
    private static final String MANIFEST_NAME = "manifest";
    private static final Pattern MANIFEST_KEY = Pattern.compile("manifest(?:\\.([1-9]\\d{0,8}))?");

    /** It also matches the temporary files of an interrupted copy. */
    private static final Pattern SEGMENT_KEY =
            Pattern.compile("segments/(?:(\\d+-\\d+)/(\\d{1,9})/)?(-?\\d+)_(\\d+)_(-?\\d+)\\.segment(.*\\.pending)?");

    private record SavedSegment(String generation, int version, FileId file, boolean isComplete, StoredObject object) {}

    /** Returns the manifest of each complete version. */
    NavigableMap<Integer, StoredObject> listVersions() throws IOException, SQLException {
        NavigableMap<Integer, StoredObject> versions = new TreeMap<>();
        for (StoredObject object : store.listObjects(MANIFEST_NAME)) {
            Matcher key = MANIFEST_KEY.matcher(object.key());
            if (key.matches()) {
                versions.put(key.group(1) == null ? 1 : Integer.parseInt(key.group(1)), object);
            }
        }
        return versions;
    }

    BackupManifest readManifest(StoredObject object) throws IOException, SQLException {
        return BackupManifest.fromBytes(store.readObject(object));
    }

    /** Makes {@code manifest} the latest version, and deletes what earlier runs have copied in vain for that number. */
    void commitVersion(int version, BackupManifest manifest) throws IOException, SQLException {
        String key = version == 1 ? MANIFEST_NAME : MANIFEST_NAME + "." + version;
        byte[] bytes = manifest.toBytes();
        store.createObject(key, bytes);
        NavigableMap<Integer, StoredObject> versions = listVersions();
        StoredObject object = versions.get(version);
        boolean isOwn = object != null && Arrays.equals(store.readObject(object), bytes);
        // A later version may have pruned another one of this number, with segments that this one needs.
        if (!isOwn || versions.lastKey() != version) {
            store.deleteObjects(isOwn ? List.of(key) : List.of());
            throw createOvertakenError();
        }
        deleteUnusedSegments(Map.of(getGeneration(manifest), listFiles(manifest)), version, version);
    }

    IOException createOvertakenError() {
        return new IOException(
                "another backup to %s has finished meanwhile, so this one was not saved".formatted(store));
    }

    static String formatSegmentKey(BackupManifest manifest, int version, FileId file) {
        return "segments/%s/%s/%s_%s_%s.segment"
                .formatted(getGeneration(manifest), version, file.tableId(), file.shard(), file.writeId());
    }

    /** Returns the segments that {@code manifest} may use without a copy if it becomes {@code version}. */
    Map<FileId, StoredObject> findReusableSegments(
            BackupManifest manifest, int version, @Nullable StoredObject previous) throws IOException, SQLException {
        Set<FileId> previousFiles = Set.of();
        try {
            BackupManifest base = previous == null ? null : readManifest(previous);
            if (base != null && getGeneration(base).equals(getGeneration(manifest))) {
                requireSameHistory(base, manifest);
                previousFiles = listFiles(base);
            } else if (base != null) {
                System.out.println(
                        "The previous version is of another cluster, release or forced recovery, so all segments are copied");
            }
        } catch (SqlException exception) {
            System.err.println(
                    "The previous version is unreadable, so all segments are copied: " + exception.getMessage());
        }
        Map<FileId, StoredObject> objects = new HashMap<>();
        for (SavedSegment segment : listCompleteSegments(manifest)) {
            if (segment.version() == version || previousFiles.contains(segment.file())) {
                objects.put(segment.file(), segment.object());
            }
        }
        return objects;
    }

    /** A cluster whose disks were all reverted or cloned keeps its generation, and gives the ids of later segments to other rows. */
    private void requireSameHistory(BackupManifest earlier, BackupManifest later) throws IOException {
        Map<FileId, Long> laterSizes = listFileSizes(later);
        if (requireNonNull(earlier.origin()).catalogVersion()
                        > requireNonNull(later.origin()).catalogVersion()
                || listFileSizes(earlier).entrySet().stream()
                        .anyMatch(file ->
                                !file.getValue().equals(laterSizes.getOrDefault(file.getKey(), file.getValue())))) {
            throw new IOException(
                    "the cluster has another history than the previous version in %s, as after its disks were reverted or cloned; back it up to a new destination"
                            .formatted(store));
        }
    }

    /** Returns the newest copy of each segment of the manifest's generation. A damaged segment is copied again by a later version. */
    Map<FileId, StoredObject> findSegments(BackupManifest manifest) throws IOException, SQLException {
        Map<FileId, StoredObject> objects = new HashMap<>();
        listCompleteSegments(manifest).forEach(segment -> objects.put(segment.file(), segment.object()));
        return objects;
    }

    /** Returns the shards that have segments, or null if the table cannot be restored. It then prints the reason. */
    @Nullable
    List<ExternalUnit.SavedShard> findIntactShards(BackupTable table, Map<FileId, StoredObject> objects) {
        List<ExternalUnit.SavedShard> shards = new ArrayList<>();
        for (int shard = 0; shard < table.shards().size(); shard++) {
            long[] writeIds = table.shards().get(shard).getWriteIds();
            List<StoredObject> shardObjects = new ArrayList<>();
            for (long writeId : writeIds) {
                StoredObject object = objects.get(new FileId(table.getStoredTableId(), shard, writeId));
                if (object == null) {
                    System.err.printf(
                            "Table %s is damaged: the backup lacks write %s of shard %s%n",
                            table.definition().name(), writeId, shard);
                    return null;
                }
                shardObjects.add(object);
            }
            if (writeIds.length > 0) {
                shards.add(new ExternalUnit.SavedShard(shard, writeIds, shardObjects));
            }
        }
        return store.verifyTable(table, shards) ? shards : null;
    }

    /** Deletes all but the latest {@code keptCount} versions, and the segments that only those need. Returns how many it deleted. */
    int pruneVersions(int keptCount) throws IOException, SQLException {
        NavigableMap<Integer, StoredObject> versions = listVersions();
        List<StoredObject> manifests = List.copyOf(versions.values());
        int prunedCount = Math.max(0, manifests.size() - keptCount);
        Map<String, Set<FileId>> usedFilesByGeneration = new HashMap<>();
        for (StoredObject object : manifests.subList(prunedCount, manifests.size())) {
            BackupManifest manifest = readManifest(object);
            usedFilesByGeneration
                    .computeIfAbsent(getGeneration(manifest), _ -> new HashSet<>())
                    .addAll(listFiles(manifest));
        }
        store.deleteObjects(manifests.subList(0, prunedCount).stream()
                .map(StoredObject::key)
                .toList());
        deleteUnusedSegments(usedFilesByGeneration, 1, versions.lastKey());
        return prunedCount;
    }

    private void deleteUnusedSegments(Map<String, Set<FileId>> usedFilesByGeneration, int minVersion, int maxVersion)
            throws IOException, SQLException {
        store.deleteObjects(listSegments("").stream()
                .filter(segment -> segment.version() >= minVersion && segment.version() <= maxVersion)
                .filter(segment -> !segment.isComplete()
                        || !usedFilesByGeneration
                                .getOrDefault(segment.generation(), Set.of())
                                .contains(segment.file()))
                .map(segment -> segment.object().key())
                .toList());
    }

    private List<SavedSegment> listCompleteSegments(BackupManifest manifest) throws IOException, SQLException {
        String generation = getGeneration(manifest);
        return listSegments(generation).stream()
                .filter(segment -> segment.isComplete() && segment.generation().equals(generation))
                .sorted(Comparator.comparingInt(SavedSegment::version))
                .toList();
    }

    private List<SavedSegment> listSegments(String generationPrefix) throws IOException, SQLException {
        List<SavedSegment> segments = new ArrayList<>();
        for (StoredObject object : store.listObjects("segments/" + generationPrefix)) {
            Matcher key = SEGMENT_KEY.matcher(object.key());
            if (key.matches()) {
                segments.add(new SavedSegment(
                        key.group(1) == null ? "" : key.group(1),
                        key.group(2) == null ? 1 : Integer.parseInt(key.group(2)),
                        new FileId(
                                Long.parseLong(key.group(3)),
                                Integer.parseInt(key.group(4)),
                                Long.parseLong(key.group(5))),
                        key.group(6) == null,
                        object));
            }
        }
        return segments;
    }

    private static String getGeneration(BackupManifest manifest) {
        return manifest.origin() == null ? "" : manifest.origin().formatGeneration();
    }

    private static Set<FileId> listFiles(BackupManifest manifest) {
        return listFileSizes(manifest).keySet();
    }

    private static Map<FileId, Long> listFileSizes(BackupManifest manifest) {
        Map<FileId, Long> sizes = new HashMap<>();
        manifest.tables().forEach(table -> table.forEachSegment(sizes::put));
        return sizes;
    }
}
