package gangway.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SnapshotCopiesTest {
    private Catalog catalog = Catalog.INITIAL;

    /** Release 0.6.0 committed such transactions. */
    @Test
    void omitsATableThatTheTransactionOfItsSnapshotHasDropped() {
        WorkerIdentity identity = new WorkerIdentity("worker", 1, "address", "host", 64, 1);
        commitChanges(new CatalogChange.RegisterWorker(new Worker(0, identity, 1, true, Worker.Membership.ACTIVE, 1)));
        commitChanges(planTable(1, "dropped"));
        commitChanges(planTable(2, "kept"));
        commitChanges(
                new CatalogChange.CreateSnapshot("early", "admin", true, List.of("public"), List.of()),
                new CatalogChange.DropRelation(1));

        assertThat(BackupManifest.fromCatalog(catalog).tables())
                .extracting(table -> table.definition().name().toString())
                .containsExactly("public.kept", "early_public.kept");
    }

    private CatalogChange planTable(long tableId, String name) {
        return catalog.planTableCreation(
                new TableDefinition(
                        tableId,
                        new QualifiedName("public", name),
                        List.of(new ColumnDefinition(0, "id", DataType.BIGINT, false)),
                        new Distribution.Hashed(List.of(0), 1)),
                "admin");
    }

    private void commitChanges(CatalogChange... changes) {
        long elapsedMillis = catalog.version() + 1;
        catalog = catalog.applyChanges(Lists.asList(
                new CatalogChange.SetCommitTime(
                        catalog.history().clock().advance(null, 1_800_000_000_000L + elapsedMillis, elapsedMillis)),
                changes));
    }
}
