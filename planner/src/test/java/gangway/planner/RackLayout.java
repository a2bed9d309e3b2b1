package gangway.planner;

import com.google.common.primitives.Ints;
import gangway.control.catalog.Assignment;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CopyProgress;
import gangway.control.catalog.PlacementGroup;
import gangway.control.catalog.RepairPlanner;
import gangway.control.catalog.ShardPlacement;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Gives the tables of a {@link FakeCatalog} the replicas that the managers' placement and repair choose in a cluster with racks. */
final class RackLayout {
    /** How the cluster got its racks. */
    enum History {
        /** It has none. */
        NONE,
        /** The workers named their racks before the tables were created. */
        NEW,
        /** The tables were created first. Workers with adjacent host names share a rack. */
        NAMED_LATER,
        /** The same, with racks that are unrelated to the host names. */
        SCATTERED,
        /** One rack was lost, repaired, and has returned. */
        RETURNED
    }

    private final int workerCount;
    private Catalog catalog = Catalog.INITIAL;

    private RackLayout(int workerCount) {
        this.workerCount = workerCount;
    }

    static void placeTables(FakeCatalog target, List<TableDefinition> tables, int rackCount, History history) {
        RackLayout layout = new RackLayout(target.getLiveWorkers().length);
        layout.runHistory(tables, rackCount, history);
        for (TableDefinition table : tables) {
            List<ShardPlacement> shards = layout.catalog.getPlacement(layout.catalog.getTable(table.id()));
            for (int shard = 0; shard < shards.size(); shard++) {
                target.setReplicas(
                        table.name().name(),
                        shard,
                        Ints.toArray(shards.get(shard).getAssignedWorkers()));
            }
        }
    }

    private void runHistory(List<TableDefinition> tables, int rackCount, History history) {
        IntFunction<@Nullable String> getRack = index -> history == History.NONE
                ? null
                : "rack-"
                        + (history == History.SCATTERED
                                ? new SplittableRandom(index).nextInt(rackCount)
                                : index * rackCount / workerCount);
        registerWorkers(history == History.NAMED_LATER || history == History.SCATTERED ? _ -> null : getRack);
        tables.forEach(table -> catalog = catalog.applyChanges(List.of(catalog.planTableCreation(table, "owner"))));
        if (history == History.RETURNED) {
            BitSet lostWorkers = new BitSet();
            lostWorkers.set(0, Math.ceilDiv(workerCount, rackCount));
            catalog = catalog.applyChanges(lostWorkers.stream()
                    .mapToObj(index -> new CatalogChange.SetWorkerAlive(index, 1, false))
                    .toList());
            runRepairs(lostWorkers);
        }
        registerWorkers(getRack);
        runRepairs(new BitSet());
    }

    private void registerWorkers(IntFunction<@Nullable String> getRack) {
        for (int index = 0; index < workerCount; index++) {
            String name = "host-%04d".formatted(index);
            WorkerIdentity identity = new WorkerIdentity(name, 1, name, name, 256, 1).withRack(getRack.apply(index));
            catalog = catalog.applyChanges(List.of(
                    new CatalogChange.RegisterWorker(new Worker(index, identity, 1, true, Worker.Membership.ACTIVE))));
        }
    }

    private void runRepairs(BitSet lostWorkers) {
        var failures = new RepairPlanner.Failures(lostWorkers, lostWorkers, new BitSet(), new BitSet());
        long version;
        do {
            version = catalog.version();
            catalog = catalog.applyChanges(RepairPlanner.planRepairs(catalog, failures, Set.of()));
            List<CatalogChange> reports = new ArrayList<>();
            catalog.groups().values().forEach(group -> addCopyReports(group, reports));
            catalog = catalog.applyChanges(reports);
        } while (catalog.version() != version);
    }

    private void addCopyReports(PlacementGroup group, List<CatalogChange> reports) {
        for (int shard = 0; shard < group.shards().size(); shard++) {
            List<CopyProgress> copies = List.of(new CopyProgress(group.id(), shard, Long.MAX_VALUE));
            group.shards().get(shard).assignments().stream()
                    .filter(Assignment::isCopying)
                    .forEach(replica -> reports.add(new CatalogChange.ReportFiles(
                            replica.workerIndex(), catalog.version(), List.of(), List.of(), copies)));
        }
    }
}
