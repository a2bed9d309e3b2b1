package gangway.planner;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.ValueDomain;
import gangway.expression.Expression.Constant;
import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.VirtualTableDefinition;
import gangway.plan.node.ColumnDomain;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.Aggregate;
import gangway.plan.node.PlanNode.Join;
import gangway.plan.node.PlanNode.TableScan;
import gangway.plan.node.PlanNode.TopN;
import gangway.plan.node.PlanNode.ValuesList;
import gangway.plan.node.PlanNode.VirtualScan;
import gangway.plan.node.PlanNodes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanShapeTest {
    @AutoClose
    private final Planner planner = new Planner();

    private final FakeCatalog catalog = FakeCatalog.createFreight(16);

    @Test
    void joinsColocatedAndReplicatedTablesInOneStage() {
        DistributedPlan plan = planQuery(
                "SELECT region, amount FROM shipments JOIN charges USING (shipment_id) JOIN lanes USING (lane_id)");

        assertThat(plan.stages()).hasSize(1);
        assertThat(plan.vector().getWorkerCount()).isEqualTo(16);
    }

    @Test
    void shufflesOneSideOntoTheShardsOfTheOther() {
        DistributedPlan plan = planQuery("SELECT lane_id, delay FROM events JOIN shipments USING (shipment_id)");

        assertThat(plan.stages()).hasSize(2);
        assertThat(plan.stages().getFirst().getOutput()).isInstanceOf(Partitioning.Hash.class);
        assertThat(getScannedTables(plan.stages().getFirst().root())).containsExactly("events");
    }

    @Test
    void scansOnceAndCopiesNoRowForSeveralDistinctAggregates() {
        DistributedPlan plan = planQuery(
                "SELECT count(DISTINCT lane_id), count(DISTINCT ship_day), max(ship_day), count(*) FROM shipments");

        assertThat(findNodes(plan, TableScan.class)).hasSize(1);
        assertThat(findNodes(plan, PlanNode.Expand.class)).isEmpty();
    }

    @Test
    void broadcastsSmallBuildSide() {
        DistributedPlan plan = planQuery(
                "SELECT name, ship_day FROM customers JOIN shipments USING (customer_id) WHERE country = 'DE'");

        assertThat(plan.stages()).noneMatch(stage -> stage.getOutput() instanceof Partitioning.Hash);
        assertThat(getScannedTables(findNodes(plan, Join.class).getFirst().probe()))
                .containsExactly("shipments");
    }

    @Test
    void aggregatesBelowJoinThatOnlyAddsGroupColumns() {
        DistributedPlan plan = planQuery("""
                SELECT name, sum(amount) FROM customers JOIN shipments USING (customer_id) JOIN charges USING (shipment_id)
                GROUP BY customer_id, name""");

        assertThat(plan.stages().getFirst().root()).isInstanceOf(Aggregate.class);
        assertThat(getScannedTables(plan.stages().getFirst().root())).containsExactly("charges", "shipments");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "greatest(least(amount, 500) - 100, 0) * 0.01",
                "abs(coalesce(amount, 0))",
                "-coalesce(amount, 0)"
            })
    void sumsAmountsOfVaryingScaleAtOneFixedScale(String argument) {
        for (String sql :
                List.of("SELECT sum(%s) FROM charges", "SELECT sum(net * 2) FROM (SELECT %s AS net FROM charges) c")) {
            assertThat(findNodes(planQuery(sql.formatted(argument)), Aggregate.class))
                    .as(sql)
                    .flatMap(Aggregate::calls)
                    .isNotEmpty()
                    .noneMatch(call -> call.resultType().equals(DataType.NUMERIC));
        }
    }

    @Test
    void evaluatesFallibleAggregateArgumentOnlyAfterJoin() {
        DistributedPlan plan = planQuery(
                "SELECT name, sum(lane_id / ship_day) FROM customers JOIN shipments USING (customer_id) GROUP BY name");

        assertThat(PlanNodes.findNodes(findNodes(plan, Aggregate.class).getFirst(), Join.class))
                .hasSize(1);
    }

    @Test
    void gathersPartialHistogramOfCounts() {
        DistributedPlan plan = planQuery(
                "SELECT n, count(*) FROM (SELECT count(*) AS n FROM charges GROUP BY shipment_id) counts GROUP BY n");

        assertThat(plan.stages()).noneMatch(stage -> stage.getOutput() instanceof Partitioning.Hash);
    }

    @Test
    void spreadsHotKeyOfLargeJoin() {
        Distribution distribution = new Distribution.Hashed(List.of(0), 16);
        FakeCatalog.Column id = new FakeCatalog.Column("id", DataType.BIGINT, 4_000_000);
        catalog.addTable(
                "scans",
                distribution,
                40_000_000,
                id,
                new FakeCatalog.Column("shipment_id", DataType.BIGINT, 4_000_000, 0.5));

        DistributedPlan plan = planQuery("SELECT id, lane_id FROM scans JOIN shipments USING (shipment_id)");

        List<Long> expectedHashes = List.of(KeyHash.hashLong(1));
        assertThat(plan.stages().subList(0, 2))
                .extracting(stage -> ((Partitioning.Hash) stage.getOutput()).hotKeys())
                .containsExactly(
                        new Partitioning.HotKeys(expectedHashes, false),
                        new Partitioning.HotKeys(expectedHashes, true));
    }

    @Test
    void restrictsDecorrelatedAggregateToKeysOfOuterQuery() {
        DistributedPlan plan = planQuery(
                "SELECT name, (SELECT max(ship_day) FROM shipments s WHERE s.customer_id = c.customer_id) FROM customers c WHERE name = 'x'");

        assertThat(findNodes(plan, Aggregate.class))
                .anyMatch(aggregate -> PlanNodes.findNodes(aggregate, Join.class).stream()
                        .anyMatch(join -> join.type() == JoinType.SEMI));
    }

    @Test
    void convertsLeftJoinWhosePaddedRowsALaterJoinRejects() {
        String sql =
                "SELECT count(*) FROM charges c LEFT JOIN shipments s ON s.shipment_id = c.shipment_id JOIN lanes l ON l.lane_id %s s.lane_id";

        assertThat(findNodes(planQuery(sql.formatted("=")), Join.class))
                .extracting(Join::type)
                .containsOnly(JoinType.INNER);
        assertThat(findNodes(planQuery(sql.formatted("IS NOT DISTINCT FROM")), Join.class))
                .extracting(Join::type)
                .containsAnyOf(JoinType.LEFT, JoinType.RIGHT);
    }

    @Test
    void choosesSameJoinOrderForEveryOrderOfTables() {
        Set<List<String>> scanOrders = new HashSet<>();
        for (List<String> tables :
                Collections2.permutations(List.of("lanes l", "shipments s", "charges c", "customers u"))) {
            DistributedPlan plan = planQuery(
                    "SELECT name, amount FROM " + String.join(", ", tables)
                            + " WHERE l.lane_id = s.lane_id AND s.shipment_id = c.shipment_id AND u.customer_id = s.customer_id AND region = 'x' AND country = 'y'");
            scanOrders.add(plan.stages().stream()
                    .flatMap(stage -> getScannedTables(stage.root()).stream())
                    .toList());
        }

        assertThat(scanOrders).hasSize(1);
    }

    @Test
    void joinsLongChainWithoutCrossProduct() {
        int tableCount = 40;
        String tables = IntStream.range(0, tableCount)
                .mapToObj(index -> "lanes t" + index * 7 % tableCount)
                .collect(joining(", "));
        String conditions = IntStream.range(1, tableCount)
                .mapToObj(index -> "t%s.lane_id = t%s.lane_id + 1".formatted(index, index - 1))
                .collect(joining(" AND "));

        DistributedPlan plan = planQuery("SELECT t0.region FROM " + tables + " WHERE " + conditions);

        assertThat(findNodes(plan, Join.class))
                .hasSize(tableCount - 1)
                .noneMatch(join -> join.keys().isEmpty());
    }

    @Test
    void copiesPredicateAcrossJoinEquality() {
        DistributedPlan plan = planQuery(
                "SELECT delay FROM shipments s LEFT JOIN events e ON e.shipment_id = s.shipment_id WHERE s.shipment_id IN (5, 7)");

        assertThat(findNodes(plan, TableScan.class))
                .hasSize(2)
                .allSatisfy(scan -> assertThat(scan.domains())
                        .extracting(ColumnDomain::domain)
                        .containsExactly(new ValueDomain.AnyOf(List.of(5L, 7L))));
    }

    @Test
    void extractsJoinKeyFromDisjunction() {
        DistributedPlan plan = planQuery("""
                SELECT ship_day FROM shipments s, lanes l
                WHERE (s.lane_id = l.lane_id AND region = 'a' AND ship_day = 1) OR (s.lane_id = l.lane_id AND region = 'b' AND ship_day = 2)""");

        assertThat(findNodes(plan, Join.class))
                .singleElement()
                .satisfies(join -> assertThat(join.keys()).hasSize(1));
    }

    @Test
    void keepsTopRowsInEachTaskBeforeGathering() {
        DistributedPlan plan = planQuery("SELECT amount FROM charges ORDER BY amount LIMIT 10 OFFSET 5");

        assertThat(plan.stages().getFirst().root())
                .isInstanceOfSatisfying(
                        TopN.class, topN -> assertThat(topN.rowCount()).isEqualTo(15));
        assertThat(plan.getRootStage().workers()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"""
                SELECT 1 FROM shipments s, events e WHERE (s.shipment_id = e.shipment_id AND lane_id = 1)
                OR (s.shipment_id = e.shipment_id AND delay IN (SELECT name::int FROM customers))""", """
                SELECT 1 FROM shipments s FULL JOIN events e
                ON s.shipment_id = e.shipment_id AND (delay = 1 OR lane_id IN (SELECT name::int FROM customers))""", """
                SELECT 1 FROM shipments s WHERE EXISTS (SELECT FROM events e WHERE e.shipment_id = s.shipment_id
                AND (s.lane_id = 1 OR delay IN (SELECT customer_id FROM customers, lanes WHERE name::int = lanes.lane_id)))"""})
    void guardsSubqueryAfterOrWithoutCrossProduct(String sql) {
        assertThat(findNodes(planQuery(sql), Join.class))
                .isNotEmpty()
                .noneMatch(join -> join.keys().isEmpty());
    }

    @Test
    void findsNearestRowBeforeComputingCorrelatedResult() {
        DistributedPlan plan = planQuery("""
                SELECT (SELECT e.delay + s.lane_id FROM events e WHERE e.shipment_id = s.shipment_id AND e.delay <= s.ship_day
                        ORDER BY e.delay DESC LIMIT 1) FROM shipments s""");

        assertThat(findNodes(plan, PlanNode.Window.class))
                .singleElement()
                .satisfies(window -> assertThat(window.toString()).contains("LAG"));
    }

    @Test
    void omitsUnionBranchThatConstantColumnExcludes() {
        String sql =
                "SELECT shipment_id FROM (SELECT 'c' AS kind, shipment_id FROM charges UNION ALL SELECT 'e', shipment_id FROM events) u WHERE kind = $1";

        assertThat(getScannedTables(
                        catalog.planQuery(planner, sql, "c").getRootStage().root()))
                .containsExactly("charges");
        assertThat(getScannedTables(
                        catalog.planQuery(planner, sql, "e").getRootStage().root()))
                .containsExactly("events");
    }

    @Test
    void runsLightStatementWithoutTablesOnCoordinator() {
        assertThat(catalog.bindQuery(planner, "SELECT sum(n) FROM generate_series(1, 1000) n")
                        .findLocalPlan())
                .isNotNull();
        assertThat(catalog.bindQuery(planner, "SELECT sum(n) FROM generate_series(1, 100000000) n")
                        .findLocalPlan())
                .isNull();
    }

    @Test
    void copiesVirtualTableIntoDistributedPlan() {
        catalog.addRelation(new VirtualTableDefinition(
                new QualifiedName("public", "settings"),
                List.of(new ColumnDefinition(0, "lane_id", DataType.INTEGER, false))));

        DistributedPlan plan = planQuery("SELECT ship_day FROM shipments JOIN settings USING (lane_id)");

        assertThat(findNodes(plan, VirtualScan.class)).isEmpty();
        assertThat(findNodes(plan, ValuesList.class))
                .containsExactly(new ValuesList(
                        List.of(DataType.INTEGER), List.of(List.of(new Constant(1L, DataType.INTEGER)))));
    }

    @Test
    void explainsStagesAndVector() {
        BoundQuery query = catalog.bindQuery(
                planner,
                "SELECT region, count(*) FROM shipments JOIN lanes USING (lane_id) WHERE ship_day >= 100 GROUP BY 1");
        DistributedPlan plan = query.planDistributed(new ExecutionTarget(catalog, 1));

        List<String> lines = query.explainPlan(plan, catalog, stageId -> List.of("note " + stageId));

        assertThat(String.join("\n", lines))
                .containsSubsequence(
                        "(cost=0.00..",
                        "Stage 1: result",
                        "note 1",
                        "Final aggregate by region",
                        "Stage 0: gather to stage 1",
                        "Inner hash join on lane_id = lane_id",
                        "Scan public.shipments [lane_id] where ship_day >= 100",
                        "Resource vector: workers=16 threads=16",
                        "threads=1 on worker-0");
    }

    private DistributedPlan planQuery(String sql) {
        return catalog.planQuery(planner, sql);
    }

    private List<String> getScannedTables(PlanNode root) {
        return PlanNodes.findNodes(root, TableScan.class).stream()
                .map(scan -> catalog.findTable(scan.tableId()).name().name())
                .toList();
    }

    static <T extends PlanNode> List<T> findNodes(DistributedPlan plan, Class<T> nodeClass) {
        return plan.stages().stream()
                .flatMap(stage -> PlanNodes.findNodes(stage.root(), nodeClass).stream())
                .toList();
    }
}
