package gangway.coordinator.security;

import gangway.control.ticket.QueryRequest;

/**
 * An authenticated user who acts for one team.
 *
 * @param team the team whose threads and privileges the user's statements use
 */
public record Identity(String userName, long userId, String team, boolean isAdministrator) {
    public static Identity fromRequest(QueryRequest request) {
        return new Identity(request.userName(), request.userId(), request.team(), request.isPrivileged());
    }

    /**
     * Returns whether this identity may see the text, error and result of a statement of {@code otherTeam}.
     *
     * @param isPrivileged whether the statement has an administrator's privileges, which exceed those of its team
     */
    public boolean canSeeStatement(String otherTeam, boolean isPrivileged) {
        return isAdministrator || (!isPrivileged && team.equals(otherTeam));
    }

    /** Returns whether this identity may cancel the queries of {@code otherTeam}, and alter what it owns. */
    public boolean canActFor(String otherTeam) {
        return isAdministrator || team.equals(otherTeam);
    }
}
