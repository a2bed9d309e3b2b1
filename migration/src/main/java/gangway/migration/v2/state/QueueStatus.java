package gangway.migration.v2.state;

/**
 * Why a queued ticket waits.
 *
 * @param position the position in the team's queue, from 1
 * @param blockedByTicketId a ticket that is ahead of this one or holds threads that it needs; 0 if there is none
 */
public record QueueStatus(int position, String blockedReason, long blockedByTicketId) {}
