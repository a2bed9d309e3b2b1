package gangway.simulator.cluster;

import com.google.common.collect.Lists;
import gangway.columnar.ClusterVersion;
import gangway.control.catalog.Catalog;
import gangway.control.ticket.Ticket;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One run: it starts a cluster, applies load and faults, ends the faults, and requires the cluster to finish all work
 * and to release everything. The checkers run at each step that can affect their promise.
 */
public final class Simulation {
    /** How long the cluster may go without finishing a ticket once the faults have ended. */
    private static final long PROGRESS_TIMEOUT_MILLIS = 90_000;

    private static final long POLL_INTERVAL_MILLIS = 500;
    public static final int UPGRADE_SEED_INTERVAL = 4;

    final EventLoop loop;
    final Scenario scenario;
    /** Whether the cluster starts at the oldest supported version, and finalizes the upgrade amid the faults. */
    final boolean isUpgrade;

    final Network network;
    final ConsensusLog log;
    final LedgerChecker ledgerChecker;
    final TicketChecker ticketChecker;
    final StorageChecker storageChecker;
    final LateCommandChecker lateCommandChecker = new LateCommandChecker(this);
    final RowModel rowModel = new RowModel();
    final List<SimulatedNode> nodes = new ArrayList<>();
    final List<SimulatedManager> managers;
    final List<SimulatedCoordinator> coordinators;
    final List<SimulatedWorker> workers;

    private final @Nullable Consumer<String> tracer;
    private final Map<Counter, Long> counters = new EnumMap<>(Counter.class);
    private int pendingRecoveryCount;

    static {
        // The encoder's gate belongs to the process. The controllers take each run's version from its log.
        ClusterVersion.activate(ClusterVersion.SUPPORTED.newest());
    }

    /** Creates the run of {@code seed}, which has layout changes if it is negative. {@code tracer} receives a line for each message, commit and fault. */
    public Simulation(long seed, @Nullable Consumer<String> tracer) {
        this.tracer = tracer;
        loop = new EventLoop(seed);
        scenario = Scenario.drawScenario(loop, /* changesLayout= */ seed < 0);
        isUpgrade = seed % UPGRADE_SEED_INTERVAL == 0;
        network = new Network(this);
        log = new ConsensusLog(this);
        ledgerChecker = new LedgerChecker(this);
        ticketChecker = new TicketChecker(this);
        storageChecker = new StorageChecker(this);
        managers = createNodes("manager-", scenario.managerCount(), name -> new SimulatedManager(this, name));
        coordinators =
                createNodes("coordinator-", scenario.coordinatorCount(), name -> new SimulatedCoordinator(this, name));
        workers = createNodes("worker-", scenario.workerCount(), name -> new SimulatedWorker(this, name));
        for (int index = 0; index < workers.size() && scenario.rackCount() > 0; index++) {
            workers.get(index).rack = "rack-" + index % scenario.rackCount();
        }
    }

    /** Runs to the end, or throws {@link PromiseViolation}. */
    public void runScenario() {
        traceEvent("scenario", scenario);
        Workload workload = new Workload(this);
        startCluster(workload);

        network.setFaultsEnabled(true);
        scheduleArrivals(loop.random.nextLong(100, 800), workload::runOperation);
        scheduleArrivals(loop.random.nextLong(500, 4_000), new FaultInjector(this)::injectFault);
        if (isUpgrade) {
            loop.scheduleTask(loop.random.nextLong(scenario.faultDurationMillis()), workload::finalizeUpgrade);
        }
        loop.runFor(scenario.faultDurationMillis());
        network.setFaultsEnabled(false);
        while (pendingRecoveryCount > 0) {
            loop.runFor(POLL_INTERVAL_MILLIS);
        }

        runUntilDone(() -> {
            workload.resumeTeams();
            return findPendingWork();
        });
        ticketChecker.checkFinalState();
        new AuditChecker(this).checkFinalState();
        storageChecker.checkFinalState();
        counters.put(Counter.STEPS, loop.getStepCount());
        counters.put(Counter.SIMULATED_SECONDS, loop.getNowMillis() / 1_000);
    }

    Map<Counter, Long> getCounters() {
        return counters;
    }

    /** Returns the latest committed catalog. */
    Catalog getCatalog() {
        return ledgerChecker.reference.getCatalog();
    }

    List<String> listManagerAddresses() {
        return Lists.transform(managers, manager -> manager.name);
    }

    void incrementCounter(Counter counter) {
        counters.merge(counter, 1L, Long::sum);
    }

    /** Schedules a task that has to run before the final checks. */
    void scheduleRecovery(long delayMillis, Runnable recovery) {
        pendingRecoveryCount++;
        loop.scheduleTask(delayMillis, () -> {
            pendingRecoveryCount--;
            recovery.run();
        });
    }

    void traceEvent(String subject, Object event) {
        if (tracer != null) {
            // Some objects print their identity hash, which differs between runs.
            tracer.accept(
                    loop.getNowMillis() + " " + subject + " " + event.toString().replaceAll("@\\p{XDigit}+", ""));
        }
    }

    private <T extends SimulatedNode> List<T> createNodes(String namePrefix, int count, Function<String, T> factory) {
        List<T> created = IntStream.range(0, count)
                .mapToObj(index -> factory.apply(namePrefix + index))
                .toList();
        created.forEach(network::addNode);
        nodes.addAll(created);
        return created;
    }

    /** In some runs the last worker joins later, which makes the managers rebalance. */
    private void startCluster(Workload workload) {
        int lateCount = workers.size() > 3 && loop.drawBoolean(0.3) ? 1 : 0;
        nodes.subList(0, nodes.size() - lateCount).forEach(SimulatedNode::startProcess);
        log.runStep();
        runUntilDone(() ->
                getCatalog().workers().size() + lateCount == workers.size() ? null : "a worker is not registered");
        coordinators.getFirst().commitChanges(workload.createInitialChanges());
        runUntilDone(() -> getCatalog().teams().isEmpty() ? "the teams do not exist" : null);
        if (lateCount > 0) {
            scheduleRecovery(loop.random.nextLong(scenario.faultDurationMillis()), workers.getLast()::startProcess);
        }
    }

    private void scheduleArrivals(long maxGapMillis, Runnable action) {
        for (long delayMillis = loop.random.nextLong(maxGapMillis);
                delayMillis < scenario.faultDurationMillis();
                delayMillis += loop.random.nextLong(maxGapMillis)) {
            loop.scheduleTask(delayMillis, action);
        }
    }

    /** Runs until {@code pendingWork} returns null. Its description must not stay the same for a progress timeout. */
    private void runUntilDone(Supplier<@Nullable String> pendingWork) {
        Map<String, Long> firstSeenAtMillis = new HashMap<>();
        for (String work = pendingWork.get(); work != null; work = pendingWork.get()) {
            if (loop.getNowMillis() - firstSeenAtMillis.computeIfAbsent(work, _ -> loop.getNowMillis())
                    > PROGRESS_TIMEOUT_MILLIS) {
                throw new PromiseViolation(
                        "progress", work + " after " + PROGRESS_TIMEOUT_MILLIS + " ms without faults");
            }
            loop.runFor(POLL_INTERVAL_MILLIS);
        }
    }

    private @Nullable String findPendingWork() {
        List<Ticket> tickets = ticketChecker.listUnfinishedTickets();
        if (!tickets.isEmpty()) {
            return tickets.size() + " tickets are unfinished, from ticket "
                    + tickets.getFirst().ticketId();
        }
        for (SimulatedCoordinator coordinator : coordinators) {
            if (!coordinator.isIdle()
                    || coordinator.getController().getCatalog().version()
                            != getCatalog().version()) {
                return coordinator.name + " has a query, a request or an old catalog";
            }
        }
        for (SimulatedWorker worker : workers) {
            if (!worker.runningGrants.isEmpty() || worker.getTombstoneCount() > 0) {
                return worker.name + " has threads or tombstones";
            }
        }
        if (scenario.changesLayout()
                && getCatalog().getTable(QueryModel.TABLE_ID).findActiveLayoutChange() != null) {
            return "a layout change is unfinished";
        }
        return storageChecker.findPendingRepair();
    }
}
