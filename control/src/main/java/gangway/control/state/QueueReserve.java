package gangway.control.state;

import gangway.control.catalog.TeamSettings;

/**
 * The last part of a fair team's queue, which a user with {@code ticketCountPerUser} queued tickets cannot use. One user's
 * flood therefore leaves room for its colleagues.
 */
record QueueReserve(int ticketCount, int ticketCountPerUser) {
    /** The same for the team's share of {@link TicketMemory}. */
    static final long BYTE_COUNT = 4 << 20;

    static QueueReserve fromSettings(TeamSettings settings) {
        int ticketCount = Math.ceilDiv(settings.maxQueuedCount(), 10);
        return new QueueReserve(ticketCount, Math.ceilDiv(ticketCount, 100));
    }
}
