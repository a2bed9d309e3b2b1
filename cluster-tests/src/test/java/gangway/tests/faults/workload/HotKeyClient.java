package gangway.tests.faults.workload;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event.Query;
import gangway.tests.faults.history.HistoryFile;
import java.util.List;

/**
 * Changes the spread column's values and the layout of a table with a hot key, and checks that every row is in the shard
 * that the layout gives. Confined to one thread.
 */
final class HotKeyClient {
    private static final long ROW_COUNT = 200_000;

    private static final String CREATE_SQL = """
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

    private final HistoryFile history;
    private final AdministrationClients administration;
    private final PeekingIterator<String> changes =
            Iterators.peekingIterator(Iterators.cycle(Lists.transform(OPTIONS, "visits SET (%s)"::formatted)));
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
        administration.verifyValue(session, "HOT_KEY_JOIN", MATCH_SQL, ROW_COUNT);
        if (!session.queryRows("SELECT 1 FROM gangway.hot_keys WHERE table_name = 'visits'", _ -> 0)
                .value()
                .isEmpty()) {
            administration.changeLayout(session, changes);
        }
    }

    private boolean runWrite(SqlSession session, String sql) {
        Call call = AdministrationClients.sendStatement(session, sql);
        history.appendEvent(new Query(call, "HOT_KEY_WRITE", ""));
        return call.hasSucceeded();
    }
}
