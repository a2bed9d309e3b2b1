package gangway.coordinator.pgcatalog;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.DataType;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.ColumnSequence;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

final class HashedOidsTest {
    private static final long TABLE_ID_BASE = 1L << Integer.SIZE;

    private Catalog catalog = Catalog.INITIAL.applyChanges(List.of(new CatalogChange.RegisterWorker(new Worker(
            0, new WorkerIdentity("worker", 0, "worker", "host", 256, 1), 1, true, Worker.Membership.ACTIVE))));

    @Test
    void sequencesWithOneHashAreFoundByTheirOwnIdentifiers() {
        List<Integer> indexes = findCollision(
                index -> Oids.createNamedPartKey(Oids.getRelationOid(TABLE_ID_BASE + index), "sequence", "s" + index));
        for (int index : indexes) {
            TableDefinition table = new TableDefinition(
                            TABLE_ID_BASE + index,
                            new QualifiedName("public", "t" + index),
                            List.of(new ColumnDefinition(0, "id", DataType.BIGINT, true)),
                            new Distribution.Replicated())
                    .withConstraints(
                            List.of(),
                            List.of(new ColumnSequence(0, 0, "s" + index, ColumnSequence.Kind.SERIAL, 1, 1)));
            catalog = catalog.applyChanges(List.of(catalog.planTableCreation(table, "admin")));
        }

        assertThat(SequenceRows.listEntries(catalog))
                .hasSize(2)
                .allSatisfy(entry -> assertThat(SequenceRows.findSequence(catalog, entry.getOid(catalog)))
                        .contains(entry));
    }

    @Test
    void schemasWithOneHashHaveDifferentIdentifiers() {
        List<Integer> indexes = findCollision(index -> Oids.createSchemaKey("s" + index));
        indexes.forEach(
                index -> catalog = catalog.applyChanges(List.of(new CatalogChange.CreateSchema("s" + index, "admin"))));

        assertThat(indexes)
                .map(index -> Oids.getSchemaOid(catalog, "s" + index))
                .doesNotHaveDuplicates();
    }

    private static List<Integer> findCollision(IntFunction<HashedOids.ObjectKey> keyFactory) {
        Map<Integer, Integer> indexesByHash = new HashMap<>();
        for (int index = 1; ; index++) {
            Integer earlierIndex = indexesByHash.put(keyFactory.apply(index).computeHash(), index);
            if (earlierIndex != null) {
                return List.of(earlierIndex, index);
            }
        }
    }
}
