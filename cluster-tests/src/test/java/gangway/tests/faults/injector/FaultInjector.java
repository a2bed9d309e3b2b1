package gangway.tests.faults.injector;

import gangway.cli.cluster.NodeRole;
import gangway.tests.faults.history.Event;
import gangway.tests.faults.history.FaultKind;
import gangway.tests.faults.history.HistoryFile;
import gangway.tests.faults.injector.IsolatedHosts.Link;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Injects a fault, ends it, and records it. Faults on different nodes may run at once. */
final class FaultInjector {
    record PlannedFault(FaultKind kind, List<NodeProcess> nodes, Duration delay, Duration duration, long seed) {}

    private interface NodeAction {
        void applyTo(NodeProcess node) throws IOException, InterruptedException;
    }

    /** The minimum age of a stale disk. */
    private static final Duration IMAGE_AGE = Duration.ofSeconds(2);

    private final ProcessCluster cluster;
    private final HistoryFile history;
    private final DiskFaults disks;
    private final IsolatedHosts hosts = new IsolatedHosts();

    FaultInjector(ProcessCluster cluster, HistoryFile history, DiskFaults disks) {
        this.cluster = cluster;
        this.history = history;
        this.disks = disks;
    }

    void runFault(PlannedFault fault) throws IOException, InterruptedException {
        Thread.sleep(fault.delay());
        if (fault.kind() == FaultKind.STALE_DISK) {
            applyToNodes(fault, disks::saveImage);
            Thread.sleep(IMAGE_AGE);
        }
        Random random = new Random(fault.seed());
        StringBuilder detail = new StringBuilder(fault.duration().toSeconds() + " s");
        long startMillis = System.currentTimeMillis();
        switch (fault.kind()) {
            case KILL -> restartNodes(fault, _ -> {});
            case PLANNED_RESTART -> {
                applyToNodes(fault, NodeProcess::stopProcess);
                restartNodes(fault, _ -> {});
            }
            case PAUSE -> holdFault(fault, node -> node.sendSignal("STOP"), node -> node.sendSignal("CONT"));
            case WIPED_DISK -> restartNodes(fault, disks::wipeDisk);
            case STALE_DISK -> restartNodes(fault, disks::restoreImage);
            case FULL_DISK -> holdFault(fault, disks::fillDisk, disks::freeDisk);
            case CORRUPT_DISK -> {
                NodeAction corruption = node -> detail.append(", %s files".formatted(disks.corruptFiles(node, random)));
                // A manager reads its files only when it starts.
                if (fault.nodes().getFirst().role == NodeRole.MANAGER || random.nextBoolean()) {
                    restartNodes(fault, corruption);
                } else {
                    applyToNodes(fault, node -> node.sendSignal("STOP"));
                    applyToNodes(fault, corruption);
                    holdFault(fault, node -> node.sendSignal("CONT"), _ -> detail.append(", no restart"));
                }
            }
            case PARTITION, INBOUND_PARTITION, OUTBOUND_PARTITION, PARTIAL_PARTITION -> {
                List<Link> links = chooseLinks(fault, random);
                if (fault.kind() == FaultKind.PARTIAL_PARTITION) {
                    links.forEach(
                            link -> detail.append(", %s to %s".formatted(link.source().name, link.target().name)));
                }
                hosts.cutLinks(links);
                Thread.sleep(fault.duration());
                hosts.restoreLinks(links);
            }
            case POWER_LOSS, UNEXPECTED_EXIT -> throw new IllegalArgumentException("cannot inject " + fault.kind());
        }
        List<String> names = fault.nodes().stream().map(NodeProcess::getName).toList();
        history.appendEvent(
                new Event.Fault(fault.kind(), names, startMillis, System.currentTimeMillis(), detail.toString()));
    }

    /** Records and restarts the nodes that have exited by themselves since {@code startMillis}. */
    void restartExitedNodes(long startMillis) throws IOException, InterruptedException {
        for (NodeProcess node : cluster.listNodes()) {
            if (!node.isAlive()) {
                String exit = node.describeExit();
                node.startProcess();
                node.awaitStart();
                history.appendEvent(new Event.Fault(
                        FaultKind.UNEXPECTED_EXIT, List.of(node.name), startMillis, System.currentTimeMillis(), exit));
            }
        }
    }

    private List<Link> chooseLinks(PlannedFault fault, Random random) {
        List<Link> links = new ArrayList<>();
        for (NodeProcess node : fault.nodes()) {
            for (NodeProcess peer : cluster.listNodes()) {
                if (peer.equals(node) || (fault.kind() == FaultKind.PARTIAL_PARTITION && random.nextBoolean())) {
                    continue;
                }
                if (fault.kind() != FaultKind.INBOUND_PARTITION) {
                    links.add(new Link(node, peer));
                }
                if (fault.kind() != FaultKind.OUTBOUND_PARTITION) {
                    links.add(new Link(peer, node));
                }
            }
        }
        return links;
    }

    private static void restartNodes(PlannedFault fault, NodeAction whileStopped)
            throws IOException, InterruptedException {
        applyToNodes(fault, NodeProcess::killProcess);
        holdFault(fault, whileStopped, NodeProcess::startProcess);
        applyToNodes(fault, NodeProcess::awaitStart);
    }

    private static void holdFault(PlannedFault fault, NodeAction begin, NodeAction end)
            throws IOException, InterruptedException {
        applyToNodes(fault, begin);
        Thread.sleep(fault.duration());
        applyToNodes(fault, end);
    }

    private static void applyToNodes(PlannedFault fault, NodeAction action) throws IOException, InterruptedException {
        for (NodeProcess node : fault.nodes()) {
            action.applyTo(node);
        }
    }
}
