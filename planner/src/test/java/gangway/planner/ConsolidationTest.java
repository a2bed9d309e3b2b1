package gangway.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.catalog.Distribution;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConsolidationTest {
    private static final String WINDOW_QUERY = """
        SELECT max(gap) FROM (SELECT a - lag(a) OVER (PARTITION BY b ORDER BY a) AS gap FROM facts) AS gaps""";

    @AutoClose
    private final Planner planner = new Planner();

    @Test
    void sendsOnlyRemoteShardsOnBusyCluster() {
        FakeCatalog catalog = createCatalog(4, 1_000_000);

        DistributedPlan plan = planQuery(catalog, WINDOW_QUERY, Set.of(), _ -> 1e9);

        assertThat(plan.isValid(catalog)).isTrue();
        assertThat(hasShuffle(plan)).isFalse();
        assertThat(plan.stages()).hasSize(2);
        assertThat(plan.tasks().getLast().scans().getFirst().shards()).hasSize(12);
        assertThat(plan.tasks().stream()
                        .flatMap(task -> task.scans().stream())
                        .flatMapToInt(scan -> Arrays.stream(scan.shards())))
                .hasSize(16)
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest(name = "workerCount={0}")
    @CsvSource({"4, 3", "8, 4"})
    void scansWideRowsOnceIfTheirJoinMayRunOnOneWorker(int workerCount, int expectedScanCount) throws IOException {
        FakeCatalog catalog = FullClose.createCatalog(workerCount, 1, /* spreadsHotKeys= */ false);
        String sql = Iterables.find(
                        FullClose.readQueries(), query -> query.sql().contains("NOT EXISTS (SELECT 1 FROM scan_events"))
                .sql();

        DistributedPlan plan = planQuery(catalog, sql, Set.of(), _ -> 0);

        assertThat(plan.stages().stream()
                        .flatMap(stage -> PlanNodes.findNodes(stage.root(), PlanNode.TableScan.class).stream()))
                .hasSize(expectedScanCount);
    }

    @Test
    void choosesNeitherAvoidedNorOverloadedWorker() {
        FakeCatalog catalog = createCatalog(4, 1_000_000);
        for (int attempt = 0; attempt < 20; attempt++) {
            DistributedPlan plan = planQuery(catalog, WINDOW_QUERY, Set.of(0), worker -> worker == 1 ? 1e10 : 1e9);

            assertThat(hasShuffle(plan)).isFalse();
            assertThat(plan.getRootStage().workers()[0]).isIn(2, 3);
        }
    }

    @ParameterizedTest(name = "workerCount={0}, rowCount={1}, delayNanos={2}")
    @CsvSource({"4, 1000000, 0", "4, 1000000, NaN", "4, 1000000000, 1e12", "16, 1000000, 1e9"})
    void keepsShuffleIfClusterIsIdleOrLargeOrQueryIsLong(int workerCount, long rowCount, double delayNanos) {
        assertThat(hasShuffle(planQuery(createCatalog(workerCount, rowCount), WINDOW_QUERY, Set.of(), _ -> delayNanos)))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "mode() WITHIN GROUP (ORDER BY a) | false",
                "length(string_agg(a::text, ',')) | true",
                "cardinality(array_agg(a)) | true",
                "length(jsonb_agg(a)::text) | true"
            })
    void keepsShuffleIfResultsCannotSpill(String value, boolean expectsShuffle) {
        String sql = "SELECT max(v) FROM (SELECT " + value + " AS v FROM facts GROUP BY b) AS groups";

        assertThat(hasShuffle(planQuery(createCatalog(4, 1_000_000), sql, Set.of(), _ -> 1e9)))
                .isEqualTo(expectsShuffle);
    }

    @Test
    void keepsShuffleAroundVeryWideExpression() {
        String terms =
                IntStream.range(0, 200).mapToObj(index -> "gap % 1" + index).collect(Collectors.joining(", "));
        String sql = WINDOW_QUERY.replace("max(gap)", "max(greatest(" + terms + "))") + " WHERE gap = 5";

        assertThat(hasShuffle(planQuery(createCatalog(4, 200_000), sql, Set.of(), _ -> 1e9)))
                .isTrue();
    }

    @Test
    void keepsPartialAggregationAtTheShards() {
        DistributedPlan plan = planQuery(createCatalog(4, 20_000_000), "SELECT sum(b) FROM facts", Set.of(), _ -> 1e9);

        assertThat(plan.tasks().getLast().scans()).isEmpty();
    }

    private static FakeCatalog createCatalog(int workerCount, long rowCount) {
        FakeCatalog catalog = new FakeCatalog(workerCount);
        catalog.addTable(
                "facts",
                new Distribution.Hashed(List.of(0), 16),
                rowCount,
                new FakeCatalog.Column("a", DataType.BIGINT, 100_000, 0),
                new FakeCatalog.Column("b", DataType.BIGINT, 100_000, 0));
        return catalog;
    }

    private DistributedPlan planQuery(
            FakeCatalog catalog, String sql, Set<Integer> avoidedWorkers, IntToDoubleFunction delays) {
        return catalog.bindQuery(planner, sql)
                .planDistributed(new ExecutionTarget(catalog, FakeCatalog.THREAD_LIMIT, avoidedWorkers, delays));
    }

    private static boolean hasShuffle(DistributedPlan plan) {
        return plan.stages().stream().anyMatch(stage -> stage.getOutput() instanceof Partitioning.Hash);
    }
}
