package gangway.control.state;

import gangway.columnar.SqlError;
import gangway.control.admission.AdmissionRequest;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.QueueStatus;
import gangway.control.ticket.RunTime;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import gangway.plan.ResourceVector;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An unfinished ticket. It is queued, or holds a grant, or is a write that awaits its commit. */
public final class LiveTicket {
    /** The length to which a finished ticket's SQL and each text of its error are cut, which bounds the memory of the history. */
    private static final int MAX_RETAINED_TEXT_LENGTH = 2048;

    /** The replicated fields. */
    public record Snapshot(
            QueryRequest request,
            AdmissionRequest.Snapshot admission,
            long submittedAtMillis,
            int clientCoordinatorId,
            int ownerId,
            @Nullable CoordinatorIdentity lastOwner,
            long writeId,
            long deadlineMillis,
            long admissionIndex,
            int attempt,
            long admittedAtMillis,
            long cpuMillis,
            long grantedAtClusterMillis,
            @Nullable Long writtenRowCount,
            long grantCatalogVersion,
            long runMillis,
            long grantedAtMillis,
            int lostAttemptCount,
            long waitMillis) {}

    QueryRequest request;
    final AdmissionRequest admission;
    long submittedAtMillis;

    /** The coordinator on which a client connection waits for this ticket to run, or 0. */
    int clientCoordinatorId;
    /** The lease holder that plans and runs the ticket, or 0 while there is no lease holder. */
    int ownerId;

    @Nullable
    CoordinatorIdentity lastOwner;
    /** The open write intent, or 0. */
    long writeId;
    /** The cluster time at which the grant, or the wait for a plan, times out; or 0. */
    long deadlineMillis;

    long admissionIndex;
    int attempt;

    /** The attempts that ended with their coordinator's lease, or with the return of the ticket to its client. */
    int lostAttemptCount;

    long admittedAtMillis;
    long cpuMillis;
    /** The cluster time of the latest grant. */
    long grantedAtClusterMillis;

    RunTime runTime = RunTime.ZERO;

    /** See {@link Ticket#waitMillis}. */
    long waitMillis;

    @Nullable
    Long writtenRowCount;

    /** Set by the command that finishes the ticket, so no snapshot has it. */
    boolean isCacheHit;

    /** Like {@link #isCacheHit}. */
    @Nullable
    Long resultRowCount;

    /** The catalog version of the latest grant. */
    long grantCatalogVersion;

    LiveTicket(QueryRequest request, AdmissionRequest admission, long submittedAtMillis) {
        this.request = request;
        this.admission = admission;
        this.submittedAtMillis = submittedAtMillis;
    }

    LiveTicket(Snapshot snapshot, AdmissionRequest admission) {
        this(snapshot.request(), admission, snapshot.submittedAtMillis());
        clientCoordinatorId = snapshot.clientCoordinatorId();
        ownerId = snapshot.ownerId();
        lastOwner = snapshot.lastOwner();
        writeId = snapshot.writeId();
        deadlineMillis = snapshot.deadlineMillis();
        admissionIndex = snapshot.admissionIndex();
        attempt = snapshot.attempt();
        lostAttemptCount = snapshot.lostAttemptCount();
        admittedAtMillis = snapshot.admittedAtMillis();
        cpuMillis = snapshot.cpuMillis();
        waitMillis = snapshot.waitMillis();
        runTime = new RunTime(snapshot.runMillis(), snapshot.grantedAtMillis());
        grantedAtClusterMillis = snapshot.grantedAtClusterMillis();
        writtenRowCount = snapshot.writtenRowCount();
        grantCatalogVersion = snapshot.grantCatalogVersion();
    }

    long getTicketId() {
        return admission.getTicketId();
    }

    void shiftWallTimes(long offsetMillis) {
        submittedAtMillis += offsetMillis;
        if (admittedAtMillis != 0) {
            admittedAtMillis += offsetMillis;
        }
        if (runTime.grantedAtMillis() != 0) {
            runTime = new RunTime(runTime.endedMillis(), runTime.grantedAtMillis() + offsetMillis);
        }
    }

    void setOwner(CoordinatorRecord owner) {
        ownerId = owner.getCoordinatorId();
        lastOwner = owner.getIdentity();
    }

    /** Returns the status; {@code queueStatus} is null unless the ticket is queued. */
    Ticket describeUnfinished(@Nullable QueueStatus queueStatus) {
        return createStatus(admission.isQueued() ? TicketState.QUEUED : TicketState.RUNNING, queueStatus, 0, null);
    }

    Ticket describeFinished(TicketState state, long finishedAtMillis, @Nullable SqlError error) {
        return createStatus(state, null, finishedAtMillis, error);
    }

    ReadResult.Reservation describeReservation() {
        return new ReadResult.Reservation(
                getTicketId(),
                admission.getGrantIndex(),
                Objects.requireNonNull(lastOwner).name(),
                request.team(),
                admission.requireVector());
    }

    Snapshot createSnapshot() {
        return new Snapshot(
                request,
                admission.createSnapshot(),
                submittedAtMillis,
                clientCoordinatorId,
                ownerId,
                lastOwner,
                writeId,
                deadlineMillis,
                admissionIndex,
                attempt,
                admittedAtMillis,
                cpuMillis,
                grantedAtClusterMillis,
                writtenRowCount,
                grantCatalogVersion,
                runTime.endedMillis(),
                runTime.grantedAtMillis(),
                lostAttemptCount,
                waitMillis);
    }

    private Ticket createStatus(
            TicketState state, @Nullable QueueStatus queueStatus, long finishedAtMillis, @Nullable SqlError error) {
        ResourceVector vector = Objects.requireNonNullElse(admission.getVector(), ResourceVector.EMPTY);
        return new Ticket(
                getTicketId(),
                request.team(),
                request.userName(),
                request.applicationName(),
                request.backendPid(),
                request.requestId(),
                truncateText(request.getDisplayedSql()),
                admission.getSequence(),
                state,
                queueStatus,
                admissionIndex,
                attempt,
                lastOwner == null ? null : lastOwner.name(),
                lastOwner == null ? null : lastOwner.address(),
                vector.getWorkerCount(),
                vector.getTotalThreads(),
                submittedAtMillis,
                admittedAtMillis,
                finishedAtMillis,
                cpuMillis,
                error == null ? null : error.withKind(null),
                writtenRowCount,
                request.isPrivileged(),
                runTime,
                request.userId(),
                admission.getPriority(),
                waitMillis,
                null,
                isCacheHit);
    }

    static SqlError truncateError(SqlError error) {
        return new SqlError(
                error.state(),
                truncateText(error.message()),
                error.detail() == null ? null : truncateText(error.detail()),
                error.hint() == null ? null : truncateText(error.hint()),
                error.context() == null ? null : truncateText(error.context()),
                error.position());
    }

    private static String truncateText(String text) {
        if (text.length() <= MAX_RETAINED_TEXT_LENGTH) {
            return text;
        }
        return text.substring(
                        0,
                        MAX_RETAINED_TEXT_LENGTH
                                - (Character.isLowSurrogate(text.charAt(MAX_RETAINED_TEXT_LENGTH)) ? 1 : 0))
                + "...";
    }
}
