package gangway.planner;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.LongVector;
import gangway.columnar.StatisticsCollector;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.HotKeyMap;
import gangway.plan.catalog.Spread;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.FakeCatalog.Column;
import gangway.planner.spread.KeyCounts;
import gangway.planner.spread.KeyUse;
import gangway.planner.spread.SpreadPolicy;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SpreadPolicyTest {
    private static final int SHARD_COUNT = 20;
    private static final int ROW_COUNT = 4_000_000;
    private static final long HOT_HASH = KeyHash.hashLong(1);

    private final FakeCatalog catalog = new FakeCatalog(SHARD_COUNT);

    /** The column {@code region} has a value as frequent as the hot key, as if it depended on the key. */
    @BeforeEach
    void createTables() {
        for (String name : List.of("orders", "lines")) {
            catalog.addTable(
                    name,
                    new Distribution.Hashed(List.of(0), SHARD_COUNT),
                    ROW_COUNT,
                    new Column("account", DataType.BIGINT, 10_000),
                    new Column("region", DataType.BIGINT, 5_000, 0.5),
                    new Column("tour", DataType.BIGINT, 20_000),
                    new Column("order_id", DataType.BIGINT, 400_000));
        }
    }

    @Test
    void addsAMapAtOneThresholdAndRemovesItAtHalfOfThat() {
        assertThat(applyPolicy(Map.of(), countKeys("orders", 0.04))).isEmpty();
        assertThat(applyPolicy(Map.of(), countKeys("orders", 0.06))).hasSize(1);
        assertThat(applyPolicy(Map.of(), countKeys("orders", 0.04))).isEmpty();
        assertThat(applyPolicy(Map.of(), countKeys("orders", 0.09))).isEmpty();
        assertThat(applyPolicy(Map.of(), countKeys("orders", 0.5))).hasSize(1);
        assertThat(Set.copyOf(getSpread("orders").hotKeys().listShards(HOT_HASH, SHARD_COUNT)))
                .hasSize(SHARD_COUNT);

        assertThat(applyPolicy(Map.of(), countKeys("orders", 0.02))).hasSize(1);
        assertThat(getSpread("orders")).isEqualTo(Spread.DEFAULT);
    }

    @Test
    void changesTheColumnOnlyWhenJoinsHaveMovedEnoughRowsAndItDividesTheKey() {
        applyPolicy(Map.of(), countKeys("orders", 0.5), countKeys("lines", 0.5));
        assertThat(getSpread("orders").columnId()).isEqualTo(3);

        assertThat(applyToBoth(Map.of(createUse(2), 3.0 * ROW_COUNT))).isEmpty();
        assertThat(applyToBoth(Map.of(createUse(1), 90.0 * ROW_COUNT))).isEmpty();
        assertThat(applyToBoth(Map.of(createUse(2), 9.0 * ROW_COUNT, createUse(3), 5.0 * ROW_COUNT)))
                .isEmpty();
        assertThat(applyToBoth(Map.of(createUse(2), 9.0 * ROW_COUNT, createUse(3), 4.0 * ROW_COUNT)))
                .hasSize(2);
        assertThat(getSpread("lines").columnId()).isEqualTo(2);
        assertThat(applyToBoth(Map.of())).isEmpty();
    }

    @Test
    void guessesAKeyAndItsReferenceBeforeTheirLoadedPartsOverlap() {
        for (String name : List.of("invoices", "receipts")) {
            catalog.addTable(
                    name,
                    new Distribution.Hashed(List.of(0), SHARD_COUNT),
                    ROW_COUNT,
                    new Column("account", DataType.BIGINT, 10_000),
                    new Column(name + "_number", DataType.BIGINT, 1),
                    new Column("invoice_id", DataType.BIGINT, 1));
            for (int columnId : new int[] {1, 2}) {
                long firstValue = 2L * ROW_COUNT * (2 * catalog.getTable(name).id() + columnId);
                StatisticsCollector values = new StatisticsCollector(DataType.BIGINT);
                for (long start = firstValue; start < firstValue + ROW_COUNT; start += 1000) {
                    values.addVector(
                            new LongVector(LongStream.range(start, start + 1000).toArray(), null), 1000);
                }
                catalog.setColumnStatistics(name, columnId, values.build());
            }
        }

        applyPolicy(Map.of(), countKeys("invoices", 0.5), countKeys("receipts", 0.5));

        assertThat(List.of(
                        getSpread("invoices").columnId(), getSpread("receipts").columnId()))
                .containsOnly(2);
    }

    @Test
    void rewritesABalancedTableForAnotherOnlyIfTheyAreJoined() {
        applyPolicy(Map.of(), countKeys("orders", 0.06));

        assertThat(applyPolicy(Map.of(), countKeys("orders", 0.06), countKeys("lines", 0.5)))
                .containsOnlyKeys(catalog.getTable("lines").id());
        applyPolicy(Map.of(createUse(3), 9.0 * ROW_COUNT), countKeys("orders", 0.06), countKeys("lines", 0.5));
        assertThat(getSpread("orders").hotKeys()).isEqualTo(getSpread("lines").hotKeys());
    }

    @Test
    void erasesAKeyFromASharedMapOnceNoTableHasIt() {
        applyToBoth(Map.of());

        applyLayouts(SpreadPolicy.planErasure(countKeys("orders", 0), List.of(catalog.getTable("lines"))));
        assertThat(getSpread("orders").descriptionsByKeyHash()).isEmpty();
        assertThat(getSpread("orders").hotKeys().shardsByKeyHash()).containsOnlyKeys(HOT_HASH);

        applyLayouts(SpreadPolicy.planErasure(countKeys("lines", 0), List.of(catalog.getTable("orders"))));
        assertThat(List.of(getSpread("orders"), getSpread("lines"))).containsOnly(Spread.DEFAULT);
    }

    private KeyUse createUse(int columnId) {
        return KeyUse.of(
                new KeyUse.Column(catalog.getTable("orders").id(), columnId),
                new KeyUse.Column(catalog.getTable("lines").id(), columnId));
    }

    /** Returns the counts of a table in which one key has {@code hotShare} of the rows, and the others are even. */
    private KeyCounts countKeys(String name, double hotShare) {
        TableDefinition table = catalog.getTable(name);
        long hotRowCount = Math.round(hotShare * ROW_COUNT);
        long[] shardRowCounts = new long[SHARD_COUNT];
        Arrays.fill(shardRowCounts, (ROW_COUNT - hotRowCount) / SHARD_COUNT);
        HotKeyMap hotKeys = table.distribution().getHotKeys();
        List<Integer> shards = hotKeys.listShards(HOT_HASH, SHARD_COUNT);
        shards.forEach(shard -> shardRowCounts[shard] += hotRowCount / shards.size());
        return new KeyCounts(
                table,
                shardRowCounts,
                hotRowCount == 0 ? Map.of() : Map.of(HOT_HASH, new Spread.KeyDescription("1", hotRowCount)));
    }

    private Map<Long, Distribution> applyToBoth(Map<KeyUse, Double> rowCountsByUse) {
        return applyPolicy(rowCountsByUse, countKeys("orders", 0.5), countKeys("lines", 0.5));
    }

    private Map<Long, Distribution> applyPolicy(Map<KeyUse, Double> rowCountsByUse, KeyCounts... tables) {
        Map<Long, Distribution> layouts = SpreadPolicy.planLayouts(List.of(tables), catalog, rowCountsByUse, _ -> true);
        applyLayouts(layouts);
        return layouts;
    }

    private void applyLayouts(Map<Long, Distribution> layoutsByTableId) {
        layoutsByTableId.forEach((id, layout) ->
                catalog.setDistribution(catalog.findTable(id).name().name(), layout));
    }

    private Spread getSpread(String name) {
        return catalog.getTable(name).distribution().spread();
    }
}
