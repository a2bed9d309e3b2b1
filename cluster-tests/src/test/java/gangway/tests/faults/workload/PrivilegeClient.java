package gangway.tests.faults.workload;

import static gangway.tests.faults.workload.SqlSession.executeUpdate;

import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event.Query;
import gangway.tests.faults.history.HistoryFile;
import gangway.tests.faults.workload.SqlSession.Reply;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/**
 * Grants and revokes a team's only access to a table in turn, and reads it after each change. The reader keeps its connection,
 * so its plan and its result are cached when the privilege goes. It has one calling thread.
 */
final class PrivilegeClient {
    static final String TEAM = "payroll_reader";

    /** The workload grants every team all tables of the schema {@code public}. */
    static final List<String> SCHEMA = List.of(
            "CREATE SCHEMA payroll",
            "GRANT USAGE ON SCHEMA payroll TO PUBLIC",
            "CREATE TABLE payroll.salaries AS SELECT n AS amount FROM generate_series(1, 100) n");

    private static final String DENIED = "42501";

    private final ClusterEndpoints endpoints;
    private final HistoryFile history;
    private int changeCount;

    PrivilegeClient(ClusterEndpoints endpoints, HistoryFile history) {
        this.endpoints = endpoints;
        this.history = history;
    }

    void runStep(SqlSession reader) {
        boolean isGrant = changeCount % 2 == 0;
        if (changePrivilege(
                isGrant ? "GRANT SELECT ON payroll.salaries TO " : "REVOKE SELECT ON payroll.salaries FROM ")) {
            changeCount++;
            for (int readCount = 0; readCount < 2; readCount++) {
                Reply<String> reply = querySalaries(reader);
                history.appendEvent(Query.compareAnswers(
                        reply.call(),
                        isGrant ? "GRANTED_READ" : "REVOKED_READ",
                        isGrant ? "5050" : DENIED,
                        reply.value()));
            }
        }
    }

    /** The request id keeps a change of unknown outcome from committing after the next one. */
    private boolean changePrivilege(String sqlPrefix) {
        try (SqlSession administrator = new SqlSession(endpoints, "admin", endpoints::drawCoordinatorIndex)) {
            Call call = administrator
                    .sendRequest(0L, connection -> {
                        executeUpdate(connection, "SET gangway.request_id = 'privilege-%s'".formatted(changeCount));
                        return executeUpdate(connection, sqlPrefix + TEAM);
                    })
                    .call();
            history.appendEvent(new Query(call, "PRIVILEGE_CHANGE", ""));
            return call.hasSucceeded();
        }
    }

    private static Reply<String> querySalaries(SqlSession reader) {
        return reader.sendRequest("", connection -> {
            try (Statement statement = connection.createStatement();
                    ResultSet row = statement.executeQuery("SELECT sum(amount) FROM payroll.salaries")) {
                row.next();
                return row.getString(1);
            } catch (SQLException exception) {
                if (DENIED.equals(exception.getSQLState())) {
                    return DENIED;
                }
                throw exception;
            }
        });
    }
}
