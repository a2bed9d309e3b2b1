package gangway.tests.faults.workload;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event.Query;
import gangway.tests.faults.history.HistoryFile;
import gangway.tests.faults.workload.SqlSession.Reply;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Changes the spread column's values and the layout of a table with a hot key, and checks that every row is in the shard
 * that the layout gives. Confined to one thread.
 */
final class HotKeyClient {
    private static final long ROW_COUNT = 200_000;

    static final String CREATE_SQL = """
            CREATE TABLE IF NOT EXISTS visits WITH (shards = 6) DISTRIBUTED BY (site) AS
            SELECT CASE WHEN n %% 10 < 8 THEN 0 ELSE n END AS site, n AS page, n AS slot FROM generate_series(1, %s) n
            """.formatted(ROW_COUNT);

    /** One side of each join stays in place and the other is routed by the map, so a misplaced row loses its match. */
    private static final String MATCH_SQL = """
            SELECT (SELECT count(*) FROM visits a JOIN visits b ON a.site = b.site AND a.page = b.slot)
                 + (SELECT count(*) FROM visits a JOIN visits b ON a.site = b.site AND a.page = -b.slot)
            """;

    /** Another shard count removes the map, so that an automatic change follows. */
    private static final List<String> OPTIONS = List.of(
            "spread_by = 'slot'",
            "spread_by = 'page'",
            "shards = 5",
            "spread_by = 'slot'",
            "spread_by = 'page'",
            "shards = 6");

    private static final Set<String> SPREAD_COLUMNS = Set.of("page", "slot");

    private final HistoryFile history;
    private final AdministrationClients administration;
    private final PeekingIterator<String> changes =
            Iterators.peekingIterator(Iterators.cycle(Lists.transform(OPTIONS, "visits SET (%s)"::formatted)));
    private final Set<String> joinedSpreadColumns = new HashSet<>();
    private boolean hasTable;
    private int stepCount;

    HotKeyClient(HistoryFile history, AdministrationClients administration) {
        this.history = history;
        this.administration = administration;
    }

    void runStep(SqlSession session) {
        if (!hasTable) {
            hasTable = runWrite(session, CREATE_SQL);
            return;
        }
        runWrite(session, "UPDATE visits SET page = -page WHERE slot % 50 = " + stepCount++ % 50);
        List<String> columnsBefore = readSpreadColumns(session).value();
        Reply<List<Long>> matches = session.queryRows(MATCH_SQL, row -> row.getLong(1));
        history.appendEvent(Query.compareAnswers(matches.call(), "HOT_KEY_JOIN", List.of(ROW_COUNT), matches.value()));
        List<String> columns = readSpreadColumns(session).value();
        if (!columns.isEmpty()) {
            if (matches.call().hasSucceeded() && columns.equals(columnsBefore)) {
                joinedSpreadColumns.addAll(columns);
            }
            administration.changeLayout(session, changes);
        }
    }

    /** Requires a join while the hot key was spread by each of the two columns. It takes further steps if faults have prevented that. */
    void verifySpreading(SqlSession session, Duration timeout) throws InterruptedException {
        long deadlineMillis = System.currentTimeMillis() + timeout.toMillis();
        while (!joinedSpreadColumns.equals(SPREAD_COLUMNS) && System.currentTimeMillis() < deadlineMillis) {
            runStep(session);
            Thread.sleep(1000);
        }
        history.appendEvent(Query.compareAnswers(
                readSpreadColumns(session).call(), "HOT_KEY_SPREAD_COLUMNS", SPREAD_COLUMNS, joinedSpreadColumns));
    }

    /** Returns no column unless the hot key is in several shards. */
    private static Reply<List<String>> readSpreadColumns(SqlSession session) {
        return session.queryRows(
                "SELECT spread_column FROM gangway.hot_keys WHERE table_name = 'visits' AND key = '0' AND shard_count > 1",
                row -> row.getString(1));
    }

    private boolean runWrite(SqlSession session, String sql) {
        Call call = AdministrationClients.sendStatement(session, sql);
        history.appendEvent(new Query(call, "HOT_KEY_WRITE", ""));
        return call.hasSucceeded();
    }
}
