package gangway.coordinator.security;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Grantees;
import gangway.control.catalog.Location;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.SnapshotAttributes;
import gangway.control.catalog.Team;
import gangway.control.catalog.User;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import gangway.plan.catalog.VirtualTableDefinition;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one identity may do in one version of the catalog. Teams own objects. The privileges of the team, the user and their roles add up.
 *
 * @param isLocalCluster whether every team may read and create tables in schema {@code public}
 * @param snapshotAttributes if {@code catalog} is a snapshot, these decide for its objects, so that it preserves no revoked
 *     privilege
 */
public record AccessControl(
        Identity identity, Catalog catalog, @Nullable SnapshotAttributes snapshotAttributes, boolean isLocalCluster) {
    public AccessControl(Identity identity, Catalog catalog, boolean isLocalCluster) {
        this(identity, catalog, null, isLocalCluster);
    }

    private static final String PUBLIC_SCHEMA = "public";

    public boolean hasPrivilege(Relation relation, Privilege privilege) {
        if (relation instanceof VirtualTableDefinition) {
            return privilege == Privilege.SELECT;
        }
        String schema = relation.name().schema();
        if (isRefusedAsReadOnly(schema, privilege)) {
            return false;
        }
        SnapshotAttributes.Schema latestSchema = snapshotAttributes == null
                ? null
                : snapshotAttributes.findLatestSchema(
                        requireNonNull(catalog.relationIds().get(relation.name())));
        boolean isOpen = isOpenSchema(latestSchema == null ? schema : latestSchema.name());
        return hasSchemaPrivilege(schema, Privilege.USAGE)
                && (latestSchema == null || isOpen || isGranted(latestSchema.attributes(), Privilege.USAGE))
                && (isGranted(getAttributes(relation), privilege) || (privilege == Privilege.SELECT && isOpen));
    }

    /** Returns whether the table exists, and this identity may read it without a view. */
    public boolean canReadTable(long tableId) {
        TableDefinition table = catalog.findTable(tableId);
        return table != null && hasPrivilege(table, Privilege.SELECT);
    }

    public boolean hasSchemaPrivilege(String schema, Privilege privilege) {
        ObjectAttributes attributes = findSchemaAttributes(schema);
        if (attributes == null
                || (schema.equals(AuditSchema.NAME) && !identity.team().equals(AuditSchema.TEAM))) {
            // The schemas of virtual tables are not stored, except that the query history has tables in one.
            return privilege == Privilege.USAGE;
        }
        return !isRefusedAsReadOnly(schema, privilege) && (isOpenSchema(schema) || isGranted(attributes, privilege));
    }

    public void requirePrivilege(Relation relation, Privilege privilege) {
        if (!(relation instanceof VirtualTableDefinition) && catalog.findRelation(relation.name()) == null) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    describeRelation(relation) + " was dropped or renamed concurrently");
        }
        if (!hasPrivilege(relation, privilege)) {
            requireSchemaPrivilege(relation.name().schema(), Privilege.USAGE);
            throw createPrivilegeError(describeRelation(relation), privilege);
        }
    }

    /** Checks what a past read of {@code table} needs beside {@code SELECT}. */
    public void requireHistory(TableDefinition table) {
        if (!isOwner(table) && !isGranted(getAttributes(table), Privilege.HISTORY)) {
            throw createPrivilegeError(describeRelation(table), Privilege.HISTORY);
        }
    }

    /** Returns whether {@code attributes} of a table in {@code schema} grant past reads. */
    public boolean canReadHistory(String schema, ObjectAttributes attributes) {
        return isGranted(attributes, Privilege.HISTORY)
                && (isOpenSchema(schema) || isGranted(attributes, Privilege.SELECT));
    }

    public void requireSchemaPrivilege(String schema, Privilege privilege) {
        if (!hasSchemaPrivilege(schema, privilege)) {
            throw createPrivilegeError("schema " + schema, privilege);
        }
    }

    public boolean hasLocationPrivilege(Location location, Privilege privilege) {
        return !isRefusedAsReadOnly("", privilege) && isGranted(location.attributes(), privilege);
    }

    public boolean isOwner(Relation relation) {
        return !(relation instanceof VirtualTableDefinition)
                && identity.canActFor(getAttributes(relation).owner());
    }

    public void requireOwner(Relation relation) {
        if (!isOwner(relation)) {
            throw createError("must be owner of " + describeRelation(relation));
        }
        if (!ReadOnlyRules.isTemporary(relation)) {
            requireWriteAccess();
        }
    }

    public boolean isReadOnly() {
        return Grantees.fromCatalog(catalog).isReadOnly(identity.userName());
    }

    public void requireWriteAccess() {
        if (isReadOnly()) {
            throw createError("permission denied, because user \"%s\" is read-only".formatted(identity.userName()));
        }
    }

    private boolean isRefusedAsReadOnly(String schema, Privilege privilege) {
        return ReadOnlyRules.isWritePrivilege(privilege) && !ReadOnlyRules.isTemporarySchema(schema) && isReadOnly();
    }

    /** Returns whether this identity acts for the team {@code name}, or has the privileges of the user or role {@code name}. */
    public boolean hasRole(String name) {
        return identity.canActFor(name)
                || Iterables.contains(
                        Grantees.fromCatalog(catalog).listUsersAndRoles(identity.team(), identity.userName()), name);
    }

    public boolean canCreateAnySchema() {
        Team team = catalog.teams().get(identity.team());
        return isLocalCluster || identity.isAdministrator() || (team != null && team.canCreateSchemas());
    }

    public boolean isSchemaOwner(String schema) {
        ObjectAttributes attributes = findSchemaAttributes(schema);
        return attributes != null && !schema.equals(AuditSchema.NAME) && identity.canActFor(attributes.owner());
    }

    public void requireSchemaOwner(String schema) {
        if (!isSchemaOwner(schema)) {
            throw createError("must be owner of schema " + schema);
        }
    }

    /** Checks that {@code team} exists and that this identity may give it an object. */
    public void requireMembership(String team) {
        requireTeamExists(team);
        if (!identity.canActFor(team)) {
            throw createError("must act for team \"%s\"".formatted(team));
        }
    }

    public void requireTeamExists(String team) {
        if (!catalog.teams().containsKey(team)) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "team \"%s\" does not exist".formatted(team),
                    "Objects belong to teams, not to users or roles.");
        }
    }

    public void requireAdministrator(String action) {
        if (!identity.isAdministrator()) {
            throw createError("must be an administrator to " + action);
        }
    }

    /** Checks {@code SELECT} on {@code relation} and, for a view, that its owner may still read what it reads. */
    public void requireReadable(Relation relation) {
        requirePrivilege(relation, Privilege.SELECT);
        if (relation instanceof ViewDefinition view) {
            requireOwnerCanRead(view, new HashSet<>());
        }
    }

    /** Returns the privileges with which {@code view}, which may be materialized, reads its relations. */
    public AccessControl createOwnerAccess(Relation view) {
        String owner = getAttributes(view).owner();
        return new AccessControl(Identity.fromTeam(owner), catalog, snapshotAttributes, isLocalCluster);
    }

    private void requireOwnerCanRead(ViewDefinition view, Set<Long> checkedViewIds) {
        String owner = getAttributes(view).owner();
        if (!checkedViewIds.add(view.id()) || owner.equals(User.ADMINISTRATOR_NAME)) {
            return;
        }
        AccessControl ownerAccess = createOwnerAccess(view);
        for (var name : view.listReadDependencies()) {
            Relation dependency = catalog.findRelation(name);
            if (dependency != null) {
                ownerAccess.requirePrivilege(dependency, Privilege.SELECT);
            }
            if (dependency instanceof ViewDefinition innerView) {
                requireOwnerCanRead(innerView, checkedViewIds);
            }
        }
    }

    /** Returns the schema in which every team may read and create tables without a grant, if there is one. */
    public @Nullable String findOpenSchema() {
        return isLocalCluster ? PUBLIC_SCHEMA : null;
    }

    public boolean isOpenSchema(String schema) {
        return schema.equals(findOpenSchema());
    }

    private boolean isGranted(ObjectAttributes attributes, Privilege privilege) {
        return identity.isAdministrator()
                || Grantees.fromCatalog(catalog)
                        .hasPrivilege(attributes, identity.team(), identity.userName(), privilege);
    }

    private ObjectAttributes getAttributes(Relation relation) {
        long relationId = requireNonNull(catalog.relationIds().get(relation.name()));
        ObjectAttributes latest =
                snapshotAttributes == null ? null : snapshotAttributes.findRelationAttributes(relationId);
        return latest != null ? latest : catalog.getRelationAttributes(relationId);
    }

    private @Nullable ObjectAttributes findSchemaAttributes(String schema) {
        ObjectAttributes latest = snapshotAttributes == null ? null : snapshotAttributes.findSchemaAttributes(schema);
        return latest != null ? latest : catalog.schemas().get(schema);
    }

    private static String describeRelation(Relation relation) {
        return (ViewDefinition.isFunction(relation)
                        ? "function "
                        : relation instanceof ViewDefinition ? "view " : "table ")
                + relation.name().name();
    }

    private SqlException createPrivilegeError(String objectDescription, Privilege privilege) {
        return new SqlException(
                SqlState.INSUFFICIENT_PRIVILEGE,
                "permission denied for " + objectDescription,
                ReadOnlyRules.isWritePrivilege(privilege) && isReadOnly()
                        ? "User \"%s\" is read-only.".formatted(identity.userName())
                        : "Team \"%s\" lacks the %s privilege on it.".formatted(identity.team(), privilege));
    }

    private static SqlException createError(String message) {
        return new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, message);
    }
}
