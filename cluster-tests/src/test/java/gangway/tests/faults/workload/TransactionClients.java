package gangway.tests.faults.workload;

import static gangway.tests.faults.workload.SqlSession.executeUpdate;

import com.google.common.base.Splitter;
import gangway.tests.faults.history.Event.Query;
import gangway.tests.faults.history.HistoryFile;
import gangway.tests.faults.workload.SqlSession.Reply;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** Transactions that empty or replace a table, and reports of several statements. Each method has one calling thread. */
final class TransactionClients {
    /** None changes the union of {@code entries} and {@code inbox}, which is what the reads of batches show. */
    private static final List<String> ROTATIONS = List.of(
            "INSERT INTO entries TABLE inbox; TRUNCATE inbox",
            "ALTER TABLE inbox RENAME TO old_inbox; CREATE TABLE inbox AS TABLE old_inbox; DROP TABLE old_inbox",
            "CREATE TABLE new_inbox (LIKE inbox); INSERT INTO entries TABLE inbox; DROP TABLE inbox; ALTER TABLE new_inbox RENAME TO inbox");

    /** Its tables are written, compacted, truncated, replaced and altered by other clients. */
    private static final String REPORT_SQL = """
            SELECT concat_ws(' ', (SELECT sum(batch_id * version) FROM entries), (SELECT sum(batch_id) FROM inbox),
                (SELECT sum(total) FROM counters), (SELECT row_to_json(r) FROM numbers r WHERE n = 1))""";

    private final HistoryFile history;
    private int rotationCount;

    TransactionClients(HistoryFile history) {
        this.history = history;
    }

    /** Sends the next rotation on two connections, with one request id. */
    void rotateInbox(SqlSession session) {
        String script = "SET gangway.request_id = 'rotation-%s'; BEGIN; %s; GRANT ALL ON inbox TO PUBLIC; COMMIT"
                .formatted(rotationCount, ROTATIONS.get(rotationCount++ % ROTATIONS.size()));
        for (int sendCount = 0; sendCount < 2; sendCount++) {
            Reply<Long> reply = session.sendRequest(0L, connection -> {
                for (String sql : Splitter.on(';').split(script)) {
                    executeUpdate(connection, sql);
                }
                return 0L;
            });
            history.appendEvent(new Query(reply.call(), "ROTATION", ""));
            session.close();
        }
    }

    /** Runs one report twice in a {@code REPEATABLE READ} transaction, some seconds apart. */
    void compareReports(SqlSession session) {
        Reply<List<String>> reply = session.sendRequest(List.of(""), connection -> {
            executeUpdate(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            String firstReport = queryValue(connection, REPORT_SQL);
            queryValue(connection, "SELECT pg_sleep(3)");
            String secondReport = queryValue(connection, REPORT_SQL);
            executeUpdate(connection, "COMMIT");
            return List.of(firstReport, secondReport);
        });
        history.appendEvent(Query.compareAnswers(
                reply.call(),
                "SNAPSHOT",
                reply.value().getFirst(),
                reply.value().getLast()));
    }

    private static String queryValue(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            rows.next();
            return rows.getString(1);
        }
    }
}
