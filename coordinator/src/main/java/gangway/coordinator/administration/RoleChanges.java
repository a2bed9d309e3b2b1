package gangway.coordinator.administration;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Grantees;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.User;
import gangway.sql.syntax.AdministrationStatement;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Translates {@code GRANT} and {@code REVOKE} of roles, and the drop of a user or role. The caller checks the authorization. */
final class RoleChanges {
    private RoleChanges() {}

    /**
     * Returns the {@linkplain Grantees keys} that a name stands for. If a team and a user share it, a revocation means both, so that
     * it never leaves behind what it was meant to remove.
     */
    static List<String> resolveGrantee(
            Catalog catalog, AdministrationStatement.Grantee grantee, boolean isGrant, boolean prefersTeam) {
        String name = grantee.name();
        List<String> keys = new ArrayList<>();
        if (grantee.kind() != AdministrationStatement.GranteeKind.USER
                && (catalog.teams().containsKey(name) || name.equals(ObjectAttributes.PUBLIC))) {
            keys.add(name);
        }
        if (grantee.kind() != AdministrationStatement.GranteeKind.TEAM
                && catalog.users().containsKey(name)) {
            keys.add(Grantees.getUserKey(name));
        }
        if (keys.isEmpty()) {
            String kind = switch (grantee.kind()) {
                case TEAM -> "team";
                case USER -> "user or role";
                case UNSPECIFIED -> "team, user or role";
            };
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "%s \"%s\" does not exist".formatted(kind, name));
        }
        return isGrant ? List.of(prefersTeam ? keys.getFirst() : keys.getLast()) : keys;
    }

    /** Returns the changes that give {@code role} to {@code member}, or take it away. */
    static List<CatalogChange> changeMembership(
            Catalog catalog, String role, AdministrationStatement.Grantee member, boolean isGrant) {
        List<CatalogChange> changes = new ArrayList<>();
        for (String grantee : resolveGrantee(catalog, member, isGrant, /* prefersTeam= */ false)) {
            if (grantee.equals(ObjectAttributes.PUBLIC)) {
                throw new SqlException(SqlState.UNDEFINED_OBJECT, "role \"public\" does not exist");
            }
            if (!Grantees.isUserKey(grantee)) {
                changes.add(new CatalogChange.ChangeTeamRole(grantee, role, isGrant));
                continue;
            }
            User user = requireNonNull(catalog.users().get(member.name()));
            if (isGrant && Iterables.contains(Grantees.fromCatalog(catalog).listUsersAndRoles("", role), user.name())) {
                throw new SqlException(
                        SqlState.INVALID_GRANT_OPERATION,
                        "role \"%s\" is a member of role \"%s\"".formatted(role, user.name()));
            }
            if (!isGrant && user.access().groupRoles().contains(role)) {
                throw new SqlException(
                        SqlState.INVALID_GRANT_OPERATION,
                        "user \"%s\" has role \"%s\" through a group".formatted(user.name(), role),
                        "Remove the user from the group, or the group from the role. NOLOGIN ends the user's access at once.");
            }
            Set<String> roles = new LinkedHashSet<>(user.access().roles());
            if (isGrant ? roles.add(role) : roles.remove(role)) {
                changes.add(new CatalogChange.AlterUser(
                        user.withAccess(user.access().withRoles(List.copyOf(roles)))));
            }
        }
        return changes;
    }

    /** Returns the revocation of each privilege that the user or role has, so that a later one of its name inherits nothing. */
    static List<CatalogChange> revokePrivileges(Catalog catalog, String name) {
        String grantee = Grantees.getUserKey(name);
        AttributeChange revocation =
                new AttributeChange.RevokePrivileges(grantee, Sets.immutableEnumSet(EnumSet.allOf(Privilege.class)));
        Predicate<ObjectAttributes> hasGrant =
                attributes -> attributes.privilegesByGrantee().containsKey(grantee);
        List<CatalogChange> changes = new ArrayList<>();
        Maps.filterValues(catalog.schemas(), hasGrant::test)
                .keySet()
                .forEach(schema -> changes.add(new CatalogChange.AlterSchemaAttributes(schema, revocation)));
        Sets.union(catalog.tables().keySet(), catalog.views().keySet()).stream()
                .filter(relationId -> hasGrant.test(catalog.getRelationAttributes(relationId)))
                .forEach(relationId -> changes.add(new CatalogChange.AlterRelationAttributes(relationId, revocation)));
        catalog.external().locations().values().stream()
                .filter(location -> hasGrant.test(location.attributes()))
                .forEach(location -> changes.add(new CatalogChange.AlterLocationAttributes(
                        location.name(), location.url(), location.profile(), revocation)));
        return changes;
    }
}
