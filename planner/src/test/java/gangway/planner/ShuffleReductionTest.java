package gangway.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.Stage;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import gangway.planner.scheduling.PlanResizer;
import gangway.planner.split.SplittablePlan;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Compares the answers of the plans that avoid moving rows with DuckDB's. The tables have a few thousand rows with many ties and NULLs,
 * and their statistics claim enough rows for those plans.
 */
class ShuffleReductionTest {
    private static final int QUERY_COUNT = 12;
    private static final List<String> DIRECTIONS =
            List.of("ASC NULLS FIRST", "ASC NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST");
    private static final List<String> SORT_KEYS =
            List.of("a", "b", "c", "d", "t", "c - d", "CAST(c AS DOUBLE PRECISION)");

    @AutoClose
    private final Planner planner = new Planner();

    static IntStream generateSeeds() {
        return DistributedAnswerTest.generateSeeds();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void boundsALargeTopN(int seed) throws SQLException {
        RandomGenerator random = new SplittableRandom(seed);
        String padding = "SELECT id, a, b, c, d, t"
                + IntStream.range(0, 40)
                        .mapToObj(index -> ", t || '" + index + "'")
                        .collect(Collectors.joining());

        compareAnswers(
                random,
                150,
                () -> "%s FROM x WHERE %s ORDER BY %s, id LIMIT %s OFFSET %s"
                        .formatted(
                                padding,
                                drawElement(random, "true", "true", "a <> 1", "c + d < 3", "id + 0 < 0"),
                                drawOrder(random),
                                random.nextInt(400, 1200),
                                random.nextInt(3) * 100),
                plan -> plan.stages().stream().anyMatch(Stage::isMaterialized));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void shufflesGroupsByOneOfTheirKeys(int seed) throws SQLException {
        RandomGenerator random = new SplittableRandom(seed);
        compareAnswers(
                random,
                seed % 3 == 0 ? 150 : 16,
                () ->
                        "SELECT * FROM (SELECT %1$s AS k, %2$s AS l, %3$s FROM x WHERE %4$s GROUP BY 1, 2) g ORDER BY k NULLS LAST, l NULLS LAST"
                                .formatted(
                                        drawElement(random, "d", "u", "upper(t)", "CAST(t AS varchar(9))"),
                                        drawElement(random, "b", "c", "c > 3", "d"),
                                        drawElement(random, "sum(c)", "count(*), min(t)", "count(DISTINCT a), sum(id)"),
                                        drawElement(random, "true", "true", "a <> 1", "id + 0 < 0")),
                plan -> plan.stages().stream()
                        .anyMatch(stage -> stage.getOutput().keyColumns().size() == 1));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void joinsOnlyTheKeysOfWideRows(int seed) throws SQLException {
        RandomGenerator random = new SplittableRandom(seed);

        compareAnswers(
                random,
                seed % 3 == 0 ? 150 : 8,
                () -> "SELECT x.* FROM x %s WHERE %s AND %s (SELECT 1 FROM y WHERE %s) ORDER BY x.id"
                        .formatted(
                                drawElement(
                                        random,
                                        "",
                                        "",
                                        "JOIN (SELECT DISTINCT a FROM z WHERE a IN (0, 1, 2)) z USING (a)"),
                                drawElement(random, "true", "x.a IN (1, 2, 3, 4)", "x.b <> x.d"),
                                drawElement(random, "EXISTS", "NOT EXISTS", "NOT EXISTS"),
                                drawElement(
                                        random,
                                        "y.d = x.d",
                                        "y.c = x.d",
                                        "y.d = x.d + 1",
                                        "y.d = x.d AND y.c < x.c",
                                        "y.d IS NOT DISTINCT FROM x.d",
                                        "y.d = x.d AND y.id + 0 < 0")),
                plan -> plan.stages().stream().anyMatch(stage -> stage.getOutput() instanceof Partitioning.ByShard));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void dividesALargeWindowPartitionByRanges(int seed) throws SQLException {
        RandomGenerator random = new SplittableRandom(seed);
        Supplier<String> calls = () -> drawElement(
                random,
                "row_number() OVER rows_order",
                "rank() OVER w",
                "dense_rank() OVER w",
                "percent_rank() OVER w",
                "cume_dist() OVER w",
                "ntile(%s) OVER rows_order".formatted(drawElement(random, "1", "7", "100", "5000", "NULL")),
                "count(d) FILTER (WHERE b > 2) OVER w",
                "sum(c) OVER w",
                "sum(c * d) FILTER (WHERE d > 390) OVER w",
                "sum(a) OVER (rows_order ROWS UNBOUNDED PRECEDING)",
                "sum(d) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)",
                "min(c) OVER w",
                "max(d) OVER w",
                "lag(d) OVER rows_order",
                "round(avg(c) OVER w * 64 + 0.0001)",
                "lag(t, %s, 'none') OVER rows_order".formatted(random.nextInt(12)),
                "lead(d, %s) OVER rows_order".formatted(random.nextInt(40)),
                "%s OVER (rows_order ROWS BETWEEN %s)"
                        .formatted(
                                drawElement(
                                        random,
                                        "sum(c)",
                                        "count(*) FILTER (WHERE a = 1)",
                                        "max(t)",
                                        "first_value(d)",
                                        "last_value(id)"),
                                drawElement(
                                        random,
                                        "3 PRECEDING AND CURRENT ROW",
                                        "2 PRECEDING AND 5 FOLLOWING",
                                        "30 PRECEDING AND 20 PRECEDING",
                                        "1 FOLLOWING AND 2 FOLLOWING",
                                        "1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW")),
                "lag(id, a) OVER rows_order");

        compareAnswers(
                random,
                seed % 3 == 0 ? 150 : 16,
                () ->
                        "SELECT id, %s, %s, %s FROM x WHERE %s WINDOW w AS (%5$s ORDER BY %6$s), rows_order AS (%5$s ORDER BY %6$s, id) ORDER BY id"
                                .formatted(
                                        calls.get(),
                                        calls.get(),
                                        calls.get(),
                                        drawElement(
                                                random, "true", "true", "true", "a <> 1", "id + 0 < 0", "id + 0 <= 0"),
                                        drawElement(random, "", "", "PARTITION BY b", "PARTITION BY b, b > 2"),
                                        drawOrder(random)),
                plan -> plan.stages().stream().filter(Stage::isMaterialized).count() >= 2);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void selectsPercentilesOfALargeGroupInFewRanges(int seed) throws SQLException {
        RandomGenerator random = new SplittableRandom(seed);
        Supplier<String> calls = () -> "percentile_%s(%s) WITHIN GROUP (ORDER BY %s) %s"
                .formatted(
                        drawElement(random, "cont", "disc"),
                        drawElement(random, "0", "0.0625", "0.5", "0.5", "0.875", "1"),
                        drawElement(random, "id", "id", "id DESC", "d", "d DESC"),
                        drawElement(random, "", "", "", "FILTER (WHERE a > 1)"));
        compareAnswers(
                random,
                seed % 3 == 0 ? 150 : 40,
                () -> "SELECT %s, %s, count(d), sum(id) FROM x WHERE %s %s"
                        .formatted(
                                calls.get(),
                                calls.get(),
                                drawElement(random, "true", "true", "true", "a <> 1", "id + 0 < 0", "id + 0 <= 0"),
                                drawElement(random, "", "GROUP BY b ORDER BY b")),
                plan -> plan.stages().stream().filter(Stage::isMaterialized).count() >= 2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY consignment_id) FROM consignments
            SELECT sum(p) FROM (SELECT lag(route_id) OVER (ORDER BY consignment_id) AS p FROM consignments) s
            SELECT sum(p) FROM (SELECT avg(weight_kg) OVER (ORDER BY consignment_id ROWS 9 PRECEDING) AS p FROM consignments) s
            SELECT sum(p) FROM (SELECT avg(weight_kg) OVER (PARTITION BY contract_id ORDER BY consignment_id) AS p FROM consignments) s
            """)
    void sendsNoTaskALargeShareOfTheRows(String sql) throws IOException {
        DistributedPlan plan = FullClose.createCatalog(400, /* scale= */ 100, /* spreadsHotKeys= */ true)
                .planQuery(planner, sql);

        assertThat(plan.stages().stream().filter(Stage::isMaterialized)).hasSize(2);
        assertThat(plan.tasks()).allMatch(task -> task.estimatedCpuNanos() < 1_000_000_000);
    }

    /** The range join has no index for values above 64 bits, so it compares each row with every bucket. */
    @Test
    @ExpectedToFail(value = "NL3: buckets of a wide numeric", withExceptions = AssertionError.class)
    void joinsNoWideNumericWithTheBoundsOfBuckets() {
        FakeCatalog catalog = new FakeCatalog(64);
        catalog.addTable(
                "payments",
                new Distribution.Hashed(List.of(0), 64),
                1_000_000_000,
                new FakeCatalog.Column("id", DataType.BIGINT, 1_000_000_000),
                new FakeCatalog.Column("amount", DataType.ofNumeric(38, 18), 100_000_000));

        DistributedPlan plan = catalog.planQuery(
                planner, "SELECT max(r) FROM (SELECT rank() OVER (ORDER BY amount) r FROM payments) s");

        assertThat(plan.stages().stream().filter(Stage::isMaterialized).count()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"missing_delivery_scans, 0.6", "underpriced_accounts, 0.8"})
    void spendsCpuTimeToSaveBytesOnlyBetweenHosts(String template, double maxRatio) throws IOException {
        String sql = Iterables.find(
                        FullClose.readQueries(), query -> query.template().equals(template))
                .sql();
        FakeCatalog catalog = FullClose.createCatalog(24, /* scale= */ 1, /* spreadsHotKeys= */ true);
        double bytesBetweenHosts = sumOutputBytes(catalog.planQuery(planner, sql));
        catalog.setHostCount(1);

        try (Planner otherPlanner = new Planner()) {
            assertThat(bytesBetweenHosts).isLessThan(maxRatio * sumOutputBytes(catalog.planQuery(otherPlanner, sql)));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT currency, sum(amount) FROM (%s) u GROUP BY currency
            SELECT max(amount) FROM (%s) u
            SELECT * FROM (%s) u ORDER BY amount LIMIT 10
            """)
    void reducesTheBranchesOfAUnionBeforeTheyMove(String sql) throws IOException {
        DistributedPlan plan = FullClose.createCatalog(64, /* scale= */ 1, /* spreadsHotKeys= */ true)
                .planQuery(
                        planner,
                        sql.formatted(
                                "SELECT currency, amount FROM charge_lines UNION ALL SELECT currency, amount FROM receipts"));

        assertThat(sumOutputBytes(plan)).isLessThan(100_000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            service_level, lower(consignee_name) | false
            consignment_id, route_id | false
            service_level, left(consignee_name, 1) | true
            service_level, route_id | true
            """)
    void omitsAPartialStepIfOneKeyIsNearlyUnique(String keys, boolean hasPartialStep) throws IOException {
        DistributedPlan plan = FullClose.createCatalog(64, /* scale= */ 1, /* spreadsHotKeys= */ true)
                .planQuery(planner, "SELECT %1$s, sum(weight_kg) FROM consignments GROUP BY %1$s".formatted(keys));

        assertThat(PlanNodes.findNodes(plan.stages().getFirst().root(), PlanNode.Aggregate.class))
                .hasSize(hasPartialStep ? 1 : 0);
    }

    @Test
    void keepsThePartialStepForKeysThatAJoinRepeats() {
        DistributedPlan plan = FakeCatalog.createFreight(16).planQuery(planner, """
                SELECT name, country, stddev(lane_id) FROM customers JOIN shipments USING (customer_id) WHERE ship_day < 60 GROUP BY 1, 2""");

        assertThat(plan.stages())
                .flatMap(stage -> PlanNodes.findNodes(stage.root(), PlanNode.Aggregate.class))
                .anyMatch(aggregate -> aggregate.step() == PlanNode.Aggregate.Step.PARTIAL
                        && aggregate.groupColumns().size() == 2);
    }

    @Test
    void shufflesOnceForGroupsAndAWindowOverOneOfTheirKeys() {
        DistributedPlan plan = FakeCatalog.createFreight(16).planQuery(planner, """
                SELECT lag(count(*)) OVER (PARTITION BY customer_id ORDER BY ship_day) FROM shipments GROUP BY customer_id, ship_day""");

        assertThat(plan.stages()).hasSize(2);
    }

    @Test
    void mergesTheCoarseSetsOfALargeRollupBeforeTheyMove() {
        DistributedPlan plan = FakeCatalog.createFreight(16)
                .planQuery(planner, "SELECT count(*) FROM shipments GROUP BY ROLLUP (ship_day, lane_id)");

        assertThat(plan.stages())
                .flatMap(stage -> PlanNodes.findNodes(stage.root(), PlanNode.Aggregate.class))
                .anyMatch(aggregate -> aggregate.step() == PlanNode.Aggregate.Step.INTERMEDIATE);
    }

    @Test
    void givesAShuffleByFewKeysFewConsumers() throws IOException {
        DistributedPlan plan = FullClose.createCatalog(400, /* scale= */ 25, /* spreadsHotKeys= */ true)
                .planQuery(
                        planner,
                        "SELECT lag(route_id, haulier_id) OVER (PARTITION BY service_level ORDER BY weight_kg) FROM consignments");

        assertThat(plan.stages())
                .filteredOn(stage -> !PlanNodes.findNodes(stage.root(), PlanNode.Window.class)
                        .isEmpty())
                .singleElement()
                .satisfies(stage -> assertThat(stage.workers()).hasSizeBetween(6, 14));
    }

    private static double sumOutputBytes(DistributedPlan plan) {
        return plan.stages().stream()
                .filter(stage -> !stage.isMaterialized())
                .mapToDouble(Stage::estimatedOutputBytes)
                .sum();
    }

    private void compareAnswers(
            RandomGenerator random,
            int workerCount,
            Supplier<String> queries,
            Predicate<DistributedPlan> hasExpectedShape)
            throws SQLException {
        FakeCatalog catalog = new FakeCatalog(workerCount);
        catalog.setHostCount(workerCount);
        InMemoryCluster cluster = new InMemoryCluster();
        List<Distribution> layouts = new ArrayList<>(
                DistributedAnswerTest.listSpreadLayouts(workerCount, random).subList(0, 4));
        layouts.add(new Distribution.Hashed(List.of(0), workerCount));
        layouts.add(new Distribution.Hashed(List.of(4), workerCount));
        layouts.add(new Distribution.Unkeyed(workerCount));
        Distribution layout = layouts.get(random.nextInt(layouts.size()));
        int matchedCount = 0;
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement reference = connection.createStatement()) {
            reference.execute("SET threads = 1");
            addTable("x", layout, 3000, catalog, cluster, reference, random);
            addTable("y", layout, 300, catalog, cluster, reference, random);
            addTable("z", layout, 100, catalog, cluster, reference, random);
            for (int index = 0; index < QUERY_COUNT; index++) {
                String sql = queries.get();
                double delayNanos = index % 3 == 0 ? 1e9 : Double.NaN;
                BoundQuery query = catalog.bindQuery(planner, sql);
                DistributedPlan plan = query.planDistributed(
                        new ExecutionTarget(catalog, FakeCatalog.THREAD_LIMIT, Set.of(), _ -> delayNanos));
                matchedCount += hasExpectedShape.test(plan) ? 1 : 0;

                List<String> expected = formatRows(queryRows(reference, sql));
                Supplier<String> description =
                        () -> sql + "\n" + String.join("\n", query.explainPlan(plan, catalog, _ -> List.of()));
                assertThat(formatRows(cluster.executePlan(index % 2 == 0 ? plan : PlanResizer.limitThreads(plan, 1))))
                        .as(description)
                        .isEqualTo(expected);
                SplittablePlan splits = SplittablePlan.findCut(plan, catalog);
                if (splits != null) {
                    assertThat(formatRows(cluster.executeSplits(splits, 1 + 20 * index)))
                            .as(description)
                            .isEqualTo(expected);
                }
            }
        }
        assertThat(matchedCount).as("plans with the expected shape").isPositive();
    }

    private static void addTable(
            String name,
            Distribution layout,
            int rowCount,
            FakeCatalog catalog,
            InMemoryCluster cluster,
            Statement reference,
            RandomGenerator random)
            throws SQLException {
        TableDefinition table = catalog.addTable(
                name,
                layout,
                20_000_000,
                new FakeCatalog.Column("a", DataType.INTEGER, 100_000),
                new FakeCatalog.Column("b", DataType.INTEGER, 100_000, 0.5),
                new FakeCatalog.Column("c", DataType.ofNumeric(8, 2), 100_000),
                new FakeCatalog.Column("d", DataType.BIGINT, 1_000_000),
                new FakeCatalog.Column("id", DataType.BIGINT, 1_000_000),
                new FakeCatalog.Column("t", DataType.TEXT, 100_000),
                new FakeCatalog.Column("u", DataType.BIGINT, 100_000));
        StringJoiner rows = new StringJoiner("), (", "INSERT INTO " + name + " VALUES (", ")");
        for (long id = 0; id < rowCount; id++) {
            List<@Nullable Object> row = Arrays.asList(
                    drawValue(random, 6, Long::valueOf),
                    drawValue(random, 6, Long::valueOf),
                    drawValue(random, 40, value -> BigDecimal.valueOf(value * 50, 2)),
                    drawValue(random, 400, Long::valueOf),
                    id,
                    drawValue(random, 30, value -> "t" + value),
                    random.nextLong(1000));
            cluster.insertRow(table, row);
            rows.add(row.stream()
                    .map(value -> value instanceof String ? "'" + value + "'" : String.valueOf(value))
                    .collect(Collectors.joining(", ")));
        }
        reference.execute(
                "CREATE TABLE %s (a integer, b integer, c numeric(8, 2), d bigint, id bigint, t text, u bigint); %s"
                        .formatted(name, rows));
    }

    private static @Nullable Object drawValue(RandomGenerator random, int valueCount, LongFunction<Object> converter) {
        return random.nextInt(7) == 0 ? null : converter.apply(random.nextLong(valueCount));
    }

    private static String drawElement(RandomGenerator random, String... elements) {
        return elements[random.nextInt(elements.length)];
    }

    private static String drawOrder(RandomGenerator random) {
        return random.ints(random.nextInt(1, 5), 0, SORT_KEYS.size())
                .mapToObj(index -> SORT_KEYS.get(index) + " " + DIRECTIONS.get(random.nextInt(DIRECTIONS.size())))
                .collect(Collectors.joining(", "));
    }

    private static List<List<@Nullable Object>> queryRows(Statement reference, String sql) throws SQLException {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        try (ResultSet result = reference.executeQuery(sql)) {
            while (result.next()) {
                List<@Nullable Object> row = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(result.getObject(column));
                }
                rows.add(row);
            }
        }
        return rows;
    }

    private static List<String> formatRows(List<List<@Nullable Object>> rows) {
        return rows.stream()
                .map(row -> row.stream()
                        .map(value -> value instanceof Number
                                ? new BigDecimal(value.toString())
                                        .stripTrailingZeros()
                                        .toPlainString()
                                : String.valueOf(value))
                        .collect(Collectors.joining(", ")))
                .toList();
    }
}
