package gangway.control.state;

import static java.util.Objects.requireNonNullElse;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.audit.AuditRecord;
import gangway.control.audit.StatementDetails;
import gangway.control.audit.StatementReport;
import gangway.control.ticket.Ticket;
import org.jspecify.annotations.Nullable;

/** A statement that the managers know of, and whose record is not final. */
public final class OpenStatement {
    private static final SqlError COORDINATOR_LOST = new SqlError(
            SqlState.CONNECTION_FAILURE, "the coordinator was lost before it reported the end of the statement");

    /** The replicated fields. */
    public record Snapshot(
            long statementId,
            StatementDetails details,
            long teamVersion,
            int coordinatorId,
            String coordinatorName,
            int liveTicketCount,
            @Nullable Ticket lastTicket,
            @Nullable Long resultRowCount,
            long cpuMillis,
            long reservedThreadMillis,
            StatementReport.@Nullable End end,
            boolean isOrphaned,
            boolean hasRecord,
            boolean hasReportedStart) {}

    final long statementId;
    final long teamVersion;
    final int coordinatorId;
    private final String coordinatorName;
    StatementDetails details;
    int liveTicketCount;

    /** Its SQL is erased, because {@link #details} has the text. */
    @Nullable
    Ticket lastTicket;

    @Nullable
    Long resultRowCount;

    long cpuMillis;
    long reservedThreadMillis;
    StatementReport.@Nullable End end;

    /** Whether the coordinator's lease has expired. It may still return, and report another outcome. */
    boolean isOrphaned;

    boolean hasRecord;
    boolean hasReportedStart;

    OpenStatement(long statementId, StatementDetails details, long teamVersion, CoordinatorRecord coordinator) {
        this(new Snapshot(
                statementId,
                details,
                teamVersion,
                coordinator.getCoordinatorId(),
                coordinator.getIdentity().name(),
                0,
                null,
                null,
                0,
                0,
                null,
                false,
                false,
                false));
    }

    OpenStatement(Snapshot snapshot) {
        statementId = snapshot.statementId();
        details = snapshot.details();
        teamVersion = snapshot.teamVersion();
        coordinatorId = snapshot.coordinatorId();
        coordinatorName = snapshot.coordinatorName();
        liveTicketCount = snapshot.liveTicketCount();
        lastTicket = snapshot.lastTicket();
        resultRowCount = snapshot.resultRowCount();
        cpuMillis = snapshot.cpuMillis();
        reservedThreadMillis = snapshot.reservedThreadMillis();
        end = snapshot.end();
        isOrphaned = snapshot.isOrphaned();
        hasRecord = snapshot.hasRecord();
        hasReportedStart = snapshot.hasReportedStart();
    }

    /** Returns the bytes that count toward the team's outbox. {@link TicketMemory} bounds the statements that have a ticket. */
    long countHeldBytes() {
        return liveTicketCount > 0 || hasRecord ? 0 : details.estimateBytes();
    }

    AuditRecord createRecord(long finishedAtMillis, int clusterVersion) {
        SqlError error = end == null ? null : end.error();
        // The lease may have expired between the end of a read's attempt and its release, which fails only the ticket.
        boolean isCompleteRead = clusterVersion >= 2
                && end != null
                && end.rowCount() != null
                && details.tablesWritten().isEmpty();
        if (error == null && !isCompleteRead) {
            error = lastTicket == null ? null : lastTicket.error();
        }
        // A ticket shows that a read has succeeded, but only a commit or a report shows that a change has.
        if (error == null
                && end == null
                && (hasReportedStart || !details.tablesWritten().isEmpty())) {
            error = COORDINATOR_LOST;
        }
        Long rowCount = end == null ? null : end.rowCount();
        if (rowCount == null && lastTicket != null) {
            rowCount = lastTicket.writtenRowCount() != null ? lastTicket.writtenRowCount() : resultRowCount;
        }
        return new AuditRecord.StatementRecord(
                statementId,
                details,
                teamVersion,
                lastTicket == null ? coordinatorName : requireNonNullElse(lastTicket.coordinator(), coordinatorName),
                lastTicket == null ? null : lastTicket.eraseTexts(),
                lastTicket == null ? finishedAtMillis : lastTicket.finishedAtMillis(),
                cpuMillis,
                reservedThreadMillis,
                new StatementReport.End(
                        error == null ? null : new SqlError(error.state(), error.message()),
                        error == null ? rowCount : null,
                        end == null ? 1 : end.statementCount()),
                hasRecord);
    }

    Snapshot createSnapshot() {
        return new Snapshot(
                statementId,
                details,
                teamVersion,
                coordinatorId,
                coordinatorName,
                liveTicketCount,
                lastTicket,
                resultRowCount,
                cpuMillis,
                reservedThreadMillis,
                end,
                isOrphaned,
                hasRecord,
                hasReportedStart);
    }
}
