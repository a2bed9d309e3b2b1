package gangway.coordinator.execution;

import gangway.columnar.SqlError;
import gangway.control.protocol.Command;
import gangway.control.protocol.Outcome;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.coordinator.cluster.ControlPlane;
import java.util.List;

/** One query's ticket as its coordinator knows it, and the calls that change it. Any thread may call the getters. */
final class QueryTicket {
    private final ControlPlane controlPlane;
    private final long queryId;

    private volatile long ticketId;
    private volatile boolean holdsGrant;

    /** The table whose history of writes the managers keep for this ticket, or 0. */
    private long deletedTableId;

    QueryTicket(ControlPlane controlPlane, long queryId, QueryRequest request) {
        this.controlPlane = controlPlane;
        this.queryId = queryId;
        deletedTableId = request.deletedTableId();
    }

    /** Returns the id of the latest ticket, or 0 before the first. */
    long getTicketId() {
        return ticketId;
    }

    boolean holdsGrant() {
        return holdsGrant;
    }

    /** Requests the first ticket, or the replacement of a lost one. */
    void submitTicket(QueryRequest request, Demand demand) {
        holdsGrant = false;
        deletedTableId = request.deletedTableId();
        controlPlane.enqueueStep(controller -> controller.submitQuery(queryId, request, demand));
    }

    void onAccepted(long acceptedTicketId) {
        ticketId = acceptedTicketId;
    }

    void onGranted() {
        holdsGrant = true;
    }

    void updatePlan(Demand demand) {
        controlPlane.enqueueStep(controller -> controller.updatePlan(queryId, demand));
    }

    void improvePlan(Demand demand) {
        controlPlane.enqueueStep(controller -> controller.improvePlan(queryId, demand));
    }

    void failPlan(SqlError error) {
        controlPlane.enqueueStep(controller -> controller.failPlan(queryId, error));
    }

    /**
     * Makes the managers keep the history of {@code tableId}, and returns whether that is a change. If so, the write needs
     * another grant, because commits since {@code grant} may have discarded some of that history.
     */
    boolean updateDeletedTable(Grant grant, long tableId) {
        if (tableId == deletedTableId) {
            return false;
        }
        deletedTableId = tableId;
        controlPlane.sendCommand(new Command.SetDeletedTable(grant.ticketId(), tableId));
        return true;
    }

    void waiveSpacePriority(Grant grant) {
        controlPlane.sendCommand(new Command.WaiveSpacePriority(grant.ticketId()));
    }

    void releaseGrant(Grant grant, List<Integer> unconfirmedWorkers, long cpuMillis, Outcome outcome) {
        controlPlane.enqueueStep(
                controller -> controller.releaseGrant(queryId, grant, unconfirmedWorkers, cpuMillis, outcome));
        holdsGrant = false;
    }

    void endTicket(SqlError error) {
        controlPlane.enqueueStep(controller -> controller.cancelQuery(queryId, error));
    }
}
