package gangway.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PlacementDeduplicatorTest {
    private final Catalog catalog = Catalog.INITIAL.applyChanges(List.of(new CatalogChange.RegisterWorker(new Worker(
            0, new WorkerIdentity("worker", 1, "worker", "host", 8, 1), 1, true, Worker.Membership.ACTIVE))));

    @Test
    void keepsOnlyThePlacementsOfGroupsThatMayNotExist() {
        List<CatalogChange> changes = List.of(
                planTable(1, 4),
                planTable(2, 4),
                planTable(3, 8),
                new CatalogChange.DropRelation(1),
                planTable(4, 4),
                new CatalogChange.DropRelation(3),
                planTable(5, 8));

        List<CatalogChange> shortened = PlacementDeduplicator.removeRepeatedPlacements(changes);

        assertThat(Iterables.filter(shortened, CatalogChange.CreateTable.class))
                .map(create -> create.workersByShard().size())
                .containsExactly(4, 0, 8, 0, 8);
        assertThat(catalog.applyChanges(shortened).groups())
                .isEqualTo(catalog.applyChanges(changes).groups());
    }

    private CatalogChange planTable(long tableId, int shardCount) {
        return catalog.planTableCreation(
                new TableDefinition(
                        tableId,
                        new QualifiedName("public", "table_" + tableId),
                        List.of(new ColumnDefinition(0, "id", DataType.BIGINT, false)),
                        new Distribution.Hashed(List.of(0), shardCount)),
                "a");
    }
}
