package gangway.coordinator.pgcatalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.DataType;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.Identity;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.ColumnSequence;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
        addCredits("finance");
        assertThat(findSequence()).isEmpty();

        addSequence(101, "crm", "sales");
        addSequence(102, "ledger", "finance");
        assertThat(findSequence()).contains("ledger.ids");
        assertAmbiguous("crm");

        addSequence(103, "staging", "finance");
        assertAmbiguous();
        assertAmbiguous("ledger");
    }

    @Test
    void administratorCanUseTheSequenceOfAnotherTeam() {
        addCredits("admin");
        addSequence(101, "public", "sales");
        addSequence(102, "ops", "admin");

        assertThat(findSequence("public")).contains("public.ids");
        assertAmbiguous("ops");
    }

    @Test
    void temporaryTablesAndGrantsOfOtherTeamsDoNotChangeTheName() {
        addCredits("finance");
        addSequence(101, "ledger", "finance");
        addSequence(102, "pg_temp_7", "finance");
        addSequence(103, "crm", "sales");
        catalog = catalog.applyChanges(List.of(
                new CatalogChange.AlterSchemaAttributes(
                        "crm", new AttributeChange.GrantPrivileges("public", Set.of(Privilege.USAGE), false)),
                new CatalogChange.AlterRelationAttributes(
                        103, new AttributeChange.GrantPrivileges("public", Set.of(Privilege.INSERT), false))));

        assertThat(findSequence("pg_temp_7", "ledger")).contains("ledger.ids");
    }

    private void addCredits(String owner) {
        catalog = catalog.applyChanges(List.of(catalog.planTableCreation(credits, owner)));
    }

    private Optional<String> findSequence(String... searchPath) {
        AccessControl access = new AccessControl(Identity.fromTeam("admin"), catalog, /* isLocalCluster= */ false);
        return SequenceNames.findUnbound(access, credits, "ids", List.of(searchPath))
                .map(SequenceRows.SequenceEntry::formatName);
    }

    private void assertAmbiguous(String... searchPath) {
        assertThatThrownBy(() -> findSequence(searchPath)).hasMessageContaining("without the schema of sequence 'ids'");
    }

    private void addSequence(long tableId, String schema, String owner) {
        TableDefinition table = new TableDefinition(
                        tableId, new QualifiedName(schema, "invoices"), List.of(COLUMN), new Distribution.Replicated())
                .withConstraints(List.of(), List.of(new ColumnSequence(0, 0, "ids", ColumnSequence.Kind.SERIAL, 1, 1)));
        if (!catalog.hasSchema(schema)) {
            catalog = catalog.applyChanges(List.of(new CatalogChange.CreateSchema(schema, owner)));
        }
        catalog = catalog.applyChanges(List.of(catalog.planTableCreation(table, owner)));
    }
}
