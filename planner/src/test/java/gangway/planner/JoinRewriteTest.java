package gangway.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import gangway.columnar.DataType;
import gangway.plan.DistributedPlan;
import gangway.plan.Stage;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.Join;
import gangway.plan.node.PlanNode.TableScan;
import gangway.plan.node.PlanNodes;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The shapes of plans whose naive form takes quadratic time or repeats work. Other tests check their answers. */
class JoinRewriteTest {
    @AutoClose
    private final Planner planner = new Planner();

    private final FakeCatalog catalog = FakeCatalog.createFreight(16);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        WITH t AS (SELECT lane_id, count(*) AS n FROM shipments GROUP BY 1) SELECT * FROM t WHERE n > (SELECT avg(n) FROM t) | 1
        WITH t AS (SELECT lane_id, stddev(ship_day) FROM shipments GROUP BY 1) SELECT * FROM t x, t y WHERE x.lane_id = 1 AND y.lane_id = 2 | 2
            WITH t AS (SELECT * FROM shipments) SELECT * FROM t x JOIN t y USING (shipment_id) | 2
        SELECT (SELECT min(amount) FROM charges WHERE amount > 5), (SELECT count(*) FROM charges WHERE amount > 5) | 1
        SELECT (SELECT min(amount) FROM charges WHERE amount > 5), (SELECT count(*) FROM charges WHERE amount > 6) | 2
        SELECT (SELECT count(*) FROM charges WHERE shipment_id = s.shipment_id), (SELECT sum(amount) FROM charges WHERE shipment_id = s.shipment_id) FROM shipments s | 2
        SELECT lane_id FROM shipments LEFT JOIN (SELECT shipment_id, sum(amount) FROM charges GROUP BY 1) c USING (shipment_id) | 1
        SELECT lane_id FROM shipments LEFT JOIN (SELECT DISTINCT ON (shipment_id) * FROM charges ORDER BY shipment_id, amount) c USING (shipment_id) | 1
        SELECT (SELECT trip_id FROM events WHERE shipment_id = s.shipment_id AND delay <= ship_day ORDER BY delay DESC LIMIT 1) FROM shipments s | 2
        WITH t AS (SELECT delay FROM shipments JOIN events USING (shipment_id) WHERE lane_id < 9) SELECT * FROM t WHERE delay > (SELECT avg(delay) FROM t) | 2
        """)
    void scansNoMoreOftenThanNeeded(String sql, int expectedScanCount) {
        assertThat(findNodes(sql, TableScan.class)).hasSize(expectedScanCount);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1 FROM shipments s JOIN events e ON e.shipment_id = s.shipment_id OR e.trip_id = s.customer_id",
                "SELECT 1 FROM shipments WHERE (lane_id, ship_day) IN ((1, 2), (3, 4), (5, 6), (7, 8), (9, 10), (11, 12), (13, 14), (15, 16))"
            })
    void joinsByHashOnDisjunctions(String sql) {
        assertThat(findNodes(sql, Join.class))
                .singleElement()
                .matches(join -> join.keys().size() == 2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM shipments WHERE (lane_id, ship_day) IN ((1, 2), (3, 4))",
                "SELECT * FROM shipments FULL JOIN events USING (shipment_id) FULL JOIN charges USING (shipment_id) WHERE shipment_id < 9",
                "SELECT count(*) FROM shipments a JOIN shipments b ON b.ship_day = coalesce(a.lane_id, a.ship_day) WHERE a.ship_day > 1 AND coalesce(a.lane_id, a.ship_day) = 3",
                "WITH p AS (SELECT 100 AS first_day) SELECT count(*) FROM shipments, p WHERE ship_day >= first_day",
                "SELECT count(*) FROM shipments a JOIN shipments b ON b.lane_id = a.lane_id AND b.ship_day = a.ship_day - 7 WHERE a.ship_day = 100",
                "WITH t AS (SELECT lane_id, ship_day, count(*) FROM shipments GROUP BY 1, 2) SELECT * FROM t a JOIN t b USING (lane_id) WHERE a.ship_day = 3 AND b.ship_day = 4"
            })
    void restrictsEveryScan(String sql) {
        assertThat(findNodes(sql, TableScan.class))
                .isNotEmpty()
                .noneMatch(scan -> scan.domains().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(delay) FROM shipments s LEFT JOIN events e ON e.shipment_id = s.shipment_id OR e.trip_id = s.customer_id",
                "SELECT 1 FROM shipments s WHERE EXISTS (SELECT FROM events e WHERE s.shipment_id IN (e.shipment_id, e.trip_id))",
                "SELECT 1 FROM shipments s WHERE NOT EXISTS (SELECT FROM events e WHERE s.shipment_id IN (e.shipment_id, e.trip_id))",
                "SELECT 1 FROM shipments s FULL JOIN events e ON trip_id = customer_id OR (trip_id IS NULL AND customer_id IS NULL)"
            })
    void needsNoNestedLoopForADisjunction(String sql) {
        assertThat(findNodes(sql, Join.class))
                .isNotEmpty()
                .noneMatch(join -> join.keys().isEmpty());
    }

    @Test
    void joinsOnlyTheElementOfANestedSubquerysArray() {
        String sql = """
                SELECT lane_id, (SELECT sum(e.delay * (SELECT (array_agg(ship_day))[1] FROM shipments)) FROM events e WHERE e.trip_id = s.lane_id)
                FROM shipments s GROUP BY lane_id""";

        assertThat(findNodes(sql, Join.class))
                .isNotEmpty()
                .flatMap(Join::getOutputTypes)
                .noneMatch(type -> type.elementType() != null);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM shipments s, events e WHERE s.shipment_id = e.shipment_id + 1",
                "SELECT count(*) FROM shipments s JOIN customers c ON s.lane_id = c.name::int",
                "SELECT sum(delay + 1) FROM shipments s, events e WHERE s.lane_id = e.shipment_id::int",
                "SELECT count(*) FROM shipments, (SELECT shipment_id * 2 AS id FROM events) e WHERE shipment_id = id",
                "SELECT count(*) FROM shipments, events WHERE (lane_id = trip_id AND delay + 1 = 2) OR (lane_id = trip_id AND ship_day = 3)"
            })
    void keepsTheHashKeyOfAConditionalSubquery(String subquery) {
        assertThat(findNodes(
                        "SELECT CASE WHEN name > 'a' THEN (%s) END FROM customers".formatted(subquery), Join.class))
                .anyMatch(join -> join.type() == JoinType.INNER && !join.keys().isEmpty());
    }

    @Test
    void keepsAParsedHashKeyOfAConditionalSubquery() {
        keepsTheHashKeyOfAConditionalSubquery(
                "SELECT count(*) FROM shipments s, customers c WHERE s.lane_id = c.name::int");
    }

    @Test
    @ExpectedToFail(
            value = "WL9: in LATERAL, a guard hides a join key of EXISTS",
            withExceptions = AssertionError.class)
    void keepsAParsedHashKeyOfALateralSubquery() {
        String sql = """
                SELECT v FROM lanes, LATERAL (
                    SELECT CASE WHEN region > 'a' THEN EXISTS (SELECT FROM events e, customers c WHERE e.delay = c.name::int) END) q (v)""";

        assertThat(findNodes(sql, Join.class)).noneMatch(join -> join.keys().isEmpty() && join.type() == JoinType.MARK);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1 FROM shipments s, events e WHERE %s",
                "SELECT 1 FROM events e WHERE EXISTS (SELECT FROM shipments s WHERE %s)",
                "SELECT 1 FROM events e WHERE NOT EXISTS (SELECT FROM shipments s WHERE %s)",
                "SELECT EXISTS (SELECT FROM shipments s WHERE %s) FROM events e"
            })
    void joinsByHashOnAKeyWithAScalarSubquery(String template) {
        String sql = template.formatted("s.shipment_id = e.trip_id + (SELECT max(lane_id) FROM lanes)");

        assertThat(findNodes(sql, Join.class)).anyMatch(join -> !join.keys().isEmpty());
    }

    /** A key that converts a date could fail for a row that the view removes. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        v.customer_id = c.customer_id | true
        to_char(day, 'YYYY') = c.country | false
        """)
    void transfersOnlyInfallibleKeysThroughABarrier(String condition, boolean expectsTransfer) {
        TableDefinition orders = catalog.addTable(
                "orders",
                new Distribution.Hashed(List.of(0), 16),
                6_000_000,
                new FakeCatalog.Column("shipment_id", DataType.BIGINT, 4_000_000),
                new FakeCatalog.Column("customer_id", DataType.INTEGER, 100_000),
                new FakeCatalog.Column("day", DataType.DATE, 3000));
        catalog.addRelation(new ViewDefinition(
                100,
                new QualifiedName("public", "tracked_orders"),
                orders.columns(),
                "SELECT orders.* FROM orders JOIN events USING (shipment_id)",
                List.of("public"),
                List.of(orders.name(), catalog.getTable("events").name())));
        String sql = """
                SELECT count(*) FROM tracked_orders v
                JOIN customers c ON %s WHERE name = 'a' AND extract(year FROM day) >= 1971""".formatted(condition);

        assertThat(findNodes(sql, Join.class).stream()
                        .anyMatch(join ->
                                join.type() == JoinType.SEMI && !join.keys().isEmpty()))
                .isEqualTo(expectsTransfer);
    }

    /** A domain would be one more scan, which here is multiplied with the subquery's rows or repeated for each iteration. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        SELECT (SELECT trip_id + 1 FROM events WHERE delay <= ship_day ORDER BY delay DESC LIMIT 1) FROM shipments | 2
        SELECT 1 FROM shipments WHERE lane_id IN (SELECT trip_id + 1 FROM events WHERE delay > ship_day) | 2
        SELECT v FROM shipments, LATERAL (SELECT CASE WHEN shipment_id > 2 THEN (SELECT max(delay + 1) FROM events) END) q (v) | 2
        WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT CASE WHEN n > lane_id THEN (SELECT max(-delay) FROM events) END FROM r, shipments) TABLE r | 2
        SELECT (SELECT sum(delay + 1) FROM events WHERE trip_id = s.shipment_id % 7) FROM shipments s | 2
        SELECT CASE WHEN ship_day > 0 THEN nullif(lane_id, 1) IN (SELECT trip_id FROM events WHERE delay * 2 > 9) END FROM shipments | 2
        SELECT (SELECT sum(delay + 1) FROM events WHERE trip_id = a.customer_id AND delay = b.customer_id) FROM customers a, customers b, shipments s WHERE s.customer_id = a.customer_id AND lane_id = b.customer_id | 4
        SELECT CASE WHEN a.name > b.name THEN (SELECT max(delay + 1) FROM events) END FROM customers a, customers b, shipments s WHERE s.customer_id = a.customer_id AND lane_id = b.customer_id | 4
        """)
    void joinsNoDomainOfQuadraticCost(String sql, int expectedScanCount) {
        assertThat(findNodes(sql, TableScan.class)).hasSize(expectedScanCount);
    }

    @Test
    void removesDuplicatesBelowTheCrossJoinOfAGate() {
        String sql = """
                SELECT CASE WHEN a.country > b.country THEN (SELECT max(100 / delay) FROM events) END
                FROM customers a, customers b, shipments s WHERE s.customer_id = a.customer_id AND lane_id = b.customer_id""";

        assertThat(findNodes(sql, PlanNode.Aggregate.class))
                .map(PlanNode::getOutputTypes)
                .as("an aggregate by country")
                .contains(List.of(DataType.TEXT));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        SELECT sum(delay) / count(*) AS v FROM events GROUP BY trip_id | 100 * v / (SELECT max(v) FROM s%s)
        SELECT sum(delay) / count(*) AS v FROM events GROUP BY trip_id | (v IN (SELECT 100 / v FROM s%s))::int
        SELECT (SELECT sum(delay) / count(*) FROM events WHERE shipment_id = s.shipment_id) AS v FROM shipments s | 100 * v / (SELECT max(v) FROM s%s)
        """)
    void plansAChainOfItemsWithConditionalSubqueries(String firstItem, String branchTemplate) {
        String laterItems = IntStream.range(0, 4)
                .mapToObj(index -> ", s%s AS (SELECT CASE WHEN v > 0 THEN %s END AS v FROM s%s)"
                        .formatted(index + 1, branchTemplate.formatted(index), index))
                .collect(Collectors.joining());

        assertThat(findNodes("WITH s0 AS (" + firstItem + ")" + laterItems + " TABLE s4", TableScan.class))
                .hasSizeLessThan(32);
    }

    @Test
    void plansAChainOfConditionalSubqueriesInLinearSize() {
        String operands = IntStream.range(0, 16)
                .mapToObj("(SELECT max(delay + 1) FROM events WHERE trip_id = %s)"::formatted)
                .collect(Collectors.joining(", "));

        assertThat(findNodes("SELECT coalesce(" + operands + ")", TableScan.class))
                .hasSizeLessThan(32);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT delay FROM shipments LEFT JOIN events USING (shipment_id) WHERE ship_day = 3",
                "SELECT lane_id FROM shipments s WHERE ship_day = 3 AND NOT EXISTS (SELECT FROM events WHERE shipment_id = s.shipment_id)",
                "SELECT (SELECT sum(delay) FROM events WHERE shipment_id = s.shipment_id) FROM customers JOIN shipments s USING (customer_id) WHERE name = 'a'",
                "SELECT delay FROM shipments LEFT JOIN events USING (shipment_id) ORDER BY ship_day LIMIT 10"
            })
    void restrictsALargeInputBeforeItsExchange(String sql) {
        long eventsId = catalog.getTable("events").id();

        assertThat(findNodes(sql, Join.class))
                .anyMatch(join -> join.type() == JoinType.SEMI
                        && join.probe() instanceof TableScan scan
                        && scan.tableId() == eventsId);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM (SELECT name, sum(ship_day) FROM shipments JOIN customers USING (customer_id) GROUP BY 1) t JOIN customers USING (name) WHERE country = 'a'",
                "SELECT delay FROM shipments s LEFT JOIN events e ON e.trip_id::text = 'T' || s.shipment_id::text WHERE ship_day = 3"
            })
    void transfersKeysThroughDimensionsAndExpressions(String sql) {
        assertThat(findNodes(sql, Join.class)).anyMatch(join -> join.type() == JoinType.SEMI);
    }

    @ParameterizedTest
    @CsvSource({"JOIN, ship_day > 400, true", "LEFT JOIN, ship_day > 400, true", "JOIN, ship_day > 0, false"})
    void restrictsAShuffledInputToTheIdsOfAPeriod(String joinKind, String condition, boolean expectsRange) {
        List<Join> joins = findNodes(
                "SELECT lane_id, delay FROM shipments %s events USING (shipment_id) WHERE %s"
                        .formatted(joinKind, condition),
                Join.class);

        assertThat(joins.stream().anyMatch(join -> join.keys().isEmpty())).isEqualTo(expectsRange);
    }

    @Test
    void skipsFrequentNullKeysInTheScan() {
        catalog.addTable(
                "claims",
                new Distribution.Unkeyed(16),
                1_000_000,
                new FakeCatalog.Column("shipment_id", DataType.BIGINT, 1000, 0.5));

        assertThat(findNodes("SELECT lane_id FROM claims JOIN shipments USING (shipment_id)", TableScan.class))
                .anyMatch(scan -> !scan.domains().isEmpty());
        assertThat(findNodes("SELECT lane_id FROM claims LEFT JOIN shipments USING (shipment_id)", TableScan.class))
                .allMatch(scan -> scan.domains().isEmpty());
    }

    @Test
    void aggregatesThePaddedInputBelowALeftJoin() {
        assertThat(findNodes(
                        "SELECT region, count(*), avg(ship_day) FROM lanes LEFT JOIN shipments USING (lane_id) GROUP BY 1",
                        PlanNode.Aggregate.class))
                .anyMatch(step -> step.step() == PlanNode.Aggregate.Step.PARTIAL
                        && PlanNodes.findNodes(step, Join.class).isEmpty());
    }

    @Test
    void selectsUnmatchedRowsWithAnAntiJoin() {
        assertThat(findNodes(
                        "SELECT lane_id FROM shipments s LEFT JOIN charges c ON c.shipment_id = s.shipment_id WHERE c.shipment_id IS NULL",
                        Join.class))
                .singleElement()
                .extracting(Join::type)
                .isIn(JoinType.ANTI, JoinType.RIGHT_ANTI);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 48})
    void readsASharedQueryOnItsWorkersInLaterPhases(int threadLimit) {
        DistributedPlan plan = catalog.bindQuery(
                        planner,
                        "WITH t AS (SELECT shipment_id, lane_id, random() AS r FROM shipments) SELECT count(*) FROM t x JOIN t y USING (r)")
                .planDistributed(new ExecutionTarget(catalog, threadLimit, Set.of(), _ -> Double.NaN));
        Stage producer = plan.stages().stream().filter(Stage::isMaterialized).collect(MoreCollectors.onlyElement());

        assertThat(plan.vector().getMaxThreads()).isLessThanOrEqualTo(threadLimit);
        assertThat(plan.stages())
                .filteredOn(stage -> !PlanNodes.findNodes(stage.root(), PlanNode.MaterializedScan.class)
                        .isEmpty())
                .hasSize(2)
                .allMatch(reader ->
                        reader.phase() > producer.phase() && Arrays.equals(reader.workers(), producer.workers()));
    }

    private <T extends PlanNode> List<T> findNodes(String sql, Class<T> nodeClass) {
        return PlanShapeTest.findNodes(catalog.planQuery(planner, sql), nodeClass);
    }
}
