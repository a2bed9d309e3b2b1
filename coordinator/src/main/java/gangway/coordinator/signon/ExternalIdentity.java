package gangway.coordinator.signon;

import java.util.Set;

/** A user whom a provider has authenticated, and the names of its groups there. */
public record ExternalIdentity(String userName, Set<String> groups) {}
