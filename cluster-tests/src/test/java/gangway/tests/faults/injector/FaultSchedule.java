package gangway.tests.faults.injector;

import gangway.cli.cluster.NodeRole;
import gangway.tests.faults.history.Event;
import gangway.tests.faults.history.FaultKind;
import gangway.tests.faults.history.HistoryFile;
import gangway.tests.faults.injector.FaultInjector.PlannedFault;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Draws rounds of overlapping faults. After each round, all nodes must become live again without help. */
public final class FaultSchedule {
    private static final List<NodeRole> ROLES = List.of(NodeRole.values());
    private static final Duration BEYOND_LEASE = Duration.ofSeconds(12);
    private static final Duration BEYOND_REPAIR = Duration.ofSeconds(75);

    private final ProcessCluster cluster;
    private final DiskFaults disks;
    private final FaultInjector injector;
    private final Random random;
    private final List<FaultKind> kinds =
            new ArrayList<>(List.of(FaultKind.KILL, FaultKind.KILL, FaultKind.PAUSE, FaultKind.PAUSE));

    public FaultSchedule(ProcessCluster cluster, HistoryFile history, long seed) {
        this.cluster = cluster;
        disks = new DiskFaults(cluster);
        injector = new FaultInjector(cluster, history, disks);
        random = new Random(seed);
        Stream.of(FaultKind.values())
                .filter(kind -> kind.losesData()
                        || (IsolatedHosts.IS_ENABLED && (kind.isPartition() || kind == FaultKind.FULL_DISK)))
                .forEach(kinds::add);
    }

    /** Injects at least {@code faultCount} faults: on one node, on up to four at once, on a role or on the cluster. */
    public void runRandomFaults(int faultCount) throws Exception {
        for (int injectedCount = 0; injectedCount < faultCount; ) {
            List<PlannedFault> round = random.nextInt(6) == 0 ? List.of(drawGroupFault()) : drawNodeFaults();
            runRound(round);
            injectedCount += round.size();
        }
    }

    /** Injects a fixed sequence that covers each role in about a minute, and needs no isolated hosts. */
    public void runShortSequence() throws Exception {
        List<NodeProcess> workers = cluster.listNodes(NodeRole.WORKER);
        List<NodeProcess> coordinators = cluster.listNodes(NodeRole.COORDINATOR);
        Duration duration = Duration.ofSeconds(1);
        awaitHeldThreads(coordinators.getFirst());
        runRound(List.of(
                planFault(FaultKind.PAUSE, List.of(coordinators.getFirst()), 0, BEYOND_LEASE),
                planFault(FaultKind.PAUSE, List.of(workers.getLast()), 0, Duration.ofSeconds(3)),
                planFault(FaultKind.KILL, List.of(cluster.findLeader()), 4000, Duration.ofSeconds(7))));
        runRound(List.of(
                planFault(FaultKind.WIPED_DISK, List.of(workers.getFirst()), 0, duration),
                planFault(FaultKind.STALE_DISK, List.of(cluster.findLeader()), 0, duration)));
        runRound(List.of(
                planFault(FaultKind.CORRUPT_DISK, List.of(workers.getFirst()), 0, duration),
                planFault(FaultKind.KILL, List.of(coordinators.getLast()), 0, duration)));
        runRound(List.of(planFault(FaultKind.KILL, cluster.listNodes(), 0, duration)));
    }

    /** Kills or pauses a coordinator that holds threads. In every second trial the leader dies 0 to 8 s later. */
    public void runCoordinatorLosses(FaultKind kind, int trialCount) throws Exception {
        for (int trial = 0; trial < trialCount; trial++) {
            NodeProcess coordinator = drawElement(cluster.listNodes(NodeRole.COORDINATOR));
            List<PlannedFault> round = new ArrayList<>(List.of(planFault(kind, List.of(coordinator), 0, BEYOND_LEASE)));
            if (trial % 2 == 1) {
                int delayMillis = trial / 2 % 5 * 2000;
                round.add(planFault(
                        FaultKind.KILL,
                        List.of(cluster.findLeader()),
                        delayMillis,
                        BEYOND_LEASE.minusMillis(delayMillis)));
            }
            awaitHeldThreads(coordinator);
            runRound(round);
        }
    }

    /** Names the racks by restarts. Then one rack is paused, and loses its disks with and without the leader and a coordinator. */
    public void runRackLosses(Racks racks) throws Exception {
        racks.nameRacks();
        for (NodeProcess worker : cluster.listNodes(NodeRole.WORKER)) {
            runRound(List.of(planFault(FaultKind.KILL, List.of(worker), 0, Duration.ZERO)));
        }
        racks.awaitPlacement(3);
        // A wiped replica counts as in sync until its worker has compared its files, so only one rack loses disks.
        List<NodeProcess> workers = racks.listWorkers(random.nextInt(3));
        for (FaultKind kind : List.of(FaultKind.PAUSE, FaultKind.WIPED_DISK)) {
            runRound(List.of(planFault(kind, workers, 0, BEYOND_LEASE)));
            NodeProcess coordinator = drawElement(cluster.listNodes(NodeRole.COORDINATOR));
            awaitHeldThreads(coordinator);
            runRound(Stream.concat(workers.stream(), Stream.of(cluster.findLeader(), coordinator))
                    .map(node -> planFault(kind, List.of(node), 0, BEYOND_LEASE))
                    .toList());
        }
        runRound(List.of(planFault(FaultKind.WIPED_DISK, workers, 0, BEYOND_REPAIR)));
        racks.awaitPlacement(3);
    }

    /** Upgrades to the installation in {@code nextHome}, returns to this build, upgrades again and finalizes, all beside random faults. */
    public void runUpgrade(Path nextHome, int nextVersion) throws Exception {
        restartWithInstallation(nextHome, nextHome.resolve("lib"));
        restartWithInstallation(ProcessCluster.HOME, ProcessCluster.HOME.resolve("cli/target/lib"));
        restartWithInstallation(nextHome, nextHome.resolve("lib"));
        finalizeUpgrade(nextVersion);
    }

    /** Upgrades every second node, loses a rack while both releases run, and then upgrades all nodes and finalizes. */
    public void runUpgradeWithRackLosses(Racks racks, Path nextHome, int nextVersion) throws Exception {
        List<NodeProcess> nodes = cluster.listNodes();
        for (int index = random.nextInt(2); index < nodes.size(); index += 2) {
            nodes.get(index).setInstallation(nextHome, nextHome.resolve("lib"));
            runRound(List.of(planFault(FaultKind.PLANNED_RESTART, List.of(nodes.get(index)), 0, Duration.ZERO)));
        }
        runRackLosses(racks);
        restartWithInstallation(nextHome, nextHome.resolve("lib"));
        finalizeUpgrade(nextVersion);
    }

    private void finalizeUpgrade(int nextVersion) throws Exception {
        runBesideFaults(
                List.of(planFault(FaultKind.KILL, List.of(cluster.findLeader()), random.nextInt(100), Duration.ZERO)),
                "ALTER CLUSTER FINALIZE UPGRADE");
        cluster.awaitValue("SELECT 1 FROM gangway.nodes WHERE cluster_version = " + nextVersion);
        runRound(List.of(planFault(FaultKind.KILL, cluster.listNodes(), 0, Duration.ZERO)));
        runRandomFaults(cluster.listNodes().size());
    }

    private void restartWithInstallation(Path home, Path libraryDirectory) throws Exception {
        List<NodeProcess> nodes = new ArrayList<>(cluster.listNodes());
        Collections.shuffle(nodes, random);
        for (NodeProcess node : nodes) {
            node.setInstallation(home, libraryDirectory);
            PlannedFault restart = planFault(FaultKind.PLANNED_RESTART, List.of(node), 0, Duration.ZERO);
            runRound(Stream.concat(
                            Stream.of(restart),
                            drawNodeFaults().stream()
                                    .filter(fault -> canOverlap(fault, restart))
                                    .limit(1))
                    .toList());
        }
    }

    /** Grows the group from three managers to five, and then replaces each one {@code roundCount} times. A fault of a manager meets each change. */
    public void runManagerChanges(int roundCount) throws Exception {
        addManager();
        addManager();
        for (int count = 0; count < roundCount * 5; count++) {
            addManager();
            dropOldestManager();
        }
        dropOldestManager();
        dropOldestManager();
        runRound(List.of(planFault(FaultKind.KILL, cluster.listNodes(), 0, Duration.ZERO)));
    }

    private void addManager() throws Exception {
        String sql = "ALTER CLUSTER ADD MANAGER '%s'".formatted(cluster.startNewManager().address);
        runBesideFaults(drawManagerFault(), sql);
    }

    private void dropOldestManager() throws Exception {
        NodeProcess manager = cluster.listNodes(NodeRole.MANAGER).getFirst();
        List<PlannedFault> faults = drawManagerFault();
        cluster.forgetNode(manager);
        try {
            runBesideFaults(faults, "DROP NODE \"%s\"".formatted(manager.address));
        } finally {
            manager.killProcess();
            disks.forgetNode(manager);
        }
    }

    private List<PlannedFault> drawManagerFault() throws Exception {
        FaultKind kind = drawElement(kinds);
        NodeProcess node =
                random.nextBoolean() ? cluster.findLeader() : drawElement(cluster.listNodes(NodeRole.MANAGER));
        return List.of(planFault(
                kind,
                List.of(kind.losesData() ? disks.chooseLossTarget(node) : node),
                random.nextInt(400),
                Duration.ofSeconds(random.nextInt(4))));
    }

    /** Repeats {@code sql} until it succeeds. */
    private void runBesideFaults(List<PlannedFault> faults, String sql) throws Exception {
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> statement = executor.submit(() -> {
                cluster.awaitSuccess(sql);
                return null;
            });
            runRound(faults);
            statement.get();
        }
    }

    /** Waits for a running grant that its team's {@code max_run_time} will not end within the lease. */
    private void awaitHeldThreads(NodeProcess coordinator) throws Exception {
        cluster.awaitValue("""
                SELECT 1 FROM gangway.worker_threads w JOIN gangway.tickets t USING (team)
                WHERE team = '%s' AND running_threads > 0
                  AND t.state = 'running' AND admitted_at > now() - INTERVAL '15 seconds'""".formatted(Event.getHolderTeam(coordinator.name)));
    }

    private void runRound(List<PlannedFault> faults) throws Exception {
        long startMillis = System.currentTimeMillis();
        List<Callable<Void>> tasks = new ArrayList<>();
        faults.forEach(fault -> tasks.add(() -> {
            injector.runFault(fault);
            return null;
        }));
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<Void> task : executor.invokeAll(tasks)) {
                task.get();
            }
        }
        injector.restartExitedNodes(startMillis);
        cluster.awaitLiveNodes();
        Thread.sleep(random.nextInt(500, 2500));
    }

    private PlannedFault drawGroupFault() {
        FaultKind kind = drawElement(
                kinds.stream().filter(candidate -> !candidate.losesData()).toList());
        return planFault(
                kind,
                random.nextBoolean() ? cluster.listNodes() : cluster.listNodes(drawElement(ROLES)),
                0,
                drawDuration(kind));
    }

    private List<PlannedFault> drawNodeFaults() throws Exception {
        List<PlannedFault> faults = new ArrayList<>();
        for (int remainingCount = random.nextInt(1, 5); remainingCount > 0; remainingCount--) {
            FaultKind kind = drawElement(kinds);
            NodeRole role = drawElement(ROLES);
            NodeProcess node = role == NodeRole.MANAGER && random.nextBoolean()
                    ? cluster.findLeader()
                    : drawElement(cluster.listNodes(role));
            PlannedFault fault = planFault(
                    kind,
                    List.of(kind.losesData() ? disks.chooseLossTarget(node) : node),
                    random.nextInt(2000),
                    drawDuration(kind));
            if (faults.stream().allMatch(other -> canOverlap(fault, other))) {
                faults.add(fault);
            }
        }
        return faults;
    }

    private static boolean canOverlap(PlannedFault first, PlannedFault second) {
        boolean losesTwoDisksOfRole = first.kind().losesData()
                && second.kind().losesData()
                && first.nodes().getFirst().role == second.nodes().getFirst().role;
        return !losesTwoDisksOfRole && Collections.disjoint(first.nodes(), second.nodes());
    }

    private Duration drawDuration(FaultKind kind) {
        boolean restartsNode = kind == FaultKind.KILL || kind.losesData();
        List<Integer> seconds = kind == FaultKind.PAUSE
                ? List.of(3, 3, 3, 3, 3, 3, 12, 12, 12, 12, 12, 70)
                : restartsNode ? List.of(0, 0, 1, 3, 12) : List.of(3, 7, 12);
        return Duration.ofSeconds(drawElement(seconds));
    }

    private PlannedFault planFault(FaultKind kind, List<NodeProcess> nodes, int delayMillis, Duration duration) {
        return new PlannedFault(kind, nodes, Duration.ofMillis(delayMillis), duration, random.nextLong());
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
