package gangway.control.protocol;

/** Tells a coordinator that its catalog comes from an outdated log. It reports {@code reason} and exits. */
public record ClusterStop(String reason) {}
