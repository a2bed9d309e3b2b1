package gangway.planner;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.Values;
import gangway.plan.DistributedPlan;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.HotKeyMap;
import gangway.plan.catalog.Spread;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.scheduling.PlanResizer;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the answers of distributed plans with DuckDB's. The tables are tiny, but their statistics claim random sizes,
 * so the optimizer chooses the shuffles, broadcasts and early aggregations that it otherwise reserves for large tables.
 */
class DistributedAnswerTest {
    private static final int QUERY_COUNT = 40;
    private static final int VALUE_COUNT = 6;
    private static final List<DataType> TYPES =
            List.of(DataType.INTEGER, DataType.INTEGER, DataType.BIGINT, DataType.ofNumeric(8, 2));

    static IntStream generateSeeds() {
        return IntStream.range(0, Integer.getInteger("gangway.seedCount", 6));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesDuckDbForRandomQueriesAndLayouts(int seed) throws SQLException {
        RandomGenerator random = new SplittableRandom(seed);
        compareAnswers(random, 4 + random.nextInt(6), 8, Set.of(), DistributedAnswerTest::listPlainLayouts);
    }

    /** The grid's last row is incomplete, and the avoided workers need replacements as forwarders. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesDuckDbWithForwardedExchanges(int seed) throws SQLException {
        compareAnswers(
                new SplittableRandom(seed), 150, 150, Set.of(0, 14, 77), DistributedAnswerTest::listPlainLayouts);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesDuckDbWithRandomHotKeys(int seed) throws SQLException {
        RandomGenerator random = new SplittableRandom(seed);
        compareAnswers(
                random, 4 + random.nextInt(9), 12, Set.of(), shardCount -> listSpreadLayouts(shardCount, random));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesDuckDbWithRandomHotKeysAndForwardedExchanges(int seed) throws SQLException {
        RandomGenerator random = new SplittableRandom(seed);
        compareAnswers(random, 150, 150, Set.of(0, 14, 77), shardCount -> listSpreadLayouts(shardCount, random));
    }

    /** Each worker of a small, busy cluster holds most shards, so the stages around large exchanges move to one of them. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesDuckDbWithConsolidatedStages(int seed) throws SQLException {
        RandomGenerator random = new SplittableRandom(seed);
        compareAnswers(
                random,
                4 + seed % 2,
                12,
                Set.of(),
                shardCount -> seed % 3 == 0 ? listSpreadLayouts(shardCount, random) : listPlainLayouts(shardCount),
                1e9);
    }

    /** The last stage scans no table, but receives the parts of hot keys by shard. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesDuckDbForHotKeysThatAreSpreadByAnotherColumn(int seed) throws SQLException {
        RandomGenerator random = new SplittableRandom(seed);
        List<String> queries = List.of(
                "SELECT a, b, rank() OVER (PARTITION BY a, c ORDER BY b) AS c FROM t%s",
                "SELECT a, sum(b) AS b, c FROM t%s GROUP BY a, c",
                "SELECT a, x.b, y.b AS c FROM t%s x FULL JOIN t%s y USING (a, c)");
        compareAnswers(
                random,
                4 + seed % 5,
                12,
                Set.of(),
                shardCount -> listSpreadLayouts(shardCount, random),
                seed % 2 == 0 ? 1e9 : Double.NaN,
                () -> queries.get(random.nextInt(queries.size()))
                        .formatted(
                                random.nextInt(RandomRelations.TABLE_COUNT),
                                random.nextInt(RandomRelations.TABLE_COUNT)));
    }

    /** The branches have random layouts, so most unions have several parts that are reduced before they move. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesDuckDbForAggregatesAndSortsOfUnions(int seed) throws SQLException {
        RandomGenerator random = new SplittableRandom(seed);
        List<String> branches = List.of(
                "SELECT a, b, c FROM t%s",
                "SELECT a, b, c FROM t%s",
                "SELECT b AS a, b, -c AS c FROM t%s",
                "SELECT c AS a, 1 AS b, a AS c FROM t%s WHERE b > 1",
                "SELECT a, b, c FROM t%s WHERE a + b < 0",
                "SELECT a, b, c FROM t%s WHERE 1 = 0",
                "SELECT a, max(b) AS b, count(*) AS c FROM t%s GROUP BY a",
                "SELECT 2 AS a, CAST(NULL AS integer) AS b, %s AS c");
        List<String> queries = List.of(
                "SELECT a, sum(b) AS b, count(c) AS c FROM (%s) u GROUP BY a",
                "SELECT a, b, min(c) FILTER (WHERE c > a) AS c FROM (%s) u GROUP BY a, b",
                "SELECT count(*) AS a, max(b) AS b, sum(coalesce(c, 0)) AS c FROM (%s) u",
                "SELECT count(*) AS a, 1 AS b, 2 AS c FROM (%s) u",
                "SELECT k AS a, k AS b, round(avg(v) * 64 + 0.0001) AS c FROM (SELECT a + b AS k, c * 2 AS v FROM (%s) u) p GROUP BY k",
                "SELECT a, b, sum(c) AS c FROM (%s) u GROUP BY ROLLUP (a, b)",
                "SELECT a, count(DISTINCT b) AS b, sum(c) AS c FROM (%s) u GROUP BY a",
                "SELECT DISTINCT a, b, c FROM (%s) u",
                "SELECT a, b, sum(sum(c)) OVER (PARTITION BY a ORDER BY b NULLS LAST) AS c FROM (%s) u GROUP BY a, b",
                "SELECT * FROM (%s) u ORDER BY a DESC NULLS FIRST, b NULLS LAST, c NULLS LAST LIMIT 7",
                "SELECT * FROM (%s) u ORDER BY a + b NULLS LAST, a NULLS LAST, b NULLS LAST, c NULLS LAST LIMIT 9 OFFSET 12",
                "SELECT * FROM (%s) u ORDER BY c NULLS LAST, b NULLS LAST, a NULLS LAST OFFSET 3");
        int workerCount = seed % 3 == 2 ? 150 : 4 + seed % 5;
        compareAnswers(
                random,
                workerCount,
                Math.max(12, workerCount),
                Set.of(),
                shardCount -> seed % 4 == 3 ? listSpreadLayouts(shardCount, random) : listPlainLayouts(shardCount),
                seed % 2 == 0 ? 1e9 : Double.NaN,
                () -> queries.get(random.nextInt(queries.size()))
                        .formatted(random.ints(random.nextInt(2, 6), 0, branches.size())
                                .mapToObj(index ->
                                        branches.get(index).formatted(random.nextInt(RandomRelations.TABLE_COUNT)))
                                .collect(joining(" UNION ALL "))));
    }

    /** The stored rows of the first window keep their shards, and so does the exchange that the join adds to their reader. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesDuckDbWithConsolidatedReadersOfSpreadRows(int seed) throws SQLException {
        RandomGenerator random = new SplittableRandom(seed);
        compareAnswers(
                random, 4, 12, Set.of(), shardCount -> listSpreadLayouts(shardCount, random), 1e9, () -> """
                SELECT c AS a, count(*) AS b, max(total) AS c
                FROM (SELECT *, sum(c) OVER () AS total FROM t%s) x FULL JOIN (SELECT a, b FROM t%s) y USING (a, b) GROUP BY 1
                """.formatted(
                        random.nextInt(RandomRelations.TABLE_COUNT), random.nextInt(RandomRelations.TABLE_COUNT)));
    }

    private static void compareAnswers(
            RandomGenerator random,
            int workerCount,
            int shardCount,
            Set<Integer> avoidedWorkers,
            IntFunction<List<Distribution>> layoutFactory)
            throws SQLException {
        compareAnswers(random, workerCount, shardCount, avoidedWorkers, layoutFactory, Double.NaN);
    }

    private static void compareAnswers(
            RandomGenerator random,
            int workerCount,
            int shardCount,
            Set<Integer> avoidedWorkers,
            IntFunction<List<Distribution>> layoutFactory,
            double delayNanos)
            throws SQLException {
        compareAnswers(
                random,
                workerCount,
                shardCount,
                avoidedWorkers,
                layoutFactory,
                delayNanos,
                () -> new RandomRelations(random).generateQuery(2));
    }

    /** Runs each query as a read, and as the source of an insertion. */
    private static void compareAnswers(
            RandomGenerator random,
            int workerCount,
            int shardCount,
            Set<Integer> avoidedWorkers,
            IntFunction<List<Distribution>> layoutFactory,
            double delayNanos,
            Supplier<String> queries)
            throws SQLException {
        List<Distribution> layouts = layoutFactory.apply(shardCount);
        FakeCatalog catalog = new FakeCatalog(workerCount);
        catalog.setHostCount(workerCount % 2 == 0 ? workerCount : 1);
        InMemoryCluster cluster = new InMemoryCluster();
        try (Planner planner = new Planner();
                Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement reference = connection.createStatement()) {
            StringJoiner setup = new StringJoiner("; ");
            for (int index = 0; index < RandomRelations.TABLE_COUNT; index++) {
                fillTable(createTable("t" + index, catalog, layouts, random), cluster, setup, random);
            }
            // DuckDB's optimizer gives wrong rows for some of these queries, such as EXISTS with <> on a NULL.
            reference.execute("SET threads = 1; PRAGMA disable_optimizer; " + setup);
            catalog.addTable(
                    "target",
                    layouts.getFirst(),
                    1000,
                    Stream.of("a", "b", "c")
                            .map(column -> new FakeCatalog.Column(column, DataType.ofNumeric(18, 2), 100))
                            .toArray(FakeCatalog.Column[]::new));
            for (int index = 0; index < QUERY_COUNT; index++) {
                String querySql = queries.get();
                List<String> expectedRows = formatRows(queryRows(reference, querySql));
                for (String sql : List.of(querySql, "INSERT INTO target " + querySql)) {
                    BoundQuery query = catalog.bindQuery(planner, sql);
                    DistributedPlan plan = query.planDistributed(
                            new ExecutionTarget(catalog, FakeCatalog.THREAD_LIMIT, avoidedWorkers, _ -> delayNanos));

                    assertThat(plan.isValid(catalog)).isTrue();
                    Supplier<String> description = () -> sql + "\n" + setup + "\n"
                            + String.join("\n", query.explainPlan(plan, catalog, _ -> List.of()));
                    DistributedPlan sizedPlan = index % 2 == 0 ? plan : PlanResizer.limitThreads(plan, 1);
                    var rows = assertDoesNotThrow(() -> cluster.executePlan(sizedPlan), sql);
                    assertThat(formatRows(
                                    sql.equals(querySql) ? rows : Lists.transform(rows, row -> row.subList(0, 3))))
                            .as(description)
                            .isEqualTo(expectedRows);
                }
            }
        }
    }

    static List<Distribution> listPlainLayouts(int shardCount) {
        return List.of(
                new Distribution.Hashed(List.of(0), shardCount),
                new Distribution.Hashed(List.of(0), shardCount),
                new Distribution.Hashed(List.of(1), shardCount),
                new Distribution.Hashed(List.of(0, 1), shardCount),
                new Distribution.Hashed(List.of(0), 5),
                new Distribution.Hashed(List.of(0), 1),
                new Distribution.Unkeyed(shardCount),
                new Distribution.Replicated());
    }

    /** Most tables share a key, so that joins meet equal maps, different maps, other spread columns and no map. */
    static List<Distribution> listSpreadLayouts(int shardCount, RandomGenerator random) {
        HotKeyMap sharedMap = drawHotKeys(1, shardCount, random);
        HotKeyMap compositeMap = drawHotKeys(2, shardCount, random);
        return List.of(
                createSpreadLayout(List.of(0), shardCount, 1, sharedMap),
                createSpreadLayout(List.of(0), shardCount, 1, sharedMap),
                createSpreadLayout(List.of(0), shardCount, 1, sharedMap),
                createSpreadLayout(List.of(0), shardCount, 2, sharedMap),
                createSpreadLayout(List.of(0), shardCount, 1, drawHotKeys(1, shardCount, random)),
                createSpreadLayout(List.of(1), shardCount, 0, sharedMap),
                createSpreadLayout(List.of(0, 1), shardCount, 2, compositeMap),
                createSpreadLayout(List.of(0, 1), shardCount, 2, compositeMap),
                createSpreadLayout(List.of(0), 5, 1, drawHotKeys(1, 5, random)),
                new Distribution.Hashed(List.of(0), shardCount),
                new Distribution.Hashed(List.of(0), shardCount),
                random.nextBoolean() ? new Distribution.Unkeyed(shardCount) : new Distribution.Replicated());
    }

    private static Distribution createSpreadLayout(
            List<Integer> key, int shardCount, int spreadColumnId, HotKeyMap hotKeys) {
        return new Distribution.Hashed(key, shardCount, new Spread(Spread.Mode.AUTOMATIC, spreadColumnId, hotKeys));
    }

    /** Makes about half of the keys hot, which may include NULL. Some have more parts than there are shards. */
    private static HotKeyMap drawHotKeys(int keyColumnCount, int shardCount, RandomGenerator random) {
        Map<Long, List<Integer>> shardsByKeyHash = new HashMap<>();
        boolean dividesKeys = random.nextInt(6) > 0;
        for (int index = 0; index < Math.pow(5, keyColumnCount); index++) {
            long keyHash = 0;
            for (int column = 0; column < keyColumnCount; column++) {
                long value = random.nextLong(-1, VALUE_COUNT);
                keyHash = KeyHash.combineHashes(keyHash, KeyHash.hashValue(value < 0 ? null : value));
            }
            int partCount = dividesKeys ? 1 + random.nextInt(random.nextInt(4) == 0 ? 2 * shardCount : 4) : 1;
            shardsByKeyHash.put(
                    keyHash, random.ints(partCount, 0, shardCount).boxed().toList());
        }
        return new HotKeyMap(shardsByKeyHash);
    }

    static TableDefinition createTable(
            String name, FakeCatalog catalog, List<Distribution> distributions, RandomGenerator random) {
        FakeCatalog.Column[] columns = Stream.of("a", "b", "c")
                .map(column -> new FakeCatalog.Column(
                        column,
                        TYPES.get(random.nextInt(TYPES.size())),
                        (int) Math.pow(10, 1 + random.nextInt(6)),
                        random.nextInt(3) == 0 ? 0.5 : 0))
                .toArray(FakeCatalog.Column[]::new);
        TableDefinition table = catalog.addTable(
                name,
                distributions.get(random.nextInt(distributions.size())),
                (long) Math.pow(10, 3 + random.nextInt(6)),
                columns);
        if (random.nextInt(8) == 0) {
            catalog.setReplicas(name, 0, 3);
        }
        return table;
    }

    static void fillTable(TableDefinition table, InMemoryCluster cluster, StringJoiner setup, RandomGenerator random) {
        String name = table.name().name();
        setup.add(table.columns().stream()
                .map(column -> column.name() + " " + column.type())
                .collect(joining(", ", "CREATE TABLE " + name + " (", ")")));
        int rowCount = random.nextInt(15) == 0 ? 0 : 14;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            List<@Nullable Object> row = new ArrayList<>();
            for (DataType type : table.getColumnTypes()) {
                row.add(
                        random.nextInt(7) == 0
                                ? null
                                : Values.boxLong(
                                        type, random.nextLong(VALUE_COUNT) * (type.hasFixedScale() ? 100 : 1)));
            }
            cluster.insertRow(table, row);
            setup.add("INSERT INTO " + name + " VALUES (" + formatRow(row) + ")");
        }
    }

    private static List<List<@Nullable Object>> queryRows(Statement reference, String sql) throws SQLException {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        // DuckDB loses the outer rows whose correlated value is NULL if the subquery of NOT IN materializes a CTE.
        String inlinedSql =
                sql.replace("WITH w AS", "WITH w AS NOT MATERIALIZED").replace("random() < 2", "true");
        try (ResultSet result = reference.executeQuery(inlinedSql)) {
            while (result.next()) {
                rows.add(Arrays.asList(result.getObject(1), result.getObject(2), result.getObject(3)));
            }
        }
        return rows;
    }

    private static List<String> formatRows(List<List<@Nullable Object>> rows) {
        return rows.stream().map(DistributedAnswerTest::formatRow).sorted().toList();
    }

    private static String formatRow(List<@Nullable Object> row) {
        return row.stream()
                .map(value -> value == null
                        ? "NULL"
                        : new BigDecimal(value.toString()).stripTrailingZeros().toPlainString())
                .collect(joining(", "));
    }
}
