package gangway.control.audit;

/**
 * Who sent a statement or logged in.
 *
 * @param team empty for the failed login of an unknown user
 * @param isPrivileged whether the user acted as an administrator, so that only administrators see the record
 */
public record Actor(String team, String userName, long userId, boolean isPrivileged, String clientAddress) {}
