package gangway.cli.backup;

import static java.util.Objects.requireNonNull;

import gangway.cli.client.ConnectionOptions;
import gangway.columnar.SqlState;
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
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * A {@code REPEATABLE READ} transaction pins the version that is being copied. If the pin is lost or a segment is unreadable,
 * the command moves on to the latest version, and copies only the segments that it does not have yet.
 */
@Command(name = "backup", description = "Saves one consistent version of all tables, views, teams and users.")
public final class BackupCommand implements Callable<Integer> {
    private static final int MAX_VERSION_COUNT = 10;

    @Mixin
    ConnectionOptions server = new ConnectionOptions();

    @Mixin
    BackupDirectory directory = new BackupDirectory();

    @Override
    public Integer call() throws IOException {
        server.runConnected(this::saveBackup);
        return 0;
    }

    void saveBackup(Connection connection) throws IOException, SQLException {
        executeSql(connection, "SET idle_in_transaction_session_timeout = 0");
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        connection.setAutoCommit(false);
        BackupManifest manifest = fetchManifest(connection);
        directory.createEmpty();
        try (SegmentStore store = directory.openSegments()) {
            manifest = copyVersions(connection, manifest, store);
            manifest = manifest.withTables(manifest.tables().stream()
                    .map(table -> removeUnusedMissingValues(table, store))
                    .toList());
        }
        directory.writeManifest(manifest.toBytes());
        try (SegmentStore store = directory.openSegments()) {
            long damagedCount = manifest.tables().parallelStream()
                    .filter(table -> !new SavedTable(table, store).verifyRows())
                    .count();
            if (damagedCount > 0) {
                throw new IOException(
                        "%s of %s tables are damaged or unreadable, and only the others can be restored from this backup"
                                .formatted(damagedCount, manifest.tables().size()));
            }
        }
        System.out.println("Saved " + describeContents(manifest));
    }

    /** The catalog keeps the value of {@code ADD COLUMN ... DEFAULT} even after it has been erased from every row. */
    private static BackupTable removeUnusedMissingValues(BackupTable table, SegmentStore store) {
        try {
            return table.retainMissingValues(
                    columnId -> listSegments(table).stream().anyMatch(id -> store.lacksColumn(id, columnId)));
        } catch (UnreadableSegmentException _) {
            // SavedTable.verifyRows reports the damage.
            return table;
        }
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

    /** Returns the version that {@code store} now holds, except for tables with a segment that has failed twice. */
    private static BackupManifest copyVersions(Connection connection, BackupManifest firstVersion, SegmentStore store)
            throws IOException, SQLException {
        Set<SegmentId> failedIds = new HashSet<>();
        BackupManifest manifest = firstVersion;
        for (int versionCount = 1; ; versionCount++) {
            boolean isLastVersion = versionCount == MAX_VERSION_COUNT;
            try {
                if (versionCount > 1) {
                    manifest = fetchManifest(connection);
                }
                boolean hasNewFailure = failedIds.addAll(copyVersion(connection, manifest, store));
                connection.rollback();
                if (!hasNewFailure || isLastVersion) {
                    return manifest;
                }
            } catch (SQLException exception) {
                if (isLastVersion || !hasState(exception, SqlState.SERIALIZATION_FAILURE)) {
                    throw exception;
                }
                connection.rollback();
            }
        }
    }

    private static BackupManifest fetchManifest(Connection connection) throws SQLException {
        List<BackupManifest> parts = new ArrayList<>();
        int objectCount = 0;
        do {
            parts.add(BackupManifest.fromBytes(
                    requireNonNull(callFunction(connection, "gangway_export_manifest(%s)".formatted(objectCount)))));
            objectCount += parts.getLast().countObjects();
        } while (parts.getLast().countObjects() > 0);
        return BackupManifest.mergeParts(parts);
    }

    /** Returns the first segment of each table that no replica could deliver. The table's later segments are skipped. */
    private static Set<SegmentId> copyVersion(Connection connection, BackupManifest manifest, SegmentStore store)
            throws IOException, SQLException {
        Set<SegmentId> obsoleteIds = new HashSet<>(store.listSegments());
        if (!obsoleteIds.isEmpty()) {
            manifest.tables().forEach(table -> listSegments(table).forEach(obsoleteIds::remove));
        }
        for (SegmentId id : obsoleteIds) {
            store.deleteSegment(id);
        }
        executeSql(connection, "SAVEPOINT copy");
        Set<SegmentId> failedIds = new HashSet<>();
        for (BackupTable table : manifest.tables()) {
            for (SegmentId id : listSegments(table)) {
                if (!store.hasSegment(id) && !copyFromAnyReplica(connection, table, id, store)) {
                    failedIds.add(id);
                    break;
                }
            }
        }
        return failedIds;
    }

    /** Returns whether the segment was copied, and prints the reason if not. */
    private static boolean copyFromAnyReplica(
            Connection connection, BackupTable table, SegmentId id, SegmentStore store)
            throws IOException, SQLException {
        String reason = "no replica is available";
        for (int replicaIndex = 0; ; replicaIndex++) {
            try {
                if (copySegment(connection, id, replicaIndex, store)) {
                    return true;
                }
                System.err.printf(
                        "Cannot copy shard %s of table %s: %s%n",
                        id.shard(), table.definition().name(), reason);
                return false;
            } catch (UnreadableSegmentException exception) {
                reason = String.valueOf(exception.getMessage());
            } catch (SQLException exception) {
                if (!hasState(exception, SqlState.IO_ERROR)) {
                    throw exception;
                }
                reason = String.valueOf(exception.getMessage());
                executeSql(connection, "ROLLBACK TO SAVEPOINT copy");
            }
        }
    }

    /** Returns false if {@code replicaIndex} is beyond the last replica. */
    private static boolean copySegment(Connection connection, SegmentId id, int replicaIndex, SegmentStore store)
            throws IOException, SQLException {
        try (PendingSegment segment = store.createSegment(id)) {
            long offset = 0;
            byte[] chunk;
            do {
                chunk = callFunction(
                        connection,
                        "gangway_read_segment(%s, %s, %s, %s, %s)"
                                .formatted(id.tableId(), id.shard(), id.writeId(), offset, replicaIndex));
                if (chunk == null) {
                    return false;
                }
                segment.appendBytes(chunk);
                offset += chunk.length;
            } while (chunk.length > 0);
            segment.commit();
            return true;
        }
    }

    private static List<SegmentId> listSegments(BackupTable table) {
        List<SegmentId> segments = new ArrayList<>();
        for (int shard = 0; shard < table.shards().size(); shard++) {
            for (long writeId : table.shards().get(shard).getWriteIds()) {
                segments.add(new SegmentId(table.getId(), shard, writeId));
            }
        }
        return segments;
    }

    private static boolean hasState(SQLException exception, SqlState state) {
        return state.getCode().equals(exception.getSQLState());
    }

    private static void executeSql(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static byte @Nullable [] callFunction(Connection connection, String call) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT " + call)) {
            result.next();
            String value = result.getString(1);
            return value == null ? null : Base64.getDecoder().decode(value);
        }
    }
}
