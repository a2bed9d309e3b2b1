package gangway.tests.faults.workload;

import static gangway.tests.faults.history.Event.POSTING_DELETE_INTERVAL;
import static gangway.tests.faults.history.Event.ROWS_PER_WRITE;
import static gangway.tests.faults.workload.SqlSession.executeUpdate;

import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event.PostingRead;
import gangway.tests.faults.history.Event.PostingRefresh;
import gangway.tests.faults.history.Event.PostingRows;
import gangway.tests.faults.history.Event.PostingSource;
import gangway.tests.faults.history.Event.PostingWrite;
import gangway.tests.faults.history.Event.Query;
import gangway.tests.faults.history.HistoryFile;
import gangway.tests.faults.workload.SqlSession.Reply;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One writer advances the table {@code postings} through numbered versions. Its readers use the paths that do not read the
 * current files: the result cache, time travel and a materialized view. Only the reads may have several calling threads.
 */
final class PostingClients {
    /** The writer and the readers are one user, so they share cached results. */
    static final String TEAM = "dashboard";

    private static final long UNCOMMITTED_VERSION = 1_000_000;
    private static final int MAX_PAST_AGE_MILLIS = 30_000;

    static final List<String> SCHEMA = List.of(
            "CREATE TABLE postings (version bigint, line int) WITH (shards = 6) DISTRIBUTED BY (line)",
            formatInsert(1),
            "GRANT HISTORY ON postings TO PUBLIC",
            "CREATE MATERIALIZED VIEW copied_postings WITH (history_retention = '0') AS TABLE postings");

    private final HistoryFile history;
    private long nextVersion = 2;
    private long firstPastMillis;

    PostingClients(HistoryFile history) {
        this.history = history;
    }

    /** Sends the next version, or repeats one that is not confirmed. Most versions only append, which the cache reads incrementally. */
    void writeVersion(SqlSession session) {
        long version = nextVersion;
        Call call = session.sendRequest(0L, connection -> {
                    executeUpdate(connection, "SET gangway.request_id = 'posting-%s'".formatted(version));
                    executeUpdate(connection, "BEGIN");
                    executeUpdate(connection, formatInsert(version));
                    if (version % POSTING_DELETE_INTERVAL == 0) {
                        executeUpdate(
                                connection,
                                "DELETE FROM postings WHERE version <= " + (version - POSTING_DELETE_INTERVAL));
                    }
                    return executeUpdate(connection, "COMMIT");
                })
                .call();
        history.appendEvent(new PostingWrite(call, version));
        session.close();
        if (call.hasSucceeded()) {
            nextVersion++;
            readOwnWrite(session);
        }
    }

    /** The readers' statement must not come from the cache here, and must not leave its result there. */
    private void readOwnWrite(SqlSession session) {
        Reply<Long> reply = session.sendRequest(0L, connection -> {
            executeUpdate(connection, "BEGIN");
            executeUpdate(connection, formatInsert(UNCOMMITTED_VERSION));
            long maxVersion = querySummary(connection, "postings").maxVersion();
            executeUpdate(connection, "ROLLBACK");
            return maxVersion;
        });
        history.appendEvent(Query.compareAnswers(reply.call(), "OWN_POSTING", UNCOMMITTED_VERSION, reply.value()));
    }

    void readCurrentVersion(SqlSession session) {
        readPostings(session, PostingSource.CURRENT, 0, "postings");
    }

    /** Reads the latest millisecond, which a commit in flight may still claim, and an older time. It has one calling thread. */
    void readPastVersions(SqlSession session) {
        long nowMillis = System.currentTimeMillis() - 1;
        firstPastMillis = firstPastMillis == 0 ? nowMillis : firstPastMillis;
        long olderMillis = Math.max(
                firstPastMillis, nowMillis - ThreadLocalRandom.current().nextInt(MAX_PAST_AGE_MILLIS));
        for (long pastMillis : List.of(nowMillis, olderMillis, nowMillis)) {
            readPostings(
                    session,
                    PostingSource.PAST,
                    pastMillis,
                    "postings FOR SYSTEM_TIME AS OF TIMESTAMPTZ '%s'".formatted(Instant.ofEpochMilli(pastMillis)));
            // The next read may have another coordinator.
            session.close();
        }
    }

    void refreshView(SqlSession session) {
        history.appendEvent(new PostingRefresh(
                AdministrationClients.sendStatement(session, "REFRESH MATERIALIZED VIEW copied_postings")));
    }

    void readView(SqlSession session) {
        readPostings(session, PostingSource.MATERIALIZED_VIEW, 0, "copied_postings");
    }

    private void readPostings(SqlSession session, PostingSource source, long pastMillis, String relation) {
        Reply<PostingRows> reply =
                session.sendRequest(new PostingRows(0, 0, 0, 0), connection -> querySummary(connection, relation));
        history.appendEvent(new PostingRead(reply.call(), source, pastMillis, reply.value()));
    }

    private static PostingRows querySummary(Connection connection, String relation) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery(
                        "SELECT min(version), max(version), count(*), sum(version * line) FROM " + relation)) {
            row.next();
            return new PostingRows(row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4));
        }
    }

    private static String formatInsert(long version) {
        return "INSERT INTO postings SELECT %s, n FROM generate_series(1, %s) n".formatted(version, ROWS_PER_WRITE);
    }
}
