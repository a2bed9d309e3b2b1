package gangway.coordinator.security;

import com.google.common.net.InetAddresses;
import gangway.control.audit.Actor;
import gangway.control.catalog.User;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.Ticket;
import java.net.InetAddress;

/**
 * An authenticated user who acts for one team.
 *
 * @param team the team whose threads and privileges the user's statements use
 */
public record Identity(String userName, long userId, String team, boolean isAdministrator) {
    /** Returns the privileges of {@code team} alone, without those of any user. */
    public static Identity fromTeam(String team) {
        return new Identity("", 0, team, team.equals(User.ADMINISTRATOR_NAME));
    }

    public static Identity fromUser(User user) {
        return new Identity(user.name(), user.id(), user.getDefaultTeam(), user.isAdministrator());
    }

    public static Identity fromRequest(QueryRequest request) {
        return new Identity(request.userName(), request.userId(), request.team(), request.isPrivileged());
    }

    /**
     * Returns whether this identity may see the text of a statement of {@code otherTeam}.
     *
     * @param isPrivileged whether the statement has an administrator's privileges, which exceed those of its team
     */
    public boolean canSeeStatement(String otherTeam, boolean isPrivileged) {
        return isAdministrator || (!isPrivileged && team.equals(otherTeam));
    }

    /**
     * Returns whether this identity may see what {@code ticket} has derived from data: its result, its plan and its error
     * message. A view can show different rows to the members of one team.
     */
    public boolean canSeeOutput(Ticket ticket) {
        return canSeeStatement(ticket.team(), ticket.isPrivileged())
                && (isAdministrator
                        || (userName.equals(ticket.userName()) && (ticket.userId() == 0 || userId == ticket.userId())));
    }

    /** Returns whether this identity may cancel the queries of {@code otherTeam}, and alter what it owns. */
    public boolean canActFor(String otherTeam) {
        return isAdministrator || team.equals(otherTeam);
    }

    public Actor toActor(InetAddress clientAddress) {
        return new Actor(team, userName, userId, isAdministrator, InetAddresses.toAddrString(clientAddress));
    }
}
