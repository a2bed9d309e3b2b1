package gangway.coordinator.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Team;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.TeamSettings;
import gangway.control.catalog.User;
import gangway.control.catalog.View;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.state.Transaction;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Recreates the definitions of a backup in a transaction, under new relation ids.
 *
 * <p>An existing relation or user of the same name is an error, except that the restoring user stays as it is. An
 * existing team or schema takes the backup's settings.
 */
final class ManifestImporter {
    private final Transaction transaction;
    private final LongSupplier idAllocator;
    private final AccessControl access;

    ManifestImporter(Transaction transaction, LongSupplier idAllocator, AccessControl access) {
        this.transaction = transaction;
        this.idAllocator = idAllocator;
        this.access = access;
    }

    void importManifest(BackupManifest manifest) {
        manifest.teams().forEach(this::importTeam);
        for (User user : manifest.users()) {
            if (!user.name().equals(access.identity().userName())) {
                transaction.addChange(new CatalogChange.CreateUser(user.withId(idAllocator.getAsLong())));
            }
        }
        manifest.schemas().forEach(this::importSchema);
        manifest.tables()
                .forEach(table ->
                        importTable(table.definition(), table.definition().name(), table.attributes()));
        Map<QualifiedName, View> remainingViews = new HashMap<>(
                Maps.uniqueIndex(manifest.views(), view -> view.definition().name()));
        manifest.views().forEach(view -> importView(view.definition().name(), remainingViews));
    }

    /** Keeps the table's owner and comments. It omits the privileges, which may have been revoked since the backup. */
    void importSingleTable(BackupManifest manifest, long tableId, QualifiedName name) {
        BackupTable table = Iterables.find(manifest.tables(), candidate -> candidate.getId() == tableId);
        // A later team with the name of a dropped owner would own the table.
        access.requireTeamExists(table.attributes().owner());
        importTable(
                table.definition(),
                name,
                new ObjectAttributes(
                        table.attributes().owner(), Map.of(), table.attributes().comments()));
    }

    private void importTeam(Team team) {
        TeamSettings settings = team.settings();
        TeamOptions options = new TeamOptions(
                settings.threadLimit(),
                settings.weight(),
                settings.maxRunTimeMillis(),
                settings.maxQueuedCount(),
                settings.queueOrder(),
                settings.storageLimitBytes());
        transaction.addChange(new CatalogChange.CreateTeam(team.name(), TeamOptions.NONE, true));
        transaction.addChange(new CatalogChange.AlterTeam(team.name(), options));
        transaction.addChange(new CatalogChange.SetTeamPaused(team.name(), team.isPaused()));
        transaction.addChange(new CatalogChange.AllowSchemaCreation(team.name(), team.canCreateSchemas()));
    }

    private void importSchema(String name, ObjectAttributes attributes) {
        Consumer<AttributeChange> editor =
                change -> transaction.addChange(new CatalogChange.AlterSchemaAttributes(name, change));
        ObjectAttributes existing = transaction.getCatalog().schemas().get(name);
        if (existing == null) {
            transaction.addChange(new CatalogChange.CreateSchema(name, attributes.owner()));
        } else {
            editor.accept(new AttributeChange.SetOwner(attributes.owner()));
            existing.privilegesByGrantee()
                    .forEach((grantee, privileges) ->
                            editor.accept(new AttributeChange.RevokePrivileges(grantee, privileges)));
        }
        importAttributes(attributes, editor);
    }

    private void importTable(TableDefinition saved, QualifiedName name, ObjectAttributes attributes) {
        TableDefinition definition = new TableDefinition(
                idAllocator.getAsLong(),
                name,
                saved.columns(),
                saved.distribution(),
                0,
                saved.nextColumnId(),
                saved.clusterKeys());
        transaction.addChange(transaction.getCatalog().planTableCreation(definition, attributes.owner()));
        importRelationAttributes(definition.id(), attributes);
    }

    /** Imports the view {@code name} after the views that it reads, unless it is imported already or is a table. */
    private void importView(QualifiedName name, Map<QualifiedName, View> remainingViews) {
        View view = remainingViews.remove(name);
        if (view == null) {
            return;
        }
        ViewDefinition saved = view.definition();
        saved.dependencies().forEach(dependency -> importView(dependency, remainingViews));
        ViewDefinition definition = new ViewDefinition(
                idAllocator.getAsLong(),
                name,
                saved.columns(),
                saved.querySql(),
                saved.searchPath(),
                saved.dependencies(),
                saved.originalNames(),
                saved.originalColumnNames());
        transaction.addChange(
                new CatalogChange.CreateView(definition, view.attributes().owner()));
        importRelationAttributes(definition.id(), view.attributes());
    }

    private void importRelationAttributes(long relationId, ObjectAttributes attributes) {
        importAttributes(
                attributes,
                change -> transaction.addChange(new CatalogChange.AlterRelationAttributes(relationId, change)));
    }

    private static void importAttributes(ObjectAttributes attributes, Consumer<AttributeChange> editor) {
        attributes
                .privilegesByGrantee()
                .forEach((grantee, privileges) ->
                        editor.accept(new AttributeChange.GrantPrivileges(grantee, privileges)));
        attributes
                .comments()
                .forEach((columnId, text) -> editor.accept(new AttributeChange.SetComment(columnId, text)));
    }
}
