package gangway.manager;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.DataType;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.ShardCountPolicy;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.rpc.codec.Codec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A log of release 0.5.0 does not say whether a table's shard count was chosen or the default. */
final class UpgradedShardCountTest {
    private static final int WORKER_COUNT = 24;

    /** The components of {@link CatalogChange.CreateTable} in that release. */
    record ReleasedCreateTable(
            TableDefinition definition,
            String owner,
            long groupId,
            List<int[]> workersByShard,
            boolean omitsDrainedWorkers) {}

    @Test
    void keepsAShardCountThatIsFarBelowTheWorkerCount() {
        Catalog catalog = registerWorkers();
        TableDefinition table = new TableDefinition(
                1,
                new QualifiedName("public", "invoices"),
                List.of(new ColumnDefinition(0, "id", DataType.BIGINT, false)),
                new Distribution.Hashed(List.of(0), 10));
        CatalogChange.CreateTable planned = catalog.planTableCreation(table, "admin");
        byte[] logEntry = Codec.of(ReleasedCreateTable.class)
                .encode(new ReleasedCreateTable(table, "admin", planned.groupId(), planned.workersByShard(), true));

        Catalog upgraded = catalog.applyChanges(
                List.of(Codec.of(CatalogChange.CreateTable.class).decode(logEntry)));

        assertThat(upgraded.getTable(1).definition().getShardCount()).isEqualTo(10);
        assertThat(ShardCountPolicy.planGrowth(upgraded, 900_000)).isEmpty();
        assertThat(ShardCountPolicy.getDefaultShardCount(upgraded)).isEqualTo(WORKER_COUNT);
    }

    private static Catalog registerWorkers() {
        Catalog catalog = Catalog.INITIAL;
        for (int index = 0; index < WORKER_COUNT; index++) {
            WorkerIdentity identity =
                    new WorkerIdentity("worker-" + index, index, "address-" + index, "host-" + index, 8, 8);
            catalog = catalog.applyChanges(List.of(
                    new CatalogChange.RegisterWorker(new Worker(index, identity, 1, true, Worker.Membership.ACTIVE))));
        }
        return catalog;
    }
}
