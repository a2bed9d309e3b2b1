package gangway.cli.backup;

import com.google.common.collect.Sets;
import gangway.cli.client.ConnectionOptions;
import gangway.coordinator.backup.BackupManifest;
import gangway.coordinator.backup.BackupTable;
import gangway.storage.PendingSegment;
import gangway.storage.SegmentId;
import gangway.storage.SegmentStore;
import gangway.storage.UnreadableSegmentException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * Nothing pins the version that is being copied, so a compaction or {@code DROP} may delete one of its segments. The
 * command then moves on to the latest version, and copies only the segments that it does not have yet.
 */
@Command(name = "backup", description = "Saves one consistent version of all tables, views, teams and users.")
public final class BackupCommand implements Callable<Integer> {
    /** One attempt for each replica. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    @Mixin
    ConnectionOptions server = new ConnectionOptions();

    @Mixin
    BackupDirectory directory = new BackupDirectory();

    @Override
    public Integer call() throws IOException {
        server.runConnected(this::saveBackup);
        return 0;
    }

    private void saveBackup(Connection connection) throws IOException, SQLException {
        byte[] manifestBytes = callFunction(connection, "gangway_export_manifest()");
        directory.createEmpty();
        try (SegmentStore store = directory.openSegments()) {
            Map<SegmentId, Exception> failures = new HashMap<>();
            while (!copyVersion(connection, listSegments(BackupManifest.fromBytes(manifestBytes)), store, failures)) {
                manifestBytes = callFunction(connection, "gangway_export_manifest()");
            }
        }
        directory.writeManifest(manifestBytes);
        BackupManifest manifest = BackupManifest.fromBytes(manifestBytes);
        try (SegmentStore store = directory.openSegments()) {
            long damagedCount = manifest.tables().parallelStream()
                    .filter(table -> !new SavedTable(table, store).verifyRows())
                    .count();
            if (damagedCount > 0) {
                throw new IOException(
                        "%s of %s tables are damaged in the cluster, and only the others can be restored from this backup"
                                .formatted(damagedCount, manifest.tables().size()));
            }
        }
        System.out.println("Saved " + describeContents(manifest));
    }

    static String describeContents(BackupManifest manifest) {
        return "%,d rows in %s tables, %s views, %s teams and %s users"
                .formatted(
                        manifest.tables().stream()
                                .mapToLong(BackupTable::rowCount)
                                .sum(),
                        manifest.tables().size(),
                        manifest.views().size(),
                        manifest.teams().size(),
                        manifest.users().size());
    }

    /** Returns whether {@code store} now holds exactly {@code segments}. A segment may fail in only one version. */
    private static boolean copyVersion(
            Connection connection, Set<SegmentId> segments, SegmentStore store, Map<SegmentId, Exception> failures)
            throws IOException {
        for (SegmentId obsolete : Sets.difference(store.listSegments(), segments)) {
            store.deleteSegment(obsolete);
        }
        for (SegmentId id : Sets.difference(segments, store.listSegments())) {
            Exception failure = failures.get(id);
            if (failure != null) {
                throw new IOException(
                        "cannot copy %s from any replica: %s".formatted(id, failure.getMessage()), failure);
            }
            for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !store.hasSegment(id); attempt++) {
                try {
                    copySegment(connection, id, attempt, store);
                } catch (SQLException | UnreadableSegmentException exception) {
                    failures.put(id, exception);
                }
            }
        }
        return store.listSegments().equals(segments);
    }

    private static void copySegment(Connection connection, SegmentId id, int attempt, SegmentStore store)
            throws IOException, SQLException {
        try (PendingSegment segment = store.createSegment(id)) {
            long offset = 0;
            byte[] chunk;
            do {
                chunk = callFunction(
                        connection,
                        "gangway_read_segment(%s, %s, %s, %s, %s)"
                                .formatted(id.tableId(), id.shard(), id.writeId(), offset, attempt));
                segment.appendBytes(chunk);
                offset += chunk.length;
            } while (chunk.length > 0);
            segment.commit();
        }
    }

    private static Set<SegmentId> listSegments(BackupManifest manifest) {
        Set<SegmentId> segments = new LinkedHashSet<>();
        for (BackupTable table : manifest.tables()) {
            for (int shard = 0; shard < table.shards().size(); shard++) {
                for (long writeId : table.shards().get(shard).getWriteIds()) {
                    segments.add(new SegmentId(table.getId(), shard, writeId));
                }
            }
        }
        return segments;
    }

    private static byte[] callFunction(Connection connection, String call) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT " + call)) {
            result.next();
            return Base64.getDecoder().decode(result.getString(1));
        }
    }
}
