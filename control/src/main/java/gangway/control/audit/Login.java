package gangway.control.audit;

import org.jspecify.annotations.Nullable;

/**
 * One or more login attempts with the same outcome.
 *
 * @param sqlState null if they have succeeded
 */
public record Login(
        Actor actor,
        long timeMillis,
        String method,
        @Nullable String sqlState,
        long attemptCount) {}
