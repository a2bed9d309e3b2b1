package gangway.coordinator.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import gangway.columnar.ClusterVersion;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CatalogChange.Precondition;
import gangway.control.catalog.Grantees;
import gangway.control.catalog.NamedSnapshot;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.TableHistory;
import gangway.control.catalog.Team;
import gangway.control.catalog.User;
import gangway.control.catalog.View;
import gangway.control.catalog.Worker;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.DefaultPrivileges;
import gangway.coordinator.security.Identity;
import gangway.coordinator.security.ReadOnlyRules;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Derives what must still hold at the commit for one change to mean what its statement meant, and for its user to be
 * allowed to make it. {@link TableGuards} adds the conditions on the rows and definitions of changed tables.
 */
public final class Preconditions {
    private final AccessControl access;
    private final Identity identity;
    private final Catalog catalog;
    private final Catalog committed;
    private final List<Precondition> preconditions = new ArrayList<>();
    private final boolean isVersion2Active = ClusterVersion.isActive(2);
    private boolean needsTeam = true;
    private boolean needsWriteAccess;

    /**
     * Creates an object for one change.
     *
     * @param access has the catalog that the statement saw
     * @param committed that catalog without the transaction's changes. No other transaction can change what it lacks.
     */
    public Preconditions(AccessControl access, Catalog committed) {
        this.access = access;
        this.committed = committed;
        identity = access.identity();
        catalog = access.catalog();
    }

    /** Returns {@code changes} after their preconditions, for a commit outside a transaction. All were planned on the committed catalog of {@code access}. */
    public static List<CatalogChange> guardChanges(AccessControl access, List<CatalogChange> changes) {
        Preconditions preconditions = new Preconditions(access, access.catalog());
        changes.forEach(preconditions::addChange);
        return ImmutableList.copyOf(Iterables.concat(ImmutableSet.copyOf(preconditions.toList()), changes));
    }

    /** Returns the conditions on the transaction's user, and those that were added. */
    public List<Precondition> toList() {
        if (needsTeam) {
            requireTeam(identity.team());
        }
        return ImmutableList.<Precondition>builder()
                .add(new CatalogChange.RequireLogin(
                        identity.userName(),
                        identity.userId(),
                        identity.userId() != 0 || catalog.users().containsKey(identity.userName()),
                        needsTeam ? identity.team() : null,
                        needsTeam && identity.isAdministrator(),
                        needsWriteAccess))
                .addAll(preconditions)
                .build();
    }

    /** The switch has no default, so that a new kind of change does not compile until its conditions are stated. */
    Preconditions addChange(CatalogChange change) {
        if (!ReadOnlyRules.isAllowed(change, catalog, identity)) {
            access.requireWriteAccess();
            needsWriteAccess = true;
        }
        if (isVersion2Active) {
            preconditions.addAll(SequenceConditions.listConditions(catalog, change));
        }
        switch (change) {
            case CatalogChange.CreateSchema create -> {
                requireSchemaCreation(create.name());
                requireTeam(create.owner());
            }
            case CatalogChange.RenameSchema rename -> {
                requireSchema(rename.name());
                requireSchemaCreation(rename.newName());
            }
            case CatalogChange.DropSchema(String name) -> requireSchema(name);
            case CatalogChange.AlterSchemaAttributes(String name, AttributeChange attributeChange) -> {
                requireSchema(name);
                requireNamedTeam(attributeChange);
            }
            case CatalogChange.CreateTable create ->
                requireCreation(create.definition().name().schema(), create.owner());
            case CatalogChange.AlterTable(TableDefinition table) -> {
                TableDefinition old = catalog.getTable(table.id()).definition();
                requireAlteration(table.id(), old.name(), table.name());
                // The conversion of a column starts with an interim column, and ends on a newer catalog.
                if (!table.hasColumnTypes(old.getTypesByColumnId())
                        || table.columns().stream().anyMatch(ColumnDefinition::isInterim)) {
                    requireDependentViews(table.id(), old.name());
                }
            }
            case CatalogChange.CreateView(ViewDefinition view, String owner) -> {
                requireCreation(view.name().schema(), owner);
                requireDependencies(view);
            }
            case CatalogChange.AlterView(ViewDefinition view) -> {
                requireAlteration(view.id(), getName(view.id()), view.name());
                requireDefinition(view.id());
                requireDependencies(view);
                requireInnerViews(view, new HashSet<>());
                // A function can be renamed only while no view calls it.
                if (view.function() != null
                        && !view.name().name().equals(getName(view.id()).name())) {
                    requireDependentViews(view.id(), getName(view.id()));
                }
            }
            case CatalogChange.DropRelation(long relationId) -> {
                requireRelationOwner(relationId);
                if (catalog.views().containsKey(relationId)) {
                    requireDefinition(relationId);
                }
                requireDependentViews(relationId, getName(relationId));
            }
            case CatalogChange.AlterRelationAttributes(long relationId, AttributeChange attributeChange) -> {
                requireRelationOwner(relationId);
                requireNamedTeam(attributeChange);
            }
            // Only a refresh empties a materialized view.
            case CatalogChange.TruncateTable(long tableId)
            when catalog.views().containsKey(tableId) -> requireRelationOwner(tableId);
            case CatalogChange.TruncateTable(long tableId) -> addPrivileges(tableId, Set.of(Privilege.TRUNCATE));
            case CatalogChange.SetStatistics analysis -> requireRelationOwner(analysis.tableId());
            case CatalogChange.DiscardMissingValues discard -> requireRelationOwner(discard.tableId());
            case CatalogChange.RequestRewrite rewrite -> requireRelationOwner(rewrite.tableId());
            case CatalogChange.SetHistoryRetention retention -> requireRelationOwner(retention.tableId());
            case CatalogChange.LinkColumn link -> requireRelationOwner(link.tableId());
            case CatalogChange.UndropTable(CatalogChange.CreateTable creation) -> {
                requireDroppedTable(creation.definition().id());
                requireTargetSchema(creation.definition().name().schema());
            }
            case CatalogChange.EraseHistory(long tableId) -> {
                if (catalog.hasRelation(tableId)) {
                    requireRelationOwner(tableId);
                }
                requireDroppedTable(tableId);
            }
            // The catalog checks the owner of each table.
            case CatalogChange.CreateSnapshot create -> create.schemas().forEach(this::requireUsableSchema);
            case CatalogChange.DropSnapshot drop -> requireSnapshot(drop.name());
            case CatalogChange.AlterLocationAttributes alter -> {
                requireLocation(alter.name());
                requireNamedTeam(alter.change());
            }
            case CatalogChange.DropLocation(String name) -> requireLocation(name);
            case CatalogChange.DrainWorker(String name) -> requireWorker(name);
            case CatalogChange.DropWorker drop -> requireWorker(drop.name());
            case CatalogChange.AlterTeam alter -> requireTeam(alter.name());
            case CatalogChange.SetTeamPaused pause -> requireTeam(pause.name());
            case CatalogChange.AllowSchemaCreation allow -> requireTeam(allow.team());
            case CatalogChange.ChangeTeamRole membership -> {
                requireTeam(membership.team());
                requireUser(membership.role());
            }
            case CatalogChange.DropTeam(String name) -> requireTeam(name);
            case CatalogChange.CreateUser(User user) -> requireUserAndTeams(user);
            case CatalogChange.AlterUser(User user) -> requireUserAndTeams(user);
            case CatalogChange.SetUserSettings update -> requireUser(update.userName());
            case CatalogChange.DropUser(String name) -> requireUser(name);
            // It sets only the password of the transaction's own user, which needs no privilege.
            case CatalogChange.SetPassword _ -> needsTeam = false;
            // These depend on nothing that their statement saw.
            case CatalogChange.CreateTeam _, CatalogChange.CreateLocation _, CatalogChange.RecordBackup _ -> {}
            case CatalogChange.AppendWrite _,
                    CatalogChange.RequireUnchanged _,
                    CatalogChange.LayoutStep _,
                    CatalogChange.AuditChange _,
                    CatalogChange.RecordSignOn _,
                    CatalogChange.TrimHistory _,
                    CatalogChange.CoarsenHistory _,
                    CatalogChange.RetainFiles _,
                    CatalogChange.ProposeCommitTime _,
                    CatalogChange.SetCommitTime _,
                    CatalogChange.AppendHistory _,
                    CatalogChange.ExpireHistory _,
                    CatalogChange.DiscardPastStatistics _,
                    CatalogChange.ReleaseFiles _,
                    CatalogChange.AssignShard _,
                    CatalogChange.ReportFiles _,
                    CatalogChange.RegisterWorker _,
                    CatalogChange.SetWorkerAlive _,
                    CatalogChange.CompleteDrain _,
                    Precondition _ ->
                throw new IllegalArgumentException("change must be one that a statement plans, got "
                        + change.getClass().getSimpleName());
        }
        return this;
    }

    Preconditions addPrivileges(long relationId, Collection<Privilege> privileges) {
        needsWriteAccess |= Iterables.any(privileges, ReadOnlyRules::isWritePrivilege)
                && !ReadOnlyRules.isTemporary(catalog, relationId);
        if (!identity.isAdministrator()) {
            privileges.forEach(privilege -> preconditions.add(new CatalogChange.RequireRelationPrivilege(
                    identity.team(), relationId, privilege, access.findOpenSchema(), identity.userName())));
        }
        return this;
    }

    private void requireUserAndTeams(User user) {
        requireUser(user.name());
        user.teams().forEach(this::requireTeam);
        user.access().roles().forEach(this::requireUser);
    }

    private void requireUser(String name) {
        preconditions.add(new CatalogChange.RequireUser(name, catalog.users().get(name)));
    }

    private void requireNamedTeam(AttributeChange change) {
        switch (change) {
            case AttributeChange.SetOwner transfer -> requireTeam(transfer.owner());
            case AttributeChange.GrantPrivileges grant -> requireGrantee(grant.grantee());
            case AttributeChange.RevokePrivileges revocation -> requireGrantee(revocation.grantee());
            case AttributeChange.SetComment _,
                    AttributeChange.SetSequenceValue _,
                    AttributeChange.AdvanceSequence _ -> {}
        }
    }

    private void requireGrantee(String grantee) {
        if (Grantees.isUserKey(grantee)) {
            requireUser(Grantees.getName(grantee));
        } else {
            requireTeam(grantee);
        }
    }

    /** Skips {@code PUBLIC}, and a team that the transaction has created. */
    private void requireTeam(String name) {
        Team team = catalog.teams().get(name);
        Team committedTeam = committed.teams().get(name);
        if (team != null && committedTeam != null && team.creationVersion() == committedTeam.creationVersion()) {
            preconditions.add(new CatalogChange.RequireTeam(name, team.creationVersion()));
        }
    }

    private void requireSchemaCreation(String name) {
        if (!identity.isAdministrator()
                && !access.isLocalCluster()
                && !name.equals(identity.team())
                && !CatalogView.isTemporarySchema(name)) {
            preconditions.add(new CatalogChange.RequireSchemaCreation(identity.team(), name));
        }
    }

    /** Skips a schema that has its name from this transaction. */
    private void requireSchema(String name) {
        ObjectAttributes schema = getSchema(name);
        if (schema.creationVersion() <= committed.version()) {
            preconditions.add(new CatalogChange.RequireSchema(name, schema.creationVersion(), schema.owner()));
        }
    }

    private void requireUsableSchema(String name) {
        requireSchema(name);
        if (!identity.isAdministrator() && !access.isOpenSchema(name)) {
            preconditions.add(new CatalogChange.RequireSchemaPrivilege(
                    identity.team(), name, Privilege.USAGE, identity.userName()));
        }
    }

    /** Skips a snapshot that the transaction has created. */
    private void requireSnapshot(String name) {
        NamedSnapshot snapshot = catalog.history().snapshots().get(name);
        if (isVersion2Active
                && snapshot != null
                && snapshot.timeMicros() <= committed.history().clock().timeMicros()) {
            preconditions.add(new CatalogChange.RequireSnapshot(name, snapshot.timeMicros()));
        }
    }

    /** Skips a location that the transaction has created. */
    private void requireLocation(String name) {
        long creationVersion =
                catalog.external().requireLocation(name).attributes().creationVersion();
        if (isVersion2Active && creationVersion <= committed.version()) {
            preconditions.add(new CatalogChange.RequireLocation(name, creationVersion));
        }
    }

    /** Skips a table that is not dropped, or that the transaction has dropped. */
    private void requireDroppedTable(long tableId) {
        TableHistory history = catalog.history().tables().get(tableId);
        TableHistory.Drop drop = history == null ? null : history.drop();
        if (isVersion2Active
                && history != null
                && drop != null
                && drop.timeMicros() <= committed.history().clock().timeMicros()) {
            preconditions.add(
                    new CatalogChange.RequireDroppedTable(tableId, drop.timeMicros(), drop.name(), history.owner()));
        }
    }

    private void requireWorker(String name) {
        for (Worker worker : catalog.workers()) {
            if (isVersion2Active && worker.getName().equals(name) && worker.membership() != Worker.Membership.DROPPED) {
                preconditions.add(new CatalogChange.RequireWorker(worker.index()));
            }
        }
    }

    private void requireCreation(String schema, String owner) {
        requireTeam(owner);
        requireTargetSchema(schema);
        if (getSchema(schema).owner().equals(owner)) {
            DefaultPrivileges.filterGrants(getSchema(schema), DefaultPrivileges.TABLE_PRIVILEGES)
                    .forEach((grantee, privileges) -> privileges.forEach(privilege -> preconditions.add(
                            new CatalogChange.RequireSchemaPrivilege(grantee, schema, privilege, null))));
        }
    }

    private void requireAlteration(long relationId, QualifiedName oldName, QualifiedName newName) {
        requireRelationOwner(relationId);
        if (!newName.equals(oldName)) {
            requireTargetSchema(newName.schema());
        }
    }

    private void requireTargetSchema(String schema) {
        requireSchema(schema);
        if (!identity.isAdministrator() && !access.isOpenSchema(schema) && !CatalogView.isTemporarySchema(schema)) {
            preconditions.add(new CatalogChange.RequireSchemaPrivilege(
                    identity.team(), schema, Privilege.CREATE, identity.userName()));
        }
    }

    private void requireDependencies(ViewDefinition view) {
        for (QualifiedName name : view.dependencies()) {
            // A virtual table has no id.
            Long relationId = catalog.relationIds().get(name);
            if (relationId != null) {
                requireDefinition(relationId);
                // Renaming a view needs no privilege on its dependencies.
                if (!access.isOpenSchema(name.schema())
                        && access.hasPrivilege(requireNonNull(catalog.findRelation(name)), Privilege.SELECT)) {
                    addPrivileges(relationId, Set.of(Privilege.SELECT));
                }
            }
        }
    }

    /** The statement found no cycle through the views that {@code view} reads, directly or indirectly. */
    private void requireInnerViews(ViewDefinition view, Set<Long> visitedViewIds) {
        for (QualifiedName name : view.dependencies()) {
            if (catalog.findRelation(name) instanceof ViewDefinition inner && visitedViewIds.add(inner.id())) {
                requireDefinition(inner.id());
                requireInnerViews(inner, visitedViewIds);
            }
        }
    }

    private void requireRelationOwner(long relationId) {
        if (committed.hasRelation(relationId)) {
            preconditions.add(new CatalogChange.RequireRelationOwner(
                    relationId, catalog.getRelationAttributes(relationId).owner()));
        }
    }

    /** A table may gain columns, which no view reads. */
    private void requireDefinition(long relationId) {
        if (committed.hasRelation(relationId)) {
            TableDefinition table = catalog.findTable(relationId);
            preconditions.add(
                    table == null
                            ? new CatalogChange.RequireDefinition(
                                    relationId, catalog.hashDefinition(relationId, isVersion2Active), isVersion2Active)
                            : new CatalogChange.RequireColumns(relationId, table.name(), table.getTypesByColumnId()));
        }
    }

    private void requireDependentViews(long relationId, QualifiedName name) {
        if (committed.hasRelation(relationId)) {
            preconditions.add(new CatalogChange.RequireDependentViews(
                    relationId,
                    catalog.findDependentViews(name).stream()
                            .map(view ->
                                    catalog.hashDefinition(view.definition().id(), isVersion2Active))
                            .collect(ImmutableSet.toImmutableSet()),
                    isVersion2Active));
        }
    }

    private ObjectAttributes getSchema(String name) {
        return requireNonNull(catalog.schemas().get(name), "schema");
    }

    private QualifiedName getName(long relationId) {
        View view = catalog.views().get(relationId);
        return view != null
                ? view.definition().name()
                : catalog.getTable(relationId).definition().name();
    }
}
