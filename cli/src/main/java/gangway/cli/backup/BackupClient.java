package gangway.cli.backup;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.columnar.SqlState;
import gangway.coordinator.backup.BackupRequest;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;

/** Calls a coordinator's backup functions. */
record BackupClient(Connection connection) {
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

    @CanIgnoreReturnValue
    BackupRequest.Reply sendRequest(BackupRequest request) throws SQLException {
        return BackupRequest.Reply.CODEC.decode(Base64.getDecoder()
                .decode(callFunction(
                        "gangway_run_backup_request(?)",
                        Base64.getEncoder().encodeToString(BackupRequest.CODEC.encode(request)))));
    }
}
