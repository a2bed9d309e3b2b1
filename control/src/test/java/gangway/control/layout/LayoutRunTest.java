package gangway.control.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.LayoutChange;
import gangway.control.catalog.LayoutChange.WritePause;
import gangway.control.catalog.LayoutRules;
import gangway.control.catalog.ShardCountPolicy;
import gangway.control.catalog.ShardWrite;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.catalog.WriteFootprint;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.HotKeyMap;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Spread;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs layout changes against a catalog and a clock, with tickets that take a fixed time. */
final class LayoutRunTest {
    private static final long PASS_MILLIS = 50;
    private static final Distribution.Hashed FOUR_SHARDS = new Distribution.Hashed(List.of(0), 4);
    private static final Distribution.Hashed SIX_SHARDS = new Distribution.Hashed(List.of(0), 6);

    private Catalog catalog = Catalog.INITIAL;
    private long nowMillis;
    private long nextWriteId = 1_000;
    private long pausedMillis;
    private final List<CopyPass> passes = new ArrayList<>();

    /** The time at which each open write commits. */
    private final Map<Long, Long> commitTimesByWriteId = new TreeMap<>();

    /** How long each write of the feed stays open, or 0 without a feed. */
    private long feedWriteMillis;

    private int conflictCount;

    @BeforeEach
    void addWorkers() {
        addWorkers(4);
    }

    @Test
    void swapsBesideAFeedAfterOneShortPause() {
        createTable(1, FOUR_SHARDS);
        feedWriteMillis = 30;

        runChange(Map.of(1L, SIX_SHARDS), /* isAutomatic= */ true);

        assertThat(catalog.getTable(1).definition().distribution()).isEqualTo(SIX_SHARDS);
        assertThat(conflictCount).isZero();
        assertThat(pausedMillis).isBetween(PASS_MILLIS, 200L);
    }

    @Test
    void automaticChangeWaitsForAnOpenTransactionWithoutAPause() {
        createTable(1, FOUR_SHARDS);
        commitTimesByWriteId.put(nextWriteId++, 120_000L);

        runChange(Map.of(1L, SIX_SHARDS), /* isAutomatic= */ true);

        assertThat(nowMillis).isBetween(120_000L, 122_000L);
        assertThat(conflictCount).isZero();
        assertThat(pausedMillis).isLessThan(200);
    }

    @Test
    void automaticChangeGivesUpWhereThatOfAUserForcesTheSwap() {
        createTable(1, FOUR_SHARDS);
        commitTimesByWriteId.put(nextWriteId++, Long.MAX_VALUE);

        assertThatThrownBy(() -> runChange(Map.of(1L, SIX_SHARDS), /* isAutomatic= */ true))
                .hasMessageContaining("gave way");
        assertThat(pausedMillis).isZero();

        long startMillis = nowMillis;
        runChange(Map.of(1L, SIX_SHARDS), /* isAutomatic= */ false);
        assertThat(nowMillis - startMillis).isBetween(3_000L, 4_000L);
        assertThat(conflictCount).isEqualTo(1);
    }

    @Test
    void changeOfHotKeysCopiesOnlyTheirShardsAndSwapsAllTablesInOneCommit() {
        createTable(1, FOUR_SHARDS);
        createTable(2, FOUR_SHARDS);
        long[] keptWriteIds = catalog.getTable(1).writes().getWriteIds(3);
        // The hash 0 belongs to shard 0.
        Distribution spread =
                FOUR_SHARDS.withSpread(new Spread(Spread.Mode.AUTOMATIC, 0, new HotKeyMap(Map.of(0L, List.of(0, 1)))));

        runChange(Map.of(1L, spread, 2L, spread), /* isAutomatic= */ true);

        assertThat(passes)
                .hasSize(2)
                .allSatisfy(pass -> assertThat(pass.newWriteIdsByShard()).containsOnlyKeys(0));
        assertThat(catalog.getTable(1).writes().getWriteIds(3)).isEqualTo(keptWriteIds);
        assertThat(catalog.tables().values())
                .allSatisfy(table -> assertThat(
                                table.writes().getContents().writes().getLast().commitVersion())
                        .isEqualTo(catalog.version()));
    }

    @Test
    void limitsTheRateOfAutomaticChanges() {
        createTable(1, FOUR_SHARDS);
        runChange(Map.of(1L, SIX_SHARDS), /* isAutomatic= */ true);

        assertThatThrownBy(() -> runChange(Map.of(1L, FOUR_SHARDS), /* isAutomatic= */ true))
                .hasMessageContaining("has just finished");
        nowMillis += 10_000;
        runChange(Map.of(1L, FOUR_SHARDS), /* isAutomatic= */ true);
    }

    @Test
    void allowsAnotherAutomaticChangeSoonAfterATableHasDoubled() {
        createTable(1, FOUR_SHARDS);
        runChange(Map.of(1L, SIX_SHARDS), /* isAutomatic= */ true, /* delayMillis= */ 60_000);
        nowMillis += 10_000;

        insertRows(1, nextWriteId++);
        assertThat(LayoutRules.allowsAutomaticChange(catalog.getTable(1), nowMillis))
                .isFalse();
        insertRows(1, nextWriteId++);
        assertThat(LayoutRules.allowsAutomaticChange(catalog.getTable(1), nowMillis))
                .isTrue();
    }

    @Test
    void keepsTheDefaultShardCountUntilTheClusterHasOutgrownIt() {
        createTable(1, new Distribution.Hashed(List.of(0), 8));
        createTable(2, new Distribution.Hashed(List.of(0), 8));
        createTable(3, new Distribution.Unkeyed(8));
        createTable(4, new Distribution.Hashed(List.of(0), 9));
        GrowthMonitor monitor = new GrowthMonitor();

        addWorkers(7);
        assertThat(ShardCountPolicy.getDefaultShardCount(catalog)).isEqualTo(8);
        assertThat(monitor.pollTargets(catalog, 0, 0)).isEmpty();
        assertThat(monitor.pollTargets(catalog, 100_000, 0)).isEmpty();

        addWorkers(9);
        assertThat(monitor.pollTargets(catalog, 110_000, 0)).isEmpty();
        createTable(5, new Distribution.Hashed(List.of(0), ShardCountPolicy.getDefaultShardCount(catalog)));
        addWorkers(1);
        assertThat(monitor.pollTargets(catalog, 160_000, 0)).isEmpty();
        Map<Long, Distribution> targets = monitor.pollTargets(catalog, 220_000, 0);
        assertThat(targets).containsOnlyKeys(1L, 2L);
        assertThat(targets.values()).containsOnly(new Distribution.Hashed(List.of(0), 20));

        runChange(targets, /* isAutomatic= */ true);
        assertThat(catalog.getTable(1).groupId()).isEqualTo(catalog.getTable(5).groupId());
        assertThat(monitor.pollTargets(catalog, 900_000, 900_000)).isEmpty();
    }

    private void runChange(Map<Long, Distribution> targets, boolean isAutomatic) {
        runChange(targets, isAutomatic, /* delayMillis= */ 0);
    }

    /** The run starts {@code delayMillis} after the request. */
    private void runChange(Map<Long, Distribution> targets, boolean isAutomatic, long delayMillis) {
        catalog = catalog.applyChanges(targets.entrySet().stream()
                .map(target -> new CatalogChange.RequestLayoutChange(
                        target.getKey(),
                        catalog.getTable(target.getKey()).definition().distribution(),
                        target.getValue(),
                        "test",
                        isAutomatic,
                        "c",
                        nowMillis))
                .toList());
        nowMillis += delayMillis;
        LayoutRun run = new LayoutRun(
                catalog, targets.keySet().stream().map(catalog::getTable).toList(), "c");
        while (true) {
            switch (run.getNextAction(catalog, nowMillis, nowMillis)) {
                case LayoutRun.Commit commit -> commitStep(run, commit.changes());
                case LayoutRun.StartPasses(List<CopyPass> started) -> {
                    passes.addAll(started);
                    advanceTime(started.isEmpty() ? 0 : PASS_MILLIS);
                    started.forEach(
                            pass -> run.onPassFinished(pass, nextWriteId++, List.of(createFile(0, pass.rowCount()))));
                }
                case LayoutRun.ReadOpenWrites _ -> run.onOpenWritesRead(List.copyOf(commitTimesByWriteId.keySet()));
                case LayoutRun.VerifyWrites verification -> run.onWritesVerified(verification.writes(), nowMillis);
                case LayoutRun.Wait(long millis) -> advanceTime(millis);
                case LayoutRun.Finish() -> {
                    conflictCount += commitTimesByWriteId.size();
                    return;
                }
            }
        }
    }

    private void commitStep(LayoutRun run, List<CatalogChange> changes) {
        advanceTime(2);
        try {
            catalog = catalog.applyChanges(changes);
        } catch (SqlException exception) {
            run.onRefused(exception.getError(), nowMillis);
            return;
        }
        run.onCommitted(nowMillis);
    }

    private void advanceTime(long durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
            LayoutChange change = catalog.getTable(1).findActiveLayoutChange();
            boolean isPaused = change != null && change.progress().pause() != WritePause.NONE;
            pausedMillis += isPaused ? 1 : 0;
            if (feedWriteMillis > 0 && nowMillis % 10 == 0 && !isPaused) {
                commitTimesByWriteId.put(nextWriteId++, nowMillis + feedWriteMillis);
            }
            Set<Long> dueWriteIds = Maps.filterValues(commitTimesByWriteId, timeMillis -> timeMillis <= nowMillis)
                    .keySet();
            dueWriteIds.forEach(writeId -> insertRows(1, writeId));
            dueWriteIds.clear();
        }
    }

    private void addWorkers(int count) {
        for (int added = 0; added < count; added++) {
            int index = catalog.workers().size();
            catalog = catalog.applyChanges(List.of(new CatalogChange.RegisterWorker(new Worker(
                    index,
                    new WorkerIdentity("worker-" + index, index, "address-" + index, "host-" + index, 8, 8),
                    1,
                    true,
                    Worker.Membership.ACTIVE))));
        }
    }

    private void createTable(long tableId, Distribution distribution) {
        TableDefinition table = new TableDefinition(
                tableId,
                new QualifiedName("public", "table_" + tableId),
                List.of(new ColumnDefinition(0, "id", DataType.BIGINT, false)),
                distribution);
        catalog = catalog.applyChanges(List.of(catalog.planTableCreation(table, "admin")));
        insertRows(tableId, nextWriteId++);
    }

    /** Adds a row to each of the first four shards. */
    private void insertRows(long tableId, long writeId) {
        catalog = catalog.applyChanges(List.of(new CatalogChange.AppendWrite(
                tableId,
                catalog.getTable(tableId).definition().schemaVersion(),
                writeId,
                /* isCompaction= */ false,
                IntStream.range(0, 4).mapToObj(shard -> createFile(shard, 1)).toList(),
                Map.of(),
                WriteFootprint.createWithoutDeletions(catalog.version(), /* hasInsertions= */ true))));
    }

    private ShardWrite createFile(int shard, long rowCount) {
        return new ShardWrite(shard, rowCount, 0, 1, Ints.asList(catalog.liveWorkers()), List.of());
    }
}
