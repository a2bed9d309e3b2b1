package gangway.control.catalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Replaces a lost worker in a private catalog. The first real loss would otherwise load and link this code, and discard
 * the compiled code of commits, while grants wait. See journal/manager-lock.md.
 */
public final class RepairWarmUp {
    private static final int WORKER_COUNT = 4;
    private static final int SHARD_COUNT = 8;
    private static final long TABLE_ID = 1;
    /** Enough for the JVM to record both outcomes of each branch. */
    private static final int WRITE_COUNT = 300;

    private Catalog catalog = Catalog.INITIAL;

    @CanIgnoreReturnValue
    public Catalog replaceWorker() {
        for (int index = 0; index < WORKER_COUNT; index++) {
            String name = "worker-" + index;
            applyChange(new CatalogChange.RegisterWorker(new Worker(
                    index, new WorkerIdentity(name, 1, name, name, 1, 1), 0, true, Worker.Membership.ACTIVE)));
        }
        CatalogChange.CreateTable creation = catalog.planTableCreation(
                new TableDefinition(
                        TABLE_ID, new QualifiedName("public", "t"), List.of(), new Distribution.Unkeyed(SHARD_COUNT)),
                User.ADMINISTRATOR_NAME);
        applyChange(creation);
        applyChange(new CatalogChange.SetWorkerAlive(0, 0, false));
        List<CatalogChange> writes = LongStream.rangeClosed(1, WRITE_COUNT)
                .mapToObj(this::createWrite)
                .toList();
        writes.subList(0, WRITE_COUNT / 2).forEach(this::applyChange);

        BitSet lostWorkers = new BitSet();
        lostWorkers.set(0);
        RepairPlanner.planRepairs(
                        catalog,
                        new RepairPlanner.Failures(lostWorkers, lostWorkers, new BitSet(), new BitSet()),
                        Set.of())
                .forEach(this::applyChange);
        writes.subList(WRITE_COUNT / 2, WRITE_COUNT).forEach(this::applyChange);
        List<FileId> files = LongStream.rangeClosed(1, WRITE_COUNT)
                .mapToObj(writeId -> new FileId(TABLE_ID, 0, writeId))
                .toList();
        applyChange(new CatalogChange.ReportFiles(
                WORKER_COUNT - 1,
                catalog.version(),
                List.of(),
                files,
                List.of(new CopyProgress(creation.groupId(), 0, Long.MAX_VALUE))));
        applyChange(new CatalogChange.ReportFiles(WORKER_COUNT - 1, catalog.version(), files, List.of(), List.of()));
        return catalog;
    }

    private CatalogChange createWrite(long writeId) {
        List<ShardWrite> files = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> new ShardWrite(shard, 1, 0, 1, listLiveReplicas(shard), List.of()))
                .toList();
        return new CatalogChange.AppendWrite(
                TABLE_ID, 0, writeId, false, files, Map.of(), WriteFootprint.createWithoutDeletions(0, false));
    }

    private List<Integer> listLiveReplicas(int shard) {
        return catalog.getPlacement(catalog.getTable(TABLE_ID)).get(shard).getAssignedWorkers().stream()
                .filter(index -> catalog.getWorker(index).isAlive())
                .toList();
    }

    private void applyChange(CatalogChange change) {
        catalog = catalog.applyChanges(List.of(change));
    }
}
