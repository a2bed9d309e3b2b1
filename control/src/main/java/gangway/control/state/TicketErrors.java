package gangway.control.state;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.Team;

/** The errors with which the manager refuses or ends tickets. */
final class TicketErrors {
    static final SqlError LEASE_EXPIRED =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "the lease of the query's coordinator expired");
    static final SqlError TICKET_RETURNED =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "the ticket returned to the coordinator of its client");
    static final SqlError TICKET_HANDED_OVER =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "the ticket moved to a coordinator that is not draining");
    static final SqlError INTENT_CLOSED = new SqlError(
            SqlState.SERIALIZATION_FAILURE,
            "could not commit because a write's ticket was cancelled or its coordinator's lease expired");

    private TicketErrors() {}

    static SqlError createUnknownTeam(String teamName) {
        return new SqlError(SqlState.UNDEFINED_OBJECT, "team \"%s\" does not exist".formatted(teamName));
    }

    static SqlError createQueueFull(Team team) {
        return new SqlError(
                        SqlState.INSUFFICIENT_RESOURCES,
                        "the queue of team \"%s\" is full: max_queued_count is %s"
                                .formatted(team.name(), team.settings().maxQueuedCount()))
                .withHint("Retry later, or increase max_queued_count with ALTER TEAM.");
    }

    static SqlError createQueueReserved(Team team, String userName, int userQueuedCount, QueueReserve reserve) {
        return new SqlError(
                        SqlState.INSUFFICIENT_RESOURCES,
                        "the queue of team \"%s\" is nearly full, and user \"%s\" has %s tickets in it: the rest is kept for users with fewer than %s"
                                .formatted(team.name(), userName, userQueuedCount, reserve.ticketCountPerUser()))
                .withHint("Retry later, send shorter statements, or increase max_queued_count with ALTER TEAM.");
    }

    static SqlError createMemoryFull(Team team, long maxBytes) {
        return new SqlError(
                        SqlState.INSUFFICIENT_RESOURCES,
                        "the queue of team \"%s\" is full: its statements exceed its share of the %s MiB for unfinished tickets"
                                .formatted(team.name(), maxBytes >> 20))
                .withHint("Retry later, or submit shorter statements.");
    }

    static SqlError createRunTimeout(String teamName) {
        return new SqlError(
                        SqlState.QUERY_CANCELED,
                        "canceling statement due to max_run_time of team \"%s\"".formatted(teamName))
                .withHint("Increase max_run_time with ALTER TEAM.");
    }
}
