package gangway.control.catalog;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A login.
 *
 * @param passwordVerifier a SCRAM-SHA-256 verifier in PostgreSQL's text format, never a password
 * @param teams the teams for which the user may act; the first is the default
 * @param id tells apart the users that have had this name; 0 if {@code CREATE USER} did not assign one
 * @param settings the initial values of the user's connections, by setting name
 */
public record User(
        String name,
        @Nullable String passwordVerifier,
        List<String> teams,
        boolean isAdministrator,
        long id,
        Map<String, String> settings) {
    /** The built-in administrator, and its team. */
    public static final String ADMINISTRATOR_NAME = "admin";

    /** Creates a user without a password who belongs to the team of the same name. */
    public User(String name, long id) {
        this(name, null, List.of(name), false, id, Map.of());
    }

    public User withId(long newId) {
        return new User(name, passwordVerifier, teams, isAdministrator, newId, settings);
    }

    public User withPassword(@Nullable String verifier) {
        return new User(name, verifier, teams, isAdministrator, id, settings);
    }

    public User withAccess(List<String> newTeams, boolean newIsAdministrator) {
        return new User(name, passwordVerifier, newTeams, newIsAdministrator, id, settings);
    }

    public User withSettings(Map<String, String> newSettings) {
        return new User(name, passwordVerifier, teams, isAdministrator, id, newSettings);
    }
}
