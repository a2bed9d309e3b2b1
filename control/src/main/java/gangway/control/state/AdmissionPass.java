package gangway.control.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import gangway.control.admission.AdmissionRequest;
import gangway.control.admission.AdmissionScheduler;
import gangway.control.catalog.Catalog;
import gangway.control.protocol.Admission;
import gangway.control.protocol.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The admission pass that ends each log entry. Its decisions take effect at once, so that a grant needs no further commit,
 * and the next entry records them. An entry of another policy version leaves its pass pending until that record arrives.
 */
public final class AdmissionPass {
    /** More than the grants of any pass. */
    private static final long SKIPPED_INDEX_COUNT = 1_000_000_000;

    /**
     * The replicated fields.
     *
     * @param newTicketIds the tickets whose clients get a notice if the pending pass does not admit them
     */
    public record Snapshot(
            List<Admission> lastAdmissions, boolean isPending, List<Long> newTicketIds, long wallTimeMillis) {
        public static final Snapshot EMPTY = new Snapshot(List.of(), false, List.of(), 0);
    }

    /** The snapshot has grants that the log does not lead to, so the state must be rebuilt from another manager's. */
    public static final class UnloggedGrantsException extends IllegalStateException {
        private static final long serialVersionUID = 1;

        UnloggedGrantsException() {
            super("this manager's snapshot has grants of the previous release that the other managers lack");
        }
    }

    private final ApplyContext context;
    private final AdmissionScheduler scheduler;
    private final TicketRegistry tickets;
    private List<Admission> lastAdmissions;
    private boolean isPending;

    AdmissionPass(ApplyContext context, AdmissionScheduler scheduler, TicketRegistry tickets, Snapshot snapshot) {
        this.context = context;
        this.scheduler = scheduler;
        this.tickets = tickets;
        lastAdmissions = snapshot.lastAdmissions();
        isPending = snapshot.isPending();
        context.wallTimeMillis = snapshot.wallTimeMillis();
        tickets.newTicketIds.addAll(snapshot.newTicketIds());
    }

    /** Returns null while the pass is pending. */
    @Nullable
    List<Admission> getLastAdmissions() {
        return isPending ? null : lastAdmissions;
    }

    /** Completes a pending pass from the decisions in {@code entry}, before any record of that entry is applied. */
    void completePreviousPass(LogEntry entry, Catalog catalog) {
        List<Admission> logged = entry.previousAdmissions();
        if (isPending) {
            replayAdmissions(requireNonNullElse(logged, List.of()), catalog);
        } else if (logged != null && !logged.isEmpty()) {
            // The state would diverge, and then ignore the coordinators' later commands, including their commits.
            checkState(
                    logged.equals(lastAdmissions),
                    "the log records the admissions %s, but policy version %s of this build selects %s",
                    logged,
                    LogEntry.CURRENT_POLICY_VERSION,
                    lastAdmissions);
        }
        if (logged == null) {
            if (!isPending && !lastAdmissions.isEmpty()) {
                throw new UnloggedGrantsException();
            }
            // The previous release stopped before it logged its last grants, whose indexes may name files.
            context.stateIndex += SKIPPED_INDEX_COUNT;
        }
    }

    void runPass(LogEntry entry, Catalog catalog) {
        isPending = entry.policyVersion() != LogEntry.CURRENT_POLICY_VERSION;
        lastAdmissions = List.of();
        if (!isPending) {
            List<AdmissionRequest> admitted = scheduler.admitRequests(context.clusterTimeMillis, context.stateIndex);
            lastAdmissions =
                    admitted.stream().map(AdmissionRequest::describeAdmission).toList();
            admitted.forEach(request -> tickets.admitTicket(request, catalog));
            tickets.sendQueueNotices(catalog);
        }
    }

    /** Replaces {@link #runPass} by the decisions of the leader's pass. */
    void replayPass(List<Admission> admissions, Catalog catalog) {
        isPending = false;
        lastAdmissions = admissions;
        scheduler.runPass(context.clusterTimeMillis, () -> replayAdmissions(admissions, catalog));
    }

    private void replayAdmissions(List<Admission> admissions, Catalog catalog) {
        for (Admission admission : admissions) {
            LiveTicket ticket = tickets.findTicket(admission.ticketId());
            if (ticket == null || !scheduler.tryReplayAdmission(ticket.admission, admission, context.stateIndex)) {
                throw UnsupportedLogException.createDivergence(
                        context.stateIndex,
                        "it cannot admit ticket %s, which the leader admitted".formatted(admission.ticketId()));
            }
            tickets.admitTicket(ticket.admission, catalog);
        }
        tickets.sendQueueNotices(catalog);
    }

    Snapshot createSnapshot() {
        return new Snapshot(lastAdmissions, isPending, List.copyOf(tickets.newTicketIds), context.wallTimeMillis);
    }
}
