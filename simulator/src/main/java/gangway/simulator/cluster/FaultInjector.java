package gangway.simulator.cluster;

import gangway.control.catalog.FileId;
import java.util.List;
import java.util.Objects;

/** Injects the node, partition and disk faults of a scenario. Each one schedules its own recovery. */
final class FaultInjector {
    /** Leaves a majority, and time to commit, between two crashes of a leader. */
    private static final long LEADER_CRASH_INTERVAL_MILLIS = 4_000;

    private final Simulation simulation;
    private final EventLoop loop;
    private final List<Fault> faults;
    /** A write is confirmed with two copies, so P6 covers the loss of one disk, or of the disks of its rack. */
    private final SimulatedWorker workerWithFaultyDisk;

    private long nextLeaderCrashAtMillis;

    FaultInjector(Simulation simulation) {
        this.simulation = simulation;
        loop = simulation.loop;
        faults = List.copyOf(simulation.scenario.faults());
        workerWithFaultyDisk = loop.drawElement(simulation.workers);
    }

    void injectFault() {
        if (faults.isEmpty()) {
            return;
        }
        simulation.storageChecker.checkHistoryFilesExist();
        if (faults.contains(Fault.RACK_LOSS)) {
            simulation.storageChecker.checkFilesExistOutside(workerWithFaultyDisk.rack);
        }
        switch (loop.drawElement(faults)) {
            case LEADER_CRASH -> crashLeader();
            case MANAGER_CRASH -> crashNode(loop.drawElement(simulation.managers), drawOutageMillis());
            case COORDINATOR_CRASH -> crashNode(loop.drawElement(simulation.coordinators), drawOutageMillis());
            case WORKER_CRASH -> crashWorker(loop.drawElement(simulation.workers));
            case CLUSTER_CRASH -> {
                if (loop.drawBoolean(0.3)) {
                    simulation.nodes.forEach(node -> crashNode(node, loop.drawDuration(3_000)));
                }
            }
            case PAUSE -> {
                long durationMillis = drawOutageMillis();
                loop.drawElement(simulation.nodes).pauseProcess(durationMillis);
                scheduleRecovery(durationMillis, () -> {});
            }
            case PARTITION -> partitionNetwork();
            case DISK_DAMAGE -> damageDisk();
            case RACK_LOSS -> loseRack();
            case RACK_CHANGE -> changeRacks();
            // The network and the nodes' clocks apply these continuously.
            case MESSAGE_LOSS, MESSAGE_DELAY, MESSAGE_DUPLICATION, CLOCK_SKEW -> {}
        }
    }

    private void crashLeader() {
        SimulatedManager leader = simulation.log.getLeader();
        if (leader != null && loop.getNowMillis() >= nextLeaderCrashAtMillis) {
            nextLeaderCrashAtMillis = loop.getNowMillis() + LEADER_CRASH_INTERVAL_MILLIS;
            crashNode(leader, loop.drawDuration(LEADER_CRASH_INTERVAL_MILLIS));
        }
    }

    /** A manager that hears no node at all assumes that it is isolated, so a timed run keeps one worker up. */
    private void crashWorker(SimulatedWorker worker) {
        if (!simulation.scenario.isTimely() || !worker.equals(simulation.workers.getFirst())) {
            crashNode(worker, drawOutageMillis());
        }
    }

    private void crashNode(SimulatedNode node, long outageMillis) {
        node.crashProcess();
        scheduleRecovery(outageMillis, node::startProcess);
    }

    /** Cuts one node off from all others or from a random subset, in one direction or in both. */
    private void partitionNetwork() {
        SimulatedNode node = loop.drawElement(simulation.nodes);
        double cutProbability = loop.drawBoolean(0.5) ? 1 : 0.5;
        List<SimulatedNode> peers = simulation.nodes.stream()
                .filter(peer -> !peer.equals(node) && loop.drawBoolean(cutProbability))
                .toList();
        int direction = loop.random.nextInt(4);
        List<SimulatedNode> unreachablePeers = direction == 0 ? List.of() : peers;
        List<SimulatedNode> unheardPeers = direction == 1 ? List.of() : peers;
        node.unreachableNodes.addAll(unreachablePeers);
        unheardPeers.forEach(peer -> peer.unreachableNodes.add(node));
        simulation.traceEvent(node.name, "is partitioned");
        scheduleRecovery(drawOutageMillis(), () -> {
            unreachablePeers.forEach(node.unreachableNodes::remove);
            unheardPeers.forEach(peer -> peer.unreachableNodes.remove(node));
            simulation.traceEvent(node.name, "is reconnected");
        });
    }

    /** Empties the disk, or loses some files: across a restart as a stale disk does, or silently as corruption does. */
    private void damageDisk() {
        if (simulation.workers.size() < 2 || workerWithFaultyDisk.files.isEmpty()) {
            return;
        }
        loseFiles(workerWithFaultyDisk, loop.drawBoolean(0.5) ? 1 : 0.3);
        if (loop.drawBoolean(0.6)) {
            crashWorker(workerWithFaultyDisk);
        }
    }

    /** Crashes the workers of one rack at once and empties their disks. The leader and a coordinator may be in that rack. */
    private void loseRack() {
        long outageMillis = drawOutageMillis();
        for (SimulatedWorker worker : simulation.workers) {
            if (Objects.equals(worker.rack, workerWithFaultyDisk.rack)) {
                loseFiles(worker, 1);
                crashNode(worker, outageMillis);
            }
        }
        if (loop.drawBoolean(0.3)) {
            crashLeader();
        }
        if (loop.drawBoolean(0.3)) {
            crashNode(loop.drawElement(simulation.coordinators), outageMillis);
        }
        simulation.incrementCounter(Counter.LOST_RACKS);
    }

    /** Restarts one worker, or all, with another rack or with none. */
    private void changeRacks() {
        boolean namesAllRacks = loop.drawBoolean(0.3);
        for (SimulatedWorker worker :
                namesAllRacks ? simulation.workers : List.of(loop.drawElement(simulation.workers))) {
            worker.rack = namesAllRacks || loop.drawBoolean(0.8)
                    ? "rack-" + loop.random.nextInt(Scenario.MAX_RACK_COUNT)
                    : null;
            crashNode(worker, loop.drawDuration(3_000));
        }
    }

    private void loseFiles(SimulatedWorker worker, double lossProbability) {
        List<FileId> lostFiles = worker.files.stream()
                .filter(_ -> loop.drawBoolean(lossProbability))
                .toList();
        lostFiles.forEach(worker.files::remove);
        lostFiles.forEach(simulation.storageChecker::onFileDamaged);
        simulation.traceEvent(worker.name + " loses", lostFiles);
    }

    private long drawOutageMillis() {
        long maxMillis = simulation.scenario.maxOutageMillis();
        return loop.drawBoolean(0.5) ? loop.drawDuration(maxMillis) : loop.random.nextLong(maxMillis);
    }

    private void scheduleRecovery(long delayMillis, Runnable recovery) {
        simulation.incrementCounter(Counter.NODE_FAULTS);
        simulation.scheduleRecovery(delayMillis, recovery);
    }
}
