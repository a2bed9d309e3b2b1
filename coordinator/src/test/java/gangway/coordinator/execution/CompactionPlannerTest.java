package gangway.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.DataType;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.RetainedTimes;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.ExecutionTarget;
import gangway.rpc.query.HistoryScan;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CompactionPlannerTest {
    private static final long TABLE_ID = 1;
    private static final Set<Integer> ALL_WORKERS = Set.of(0, 1, 2);

    @Test
    void prefersAReplicaThatIsNotAvoided() {
        assertThat(planWorkers(Set.of(0, 2), Set.of())).containsExactly(1);
    }

    @Test
    void usesAReachableReplicaIfAllAreAvoided() {
        assertThat(planWorkers(ALL_WORKERS, Set.of(0, 1))).containsExactly(2);
    }

    @Test
    void skipsAShardWithoutAReachableReplica() {
        assertThatThrownBy(() -> planWorkers(ALL_WORKERS, ALL_WORKERS)).hasMessageContaining("no readable shard");
    }

    private static int[] planWorkers(Set<Integer> avoidedWorkers, Set<Integer> unreachableWorkers) {
        Catalog catalog = Catalog.INITIAL;
        for (int index = 0; index < ALL_WORKERS.size(); index++) {
            String name = "worker-" + index;
            WorkerIdentity identity = new WorkerIdentity(name, index, name + ":1", name, 8, 1);
            catalog = catalog.applyChanges(List.of(
                    new CatalogChange.RegisterWorker(new Worker(index, identity, 1, true, Worker.Membership.ACTIVE))));
        }
        TableDefinition table = new TableDefinition(
                TABLE_ID,
                new QualifiedName("public", "people"),
                List.of(new ColumnDefinition(0, "id", DataType.BIGINT, true)),
                new Distribution.Unkeyed(1));
        catalog = catalog.applyChanges(List.of(catalog.planTableCreation(table, /* owner= */ "")));
        return new CompactionPlanner(
                        new CompactionJob(TABLE_ID, 0, Map.of(0, List.of()), false, false, false),
                        new HistoryScan.Compaction(
                                HistoryScan.Output.LIVE_ROWS, Map.of(), new RetainedTimes(0, new long[0])))
                .apply(new ExecutionTarget(
                        catalog,
                        8,
                        avoidedWorkers,
                        worker -> unreachableWorkers.contains(worker) ? Double.POSITIVE_INFINITY : Double.NaN))
                .stages()
                .getFirst()
                .workers();
    }
}
