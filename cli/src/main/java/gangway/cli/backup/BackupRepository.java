package gangway.cli.backup;

import gangway.columnar.SqlException;
import gangway.control.catalog.FileId;
import gangway.coordinator.backup.BackupManifest;
import gangway.coordinator.backup.BackupTable;
import gangway.coordinator.backup.SavedContents;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.external.ExternalUnit;
import gangway.plan.external.StoredObject;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a backup, and the segments that they share.
 *
 * <pre>
 * manifest                                                            version 1
 * manifest.N                                                          version N, which is written after its segments
 * segments/CLUSTER-RECOVERY/N/TABLE_SHARD_WRITE_FINGERPRINT.segment   copied for version N
 * segments/TABLE_SHARD_WRITE.segment                                  of a backup of 0.5.0 or earlier, which is version 1
 * </pre>
 *
 * <p>Concurrent commands need no lock. Version N uses only segments of version N - 1 and those under its own number, and exists only
 * if no other command has taken that number. Pruning keeps the latest version and everything under a higher number.
 */
record BackupRepository(BackupStore store) {
    private static final int MAX_NAMED_TABLE_COUNT = 10;
    private static final String MANIFEST_NAME = "manifest";
    private static final Pattern MANIFEST_KEY = Pattern.compile("manifest(?:\\.([1-9]\\d{0,8}))?");

    /** It also matches the temporary files of an interrupted copy. */
    private static final Pattern SEGMENT_KEY = Pattern.compile(
            "segments/(?:(\\d+-\\d+)/(\\d{1,9})/)?(-?\\d+)_(\\d+)_(-?\\d+)(?:_(\\p{XDigit}{16}))?\\.segment(.*\\.pending)?");

    /** Objects with equal identities are copies of the same bytes. {@code fingerprint} is 0 in backups of 0.5.0 and earlier. */
    record SegmentIdentity(String generation, FileId file, long fingerprint) {}

    private record SavedSegment(SegmentIdentity identity, int version, boolean isComplete, StoredObject object) {}

    /** A stored version. It is complete if {@code damagedTables} is empty. */
    record Version(int number, BackupManifest manifest, List<QualifiedName> damagedTables) {
        boolean isComplete() {
            return damagedTables.isEmpty();
        }

        String describeDamagedTables() {
            return damagedTables.size() <= MAX_NAMED_TABLE_COUNT
                    ? "the tables " + damagedTables
                    : "%s tables, such as %s"
                            .formatted(damagedTables.size(), damagedTables.subList(0, MAX_NAMED_TABLE_COUNT));
        }
    }

    /** Returns the manifest of each version. */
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

    /** Returns the segments that exist, for {@link #readVersion}. */
    Set<SegmentIdentity> listSavedIdentities() throws IOException, SQLException {
        return findNewestCopies("", _ -> true).keySet();
    }

    /** A table counts as damaged if the backup found it so, or if {@code savedIdentities} lacks one of its segments. */
    Version readVersion(Map.Entry<Integer, StoredObject> version, Set<SegmentIdentity> savedIdentities)
            throws IOException, SQLException {
        BackupManifest manifest = readManifest(version.getValue());
        Set<QualifiedName> damagedTables = new LinkedHashSet<>();
        for (BackupTable table : manifest.tables()) {
            if (manifest.contents() != null
                    && manifest.contents().damagedTableIds().contains(table.getId())) {
                damagedTables.add(table.definition().name());
            }
            table.forEachSegment((file, _) -> {
                if (!savedIdentities.contains(findIdentity(manifest, file))) {
                    damagedTables.add(table.definition().name());
                }
            });
        }
        return new Version(version.getKey(), manifest, List.copyOf(damagedTables));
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
        deleteUnusedSegments(listIdentities(manifest), version, version);
    }

    IOException createOvertakenError() {
        return new IOException(
                "another backup to %s has finished meanwhile, so this one was not saved".formatted(store));
    }

    static String formatSegmentKey(BackupManifest manifest, int version, FileId file, long fingerprint) {
        return "segments/%s/%s/%s_%s_%s_%016x.segment"
                .formatted(getGeneration(manifest), version, file.tableId(), file.shard(), file.writeId(), fingerprint);
    }

    /** Returns the segments that {@code manifest} may use without a copy if it becomes {@code version}. */
    Map<FileId, StoredObject> findReusableSegments(
            BackupManifest manifest, int version, @Nullable StoredObject previous) throws IOException, SQLException {
        Set<SegmentIdentity> previousIdentities = new HashSet<>();
        try {
            BackupManifest base = previous == null ? null : readManifest(previous);
            if (base != null && getGeneration(base).equals(getGeneration(manifest))) {
                previousIdentities.addAll(listIdentities(base));
            } else if (base != null) {
                System.out.println(
                        "The previous version is of another cluster, release or forced recovery, so all segments are copied");
            }
        } catch (SqlException exception) {
            System.err.println(
                    "The previous version is unreadable, so all segments are copied: " + exception.getMessage());
        }
        return findSegments(
                manifest, segment -> segment.version() == version || previousIdentities.contains(segment.identity()));
    }

    /** Returns the newest copy of each segment of the manifest. A damaged segment is copied again by a later version. */
    Map<FileId, StoredObject> findSegments(BackupManifest manifest) throws IOException, SQLException {
        return findSegments(manifest, _ -> true);
    }

    private Map<FileId, StoredObject> findSegments(BackupManifest manifest, Predicate<SavedSegment> isEligible)
            throws IOException, SQLException {
        Map<SegmentIdentity, StoredObject> copies = findNewestCopies(getGeneration(manifest), isEligible);
        Map<FileId, StoredObject> objects = new HashMap<>();
        for (SegmentIdentity identity : listIdentities(manifest)) {
            objects.compute(identity.file(), (_, _) -> copies.get(identity));
        }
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

    /**
     * Deletes the versions before the latest {@code keptCount} complete ones, and the segments that only those need. Returns how many
     * it deleted.
     */
    int pruneVersions(int keptCount) throws IOException, SQLException {
        NavigableMap<Integer, StoredObject> versions = listVersions();
        int latestNumber = versions.lastKey();
        Set<SegmentIdentity> savedIdentities = listSavedIdentities();
        Set<SegmentIdentity> usedIdentities = new HashSet<>();
        for (int completeCount = 0; completeCount < keptCount && !versions.isEmpty(); ) {
            Map.Entry<Integer, StoredObject> version = versions.pollLastEntry();
            Version kept;
            try {
                kept = readVersion(version, savedIdentities);
            } catch (SqlException exception) {
                throw new IOException(
                        "no version was deleted, because the segments that version %s needs are unknown: %s; delete its object \"%s\" to give it up"
                                .formatted(
                                        version.getKey(),
                                        exception.getMessage(),
                                        version.getValue().key()),
                        exception);
            }
            usedIdentities.addAll(listIdentities(kept.manifest()));
            completeCount += kept.isComplete() ? 1 : 0;
        }
        store.deleteObjects(versions.values().stream().map(StoredObject::key).toList());
        deleteUnusedSegments(usedIdentities, 1, latestNumber);
        return versions.size();
    }

    private void deleteUnusedSegments(Set<SegmentIdentity> usedIdentities, int minVersion, int maxVersion)
            throws IOException, SQLException {
        store.deleteObjects(listSegments("").stream()
                .filter(segment -> segment.version() >= minVersion && segment.version() <= maxVersion)
                .filter(segment -> !segment.isComplete() || !usedIdentities.contains(segment.identity()))
                .map(segment -> segment.object().key())
                .toList());
    }

    private Map<SegmentIdentity, StoredObject> findNewestCopies(
            String generationPrefix, Predicate<SavedSegment> isEligible) throws IOException, SQLException {
        Map<SegmentIdentity, StoredObject> copies = new HashMap<>();
        listSegments(generationPrefix).stream()
                .filter(isEligible.and(SavedSegment::isComplete))
                .sorted(Comparator.comparingInt(SavedSegment::version))
                .forEachOrdered(segment -> copies.put(segment.identity(), segment.object()));
        return copies;
    }

    private List<SavedSegment> listSegments(String generationPrefix) throws IOException, SQLException {
        List<SavedSegment> segments = new ArrayList<>();
        for (StoredObject object : store.listObjects("segments/" + generationPrefix)) {
            Matcher key = SEGMENT_KEY.matcher(object.key());
            if (key.matches()) {
                FileId file = new FileId(
                        Long.parseLong(key.group(3)), Integer.parseInt(key.group(4)), Long.parseLong(key.group(5)));
                segments.add(new SavedSegment(
                        new SegmentIdentity(
                                key.group(1) == null ? "" : key.group(1),
                                file,
                                key.group(6) == null ? 0 : Long.parseUnsignedLong(key.group(6), 16)),
                        key.group(2) == null ? 1 : Integer.parseInt(key.group(2)),
                        key.group(7) == null,
                        object));
            }
        }
        return segments;
    }

    private static String getGeneration(BackupManifest manifest) {
        return manifest.origin() == null ? "" : manifest.origin().formatGeneration();
    }

    /** Returns null if the backup could not save {@code file}. */
    private static @Nullable SegmentIdentity findIdentity(BackupManifest manifest, FileId file) {
        SavedContents contents = manifest.contents();
        Long fingerprint = contents == null
                ? Long.valueOf(0)
                : contents.fingerprintsByFile().get(file);
        return fingerprint == null ? null : new SegmentIdentity(getGeneration(manifest), file, fingerprint);
    }

    private static Set<SegmentIdentity> listIdentities(BackupManifest manifest) {
        Set<SegmentIdentity> identities = new HashSet<>();
        for (BackupTable table : manifest.tables()) {
            table.forEachSegment((file, _) ->
                    Optional.ofNullable(findIdentity(manifest, file)).ifPresent(identities::add));
        }
        return identities;
    }
}
