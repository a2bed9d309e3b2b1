package gangway.tests.faults.checker;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toCollection;

import gangway.tests.faults.checker.Violation.Promise;
import gangway.tests.faults.history.Event;
import gangway.tests.faults.history.Event.Fault;
import gangway.tests.faults.history.Event.LedgerRead;
import gangway.tests.faults.history.Event.Reservation;
import gangway.tests.faults.history.FaultKind;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** P4: a lost coordinator's grants are free within 10 s, on the workers and in the ledger. */
record ReclaimCheck(History history, CheckReport report) {
    private static final long LEASE_MILLIS = 10_000;

    void checkHistory() {
        Map<Long, String> ownersByGrant = new HashMap<>();
        for (LedgerRead read : history.listSuccesses(LedgerRead.class)) {
            for (Reservation reservation : read.reservations()) {
                String owner = ownersByGrant.putIfAbsent(reservation.grantIndex(), reservation.coordinator());
                if (owner != null && !owner.equals(reservation.coordinator())) {
                    report.addViolation(Promise.P4, "%s was also granted to %s".formatted(reservation, owner));
                }
            }
        }
        for (Fault fault : history.listEvents(Fault.class)) {
            boolean losesLease = switch (fault.kind()) {
                case KILL, POWER_LOSS, WIPED_DISK, STALE_DISK -> true;
                case PAUSE, PARTITION, OUTBOUND_PARTITION -> fault.endMillis() - fault.startMillis() > LEASE_MILLIS;
                default -> false;
            };
            for (String node : fault.nodes()) {
                if (losesLease && node.startsWith("coordinator")) {
                    checkLoss(fault, node, ownersByGrant);
                }
            }
        }
    }

    private void checkLoss(Fault loss, String coordinator, Map<Long, String> ownersByGrant) {
        Set<Long> grantIndexes = history.listSuccesses(LedgerRead.class).stream()
                .filter(read -> read.call().endMillis() < loss.startMillis())
                .max(comparingLong(read -> read.call().startMillis()))
                .stream()
                .flatMap(read -> read.reservations().stream())
                .filter(reservation -> reservation.coordinator().equals(coordinator))
                .map(Reservation::grantIndex)
                .collect(toCollection(HashSet::new));
        // A grant that no read of the ledger shows is attributed by its team.
        Predicate<AuditEntry> isOwned = entry -> ownersByGrant.containsKey(entry.grantIndex())
                ? ownersByGrant.get(entry.grantIndex()).equals(coordinator)
                : entry.team().equals(Event.getHolderTeam(coordinator));
        List<Fault> overlappingFaults = history.listFaults(loss.startMillis(), loss.startMillis() + LEASE_MILLIS);
        history.getAuditLogs().forEach((worker, entries) -> {
            if (overlappingFaults.stream().noneMatch(fault -> stopsNode(fault, worker))) {
                for (AuditEntry reservation : listOpenReservations(entries, loss.startMillis())) {
                    if (isOwned.test(reservation)) {
                        grantIndexes.add(reservation.grantIndex());
                        checkWorker(loss, worker, entries, reservation);
                    }
                }
            }
        });
        // The bound assumes a majority of managers and at most one election.
        long managerFaultCount = overlappingFaults.stream()
                .flatMap(fault -> fault.nodes().stream())
                .filter(node -> node.startsWith("manager"))
                .count();
        if (managerFaultCount <= 1 && !grantIndexes.isEmpty()) {
            checkLedger(loss, grantIndexes, loss.kind() + (managerFaultCount == 0 ? "" : " and a manager fault"));
        }
    }

    private static boolean stopsNode(Fault fault, String node) {
        return fault.nodes().contains(node) && !fault.kind().isPartition() && fault.kind() != FaultKind.FULL_DISK;
    }

    private static Collection<AuditEntry> listOpenReservations(List<AuditEntry> entries, long timeMillis) {
        Map<Long, AuditEntry> entriesByGrant = new HashMap<>();
        entries.stream().takeWhile(entry -> entry.timeMs() < timeMillis).forEach(entry -> {
            switch (entry.event()) {
                case "start" -> entriesByGrant.clear();
                case "release" -> entriesByGrant.remove(entry.grantIndex());
                default -> entriesByGrant.put(entry.grantIndex(), entry);
            }
        });
        return entriesByGrant.values();
    }

    private void checkWorker(Fault loss, String worker, List<AuditEntry> entries, AuditEntry reservation) {
        long reclaimMillis = entries.stream()
                .dropWhile(entry -> entry.timeMs() < loss.startMillis())
                .filter(entry -> entry.grantIndex() == reservation.grantIndex()
                        || entry.event().equals("start"))
                .mapToLong(entry -> entry.timeMs() - loss.startMillis())
                .findFirst()
                .orElse(Long.MAX_VALUE);
        report.addSample("reclaim on a worker after " + loss.kind() + ", ms", reclaimMillis);
        if (reclaimMillis > LEASE_MILLIS) {
            report.addViolation(
                    Promise.P4, "%s held %s for %s ms after %s".formatted(worker, reservation, reclaimMillis, loss));
        }
    }

    private void checkLedger(Fault loss, Set<Long> grantIndexes, String cause) {
        long reclaimMillis = Long.MAX_VALUE;
        LedgerRead lateRead = null;
        for (LedgerRead read : history.listSuccesses(LedgerRead.class)) {
            long elapsedMillis = read.call().startMillis() - loss.startMillis();
            boolean isReserved = read.reservations().stream()
                    .anyMatch(reservation -> grantIndexes.contains(reservation.grantIndex()));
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
                    "the ledger held grants %s for at least %s ms after %s"
                            .formatted(grantIndexes, lateRead.call().startMillis() - loss.startMillis(), loss));
        }
    }
}
