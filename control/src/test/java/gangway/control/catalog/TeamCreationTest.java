package gangway.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.columnar.DataType;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The catalog has no team, but its objects name some. */
final class TeamCreationTest {
    private final Catalog catalog = createCatalog();

    @Test
    void revokesThePrivilegesOfADroppedTeamOfItsName() {
        Catalog result = createTeam("reader");

        assertThat(result.getRelationAttributes(1).privilegesByGrantee()).isEmpty();
        assertThat(result.schemas().get("public").privilegesByGrantee()).containsOnlyKeys(ObjectAttributes.PUBLIC);
    }

    @Test
    void refusesTheNameOfADroppedOwner() {
        assertThatThrownBy(() -> createTeam("owner")).hasMessageContaining("owns relation public.rates");
        assertThat(createTeam(User.ADMINISTRATOR_NAME).teams()).containsOnlyKeys(User.ADMINISTRATOR_NAME);
    }

    @Test
    void replaysAnOldCreationUnchanged() {
        Catalog result = catalog.applyChanges(List.of(
                new CatalogChange.CreateTeam("reader", TeamOptions.NONE, false, true, false),
                new CatalogChange.CreateTeam("owner", TeamOptions.NONE, false, true, false)));

        assertThat(result.getRelationAttributes(1)).isEqualTo(catalog.getRelationAttributes(1));
    }

    private Catalog createTeam(String name) {
        return catalog.applyChanges(List.of(new CatalogChange.CreateTeam(name, TeamOptions.NONE, false)));
    }

    private static Catalog createCatalog() {
        Catalog withWorker = Catalog.INITIAL.applyChanges(List.of(new CatalogChange.RegisterWorker(new Worker(
                0, new WorkerIdentity("worker", 1, "worker", "host", 8, 1), 1, true, Worker.Membership.ACTIVE))));
        TableDefinition table = new TableDefinition(
                1,
                new QualifiedName("public", "rates"),
                List.of(new ColumnDefinition(0, "id", DataType.BIGINT, false)),
                new Distribution.Hashed(List.of(0), 1));
        AttributeChange grant = new AttributeChange.GrantPrivileges("reader", Set.of(Privilege.SELECT));
        return withWorker.applyChanges(List.of(
                withWorker.planTableCreation(table, "owner"),
                new CatalogChange.AlterRelationAttributes(1, grant),
                new CatalogChange.AlterSchemaAttributes("public", grant)));
    }
}
