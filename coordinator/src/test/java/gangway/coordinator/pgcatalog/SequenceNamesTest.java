package gangway.coordinator.pgcatalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.List;
import org.junit.jupiter.api.Test;

/** Resolves the names that release 0.6.0 stored without a schema. */
class SequenceNamesTest {
    private static final ColumnDefinition COLUMN = new ColumnDefinition(0, "id", DataType.BIGINT, true);

    private final TableDefinition credits = new TableDefinition(
            100,
            new QualifiedName("public", "credits"),
            List.of(COLUMN.withDefault("1 + NEXTVAL('ids') + nextval('public.other')")),
            new Distribution.Replicated());

    private Catalog catalog = Catalog.INITIAL.applyChanges(List.of(new CatalogChange.RegisterWorker(new Worker(
            0, new WorkerIdentity("worker", 0, "worker", "host", 256, 1), 1, true, Worker.Membership.ACTIVE))));

    @Test
    void onlyANameWithoutASchemaInADefaultIsUnbound() {
        assertThat(SequenceNames.isUnbound(credits, "ids")).isTrue();
        assertThat(SequenceNames.isUnbound(credits, "public.other")).isFalse();
        assertThat(SequenceNames.isUnbound(credits, "other")).isFalse();
    }

    @Test
    void nameMeansTheOnlySequenceThatTheOwnerCanUse() {
        catalog = catalog.applyChanges(List.of(catalog.planTableCreation(credits, "finance")));
        assertThat(SequenceNames.findUnbound(catalog, credits, "ids")).isEmpty();

        addSequence(101, "crm", "sales");
        addSequence(102, "ledger", "finance");
        assertThat(SequenceNames.findUnbound(catalog, credits, "ids").map(SequenceRows.SequenceEntry::formatName))
                .contains("ledger.ids");

        addSequence(103, "staging", "finance");
        assertThatThrownBy(() -> SequenceNames.findUnbound(catalog, credits, "ids"))
                .hasMessageContaining("without the schema of sequence 'ids'");
    }

    private void addSequence(long tableId, String schema, String owner) {
        TableDefinition table = new TableDefinition(
                        tableId, new QualifiedName(schema, "invoices"), List.of(COLUMN), new Distribution.Replicated())
                .withConstraints(List.of(), List.of(new ColumnSequence(0, 0, "ids", ColumnSequence.Kind.SERIAL, 1, 1)));
        catalog = catalog.applyChanges(
                List.of(new CatalogChange.CreateSchema(schema, owner), catalog.planTableCreation(table, owner)));
    }
}
