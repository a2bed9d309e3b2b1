package gangway.control.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link User} logs in, and the roles and limits that it has.
 *
 * @param validUntilMicros the time from which the user is refused, or null
 * @param roles the roles that were granted to it
 * @param groups of a role, the directory's groups whose members get it; of an external user, its groups at its latest login
 * @param groupRoles the roles that an external user has through {@code groups}
 */
public record UserAccess(
        Kind kind,
        boolean isLoginDisabled,
        boolean isReadOnly,
        @Nullable Long validUntilMicros,
        List<String> roles,
        List<String> groups,
        List<String> groupRoles) {
    public enum Kind {
        /** A user with a stored password. */
        LOCAL,
        /** A user whom LDAP or an OIDC token authenticates. Its teams are those of its {@link #groupRoles}. */
        EXTERNAL,
        /** No login, but only privileges. */
        ROLE
    }

    public static final UserAccess DEFAULT =
            new UserAccess(Kind.LOCAL, false, false, null, List.of(), List.of(), List.of());

    public UserAccess withKind(Kind newKind) {
        return new UserAccess(newKind, isLoginDisabled, isReadOnly, validUntilMicros, roles, groups, groupRoles);
    }

    public UserAccess withLimits(
            boolean newIsLoginDisabled, boolean newIsReadOnly, @Nullable Long newValidUntilMicros) {
        return new UserAccess(kind, newIsLoginDisabled, newIsReadOnly, newValidUntilMicros, roles, groups, groupRoles);
    }

    public UserAccess withRoles(List<String> newRoles) {
        return new UserAccess(kind, isLoginDisabled, isReadOnly, validUntilMicros, newRoles, groups, groupRoles);
    }

    public UserAccess withGroups(List<String> newGroups, List<String> newGroupRoles) {
        return new UserAccess(kind, isLoginDisabled, isReadOnly, validUntilMicros, roles, newGroups, newGroupRoles);
    }

    public boolean isExpired(long wallTimeMillis) {
        return validUntilMicros != null && validUntilMicros / 1000 <= wallTimeMillis;
    }
}
