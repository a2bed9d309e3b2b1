package gangway.control.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A login.
 *
 * @param passwordVerifier a SCRAM-SHA-256 verifier in PostgreSQL's text format, never a password
 * @param teams the teams for which the user may act; the first is the default
 * @param id tells apart the users that have had this name; 0 if {@code CREATE USER} did not assign one
 */
public record User(
        String name, @Nullable String passwordVerifier, List<String> teams, boolean isAdministrator, long id) {
    public User withId(long newId) {
        return new User(name, passwordVerifier, teams, isAdministrator, newId);
    }
}
