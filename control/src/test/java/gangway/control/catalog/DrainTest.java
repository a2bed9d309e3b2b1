package gangway.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker that is shown as drained holds no copy on which a table depends. */
final class DrainTest {
    private static final long TABLE_ID = 1;

    private Catalog catalog = Catalog.INITIAL;
    private long lastWriteId = 100;

    @Test
    void drainedWorkerIsNoCopyOfAWriteToAReplicatedTable() {
        addWorkers(3);
        applyChanges(planTable(true));
        drainWorker(0);

        assertThat(getMembership(0)).isEqualTo(Worker.Membership.DRAINED);
        assertSerializationFailure(() -> applyChanges(createWrite(0, 1)));
        applyChanges(createWrite(1, 2));
        assertThat(catalog.getReadableReplicas(TABLE_ID, 0)).containsExactly(1, 2);
    }

    @Test
    void drainEndsOnlyAfterTwoActiveWorkersHaveTheReplicatedTables() {
        addWorkers(2);
        applyChanges(planTable(true), createWrite(0, 1));
        addWorkers(2);
        drainWorker(0);
        drainWorker(1);

        for (int newWorker : List.of(2, 3)) {
            assertThat(List.of(getMembership(0), getMembership(1))).containsOnly(Worker.Membership.DRAINING);
            var progress = new CopyProgress(catalog.getTable(TABLE_ID).groupId(), 0, Long.MAX_VALUE);
            applyChanges(new CatalogChange.ReportFiles(
                    newWorker, catalog.version(), List.of(), List.of(), List.of(progress)));
            runRepairs();
        }
        assertThat(List.of(getMembership(0), getMembership(1))).containsOnly(Worker.Membership.DRAINED);
        assertThat(catalog.getReadableReplicas(TABLE_ID, 0)).containsExactly(2, 3);
    }

    @Test
    void deadWorkerThatMissedAWriteDoesNotPreventADrain() {
        addWorkers(4);
        applyChanges(planTable(true), new CatalogChange.SetWorkerAlive(3, 1, false), createWrite(0, 1, 2));
        drainWorker(0);

        assertThat(getMembership(0)).isEqualTo(Worker.Membership.DRAINED);
    }

    @Test
    void removesTheReplicaOfAWorkerThatAnEarlierReleaseDrained() {
        addWorkers(3);
        applyChanges(planTable(true));
        Worker worker = catalog.getWorker(0);
        applyChanges(
                new CatalogChange.RegisterWorker(new Worker(0, worker.identity(), 1, true, Worker.Membership.DRAINED)));
        runRepairs();

        assertSerializationFailure(() -> applyChanges(createWrite(0, 1)));
    }

    @ParameterizedTest(name = "isReplicated={0}")
    @ValueSource(booleans = {true, false})
    void tableThatWasPlannedBeforeADrainGetsNoReplicaOnTheDrainedWorker(boolean isReplicated) {
        addWorkers(3);
        CatalogChange creation = planTable(isReplicated);
        drainWorker(0);

        assertSerializationFailure(() -> applyChanges(creation, createWrite(0, 1)));
        applyChanges(creation, createWrite(0, 1, 2));
        assertThat(catalog.getReadableReplicas(TABLE_ID, 0)).containsExactlyInAnyOrder(1, 2);
    }

    @Test
    void newReplicaIsNotInSyncWhileItLacksOnlyRetainedFiles() {
        addWorkers(3);
        applyChanges(planTable(false), createWrite(0, 1, 2));
        applyChanges(new CatalogChange.RetainFiles(catalog.version()), new CatalogChange.TruncateTable(TABLE_ID));
        addWorkers(1);
        drainWorker(0);

        assertThat(getMembership(0)).isEqualTo(Worker.Membership.DRAINING);
        assertThat(catalog.getShard(TABLE_ID, 0).replicas()).contains(new Replica(3, Set.of(lastWriteId), false));
    }

    private void addWorkers(int workerCount) {
        for (int count = 0; count < workerCount; count++) {
            int index = catalog.workers().size();
            String name = "worker-" + index;
            applyChanges(new CatalogChange.RegisterWorker(new Worker(
                    index, new WorkerIdentity(name, index, name, name, 256, 1), 1, true, Worker.Membership.ACTIVE)));
        }
    }

    private CatalogChange planTable(boolean isReplicated) {
        Distribution distribution = isReplicated ? new Distribution.Replicated() : new Distribution.Unkeyed(1);
        return catalog.planTableCreation(
                new TableDefinition(TABLE_ID, new QualifiedName("public", "rates"), List.of(), distribution), "a");
    }

    private CatalogChange createWrite(Integer... durableWorkers) {
        return new CatalogChange.AppendWrite(
                TABLE_ID,
                0,
                ++lastWriteId,
                false,
                List.of(new ShardWrite(0, 1, 0, 1, List.of(durableWorkers), List.of())),
                Map.of(),
                WriteFootprint.createWithoutDeletions(0, false));
    }

    private void drainWorker(int workerIndex) {
        applyChanges(new CatalogChange.DrainWorker("worker-" + workerIndex));
        runRepairs();
    }

    private void runRepairs() {
        RepairPlanner.Failures failures =
                new RepairPlanner.Failures(new BitSet(), new BitSet(), new BitSet(), new BitSet());
        for (int round = 0; round < 3; round++) {
            catalog = catalog.applyChanges(RepairPlanner.planRepairs(catalog, failures, Set.of()));
        }
        assertThat(RepairPlanner.planRepairs(catalog, failures, Set.of())).isEmpty();
    }

    private Worker.Membership getMembership(int workerIndex) {
        return catalog.getWorker(workerIndex).membership();
    }

    private void applyChanges(CatalogChange... changes) {
        catalog = catalog.applyChanges(List.of(changes));
    }

    private static void assertSerializationFailure(Runnable action) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        SqlException.class,
                        exception -> assertThat(exception.getState()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
    }
}
