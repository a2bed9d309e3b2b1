package gangway.coordinator.signon;

import java.time.Duration;
import java.util.Set;

/**
 * A user whom a provider has authenticated, and the names of its groups there.
 *
 * @param timeMillis when the provider stated the groups, or 0 if it did not tell
 * @param timeTolerance how far the stored time of unchanged groups may lag behind {@code timeMillis}, which saves commits
 */
public record ExternalIdentity(String userName, Set<String> groups, long timeMillis, Duration timeTolerance) {}
