package gangway.migration.v2.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A login.
 *
 * @param passwordVerifier a SCRAM-SHA-256 verifier in PostgreSQL's text format, never a password
 * @param teams the teams for which the user may act; the first is the default
 */
public record User(String name, @Nullable String passwordVerifier, List<String> teams, boolean isAdministrator) {}
