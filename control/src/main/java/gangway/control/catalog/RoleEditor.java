package gangway.control.catalog;

import static java.util.Objects.requireNonNullElseGet;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Keeps the roles of users and teams, and the teams of external users, consistent with the roles that exist. */
record RoleEditor(CatalogDraft draft) {
    /** Stores the groups with which an external user has logged in, and creates that user at its first login. */
    void recordSignOn(CatalogChange.RecordSignOn signOn) {
        User user = requireNonNullElseGet(
                draft.users.get(signOn.userName()),
                () -> new User(signOn.userName(), signOn.newUserId())
                        .withAccess(UserAccess.DEFAULT.withKind(UserAccess.Kind.EXTERNAL)));
        if (!user.isExternal()) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "user \"%s\" is not an external user".formatted(user.name()));
        }
        if (signOn.groupsTimeMillis() >= user.access().groupsTimeMillis()) {
            UserAccess access =
                    user.access().withGroups(signOn.groups(), List.of()).withGroupsTime(signOn.groupsTimeMillis());
            mapGroups(user.withAccess(access), listMappedRoles());
        }
    }

    /** Follows each change of {@code changed}, which may be a dropped role. */
    void updateMappings(User changed) {
        if (changed.isExternal()) {
            mapGroups(changed, listMappedRoles());
        } else if (changed.isRole()) {
            List<User> roles = listMappedRoles();
            draft.users.asMap().values().stream()
                    .filter(User::isExternal)
                    .toList()
                    .forEach(user -> mapGroups(user, roles));
        }
    }

    void removeMemberships(String role) {
        for (User user : List.copyOf(draft.users.asMap().values())) {
            if (user.access().roles().contains(role)) {
                draft.users.put(
                        user.name(),
                        user.withAccess(
                                user.access().withRoles(removeName(user.access().roles(), role))));
            }
        }
        for (Team team : List.copyOf(draft.teams.asMap().values())) {
            if (team.roles().contains(role)) {
                draft.teams.put(team.name(), team.withRoles(removeName(team.roles(), role)));
            }
        }
    }

    static List<String> removeName(List<String> names, String removed) {
        return names.stream().filter(name -> !name.equals(removed)).toList();
    }

    /** The order of the names makes a user's default team independent of the order of its groups. */
    private List<User> listMappedRoles() {
        return draft.users.asMap().values().stream()
                .filter(role -> role.isRole() && !role.access().groups().isEmpty())
                .sorted(Comparator.comparing(User::name))
                .toList();
    }

    private void mapGroups(User user, List<User> mappedRoles) {
        List<String> groups = user.access().groups();
        List<User> roles = mappedRoles.stream()
                .filter(role -> !Collections.disjoint(role.access().groups(), groups))
                .toList();
        User mapped = user.withAccess(
                        roles.stream()
                                .flatMap(role -> role.teams().stream())
                                .distinct()
                                .toList(),
                        user.isAdministrator())
                .withAccess(user.access()
                        .withGroups(groups, roles.stream().map(User::name).toList()));
        if (!mapped.equals(draft.users.get(user.name()))) {
            draft.users.put(user.name(), mapped);
        }
    }
}
