package gangway.control.manager;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import gangway.control.admission.UpcomingTickets;
import gangway.control.health.LoadTable;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.QueuePosition;
import gangway.control.protocol.Timeouts;
import gangway.control.query.PlanReviewSchedule;
import java.util.List;

/**
 * Lets the leader tell each busy coordinator what the others have heard from the workers, and which of its tickets are about to be
 * admitted. Both are advice, and neither is replicated. See journal/replica-choice.md.
 */
final class LoadRelay {
    private final ManagerContext context;
    private final LoadTable loads = new LoadTable();
    private final ListMultimap<Integer, QueuePosition> positionsByOwner = ArrayListMultimap.create();
    private long positionsExpireAtMillis = Long.MIN_VALUE;

    LoadRelay(ManagerContext context) {
        this.context = context;
    }

    void onReport(String sender, ManagerMessage.LoadReport report, long nowMillis) {
        if (!context.isLeader()) {
            return;
        }
        report.loads().forEach(load -> loads.addLoad(load, nowMillis));
        if (nowMillis >= positionsExpireAtMillis) {
            positionsExpireAtMillis = nowMillis + Timeouts.TICK_INTERVAL_MILLIS / 2;
            positionsByOwner.clear();
            for (QueuePosition position :
                    UpcomingTickets.listPositions(context.state.getScheduler(), PlanReviewSchedule.MAX_POSITION)) {
                positionsByOwner.put(context.state.getOwnerId(position.ticketId()), position);
            }
        }
        context.messages.add(new OutboundMessage.ToCoordinator(
                sender,
                new CoordinatorMessage.LoadReply(
                        loads.listLoads(nowMillis), List.copyOf(positionsByOwner.get(report.coordinatorId())))));
    }
}
