package gangway.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.plan.DistributedPlan;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Counts the distinct values of {@code gen_random_uuid()} in generated queries with random distributed plans, and
 * compares the counts with the manual's rule. In the templates, {@code <rows>} is a random query, {@code <value>} a
 * volatile text, and {@code <outer>} a text that reads a column of {@code <rows>}.
 */
class VolatileCallTest {
    private static final List<String> OPERANDS = List.of(
            "%s",
            "nullif(%s, '')",
            "coalesce(%s, (SELECT max(1 / (a + 1))::text FROM t0))",
            "greatest(%s, '')",
            "CASE random(1, 2) WHEN 1 THEN %s WHEN 2 THEN uuidv4()::text END",
            "CASE WHEN random(0, 9) IN (SELECT a FROM t1) THEN %s ELSE uuidv4()::text END",
            "(jsonb_build_array(%s) ->> 0)");

    private static final List<String> ONE_VALUE_PER_ROW = List.of(
            "SELECT <value> AS u FROM <rows>",
            "SELECT <value> AS u FROM <rows> ORDER BY 1 LIMIT 1000000",
            "SELECT (SELECT <outer> || gen_random_uuid()) AS u FROM <rows>",
            "SELECT u FROM <rows>, LATERAL (SELECT <outer> || nullif(uuidv4()::text, '') AS u) l",
            "SELECT <value> AS u FROM <rows> GROUP BY 1",
            "SELECT <value> AS u FROM <rows> GROUP BY CUBE (a, 1)",
            "SELECT dense_rank() OVER (ORDER BY <value>) AS u FROM <rows>",
            "SELECT max(<value>) OVER (ORDER BY a ROWS CURRENT ROW) AS u FROM <rows>",
            "SELECT unnest(array_agg(<value>)) AS u FROM <rows> GROUP BY ROLLUP (a)",
            "WITH w AS (SELECT <value> AS u FROM <rows>) SELECT u FROM w UNION ALL SELECT u FROM w",
            "WITH w AS (SELECT <value> AS u FROM <rows>) SELECT u FROM w p WHERE EXISTS (SELECT FROM w WHERE u = p.u)",
            "SELECT u FROM (SELECT a, <value> AS u FROM <rows>) p LEFT JOIN t2 ON t2.a >= p.a",
            "SELECT (SELECT u || count(*) FROM t2 WHERE t2.a < p.a) AS u FROM (SELECT a, <value> AS u FROM <rows>) p");

    private static final List<String> ONE_VALUE = List.of(
            "SELECT (SELECT <value>) AS u FROM <rows>",
            "SELECT u FROM <rows>, (SELECT <value> AS u) l",
            "SELECT (SELECT left(<outer>, 0) || (SELECT <value>)) AS u FROM <rows>",
            "WITH w AS (SELECT <value> AS u) SELECT (SELECT max(u) FROM w WHERE u <> <outer>) AS u FROM <rows>");

    private static final List<String> ONE_VALUE_PER_ROW_OR_REFUSED = List.of(
            "SELECT (SELECT <outer> || <value>) AS u FROM <rows>",
            "SELECT (SELECT <outer> || max(<value>) FROM generate_series(1, 2)) AS u FROM <rows>",
            "SELECT (SELECT u FROM (SELECT <value> AS u) d WHERE u <> <outer>) AS u FROM <rows>",
            "SELECT (SELECT (SELECT <outer> || <value>) FROM generate_series(1, 1)) AS u FROM <rows>",
            "SELECT u FROM <rows>, LATERAL (SELECT <value> AS u UNION ALL SELECT <outer> WHERE false) l",
            "SELECT u FROM <rows>, LATERAL (SELECT u FROM (SELECT 1) o LEFT JOIN LATERAL (SELECT <outer> || <value> AS u) i ON true) l",
            "SELECT u FROM <rows> LEFT JOIN LATERAL (SELECT <outer> || <value> AS u LIMIT 1) l ON true",
            "SELECT u FROM <rows>, LATERAL (SELECT <outer>, u FROM (SELECT <value> AS u) d) l",
            "SELECT u FROM <rows>, unnest(ARRAY[<outer> || <value>]) u");

    private final InMemoryCluster cluster = new InMemoryCluster();
    private final FakeCatalog catalog = new FakeCatalog(5);

    static IntStream generateSeeds() {
        return DistributedAnswerTest.generateSeeds();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void evaluatesACallAsOftenAsTheRuleStates(int seed) {
        RandomGenerator random = new SplittableRandom(seed);
        for (int index = 0; index < RandomRelations.TABLE_COUNT; index++) {
            DistributedAnswerTest.fillTable(
                    DistributedAnswerTest.createTable(
                            "t" + index, catalog, DistributedAnswerTest.listPlainLayouts(8), random),
                    cluster,
                    new StringJoiner(""),
                    random);
        }
        try (Planner planner = new Planner()) {
            String rows = "(" + new RandomRelations(random).generateQuery(1) + ") x";
            long rowCount = queryCount(planner, "SELECT count(*) FROM " + rows);
            for (String template : ONE_VALUE_PER_ROW) {
                String sql = createQuery(template, rows, random);
                assertThat(queryCount(planner, sql)).as(sql).isEqualTo(rowCount);
            }
            for (String template : ONE_VALUE) {
                String sql = createQuery(template, rows, random);
                assertThat(queryCount(planner, sql)).as(sql).isEqualTo(Math.min(rowCount, 1));
            }
            for (String template : ONE_VALUE_PER_ROW_OR_REFUSED) {
                String sql = createQuery(template, rows, random);
                try {
                    assertThat(queryCount(planner, sql)).as(sql).isEqualTo(rowCount);
                } catch (SqlException exception) {
                    assertThat(exception.getState()).as(sql).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
                    assertThat(exception.getError().hint()).as(sql).isNotEmpty();
                }
            }
        }
    }

    /** A row would have to pass {@code sample} in both scans, so half of the rows would become a quarter. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "consignments s WHERE weight_kg > 0 | 2",
                "consignments s WHERE random() < 0.5 | 1",
                "consignments s TABLESAMPLE BERNOULLI (50) WHERE true | 1"
            })
    void scansATableTwiceOnlyWithAStableFilter(String sample, int expectedScanCount) throws IOException {
        String sql = "SELECT s.* FROM " + sample
                + " AND NOT EXISTS (SELECT FROM scan_events e WHERE e.consignment_id = s.consignment_id AND e.event_type = 'delivery')";

        try (Planner planner = new Planner()) {
            DistributedPlan plan = FullClose.createCatalog(24, /* scale= */ 1, /* spreadsHotKeys= */ true)
                    .planQuery(planner, sql);

            long tableId = Iterables.find(
                            plan.tables(), table -> table.name().name().equals("consignments"))
                    .id();
            assertThat(plan.stages())
                    .flatMap(stage -> PlanNodes.findNodes(stage.root(), PlanNode.TableScan.class))
                    .filteredOn(scan -> scan.tableId() == tableId)
                    .hasSize(expectedScanCount);
        }
    }

    private static String createQuery(String template, String rows, RandomGenerator random) {
        String value = "gen_random_uuid()::text";
        for (int depth = random.nextInt(3); depth > 0; depth--) {
            value = OPERANDS.get(random.nextInt(OPERANDS.size())).formatted(value);
        }
        return "SELECT count(DISTINCT u) FROM (%s) q"
                .formatted(template.replace("<value>", value)
                        .replace("<outer>", "coalesce(x.a::text, '')")
                        .replace("<rows>", rows));
    }

    private long queryCount(Planner planner, String sql) {
        return (Long) requireNonNull(
                cluster.executePlan(catalog.planQuery(planner, sql)).getFirst().getFirst());
    }
}
