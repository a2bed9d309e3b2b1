package gangway.control.catalog;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A login, or a role.
 *
 * @param passwordVerifier a SCRAM-SHA-256 verifier in PostgreSQL's text format, never a password
 * @param teams the teams for which the user may act; the first is the default. A role gives them to the members of its groups.
 * @param id tells apart the users that have had this name; 0 if {@code CREATE USER} did not assign one
 * @param settings the initial values of the user's connections, by setting name
 */
public record User(
        String name,
        @Nullable String passwordVerifier,
        List<String> teams,
        boolean isAdministrator,
        long id,
        Map<String, String> settings,
        UserAccess access) {
    /** The built-in administrator, and its team. */
    public static final String ADMINISTRATOR_NAME = "admin";

    public User {
        // Release 0.5.0 and earlier stored no such component.
        access = requireNonNullElse(access, UserAccess.DEFAULT);
    }

    /** Creates a user without a password who belongs to the team of the same name. */
    public User(String name, long id) {
        this(name, null, List.of(name), false, id, Map.of(), UserAccess.DEFAULT);
    }

    public User withId(long newId) {
        return new User(name, passwordVerifier, teams, isAdministrator, newId, settings, access);
    }

    public User withPassword(@Nullable String verifier) {
        return new User(name, verifier, teams, isAdministrator, id, settings, access);
    }

    public User withAccess(List<String> newTeams, boolean newIsAdministrator) {
        return new User(name, passwordVerifier, newTeams, newIsAdministrator, id, settings, access);
    }

    public User withSettings(Map<String, String> newSettings) {
        return new User(name, passwordVerifier, teams, isAdministrator, id, newSettings, access);
    }

    public User withAccess(UserAccess newAccess) {
        return new User(name, passwordVerifier, teams, isAdministrator, id, settings, newAccess);
    }

    public boolean isRole() {
        return access.kind() == UserAccess.Kind.ROLE;
    }

    public boolean isExternal() {
        return access.kind() == UserAccess.Kind.EXTERNAL;
    }

    public boolean canLogIn() {
        return !isRole() && !access.isLoginDisabled();
    }

    /** Returns the empty string for a role, and for an external user whose groups give it no team. */
    public String getDefaultTeam() {
        return isRole() || teams.isEmpty() ? "" : teams.getFirst();
    }
}
