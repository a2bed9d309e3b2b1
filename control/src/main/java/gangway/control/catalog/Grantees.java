package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Resolves whose privileges add up. A key of {@link ObjectAttributes#privilegesByGrantee} is {@code public}, the name of a team, or the
 * {@linkplain #getUserKey key} of a user or role. A user therefore gets nothing from a team that only has its name.
 */
public record Grantees(Map<String, User> users, Map<String, Team> teams) {
    /** No SQL identifier contains this character. */
    private static final String USER_KEY_PREFIX = "\0";

    public static Grantees fromCatalog(Catalog catalog) {
        return new Grantees(catalog.users(), catalog.teams());
    }

    public static String getUserKey(String userName) {
        return USER_KEY_PREFIX + userName;
    }

    public static boolean isUserKey(String grantee) {
        return grantee.startsWith(USER_KEY_PREFIX);
    }

    /** Returns the name of the team, user or role that {@code grantee} stands for. */
    public static String getName(String grantee) {
        return isUserKey(grantee) ? grantee.substring(USER_KEY_PREFIX.length()) : grantee;
    }

    /** Returns whether {@code team}, {@code userName} or one of their roles has {@code privilege}. The user's name may be empty. */
    public boolean hasPrivilege(ObjectAttributes attributes, String team, String userName, Privilege privilege) {
        return attributes.hasPrivilege(team, privilege)
                || Iterables.any(
                        listUsersAndRoles(team, userName),
                        name -> attributes.hasPrivilege(getUserKey(name), privilege));
    }

    /** Returns {@code userName} if it is stored, and the roles that it or {@code team} has, directly or through other roles. */
    public Iterable<String> listUsersAndRoles(String team, String userName) {
        Team definition = teams.get(team);
        List<String> startNames = new ArrayList<>(definition == null ? List.of() : definition.roles());
        // An administrator needs no grants, and has exactly the privileges of a team after SET ROLE.
        if (users.containsKey(userName) && !requireNonNull(users.get(userName)).isAdministrator()) {
            startNames.add(userName);
        }
        return Traverser.<String>forGraph(name -> {
                    User user = users.get(name);
                    return user == null
                            ? List.of()
                            : Iterables.concat(
                                    user.access().roles(), user.access().groupRoles());
                })
                .breadthFirst(startNames);
    }

    /** Returns whether the user, or a role that one of its groups gives it, is {@code READ ONLY}. */
    public boolean isReadOnly(String userName) {
        User user = users.get(userName);
        return user != null
                && (user.access().isReadOnly() || Iterables.any(user.access().groupRoles(), this::isReadOnly));
    }
}
