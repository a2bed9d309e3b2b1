package gangway.simulator.cluster;

import static java.util.Objects.requireNonNull;

import gangway.control.protocol.Event;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.protocol.Timeouts;
import gangway.control.state.ClusterStateMachine;
import gangway.control.state.CoordinatorRecord;
import gangway.control.ticket.Grant;
import gangway.control.ticket.WorkerGrant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks P1 and P4, and that replicas agree. It observes the committed log through a reference replica, and recounts
 * threads itself: in the managers' ledger after each entry, and on a worker whenever threads start.
 */
final class LedgerChecker {
    private static final long RECLAIM_LIMIT_MILLIS = 10_000;

    /** A grant's life in the ledger, in entry numbers. Releases precede the grants of their entry. */
    private static final class GrantLife {
        final Grant grant;
        final int grantedInEntry;
        final int threadLimit;
        final BitSet startedWorkers = new BitSet();
        int lastLiveEntry;

        GrantLife(Grant grant, int grantedInEntry, int threadLimit) {
            this.grant = grant;
            this.grantedInEntry = grantedInEntry;
            this.threadLimit = threadLimit;
        }
    }

    /** The replica that has applied every committed entry and never restarts. */
    final ClusterStateMachine reference = new ClusterStateMachine();

    private final Simulation simulation;
    private final Map<Long, GrantLife> grantsByIndex = new HashMap<>();
    private final Map<Integer, Long> observedEventNumbers = new HashMap<>();
    private final List<Long> digests = new ArrayList<>();
    private final List<Long> reclaimDurationsMillis = new ArrayList<>();
    private List<ReadResult.Reservation> reservations = List.of();

    LedgerChecker(Simulation simulation) {
        this.simulation = simulation;
    }

    void onEntryCommitted(LogEntry entry) {
        int entryNumber = digests.size();
        List<Grant> newGrants = new ArrayList<>();
        for (CoordinatorRecord coordinator : reference.applyEntry(entry)) {
            Long observedNumber =
                    observedEventNumbers.put(coordinator.getCoordinatorId(), coordinator.getLastEventNumber());
            long firstNumber = observedNumber == null ? 1 : observedNumber + 1;
            for (Event event :
                    coordinator.listEvents(firstNumber, (int) (coordinator.getLastEventNumber() + 1 - firstNumber))) {
                simulation.lateCommandChecker.onEvent(coordinator, event);
                if (event instanceof Event.TicketGranted(Grant grant)) {
                    newGrants.add(grant);
                    int threadLimit = requireNonNull(
                                    reference.getCatalog().teams().get(grant.team()))
                            .settings()
                            .threadLimit();
                    grantsByIndex.put(grant.grantIndex(), new GrantLife(grant, entryNumber, threadLimit));
                } else if (event instanceof Event.LeaseExpired) {
                    onLeaseExpired(coordinator);
                }
            }
        }
        simulation.lateCommandChecker.checkCatalog();
        digests.add(computeDigest(reference));
        reservations =
                ((ReadResult.Reservations) reference.readState(new ReadRequest.ListReservations())).reservations();
        reservations.forEach(reservation -> getLife(reservation.grantIndex()).lastLiveEntry = entryNumber);
        newGrants.forEach(this::checkGrant);
        simulation.ticketChecker.checkOrder(newGrants);
    }

    void checkReplica(String managerName, int entryNumber, ClusterStateMachine replica) {
        if (computeDigest(replica) != digests.get(entryNumber)) {
            throw new PromiseViolation(
                    "P3", managerName + " differs from the reference replica after entry " + entryNumber);
        }
    }

    void onThreadsStarted(SimulatedWorker worker, WorkerGrant started) {
        GrantLife startedLife = getLife(started.grantIndex());
        GrantLife newestOfTeam = startedLife;
        int teamThreads = 0;
        int totalThreads = 0;
        for (WorkerGrant running : worker.runningGrants.values()) {
            GrantLife life = getLife(running.grantIndex());
            totalThreads += running.threadCount();
            if (running.team().equals(started.team())) {
                teamThreads += running.threadCount();
                newestOfTeam = life.grantedInEntry > newestOfTeam.grantedInEntry ? life : newestOfTeam;
            }
            if (life.lastLiveEntry < startedLife.grantedInEntry || startedLife.lastLiveEntry < life.grantedInEntry) {
                throw new PromiseViolation(
                        "P4",
                        "%s runs grants %s and %s at once, although one was released before the other was made"
                                .formatted(worker.name, running.grantIndex(), started.grantIndex()));
            }
        }
        checkLimits(worker.name, startedLife.grant, teamThreads, newestOfTeam.threadLimit, totalThreads);
        if (startedLife.startedWorkers.get(started.workerIndex())) {
            throw new PromiseViolation("P2", "%s started grant %s twice".formatted(worker.name, started.grantIndex()));
        }
        startedLife.startedWorkers.set(started.workerIndex());
    }

    void onCoordinatorCrashed(int coordinatorId) {
        if (simulation.scenario.isTimely() && holdsThreads(coordinatorId)) {
            pollReclaim(coordinatorId, 0, 0);
        }
    }

    boolean isLive(long grantIndex) {
        return getLife(grantIndex).lastLiveEntry == digests.size() - 1;
    }

    List<Long> getReclaimDurationsMillis() {
        return reclaimDurationsMillis;
    }

    /** Polls until the limit, because a crashed coordinator's queued tickets can be granted until its lease expires. */
    private void pollReclaim(int coordinatorId, long elapsedMillis, long heldUntilMillis) {
        boolean holdsThreads = holdsThreads(coordinatorId);
        if (elapsedMillis < RECLAIM_LIMIT_MILLIS) {
            long nextElapsedMillis = elapsedMillis + Timeouts.TICK_INTERVAL_MILLIS;
            simulation.scheduleRecovery(
                    Timeouts.TICK_INTERVAL_MILLIS,
                    () -> pollReclaim(
                            coordinatorId, nextElapsedMillis, holdsThreads ? nextElapsedMillis : heldUntilMillis));
        } else if (holdsThreads) {
            throw new PromiseViolation(
                    "P4", "coordinator %s holds threads %s ms after its crash".formatted(coordinatorId, elapsedMillis));
        } else {
            simulation.incrementCounter(Counter.TIMED_RECLAIMS);
            reclaimDurationsMillis.add(heldUntilMillis);
        }
    }

    private boolean holdsThreads(int coordinatorId) {
        return reservations.stream()
                        .anyMatch(reservation ->
                                getLife(reservation.grantIndex()).grant.coordinatorId() == coordinatorId)
                || simulation.workers.stream()
                        .flatMap(worker -> worker.runningGrants.values().stream())
                        .anyMatch(grant -> grant.coordinatorId() == coordinatorId);
    }

    private void onLeaseExpired(CoordinatorRecord expired) {
        simulation.incrementCounter(Counter.LEASE_EXPIRIES);
        if (simulation.scenario.isTimely()
                && simulation.coordinators.stream()
                        .anyMatch(node ->
                                node.isUp() && node.getController().getCoordinatorId() == expired.getCoordinatorId())) {
            throw new PromiseViolation("P4", "the lease of the healthy " + expired.getIdentity() + " expired");
        }
    }

    private void checkGrant(Grant grant) {
        simulation.incrementCounter(Counter.GRANTS);
        if (grant.attempt() > 1) {
            simulation.incrementCounter(Counter.RETRIES);
        }
        for (int workerIndex : grant.vector().getWorkers()) {
            int teamThreads = 0;
            int totalThreads = 0;
            for (ReadResult.Reservation reservation : reservations) {
                int threadCount = reservation.vector().getThreads(workerIndex);
                totalThreads += threadCount;
                teamThreads += reservation.team().equals(grant.team()) ? threadCount : 0;
            }
            checkLimits("the ledger", grant, teamThreads, getLife(grant.grantIndex()).threadLimit, totalThreads);
        }
    }

    private void checkLimits(String location, Grant grant, int teamThreads, int threadLimit, int totalThreads) {
        int threadCapacity = simulation.scenario.threadCapacity();
        if (teamThreads > threadLimit || totalThreads > threadCapacity) {
            throw new PromiseViolation(
                    "P1",
                    "with grant %s, %s has %s of %s threads for %s and %s of %s in total"
                            .formatted(
                                    grant.grantIndex(),
                                    location,
                                    teamThreads,
                                    threadLimit,
                                    grant.team(),
                                    totalThreads,
                                    threadCapacity));
        }
    }

    private GrantLife getLife(long grantIndex) {
        return requireNonNull(grantsByIndex.get(grantIndex));
    }

    /** Any difference in a decision changes the number of grants, catalog versions or events. */
    private static long computeDigest(ClusterStateMachine state) {
        long digest = 31 * state.getStateIndex() + state.getCatalog().version();
        for (CoordinatorRecord coordinator : state.getCoordinators().listCoordinators()) {
            digest = 31 * digest + coordinator.getLastEventNumber();
        }
        for (int workerIndex = 0; workerIndex < state.getCatalog().workers().size(); workerIndex++) {
            digest = 31 * digest + state.getFence(workerIndex);
        }
        return digest;
    }
}
