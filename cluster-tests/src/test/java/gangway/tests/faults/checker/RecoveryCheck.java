package gangway.tests.faults.checker;

import gangway.tests.faults.checker.Violation.Promise;
import gangway.tests.faults.history.Event;
import gangway.tests.faults.history.Event.Fault;
import gangway.tests.faults.history.Event.Recovery;
import gangway.tests.faults.history.Event.Request;
import gangway.tests.faults.history.FaultKind;
import java.util.List;

/** The cluster recovers by itself, and the history has enough successes for the other checks to mean something. */
record RecoveryCheck(History history, CheckReport report) {
    void checkHistory() {
        for (Fault fault : history.listEvents(Fault.class)) {
            report.incrementCount(
                    "Fault", fault.kind() + (fault.kind() == FaultKind.PAUSE ? " " + fault.detail() : ""));
            if (fault.kind() == FaultKind.UNEXPECTED_EXIT) {
                report.addViolation(Promise.RECOVERY, fault.toString());
            }
        }
        for (Class<?> type : Request.class.getPermittedSubclasses()) {
            // The soak has no postings, and PostingCheck requires their successes in other runs.
            if (type != Event.PostingRequest.class
                    && history.listSuccesses(type.asSubclass(Request.class)).isEmpty()) {
                report.addViolation(Promise.RECOVERY, "no " + type.getSimpleName() + " succeeded");
            }
        }
        history.listSuccesses(Event.LedgerRead.class).stream()
                .flatMap(read -> read.reservations().stream().map(Event.Reservation::worker))
                .distinct()
                .filter(worker ->
                        history.getAuditLogs().getOrDefault(worker, List.of()).isEmpty())
                .forEach(worker -> report.addViolation(Promise.RECOVERY, "the audit log of " + worker + " is missing"));

        List<Recovery> recoveries = history.listEvents(Recovery.class);
        if (recoveries.isEmpty() || !recoveries.getFirst().leftovers().isEmpty()) {
            report.addViolation(Promise.RECOVERY, "the cluster did not become idle and repaired: " + recoveries);
            return;
        }
        for (Request request : history.listEvents(Request.class)) {
            if (request.call().startMillis() >= recoveries.getFirst().endMillis()
                    && !request.call().hasSucceeded()) {
                report.addViolation(Promise.P6, "data is unreadable after recovery: " + request);
            }
        }
    }
}
