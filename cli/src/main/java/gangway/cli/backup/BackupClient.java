package gangway.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.columnar.SqlState;
import gangway.control.catalog.FileId;
import gangway.coordinator.backup.BackupManifest;
import gangway.coordinator.backup.BackupRequest;
import gangway.coordinator.backup.BackupTable;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Calls a coordinator's backup functions. */
record BackupClient(Connection connection) {
    /** One worker may have to read this many footers from its disk for one request. */
    private static final int FINGERPRINT_BATCH_SIZE = 2000;

    static boolean hasState(SQLException exception, SqlState state) {
        return state.getCode().equals(exception.getSQLState());
    }

    void executeSql(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** As parameters, a manifest's password verifiers stay out of the statement text that sessions display. */
    @CanIgnoreReturnValue
    String callFunction(String call, Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement("SELECT " + call)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            try (ResultSet result = statement.executeQuery()) {
                result.next();
                return result.getString(1);
            }
        }
    }

    /** Has the workers read the fingerprints of all segments of {@code manifest}. */
    BackupRequest.Fingerprints fetchFingerprints(BackupManifest manifest) throws SQLException {
        Map<FileId, Long> groupIdsByFile = new HashMap<>();
        for (BackupTable table : manifest.tables()) {
            table.forEachSegment((file, _) ->
                    groupIdsByFile.put(file, requireNonNull(table.source()).groupId()));
        }
        BackupRequest.Fingerprints all = new BackupRequest.Fingerprints(new HashMap<>(), new HashMap<>());
        for (List<Map.Entry<FileId, Long>> batch :
                Iterables.partition(groupIdsByFile.entrySet(), FINGERPRINT_BATCH_SIZE)) {
            BackupRequest.Fingerprints some = (BackupRequest.Fingerprints)
                    sendRequest(new BackupRequest.FetchFingerprints(ImmutableMap.copyOf(batch)));
            all.fingerprintsByFile().putAll(some.fingerprintsByFile());
            all.errorsByFile().putAll(some.errorsByFile());
        }
        return all;
    }

    @CanIgnoreReturnValue
    BackupRequest.Reply sendRequest(BackupRequest request) throws SQLException {
        return BackupRequest.Reply.CODEC.decode(Base64.getDecoder()
                .decode(callFunction(
                        "gangway_run_backup_request(?)",
                        Base64.getEncoder().encodeToString(BackupRequest.CODEC.encode(request)))));
    }
}
