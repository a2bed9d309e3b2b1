package gangway.tests.faults.checker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;

import gangway.tests.faults.checker.Violation.Promise;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event.LedgerRead;
import gangway.tests.faults.history.Event.LimitChange;
import gangway.tests.faults.history.Event.Limits;
import gangway.tests.faults.history.Event.Reservation;
import gangway.tests.faults.history.Event.WorkerRead;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** P1, and P4's "never granted twice": in every audit log, every read of the ledger and the workers' counters. */
final class LimitCheck {
    private final History history;
    private final CheckReport report;
    private final Limits limits;

    LimitCheck(History history, CheckReport report) {
        this.history = history;
        this.report = report;
        limits = history.listEvents(Limits.class).getFirst();
    }

    void checkHistory() {
        history.getAuditLogs().forEach(this::checkAuditLog);
        checkChangedLimits();
        for (LedgerRead read : history.listSuccesses(LedgerRead.class)) {
            read.reservations().stream()
                    .collect(groupingBy(Reservation::worker))
                    .values()
                    .forEach(reservations ->
                            checkWorker(reservations, "ledger", read.call().endMillis()));
        }
        List<WorkerRead> workerReads = history.listSuccesses(WorkerRead.class);
        if (workerReads.stream().noneMatch(read -> read.peakRunningThreads() > 0)) {
            report.addViolation(Promise.P1, "unchecked: no read of the workers' counters saw a running thread");
        }
        for (WorkerRead read : workerReads) {
            if (read.peakRunningThreads() > limits.threadLimit()) {
                report.addViolation(Promise.P1, "a team ran more threads than its limit: " + read);
            }
            if (read.violationCount() > 0) {
                report.addViolation(Promise.P2, "a worker had no threads for a live grant: " + read);
            }
        }
    }

    /** A confirmed limit binds the ledger until a higher one may have committed. */
    private void checkChangedLimits() {
        List<LimitChange> changes = history.listEvents(LimitChange.class);
        for (LedgerRead read : history.listSuccesses(LedgerRead.class)) {
            changes.reversed().stream()
                    .filter(change -> change.call().hasSucceeded()
                            && change.call().endMillis() < read.call().startMillis())
                    .findFirst()
                    .ifPresent(confirmed -> checkChangedLimit(read, confirmed, changes));
        }
    }

    private void checkChangedLimit(LedgerRead read, LimitChange confirmed, List<LimitChange> changes) {
        int threadLimit = changes.stream()
                .filter(change -> mayCommitBetween(
                        change.call(),
                        confirmed.call().startMillis(),
                        read.call().endMillis()))
                .mapToInt(LimitChange::threadLimit)
                .max()
                .orElseThrow();
        Map<String, Integer> threadsByWorker = read.reservations().stream()
                .filter(reservation -> reservation.team().equals(confirmed.team()))
                .collect(groupingBy(Reservation::worker, summingInt(Reservation::threads)));
        for (int threadCount : threadsByWorker.values()) {
            report.addSample("reserved threads after a change of the limit to " + threadLimit, threadCount);
            if (threadCount > threadLimit) {
                report.addViolation(Promise.P1, "%s does not bind %s".formatted(confirmed, read));
            }
        }
    }

    private static boolean mayCommitBetween(Call call, long startMillis, long endMillis) {
        long lastMillis = call.endMillis() + (call.hasSucceeded() ? 0 : OutcomeCheck.MAX_FAULT_FREE_MILLIS);
        return call.mayHaveCommitted() && call.startMillis() <= endMillis && lastMillis >= startMillis;
    }

    private void checkAuditLog(String worker, List<AuditEntry> entries) {
        Map<Long, Reservation> reservationsByTicket = new HashMap<>();
        for (AuditEntry entry : entries) {
            switch (entry.event()) {
                case "start" -> reservationsByTicket.clear();
                case "release" -> reservationsByTicket.remove(entry.ticketId());
                default -> {
                    Reservation reservation = new Reservation(
                            entry.ticketId(), entry.grantIndex(), "", entry.team(), worker, entry.threads());
                    if (reservationsByTicket.put(entry.ticketId(), reservation) != null) {
                        report.addViolation(Promise.P4, "a ticket has two grants on " + worker + ": " + entry);
                    }
                    checkWorker(reservationsByTicket.values(), "audit log", entry.timeMs());
                }
            }
        }
    }

    private void checkWorker(Collection<Reservation> reservations, String source, long timeMillis) {
        reservations.stream()
                .collect(groupingBy(Reservation::team, summingInt(Reservation::threads)))
                .forEach((team, threadCount) -> {
                    if (threadCount > limits.threadLimit() && limits.teams().contains(team)) {
                        report.addViolation(
                                Promise.P1,
                                "%s exceeds its limit in the %s at %s: %s"
                                        .formatted(team, source, timeMillis, reservations));
                    }
                });
        int threadCount = reservations.stream().mapToInt(Reservation::threads).sum();
        report.addSample("reserved threads on a worker in the " + source, threadCount);
        if (threadCount > limits.workerCapacity()) {
            report.addViolation(
                    Promise.P4, "capacity is exceeded in the %s at %s: %s".formatted(source, timeMillis, reservations));
        }
    }
}
