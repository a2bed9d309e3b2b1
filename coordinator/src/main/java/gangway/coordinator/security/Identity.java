package gangway.coordinator.security;

/**
 * An authenticated user who acts for one team.
 *
 * @param team the team whose threads and privileges the user's statements use
 */
public record Identity(String userName, String team, boolean isAdministrator) {
    /** Returns whether this identity may see and cancel the queries of {@code otherTeam}, and alter what it owns. */
    public boolean canActFor(String otherTeam) {
        return isAdministrator || team.equals(otherTeam);
    }
}
