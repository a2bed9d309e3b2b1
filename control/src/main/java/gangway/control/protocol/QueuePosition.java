package gangway.control.protocol;

/** {@code position} counts the long or wide tickets that will be admitted before this one in its team, or in its user's queue of a fair team. */
public record QueuePosition(long ticketId, int position) {}
