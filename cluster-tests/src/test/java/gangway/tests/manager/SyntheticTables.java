package gangway.tests.manager;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import gangway.columnar.ColumnStatistics;
import gangway.columnar.DataType;
import gangway.control.catalog.Assignment;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.ShardPlacement;
import gangway.control.catalog.ShardWrite;
import gangway.control.catalog.WriteFootprint;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Creates and writes tables of 400 shards and 10 columns. */
final class SyntheticTables {
    static final String TEAM = "loader";
    private static final int SHARD_COUNT = 400;
    private static final int SHARDS_PER_WRITE = 250;
    private static final int BUSY_TABLE_COUNT = 1_000;
    private static final List<ColumnDefinition> COLUMNS = IntStream.range(0, 10)
            .mapToObj(id -> new ColumnDefinition(id, "column_" + id, DataType.BIGINT, true))
            .toList();

    private final AtomicLong lastTableId = new AtomicLong();
    private final List<Long> busyTableIds = new ArrayList<>();

    /** Adds tables that each have one write. */
    void loadTables(SyntheticCoordinator coordinator, int tableCount) {
        for (int loadedCount = 0; loadedCount < tableCount; loadedCount += 100) {
            CompletableFuture<?>[] loads = new CompletableFuture<?>[Math.min(100, tableCount - loadedCount)];
            Arrays.setAll(loads, _ -> {
                CatalogChange.CreateTable create = planCreation(coordinator);
                if (busyTableIds.size() < BUSY_TABLE_COUNT) {
                    busyTableIds.add(create.definition().id());
                }
                return coordinator
                        .startCommit(List.of(create), List.of())
                        .thenCompose(
                                _ -> writeTable(coordinator, create.definition().id(), false));
            });
            CompletableFuture.allOf(loads).join();
        }
    }

    CompletableFuture<?> createAndDropTable(SyntheticCoordinator coordinator) {
        CatalogChange.CreateTable create = planCreation(coordinator);
        return coordinator
                .startCommit(List.of(create), List.of())
                .thenCompose(_ -> coordinator.startCommit(
                        List.of(new CatalogChange.DropRelation(
                                create.definition().id())),
                        List.of()));
    }

    /** One write in eight replaces the table's earlier ones, as a compaction does. */
    CompletableFuture<?> writeBusyTable(SyntheticCoordinator coordinator) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        return writeTable(coordinator, busyTableIds.get(random.nextInt(busyTableIds.size())), random.nextInt(8) == 0);
    }

    /** Commits a write to 250 shards. With {@code truncates}, it replaces the table's rows, so that workers delete files. */
    private CompletableFuture<?> writeTable(SyntheticCoordinator coordinator, long tableId, boolean truncates) {
        return coordinator.commitWrite(TEAM, writeId -> {
            CatalogChange write = createWrite(coordinator.getCatalog(), tableId, writeId);
            return truncates ? List.of(new CatalogChange.TruncateTable(tableId), write) : List.of(write);
        });
    }

    private CatalogChange.CreateTable planCreation(SyntheticCoordinator coordinator) {
        long tableId = lastTableId.incrementAndGet();
        return coordinator
                .getCatalog()
                .planTableCreation(
                        new TableDefinition(
                                tableId,
                                new QualifiedName("public", "table_" + tableId),
                                COLUMNS,
                                new Distribution.Hashed(List.of(0), SHARD_COUNT)),
                        TEAM);
    }

    private static CatalogChange createWrite(Catalog catalog, long tableId, long writeId) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        List<ShardPlacement> placement = catalog.getPlacement(catalog.getTable(tableId));
        int firstShard = random.nextInt(SHARD_COUNT);
        List<ShardWrite> files = new ArrayList<>();
        for (int offset = 0; offset < SHARDS_PER_WRITE; offset++) {
            int shard = (firstShard + offset) % SHARD_COUNT;
            List<Integer> workers = placement.get(shard).assignments().stream()
                    .map(Assignment::workerIndex)
                    .filter(index -> catalog.getWorker(index).isAlive())
                    .toList();
            files.add(new ShardWrite(
                    shard, random.nextInt(1, 1_000), 0, random.nextInt(1_000, 50_000), workers, List.of()));
        }
        return new CatalogChange.AppendWrite(
                tableId,
                0,
                writeId,
                false,
                files,
                Maps.toMap(Lists.transform(COLUMNS, ColumnDefinition::id), _ -> ColumnStatistics.EMPTY),
                WriteFootprint.createWithoutDeletions(0, true));
    }
}
