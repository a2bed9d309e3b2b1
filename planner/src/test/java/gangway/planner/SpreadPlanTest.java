package gangway.planner;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.plan.DistributedPlan;
import gangway.plan.Stage;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.HotKeyMap;
import gangway.plan.catalog.Spread;
import gangway.planner.FakeCatalog.Column;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that plans stay local around hot keys. {@link DistributedAnswerTest} checks their answers. */
class SpreadPlanTest {
    private static final int WORKER_COUNT = 100;
    private static final int PART_COUNT = 10;

    @AutoClose
    private final Planner planner = new Planner();

    private final FakeCatalog catalog = new FakeCatalog(WORKER_COUNT);

    @BeforeEach
    void createTables() {
        Distribution.Hashed plain = new Distribution.Hashed(List.of(0), WORKER_COUNT);
        HotKeyMap hotKeys = new HotKeyMap(Map.of(
                KeyHash.hashLong(1),
                IntStream.range(0, PART_COUNT).mapToObj(part -> 7 * part).toList()));
        Distribution spread = plain.withSpread(new Spread(Spread.Mode.AUTOMATIC, 1, hotKeys));
        Column tenant = new Column("tenant", DataType.BIGINT, 4_000_000);
        Column session = new Column("session", DataType.BIGINT, 4_000_000);
        Column visitor = new Column("visitor", DataType.BIGINT, 400_000);
        catalog.addTable("events", spread, 400_000_000, tenant, session, visitor);
        catalog.addTable("sessions", spread, 100_000_000, tenant, session, visitor);
        catalog.addTable("notes", plain, 50_000_000, tenant, session, visitor);
        catalog.addTable("tenants", plain, 4_000_000, tenant, new Column("plan", DataType.BIGINT, 4_000_000));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM events FULL JOIN sessions USING (tenant, session)",
                "SELECT count(*) FROM events GROUP BY tenant, session",
                "SELECT rank() OVER (PARTITION BY session, tenant ORDER BY visitor) FROM events"
            })
    void needsNoExchangeForTheKeyAndTheSpreadColumn(String sql) {
        assertThat(catalog.planQuery(planner, sql).stages()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM events JOIN tenants USING (tenant)",
                "SELECT * FROM tenants LEFT JOIN events USING (tenant)",
                "SELECT * FROM events FULL JOIN notes USING (tenant, session)",
                "SELECT * FROM events JOIN sessions USING (tenant, visitor)",
                "SELECT count(*) FROM events GROUP BY tenant",
                "SELECT rank() OVER (PARTITION BY tenant ORDER BY visitor) FROM events",
                "SELECT rank() OVER (PARTITION BY tenant, visitor ORDER BY session) FROM events"
            })
    void connectsOnlyTheWorkersOfHotKeysForOtherUsesOfTheKey(String sql) {
        DistributedPlan plan = catalog.planQuery(planner, sql);

        assertThat(plan.getRootStage().workers()).hasSize(WORKER_COUNT);
        assertThat(plan.stages().subList(0, plan.stages().size() - 1))
                .isNotEmpty()
                .allSatisfy(
                        stage -> assertThat(countRemoteStreams(stage)).isBetween(1L, (long) PART_COUNT * PART_COUNT));
    }

    @Test
    void doesNotReuseThePlanOfAnotherKeyForAHotOne() {
        String sql = "SELECT rank() OVER (PARTITION BY tenant ORDER BY visitor) FROM events WHERE tenant IN (%s, 50)";

        assertThat(explainQuery(sql.formatted(2))).doesNotContain("hot keys", "shuffle");
        assertThat(explainQuery(sql.formatted(1))).contains("hot keys spread by session", "shuffle by tenant");
    }

    @Test
    void readsOneShardForAHotKeyAndAValueOfTheSpreadColumn() {
        assertThat(explainQuery("SELECT * FROM events WHERE tenant = 1")).contains("shards=" + PART_COUNT + " ");
        assertThat(explainQuery("SELECT * FROM events WHERE tenant = 1 AND session = 5"))
                .contains("shards=1 ");
    }

    private String explainQuery(String sql) {
        BoundQuery query = catalog.bindQuery(planner, sql);
        DistributedPlan plan = query.planDistributed(new ExecutionTarget(catalog, FakeCatalog.THREAD_LIMIT));
        return String.join("\n", query.explainPlan(plan, catalog, _ -> List.of()));
    }

    private static long countRemoteStreams(Stage stage) {
        return stage.streamGroups().stream()
                .mapToLong(group -> Arrays.stream(group.producers())
                        .mapToLong(producer -> Arrays.stream(group.consumers())
                                .filter(consumer -> consumer != producer)
                                .count())
                        .sum())
                .sum();
    }
}
