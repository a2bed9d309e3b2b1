package gangway.control.catalog;

import gangway.columnar.SinceVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link User} logs in, and the roles and limits that it has.
 *
 * @param validUntilMicros the time from which the user is refused, or null
 * @param roles the roles that were granted to it
 * @param groups of a role, the directory's groups whose members get it; of an external user, its groups at its latest login
 * @param groupRoles the roles that an external user has through {@code groups}
 * @param groupsTimeMillis when the provider stated an external user's {@code groups}, or 0 if that is unknown
 */
public record UserAccess(
        Kind kind,
        boolean isLoginDisabled,
        boolean isReadOnly,
        @Nullable Long validUntilMicros,
        List<String> roles,
        List<String> groups,
        List<String> groupRoles,
        @SinceVersion(2) long groupsTimeMillis) {
    public enum Kind {
        /** A user with a stored password. */
        LOCAL,
        /** A user whom LDAP or an OIDC token authenticates. Its teams are those of its {@link #groupRoles}. */
        EXTERNAL,
        /** No login, but only privileges. */
        ROLE
    }

    public static final UserAccess DEFAULT =
            new UserAccess(Kind.LOCAL, false, false, null, List.of(), List.of(), List.of(), 0);

    public UserAccess withKind(Kind newKind) {
        return new UserAccess(
                newKind, isLoginDisabled, isReadOnly, validUntilMicros, roles, groups, groupRoles, groupsTimeMillis);
    }

    public UserAccess withLimits(
            boolean newIsLoginDisabled, boolean newIsReadOnly, @Nullable Long newValidUntilMicros) {
        return new UserAccess(
                kind,
                newIsLoginDisabled,
                newIsReadOnly,
                newValidUntilMicros,
                roles,
                groups,
                groupRoles,
                groupsTimeMillis);
    }

    public UserAccess withRoles(List<String> newRoles) {
        return new UserAccess(
                kind, isLoginDisabled, isReadOnly, validUntilMicros, newRoles, groups, groupRoles, groupsTimeMillis);
    }

    public UserAccess withGroups(List<String> newGroups, List<String> newGroupRoles) {
        return new UserAccess(
                kind, isLoginDisabled, isReadOnly, validUntilMicros, roles, newGroups, newGroupRoles, groupsTimeMillis);
    }

    UserAccess withGroupsTime(long newTimeMillis) {
        return new UserAccess(
                kind, isLoginDisabled, isReadOnly, validUntilMicros, roles, groups, groupRoles, newTimeMillis);
    }

    public boolean isExpired(long wallTimeMillis) {
        return validUntilMicros != null && validUntilMicros / 1000 <= wallTimeMillis;
    }
}
