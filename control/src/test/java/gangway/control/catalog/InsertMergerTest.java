package gangway.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import gangway.columnar.ColumnStatistics;
import gangway.columnar.DataType;
import gangway.columnar.FrequentValues;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class InsertMergerTest {
    private static final long TABLE_ID = 1;

    private final Catalog catalog = createCatalog();

    @Test
    void keepsTheTablesRowsAndStatistics() {
        List<CatalogChange> changes = List.of(
                createInsert(10, null),
                new CatalogChange.TruncateTable(TABLE_ID),
                createInsert(20, null),
                createInsert(30, null),
                createInsert(40, null));

        List<CatalogChange> merged = InsertMerger.mergeStatistics(changes);

        assertThat(Iterables.filter(merged, CatalogChange.AppendWrite.class))
                .map(write -> write.statistics().size())
                .containsExactly(1, 0, 0, 1);
        assertThat(catalog.applyChanges(merged).getTable(TABLE_ID))
                .usingRecursiveComparison()
                .ignoringFields("history")
                .isEqualTo(catalog.applyChanges(changes).getTable(TABLE_ID));
    }

    @Test
    void concurrentMergeConflictsOnlyWithTheInsertedKeys() {
        Catalog committed = catalog.applyChanges(
                InsertMerger.mergeStatistics(List.of(createInsert(10, null), createInsert(20, null))));

        assertThatThrownBy(() -> committed.applyChanges(List.of(createInsert(10, List.of(0)))))
                .hasMessageContaining("key of this MERGE");
        assertThat(committed.applyChanges(List.of(createInsert(30, List.of(0)))).getRowCount(TABLE_ID))
                .isEqualTo(3);
    }

    private CatalogChange createInsert(int key, List<Integer> mergeKeyColumnIds) {
        byte[] sketch = ColumnStatistics.EMPTY.distinctSketch().clone();
        sketch[key] = 1;
        return new CatalogChange.AppendWrite(
                TABLE_ID,
                0,
                /* writeId= */ key + (mergeKeyColumnIds == null ? 0 : 100),
                false,
                List.of(new ShardWrite(0, 1, 0, 1, List.of(0), List.of())),
                Map.of(0, new ColumnStatistics(0, 8, key, key, sketch, FrequentValues.NONE)),
                new WriteFootprint(catalog.version(), Map.of(), true, mergeKeyColumnIds, null, false));
    }

    private static Catalog createCatalog() {
        WorkerIdentity identity = new WorkerIdentity("worker", 1, "worker", "host", 8, 1);
        Catalog withWorker = Catalog.INITIAL.applyChanges(
                List.of(new CatalogChange.RegisterWorker(new Worker(0, identity, 1, true, Worker.Membership.ACTIVE))));
        TableDefinition table = new TableDefinition(
                TABLE_ID,
                new QualifiedName("public", "rates"),
                List.of(new ColumnDefinition(0, "id", DataType.BIGINT, false)),
                new Distribution.Hashed(List.of(0), 1));
        return withWorker.applyChanges(List.of(withWorker.planTableCreation(table, "a")));
    }
}
