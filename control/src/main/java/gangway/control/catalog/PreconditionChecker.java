package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import gangway.control.audit.AuditSchema;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks a {@link CatalogChange.Precondition} against the state that the earlier changes of its transaction produce. */
final class PreconditionChecker {
    private final CatalogDraft draft;

    PreconditionChecker(CatalogDraft draft) {
        this.draft = draft;
    }

    void checkPrecondition(CatalogChange.Precondition precondition) {
        switch (precondition) {
            case CatalogChange.RequireLogin login -> {
                if (!isLoginValid(login)) {
                    throw WriteValidator.createConflict("change of user " + login.userName());
                }
            }
            case CatalogChange.RequireUser required -> {
                if (!Objects.equals(draft.users.get(required.name()), required.user())) {
                    throw WriteValidator.createConflict("change of user " + required.name());
                }
            }
            case CatalogChange.RequireTeam(String name, long creationVersion) -> {
                Team team = draft.teams.get(name);
                if (team == null || team.creationVersion() != creationVersion) {
                    throw WriteValidator.createConflict("drop of team " + name);
                }
            }
            case CatalogChange.RequireSchemaCreation(String teamName, String schema) -> {
                Team team = draft.teams.get(teamName);
                if (team == null || !team.canCreateSchemas() || draft.teams.get(schema) != null) {
                    throw WriteValidator.createConflict("loss of the privilege to create schema " + schema);
                }
            }
            case CatalogChange.RequireSchema(String name, long creationVersion, String owner) -> {
                ObjectAttributes schema = draft.schemas.get(name);
                if (schema == null
                        || schema.creationVersion() != creationVersion
                        || !schema.owner().equals(owner)) {
                    throw WriteValidator.createConflict("drop, renaming or change of owner of schema " + name);
                }
            }
            case CatalogChange.RequireRelationOwner(long relationId, String owner) -> {
                if (!getAttributes(relationId).owner().equals(owner)) {
                    throw WriteValidator.createConflict("change of owner of " + getName(relationId));
                }
            }
            case CatalogChange.RequireColumns required -> {
                TableDefinition table = draft.requireTable(required.tableId()).definition();
                if (!table.name().equals(required.name()) || !table.hasColumnTypes(required.typesByColumnId())) {
                    throw WriteValidator.createConflict("change of the definition of " + required.name());
                }
            }
            case CatalogChange.RequireDefinition(long viewId, long definitionHash, boolean coversAllComponents) -> {
                QualifiedName name = getName(viewId);
                if (hashDefinition(viewId, coversAllComponents) != definitionHash) {
                    throw WriteValidator.createConflict("change of the definition of " + name);
                }
            }
            case CatalogChange.RequireDependentViews required -> {
                QualifiedName name = getName(required.relationId());
                for (View view : draft.findDependentViews(name)) {
                    if (!required.definitionHashes()
                            .contains(hashDefinition(view.definition().id(), required.coversAllComponents()))) {
                        throw WriteValidator.createConflict("creation or change of a view that depends on " + name);
                    }
                }
            }
            case CatalogChange.RequireSnapshot(String name, long timeMicros) -> {
                NamedSnapshot snapshot = draft.history.snapshots.get(name);
                if (snapshot == null || snapshot.timeMicros() != timeMicros) {
                    throw WriteValidator.createConflict("drop of snapshot " + name);
                }
            }
            case CatalogChange.RequireLocation(String name, long creationVersion) -> {
                Location location = draft.external.locations().get(name);
                if (location == null || location.attributes().creationVersion() != creationVersion) {
                    throw WriteValidator.createConflict("drop of location " + name);
                }
            }
            case CatalogChange.RequireDroppedTable required -> {
                if (!isDropUnchanged(required)) {
                    throw WriteValidator.createConflict("change of the dropped table " + required.name());
                }
            }
            case CatalogChange.RequireWorker(int workerIndex) -> {
                Worker worker = draft.getWorkers().get(workerIndex);
                if (worker.membership() == Worker.Membership.DROPPED) {
                    throw WriteValidator.createConflict("drop of worker " + worker.getName());
                }
            }
            case CatalogChange.RequireSequence(long tableId, QualifiedName name) -> {
                Table table = draft.tables.get(tableId);
                if (table == null
                        || !table.definition().name().schema().equals(name.schema())
                        || table.definition().sequences().stream()
                                .noneMatch(sequence -> sequence.name().equals(name.name()))) {
                    throw WriteValidator.createConflict("drop or move of sequence " + name);
                }
            }
            case CatalogChange.RequireSequenceMentions required -> {
                if (!required.mentionHashes()
                        .containsAll(SequenceMentions.hashMentions(
                                draft.tables.asMap().values(),
                                draft.views.asMap().values(),
                                required.sequenceNames()))) {
                    throw WriteValidator.createConflict(
                            "creation of a default, view or function that uses a sequence among "
                                    + required.sequenceNames());
                }
            }
            case CatalogChange.RequireSchemaPrivilege required ->
                checkPrivilege(
                        draft.schemas.get(required.schema()),
                        required.team(),
                        required.userName(),
                        required.privilege(),
                        "schema " + required.schema());
            case CatalogChange.RequireRelationPrivilege required -> {
                QualifiedName name = getName(required.relationId());
                checkPrivilege(
                        getAttributes(required.relationId()),
                        required.team(),
                        required.userName(),
                        required.privilege(),
                        name);
                // Every team may use the schema of the system tables, without a grant.
                if (!name.schema().equals(required.openSchema()) && !AuditSchema.containsRelation(name)) {
                    checkPrecondition(new CatalogChange.RequireSchemaPrivilege(
                            required.team(), name.schema(), Privilege.USAGE, required.userName()));
                }
            }
        }
    }

    private boolean isDropUnchanged(CatalogChange.RequireDroppedTable required) {
        if (draft.tables.get(required.tableId()) != null) {
            return false;
        }
        TableHistoryDraft history = draft.history.findTable(required.tableId());
        return history == null
                || (history.drop != null
                        && history.drop.timeMicros() == required.dropMicros()
                        && history.drop.name().equals(required.name())
                        && history.owner.equals(required.owner()));
    }

    private boolean isLoginValid(CatalogChange.RequireLogin login) {
        User user = draft.users.get(login.userName());
        if (user == null) {
            return !login.isStored();
        }
        boolean needsAdministrator = login.isAdministrator() || User.ADMINISTRATOR_NAME.equals(login.team());
        return user.id() == login.userId()
                && user.canLogIn()
                && !(login.needsWriteAccess() && createGrantees().isReadOnly(user.name()))
                && (login.team() == null
                        || user.isAdministrator()
                        || (!needsAdministrator && user.teams().contains(login.team())));
    }

    private Grantees createGrantees() {
        return new Grantees(draft.users.asMap(), draft.teams.asMap());
    }

    private void checkPrivilege(
            @Nullable ObjectAttributes attributes,
            String team,
            @Nullable String userName,
            Privilege privilege,
            Object objectName) {
        if (attributes == null
                || !(userName == null
                        ? attributes.hasPrivilege(team, privilege)
                        : createGrantees().hasPrivilege(attributes, team, userName, privilege))) {
            throw WriteValidator.createConflict(
                    "revocation of %s on %s from team %s".formatted(privilege, objectName, Grantees.getName(team)));
        }
    }

    private QualifiedName getName(long relationId) {
        View view = draft.views.get(relationId);
        return view != null
                ? view.definition().name()
                : draft.requireTable(relationId).definition().name();
    }

    ObjectAttributes getAttributes(long relationId) {
        View view = draft.views.get(relationId);
        return view != null ? view.attributes() : draft.requireTable(relationId).attributes();
    }

    /** Identifies dependencies by id, so that renaming one leaves the hash unchanged. The hash is part of the log format. */
    long hashDefinition(long viewId, boolean coversAllComponents) {
        ViewDefinition view = requireNonNull(draft.views.get(viewId)).definition();
        if (!coversAllComponents) {
            return hashVersion1Components(view);
        }
        ViewDefinition resolved = view;
        for (QualifiedName name : view.dependencies()) {
            Long relationId = draft.relationIds.get(name);
            if (relationId != null) {
                resolved = resolved.applyRename(name, new QualifiedName("", relationId.toString()));
            }
        }
        return RecordHasher.hashValue(resolved);
    }

    /** Replays the rule of cluster version 1, and must not change. */
    private long hashVersion1Components(ViewDefinition view) {
        Hasher hasher = Hashing.murmur3_128().newHasher().putLong(view.id());
        putText(hasher, view.name().schema());
        putText(hasher, view.name().name());
        putText(hasher, view.querySql());
        view.columns().forEach(column -> putText(hasher, column.name()));
        view.dependencies()
                .forEach(name -> hasher.putLong(draft.relationIds.asMap().getOrDefault(name, 0L)));
        view.originalColumnNames()
                .forEach(names -> names.forEach((columnId, name) -> putText(hasher.putInt(columnId), name)));
        if (view.materialization() != null) {
            putText(hasher, view.materialization().name());
        }
        return hasher.hash().asLong();
    }

    private static void putText(Hasher hasher, String text) {
        hasher.putInt(text.length()).putUnencodedChars(text);
    }
}
