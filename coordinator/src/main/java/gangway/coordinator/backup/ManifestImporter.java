package gangway.coordinator.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Location;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.TableHistory;
import gangway.control.catalog.Team;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.TeamSettings;
import gangway.control.catalog.User;
import gangway.control.catalog.View;
import gangway.control.catalog.Worker;
import gangway.coordinator.administration.UserChanges;
import gangway.coordinator.ddl.SequenceDefaults;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.Authenticator;
import gangway.coordinator.security.StatementAuditLog;
import gangway.coordinator.state.Transaction;
import gangway.plan.catalog.ColumnSequence;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.syntax.AdministrationStatement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Recreates the definitions of a backup in a transaction, under new relation ids.
 *
 * <p>An existing relation or user of the same name is an error, except for the restoring user. That user, and an
 * existing team or schema, take the backup's settings.
 */
final class ManifestImporter {
    private final Transaction transaction;
    private final LongSupplier idAllocator;
    private final AccessControl access;
    private final Authenticator authenticator;
    private final String temporarySchema;
    private final List<String> notes = new ArrayList<>();

    ManifestImporter(
            Transaction transaction,
            LongSupplier idAllocator,
            AccessControl access,
            Authenticator authenticator,
            String temporarySchema) {
        this.transaction = transaction;
        this.idAllocator = idAllocator;
        this.access = access;
        this.authenticator = authenticator;
        this.temporarySchema = temporarySchema;
    }

    /** Imports one {@linkplain BackupManifest#selectPart part}, and returns a note for each setting that it had to change. */
    List<String> importManifest(BackupManifest manifest) {
        manifest.teams().forEach(this::importTeam);
        manifest.users().forEach(this::importUser);
        manifest.locations().forEach(this::importLocation);
        manifest.schemas().forEach(this::importSchema);
        manifest.tables().forEach(this::publishTable);
        manifest.views().forEach(this::importView);
        return notes;
    }

    /**
     * Creates the temporary table that receives the rows of {@code table}, and returns its name. The copy of a snapshot that is already
     * staged loses its statistics instead.
     */
    String stageTable(BackupTable table) {
        if (!transaction.getCatalog().hasSchema(temporarySchema)) {
            transaction.addChange(new CatalogChange.CreateSchema(
                    temporarySchema, access.identity().team()));
        }
        QualifiedName name = getStagedName(table);
        if (table.isSnapshotCopy() && transaction.getCatalog().findRelation(name) instanceof TableDefinition staged) {
            transaction.addChange(new CatalogChange.SetStatistics(staged.id(), 0, Map.of()));
            return name.name();
        }
        // The owner is no team, so that no storage_limit applies. StartMessages recognizes a restore by it.
        // StateMemory limits only the owner of the copies like a team.
        String owner = table.isSnapshotCopy() ? temporarySchema + "_copies" : temporarySchema;
        importTable(table.definition(), name, new ObjectAttributes(owner, Map.of(), Map.of()));
        return name.name();
    }

    private void publishTable(BackupTable table) {
        QualifiedName name = table.definition().name();
        if (AuditSchema.isHistoryRelation(name)) {
            importHistoryPrivileges(name, table.attributes());
        } else {
            publishTable(table, table.definition(), table.attributes());
        }
    }

    /** Gives the staged table the name and sequences of {@code target}. Without one, the table is created empty. */
    private void publishTable(BackupTable table, TableDefinition target, ObjectAttributes attributes) {
        QualifiedName name = target.name();
        logRestore("TABLE " + name);
        if (transaction.getCatalog().findRelation(getStagedName(table)) instanceof TableDefinition staged) {
            transaction.addChange(new CatalogChange.AlterTable(
                    staged.applyRename(name).withConstraints(staged.constraints(), target.sequences())));
            transaction.addChange(new CatalogChange.AlterRelationAttributes(
                    staged.id(), new AttributeChange.SetOwner(attributes.owner())));
            importRelationAttributes(staged.id(), attributes);
        } else {
            importTable(target, name, attributes);
        }
        importRetention(table, name);
    }

    /** A target that records a history has its own tables and views for it, which take the backup's grants. */
    private void importHistoryPrivileges(QualifiedName name, ObjectAttributes attributes) {
        Long relationId = transaction.getCatalog().relationIds().get(name);
        if (relationId != null) {
            logRestore("PRIVILEGES ON " + name);
            replaceAttributes(
                    transaction.getCatalog().getRelationAttributes(relationId),
                    attributes,
                    change -> transaction.addChange(new CatalogChange.AlterRelationAttributes(relationId, change)));
        }
    }

    private QualifiedName getStagedName(BackupTable table) {
        return new QualifiedName(temporarySchema, "restored_" + table.getId());
    }

    /** Keeps the table's comments, and its owner with that team's revocations. It omits the grants, which may have been revoked since the backup. */
    void importSingleTable(BackupManifest manifest, long tableId, QualifiedName name) {
        BackupTable table = Iterables.find(manifest.tables(), candidate -> candidate.getId() == tableId);
        // A later team with the name of a dropped owner would own the table.
        access.requireTeamExists(table.attributes().owner());
        access.requireSchemaPrivilege(name.schema(), Privilege.CREATE);
        publishTable(
                table,
                renameSequences(table.definition(), name).withIdentity(table.getId(), name),
                new ObjectAttributes(
                        table.attributes().owner(),
                        Map.of(),
                        table.attributes().comments(),
                        0,
                        table.attributes().revokedOwnerPrivileges(),
                        table.attributes().lastValuesBySequenceId()));
        if (transaction.getCatalog().findRelation(name) instanceof TableDefinition copy) {
            SequenceDefaults.bindCopy(transaction, table.definition(), copy);
        }
    }

    /** The original table may still exist, and {@code setval} finds a sequence by its name in the schema. */
    private TableDefinition renameSequences(TableDefinition saved, QualifiedName name) {
        Catalog catalog = transaction.getCatalog();
        Set<String> usedNames = new HashSet<>();
        catalog.getRelationIdsInSchema(name.schema()).values().stream()
                .flatMap(relationId -> Stream.ofNullable(catalog.findTable(relationId)))
                .forEach(table -> table.sequences().forEach(sequence -> usedNames.add(sequence.name())));
        List<ColumnSequence> sequences = new ArrayList<>();
        for (ColumnSequence sequence : saved.sequences()) {
            String newName = sequence.name();
            for (int number = 1; !usedNames.add(newName); number++) {
                newName = sequence.name() + number;
            }
            sequences.add(new ColumnSequence(
                    sequence.id(),
                    sequence.columnId(),
                    newName,
                    sequence.kind(),
                    sequence.start(),
                    sequence.increment()));
        }
        return saved.withConstraints(saved.constraints(), sequences);
    }

    private void importUser(User user) {
        logRestore("USER " + user.name()
                + new AdministrationStatement.UserAttributes(
                        null, user.teams(), user.isAdministrator(), null, null, null, user.isExternal(), null));
        if (!user.name().equals(access.identity().userName())) {
            transaction.addChange(new CatalogChange.CreateUser(user.withId(idAllocator.getAsLong())));
        } else if (!user.settings().isEmpty()) {
            User existing = requireNonNull(authenticator.findUser(access.catalog(), user.name()));
            Map<String, String> settings = new TreeMap<>(existing.settings());
            settings.putAll(user.settings());
            transaction.addChange(UserChanges.storeSettings(access.catalog(), existing, settings));
        }
    }

    private void importTeam(Team team) {
        logRestore("TEAM " + team.name());
        switch (team) {
            case Team(
                    String name,
                    TeamSettings settings,
                    boolean isPaused,
                    boolean canCreateSchemas,
                    long _,
                    List<String> roles) -> {
                transaction.addChange(new CatalogChange.CreateTeam(name, TeamOptions.NONE, true));
                transaction.addChange(new CatalogChange.AlterTeam(
                        name, convertSettings(name, settings), /* waivesStorageLimit= */ true));
                if (isPaused && name.equals(access.identity().team())) {
                    notes.add("Did not pause the team %s, under which the restore runs".formatted(name));
                } else {
                    transaction.addChange(new CatalogChange.SetTeamPaused(name, isPaused));
                }
                roles.forEach(role ->
                        transaction.addChange(new CatalogChange.ChangeTeamRole(name, role, /* isGrant= */ true)));
                transaction.addChange(new CatalogChange.AllowSchemaCreation(name, canCreateSchemas));
            }
        }
    }

    private TeamOptions convertSettings(String team, TeamSettings settings) {
        int threadLimit = transaction.getCatalog().workers().stream()
                .filter(worker -> worker.membership() != Worker.Membership.DROPPED)
                .mapToInt(worker -> worker.identity().threadCapacity())
                .reduce(settings.threadLimit(), Math::min);
        if (threadLimit < settings.threadLimit()) {
            notes.add("Lowered the thread_limit of team %s from %s to %s, the capacity of the smallest worker"
                    .formatted(team, settings.threadLimit(), threadLimit));
        }
        return switch (settings) {
            case TeamSettings(
                    int _,
                    double weight,
                    long maxRunTimeMillis,
                    int maxQueuedCount,
                    var queueOrder,
                    Long storageLimitBytes) ->
                new TeamOptions(
                        threadLimit,
                        weight,
                        maxRunTimeMillis,
                        maxQueuedCount,
                        queueOrder,
                        requireNonNullElse(storageLimitBytes, TeamOptions.UNLIMITED_BYTES));
        };
    }

    private void importSchema(String name, ObjectAttributes attributes) {
        logRestore("SCHEMA " + name);
        Consumer<AttributeChange> editor =
                change -> transaction.addChange(new CatalogChange.AlterSchemaAttributes(name, change));
        ObjectAttributes existing = transaction.getCatalog().schemas().get(name);
        if (existing == null) {
            transaction.addChange(new CatalogChange.CreateSchema(name, attributes.owner()));
            importAttributes(attributes, editor);
        } else {
            replaceAttributes(existing, attributes, editor);
        }
    }

    private static void replaceAttributes(
            ObjectAttributes existing, ObjectAttributes attributes, Consumer<AttributeChange> editor) {
        editor.accept(new AttributeChange.SetOwner(attributes.owner()));
        editor.accept(new AttributeChange.GrantPrivileges(
                attributes.owner(), existing.revokedOwnerPrivileges(), /* affectsOwner= */ true));
        existing.privilegesByGrantee()
                .forEach((grantee, privileges) ->
                        editor.accept(new AttributeChange.RevokePrivileges(grantee, privileges)));
        importAttributes(attributes, editor);
    }

    private void importTable(TableDefinition saved, QualifiedName name, ObjectAttributes attributes) {
        TableDefinition definition = switch (saved) {
            case TableDefinition(
                    long _,
                    QualifiedName _,
                    var columns,
                    var distribution,
                    int _,
                    int nextColumnId,
                    var clusterKeys,
                    var constraints,
                    var sequences) ->
                new TableDefinition(
                        idAllocator.getAsLong(),
                        name,
                        columns,
                        distribution,
                        0,
                        nextColumnId,
                        clusterKeys,
                        constraints,
                        sequences);
        };
        definition = definition.mapReferencedTables(Map.of(saved.id(), definition.id()));
        transaction.addChange(transaction.getCatalog().planTableCreation(definition, attributes.owner()));
        importRelationAttributes(definition.id(), attributes);
    }

    /** Adds the keys that refer to other tables, which now have their new ids. */
    void importForeignKeys(TableDefinition saved, Map<Long, QualifiedName> namesBySavedId) {
        Map<QualifiedName, Long> ids = transaction.getCatalog().relationIds();
        TableDefinition imported = transaction
                .getCatalog()
                .getTable(requireNonNull(ids.get(saved.name())))
                .definition();
        TableDefinition mapped =
                saved.mapReferencedTables(Maps.transformValues(namesBySavedId, name -> requireNonNull(ids.get(name))));
        transaction.addChange(
                new CatalogChange.AlterTable(imported.applyLayout(imported.columns(), imported.clusterKeys())
                        .withConstraints(mapped.constraints(), mapped.sequences())));
    }

    /** An existing location keeps its definition, since the restore may be reading through it. */
    private void importLocation(Location location) {
        Location existing = transaction.getCatalog().external().locations().get(location.name());
        if (existing != null
                && !(existing.url().equals(location.url()) && existing.profile().equals(location.profile()))) {
            notes.add(
                    "Kept the location %s, which has another URL or profile than in the backup, and omitted the backup's privileges on it"
                            .formatted(location.name()));
            return;
        }
        logRestore("LOCATION " + location.name());
        switch (location) {
            case Location(String name, String url, String profile, ObjectAttributes attributes) -> {
                if (existing == null) {
                    transaction.addChange(new CatalogChange.CreateLocation(name, url, profile));
                }
                importAttributes(
                        attributes,
                        change -> transaction.addChange(
                                new CatalogChange.AlterLocationAttributes(name, url, profile, change)));
            }
        }
    }

    private void importRetention(BackupTable table, QualifiedName name) {
        if (table.getHistoryRetentionMillis() != TableHistory.DEFAULT_RETENTION_MILLIS) {
            transaction.addChange(new CatalogChange.SetHistoryRetention(
                    requireNonNull(transaction.getCatalog().relationIds().get(name)),
                    table.getHistoryRetentionMillis()));
        }
    }

    private void importView(View view) {
        ViewDefinition saved = view.definition();
        if (AuditSchema.isHistoryRelation(saved.name())) {
            importHistoryPrivileges(saved.name(), view.attributes());
            return;
        }
        logRestore("VIEW " + saved.name());
        Long viewId = saved.materialization() == null
                ? Long.valueOf(idAllocator.getAsLong())
                : transaction.getCatalog().relationIds().get(saved.name());
        if (viewId == null) {
            throw new SqlException(
                    SqlState.UNDEFINED_TABLE, "the rows of materialized view %s were omitted".formatted(saved.name()));
        }
        ViewDefinition definition = saved.withId(viewId);
        transaction.addChange(
                new CatalogChange.CreateView(definition, view.attributes().owner()));
        importRelationAttributes(definition.id(), view.attributes());
    }

    private void logRestore(String objectDescription) {
        StatementAuditLog.logStatement(access.identity(), "RESTORE " + objectDescription);
    }

    private void importRelationAttributes(long relationId, ObjectAttributes attributes) {
        importAttributes(
                attributes,
                change -> transaction.addChange(new CatalogChange.AlterRelationAttributes(relationId, change)));
    }

    private static void importAttributes(ObjectAttributes attributes, Consumer<AttributeChange> editor) {
        switch (attributes) {
            case ObjectAttributes(
                    String owner,
                    var grants,
                    var comments,
                    long _,
                    var revocations,
                    var sequenceValues) -> {
                if (!revocations.isEmpty()) {
                    editor.accept(new AttributeChange.RevokePrivileges(owner, revocations, /* affectsOwner= */ true));
                }
                grants.forEach((grantee, privileges) ->
                        editor.accept(new AttributeChange.GrantPrivileges(grantee, privileges)));
                comments.forEach((columnId, text) -> editor.accept(new AttributeChange.SetComment(columnId, text)));
                sequenceValues.forEach(
                        (sequenceId, value) -> editor.accept(new AttributeChange.SetSequenceValue(sequenceId, value)));
            }
        }
    }
}
