package gangway.tests.faults.checker;

import gangway.tests.faults.checker.Violation.Promise;
import gangway.tests.faults.history.Event;
import gangway.tests.faults.history.Event.Fault;
import gangway.tests.faults.history.Event.LedgerRead;
import gangway.tests.faults.history.FaultKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** P4: the threads of a lost coordinator's long query are free within 10 s, on the workers and in the ledger. */
record ReclaimCheck(History history, CheckReport report) {
    private static final long LEASE_MILLIS = 10_000;

    void checkHistory() {
        for (Fault fault : history.listEvents(Fault.class)) {
            boolean losesLease = switch (fault.kind()) {
                case KILL, POWER_LOSS, WIPED_DISK, STALE_DISK -> true;
                case PAUSE, PARTITION, OUTBOUND_PARTITION -> fault.endMillis() - fault.startMillis() > LEASE_MILLIS;
                default -> false;
            };
            for (String node : fault.nodes()) {
                if (losesLease && node.startsWith("coordinator")) {
                    checkLoss(fault, Event.getHolderTeam(node));
                }
            }
        }
    }

    private void checkLoss(Fault loss, String team) {
        List<Fault> overlappingFaults = history.listFaults(loss.startMillis(), loss.startMillis() + LEASE_MILLIS);
        Set<Long> ticketIds = new HashSet<>();
        history.getAuditLogs().forEach((worker, entries) -> {
            if (overlappingFaults.stream().noneMatch(fault -> stopsNode(fault, worker))) {
                checkWorker(
                        loss,
                        worker,
                        entries.stream()
                                .filter(entry -> entry.team().equals(team)
                                        || entry.event().equals("start"))
                                .toList(),
                        ticketIds);
            }
        });
        // The bound assumes a majority of managers and at most one election.
        long managerFaultCount = overlappingFaults.stream()
                .flatMap(fault -> fault.nodes().stream())
                .filter(node -> node.startsWith("manager"))
                .count();
        if (managerFaultCount <= 1 && !ticketIds.isEmpty()) {
            checkLedger(loss, ticketIds, loss.kind() + (managerFaultCount == 0 ? "" : " and a manager fault"));
        }
    }

    private static boolean stopsNode(Fault fault, String node) {
        return fault.nodes().contains(node) && !fault.kind().isPartition() && fault.kind() != FaultKind.FULL_DISK;
    }

    /** Times the reservation that was open at the loss, if any, and adds its ticket to {@code ticketIds}. */
    private void checkWorker(Fault loss, String worker, List<AuditEntry> entries, Set<Long> ticketIds) {
        List<AuditEntry> earlierEntries = entries.stream()
                .takeWhile(entry -> entry.timeMs() < loss.startMillis())
                .toList();
        if (earlierEntries.isEmpty() || !earlierEntries.getLast().event().equals("reserve")) {
            return;
        }
        long ticketId = earlierEntries.getLast().ticketId();
        ticketIds.add(ticketId);
        long reclaimMillis = entries.stream()
                .skip(earlierEntries.size())
                .filter(entry -> entry.ticketId() == ticketId || entry.event().equals("start"))
                .mapToLong(entry -> entry.timeMs() - loss.startMillis())
                .findFirst()
                .orElse(Long.MAX_VALUE);
        report.addSample("reclaim on a worker after " + loss.kind() + ", ms", reclaimMillis);
        if (reclaimMillis > LEASE_MILLIS) {
            report.addViolation(
                    Promise.P4,
                    "%s held ticket %s for %s ms after %s".formatted(worker, ticketId, reclaimMillis, loss));
        }
    }

    private void checkLedger(Fault loss, Set<Long> ticketIds, String cause) {
        long reclaimMillis = Long.MAX_VALUE;
        LedgerRead lateRead = null;
        for (LedgerRead read : history.listSuccesses(LedgerRead.class)) {
            long elapsedMillis = read.call().startMillis() - loss.startMillis();
            boolean isReserved =
                    read.reservations().stream().anyMatch(reservation -> ticketIds.contains(reservation.ticketId()));
            if (isReserved && elapsedMillis > LEASE_MILLIS) {
                lateRead = read;
            } else if (!isReserved && elapsedMillis >= 0) {
                reclaimMillis = Math.min(reclaimMillis, read.call().endMillis() - loss.startMillis());
            }
        }
        report.addSample("first read of a free ledger after " + cause + ", ms", reclaimMillis);
        if (lateRead != null) {
            report.addViolation(
                    Promise.P4,
                    "the ledger held tickets %s for at least %s ms after %s"
                            .formatted(ticketIds, lateRead.call().startMillis() - loss.startMillis(), loss));
        }
    }
}
