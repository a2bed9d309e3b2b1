package gangway.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.DataType;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ShardCountPolicyTest {
    private Catalog catalog = Catalog.INITIAL;

    @Test
    void keepsAChosenCountThatEarlierTablesHaveByDefault() {
        growCluster(4);
        createTable(1, new Distribution.Unkeyed(8));
        createTable(2, new Distribution.Hashed(List.of(0), 8));
        growCluster(16);

        createTable(3, new Distribution.Hashed(List.of(0), 8));

        assertThat(ShardCountPolicy.planGrowth(catalog, 0))
                .isEqualTo(Map.of(2L, new Distribution.Hashed(List.of(0), 16)));
    }

    @Test
    @ExpectedToFail(
            value = "A group does not record the tables that precede its first default one",
            withExceptions = AssertionError.class)
    void keepsAChosenCountThatLaterBecomesTheDefault() {
        growCluster(4);
        createTable(1, new Distribution.Hashed(List.of(0), 16));
        growCluster(16);
        createTable(2, new Distribution.Hashed(List.of(0), 16));

        growCluster(32);

        assertThat(ShardCountPolicy.planGrowth(catalog, 0)).containsOnlyKeys(2L);
    }

    private void createTable(long tableId, Distribution distribution) {
        TableDefinition table = new TableDefinition(
                tableId,
                new QualifiedName("public", "table_" + tableId),
                List.of(new ColumnDefinition(0, "id", DataType.BIGINT, false)),
                distribution);
        catalog = catalog.applyChanges(List.of(catalog.planTableCreation(table, "admin")));
    }

    private void growCluster(int workerCount) {
        for (int index = catalog.workers().size(); index < workerCount; index++) {
            WorkerIdentity identity =
                    new WorkerIdentity("worker-" + index, index, "address-" + index, "host-" + index, 8, 8);
            catalog = catalog.applyChanges(List.of(
                    new CatalogChange.RegisterWorker(new Worker(index, identity, 1, true, Worker.Membership.ACTIVE))));
        }
    }
}
