package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the changes of teams, users and workers. */
final class MembershipEditor {
    private final CatalogDraft draft;

    MembershipEditor(CatalogDraft draft) {
        this.draft = draft;
    }

    void applyChange(CatalogChange.MembershipChange change) {
        switch (change) {
            case CatalogChange.CreateTeam create -> createTeam(create);
            case CatalogChange.AlterTeam(String name, TeamOptions options, boolean _) -> {
                Team team = requireTeam(name);
                putTeam(new Team(
                        name,
                        options.applyTo(team.settings()),
                        team.isPaused(),
                        team.canCreateSchemas(),
                        team.creationVersion(),
                        team.roles()));
            }
            case CatalogChange.SetTeamPaused(String name, boolean isPaused) -> {
                Team team = requireTeam(name);
                putTeam(new Team(
                        name,
                        team.settings(),
                        isPaused,
                        team.canCreateSchemas(),
                        team.creationVersion(),
                        team.roles()));
            }
            case CatalogChange.AllowSchemaCreation(String name, boolean isAllowed) -> {
                Team team = requireTeam(name);
                putTeam(new Team(
                        name, team.settings(), team.isPaused(), isAllowed, team.creationVersion(), team.roles()));
            }
            case CatalogChange.ChangeTeamRole(String name, String role, boolean isGrant) -> {
                Team team = requireTeam(name);
                List<String> otherRoles = RoleEditor.removeName(team.roles(), role);
                draft.teams.put(
                        name,
                        team.withRoles(
                                isGrant
                                        ? ImmutableList.<String>builder()
                                                .addAll(otherRoles)
                                                .add(role)
                                                .build()
                                        : otherRoles));
            }
            case CatalogChange.RecordSignOn signOn -> new RoleEditor(draft).recordSignOn(signOn);
            case CatalogChange.DropTeam(String name) -> dropTeam(name);
            case CatalogChange.CreateUser(User user) -> {
                if (draft.users.get(user.name()) != null) {
                    throw new SqlException(
                            SqlState.DUPLICATE_OBJECT, "user \"%s\" already exists".formatted(user.name()));
                }
                putUser(user);
            }
            case CatalogChange.AlterUser(User user) -> {
                checkUserExists(user.name());
                putUser(user);
            }
            case CatalogChange.SetPassword(String name, String passwordVerifier) ->
                putUser(getUser(name).withPassword(passwordVerifier));
            case CatalogChange.SetUserSettings update ->
                putUser(getUser(update.userName()).withSettings(update.settings()));
            case CatalogChange.DropUser(String name) -> dropUser(getUser(name));
            case CatalogChange.RegisterWorker(Worker worker) -> draft.putWorker(worker);
            case CatalogChange.SetWorkerAlive(int workerIndex, long registrationIndex, boolean isAlive) -> {
                Worker worker = draft.getWorkers().get(workerIndex);
                if (worker.registrationIndex() == registrationIndex
                        && worker.membership() != Worker.Membership.DROPPED) {
                    updateWorker(worker, isAlive, worker.membership());
                }
            }
            case CatalogChange.DrainWorker(String name) -> {
                Worker worker = requireWorker(name);
                updateWorker(worker, worker.isAlive(), Worker.Membership.DRAINING);
                checkActiveWorkerRemains(name);
            }
            case CatalogChange.CompleteDrain drain -> completeDrain(drain);
            case CatalogChange.DropWorker drop -> {
                String name = drop.name();
                Worker worker = requireWorker(name);
                new ReplicaRemoval(draft, worker, drop).removeReplicas();
                updateWorker(worker, false, Worker.Membership.DROPPED);
                checkActiveWorkerRemains(name);
                if (drop.protectsLastWorker() && worker.isActive() && worker.isAlive()) {
                    checkSecondCopyRemains(name);
                }
            }
        }
    }

    private void completeDrain(CatalogChange.CompleteDrain drain) {
        int workerIndex = drain.workerIndex();
        Worker worker = draft.getWorkers().get(workerIndex);
        DrainRule rule = new DrainRule(draft.groups.asMap().values(), draft.getWorkers());
        boolean isComplete = drain.includesReplicatedTables()
                ? rule.canCompleteDrain(workerIndex)
                : !rule.hasDistributedShards(workerIndex);
        if (!isComplete || worker.isActive() || worker.membership() == Worker.Membership.DROPPED) {
            return;
        }
        PlacementGroup replicated = rule.findReplicatedGroup(workerIndex);
        if (replicated != null && drain.includesReplicatedTables()) {
            draft.groups.mapShard(replicated.id(), 0, shard -> shard.removeWorker(workerIndex));
        }
        updateWorker(worker, worker.isAlive(), Worker.Membership.DRAINED);
    }

    private void createTeam(CatalogChange.CreateTeam create) {
        if (draft.teams.get(create.name()) == null) {
            User namesake = draft.users.get(create.name());
            if (namesake != null && namesake.isRole()) {
                throw new SqlException(
                        SqlState.DUPLICATE_OBJECT, "role \"%s\" already exists".formatted(create.name()));
            }
            // The administrator's team owns the schema public before it exists.
            if (create.detachesEarlierObjects() && !create.name().equals(User.ADMINISTRATOR_NAME)) {
                detachEarlierObjects(create.name());
            }
            Worker smallest = findSmallestWorker();
            int defaultLimit = Math.min(
                    TeamSettings.DEFAULT.threadLimit(),
                    smallest == null ? Integer.MAX_VALUE : smallest.identity().threadCapacity());
            TeamSettings defaults =
                    new TeamOptions(defaultLimit, null, null, null, null, null).applyTo(TeamSettings.DEFAULT);
            putTeam(new Team(
                    create.name(),
                    create.options().applyTo(defaults),
                    false,
                    false,
                    create.setsCreationVersion() ? draft.version : 0,
                    List.of()));
        } else if (!create.ifNotExists()) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "team \"%s\" already exists".formatted(create.name()));
        }
    }

    /** Releases up to 0.4.0 could commit a grant or an object after its team was dropped. */
    private void detachEarlierObjects(String team) {
        DefinitionEditor editor = new DefinitionEditor(draft);
        AttributeChange revocation = new AttributeChange.RevokePrivileges(team, EnumSet.allOf(Privilege.class));
        draft.schemas.asMap().forEach((name, attributes) -> {
            if (attributes.namesRole(team)) {
                checkNotOwner(team, attributes, "schema " + name);
                editor.applyChange(new CatalogChange.AlterSchemaAttributes(name, revocation));
            }
        });
        draft.relationIds.asMap().forEach((name, id) -> {
            ObjectAttributes attributes = new PreconditionChecker(draft).getAttributes(id);
            if (attributes.namesRole(team)) {
                checkNotOwner(team, attributes, "relation " + name);
                editor.applyChange(new CatalogChange.AlterRelationAttributes(id, revocation));
            }
        });
    }

    private static void checkNotOwner(String team, ObjectAttributes attributes, String objectName) {
        if (attributes.owner().equals(team)) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot create team \"%s\" because a dropped team of that name owns %s".formatted(team, objectName),
                    "Drop that object, or change its owner.");
        }
    }

    private void putTeam(Team team) {
        Worker smallest = findSmallestWorker();
        if (smallest != null
                && team.settings().threadLimit() > smallest.identity().threadCapacity()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "thread_limit %s exceeds the capacity of worker \"%s\", which is %s threads"
                            .formatted(
                                    team.settings().threadLimit(),
                                    smallest.getName(),
                                    smallest.identity().threadCapacity()));
        }
        draft.teams.put(team.name(), team);
    }

    private void dropTeam(String name) {
        requireTeam(name);
        if (draft.users.asMap().values().stream().anyMatch(user -> user.teams().contains(name))) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop team \"%s\" because it has users".formatted(name));
        }
        if (isNamedByAnyObject(name)) {
            throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop team \"%s\" because it owns objects or has privileges".formatted(name));
        }
        new HistoryEditor(draft).detachTeam(name);
        draft.teams.remove(name);
    }

    private boolean isNamedByAnyObject(String grantee) {
        Iterable<ObjectAttributes> objects = Iterables.concat(
                draft.schemas.asMap().values(),
                Iterables.transform(draft.external.locations().values(), Location::attributes),
                Iterables.transform(draft.tables.asMap().values(), Table::attributes),
                Iterables.transform(draft.views.asMap().values(), View::attributes));
        return Iterables.any(objects, attributes -> attributes.namesRole(grantee));
    }

    private Team requireTeam(String name) {
        Team team = draft.teams.get(name);
        if (team == null) {
            throw createUndefinedError("team", name);
        }
        return team;
    }

    private User getUser(String name) {
        checkUserExists(name);
        return requireNonNull(draft.users.get(name));
    }

    private void checkUserExists(String name) {
        if (draft.users.get(name) == null) {
            throw createUndefinedError("user", name);
        }
    }

    private void putUser(User user) {
        if (user.isRole() && draft.teams.get(user.name()) != null) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, "team \"%s\" already exists".formatted(user.name()));
        }
        user.teams().forEach(this::requireTeam);
        draft.users.put(user.name(), user);
        new RoleEditor(draft).updateMappings(user);
    }

    /** The statement revokes the privileges that it sees, so any that remain come from a concurrent grant. */
    private void dropUser(User user) {
        String grantee = Grantees.getUserKey(user.name());
        if (isNamedByAnyObject(grantee)) {
            throw WriteValidator.createConflict("grant to " + user.name());
        }
        new HistoryEditor(draft).detachTeam(grantee);
        draft.users.remove(user.name());
        if (user.isRole()) {
            new RoleEditor(draft).removeMemberships(user.name());
            new RoleEditor(draft).updateMappings(user);
        }
    }

    private Worker requireWorker(String name) {
        return streamMembers()
                .filter(worker -> worker.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> createUndefinedError("worker", name));
    }

    private @Nullable Worker findSmallestWorker() {
        return streamMembers()
                .min(Comparator.comparingInt(worker -> worker.identity().threadCapacity()))
                .orElse(null);
    }

    private Stream<Worker> streamMembers() {
        return draft.getWorkers().stream().filter(worker -> worker.membership() != Worker.Membership.DROPPED);
    }

    private void updateWorker(Worker worker, boolean isAlive, Worker.Membership membership) {
        draft.putWorker(new Worker(
                worker.index(),
                worker.identity(),
                worker.registrationIndex(),
                isAlive,
                membership,
                worker.durableSinceIndex()));
    }

    private void checkSecondCopyRemains(String droppedName) {
        if (streamMembers()
                                .filter(worker -> worker.isActive() && worker.isAlive())
                                .count()
                        == 1
                && !draft.tables.asMap().isEmpty()) {
            throw ReplicaRemoval.createUnverifiedError(droppedName);
        }
    }

    private void checkActiveWorkerRemains(String removedName) {
        if (streamMembers().noneMatch(Worker::isActive)) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "worker \"%s\" is the only active worker".formatted(removedName));
        }
    }

    private static SqlException createUndefinedError(String kind, String name) {
        return new SqlException(SqlState.UNDEFINED_OBJECT, "%s \"%s\" does not exist".formatted(kind, name));
    }
}
