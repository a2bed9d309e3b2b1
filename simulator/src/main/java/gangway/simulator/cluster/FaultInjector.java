package gangway.simulator.cluster;

import gangway.control.catalog.FileId;
import java.util.List;

/** Injects the node, partition and disk faults of a scenario. Each one schedules its own recovery. */
final class FaultInjector {
    /** Leaves a majority, and time to commit, between two crashes of a leader. */
    private static final long LEADER_CRASH_INTERVAL_MILLIS = 4_000;

    private final Simulation simulation;
    private final EventLoop loop;
    private final List<Fault> faults;
    /** A write is confirmed with two copies, so P6 covers the loss of one disk. */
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
        double lossProbability = loop.drawBoolean(0.5) ? 1 : 0.3;
        List<FileId> lostFiles = workerWithFaultyDisk.files.stream()
                .filter(_ -> loop.drawBoolean(lossProbability))
                .toList();
        lostFiles.forEach(workerWithFaultyDisk.files::remove);
        lostFiles.forEach(simulation.storageChecker::onFileDamaged);
        simulation.traceEvent(workerWithFaultyDisk.name + " loses", lostFiles);
        if (loop.drawBoolean(0.6)) {
            crashWorker(workerWithFaultyDisk);
        }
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
