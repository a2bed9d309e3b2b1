package gangway.coordinator.execution;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.MoreExecutors;
import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Worker;
import gangway.control.protocol.Command;
import gangway.control.protocol.ErasureProgress;
import gangway.control.protocol.Event;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.system.ClusterReader;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Performs this coordinator's part of each {@code ERASE}, and waits for the other nodes' parts. Every store of statements or
 * results on a coordinator must have a listener here. Thread-safe.
 */
public final class TextEraser {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private record Node(String name, String address, boolean isAlive) {}

    /** Why a node still has copies. Waiting helps only if it {@code isTransient}. */
    private record Obstacle(String description, boolean isTransient) {}

    private final RpcEndpoint endpoint;
    private final List<Consumer<Event.TicketsErased>> listeners = new CopyOnWriteArrayList<>();
    private final Executor executor = MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);

    /** The state index of the latest erasure that this coordinator has received. */
    private volatile long receivedIndex;

    /** Completes when the listeners have handled that erasure. */
    private volatile CompletableFuture<?> latestErasure = CompletableFuture.completedFuture(null);

    /** Registers the request handler with {@code endpoint}, which the caller starts afterwards. */
    TextEraser(RpcEndpoint endpoint) {
        this.endpoint = endpoint;
        endpoint.onRequest(ErasureProgress.Request.class, (_, _) -> {
            ErasureProgress progress = new ErasureProgress(receivedIndex, List.of());
            return latestErasure.thenApply(_ -> progress);
        });
    }

    /** {@code listener} gets each erasure in order, and may block. */
    public void addListener(Consumer<Event.TicketsErased> listener) {
        listeners.add(listener);
    }

    /** Does not block. The calls must not overlap. */
    void onTicketsErased(Event.TicketsErased erasure) {
        latestErasure =
                CompletableFuture.runAsync(() -> listeners.forEach(listener -> listener.accept(erasure)), executor);
        receivedIndex = erasure.stateIndex();
    }

    /**
     * Erases the texts of {@code ticketIds}, and returns once every manager, and every coordinator with a lease, has removed its
     * copies. Throws 55000 if one cannot confirm that; the erasure has then still been committed.
     *
     * @param cancellationCheck throws to end the wait
     */
    public void eraseTickets(ControlPlane controlPlane, List<Long> ticketIds, Runnable cancellationCheck) {
        // A coordinator that registers later has never had the texts, and gets no event.
        Set<Integer> coordinatorIds = ClusterReader.awaitReply(controlPlane.listLiveCoordinators()).stream()
                .map(ReadResult.CoordinatorStatus::coordinatorId)
                .collect(Collectors.toSet());
        // The confirmation follows the erasure's event.
        var _ = ClusterReader.awaitReply(controlPlane.sendConfirmedCommand(new Command.EraseTickets(ticketIds)));
        long stateIndex = receivedIndex;
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (true) {
            cancellationCheck.run();
            List<Obstacle> obstacles = listNodes(controlPlane, coordinatorIds).stream()
                    .flatMap(node -> Stream.ofNullable(findObstacle(node, stateIndex)))
                    .toList();
            if (obstacles.isEmpty()) {
                return;
            }
            if (obstacles.stream().noneMatch(Obstacle::isTransient)
                    || stopwatch.elapsed().compareTo(TIMEOUT) > 0) {
                throw createCopiesError(Lists.transform(obstacles, Obstacle::description));
            }
            Blocking.sleep(POLL_INTERVAL);
        }
    }

    /**
     * Returns the names of the workers and coordinators that keep their copies until they return. Throws 55000 if a worker keeps files
     * that only an operator deletes.
     */
    public List<String> checkRemainingCopies(ControlPlane controlPlane) {
        Set<String> absentNames = new TreeSet<>();
        Map<String, CompletableFuture<ErasureProgress>> repliesByName = new TreeMap<>();
        for (Worker worker : controlPlane.getCatalog().workers()) {
            if (worker.membership() == Worker.Membership.DROPPED) {
                continue;
            }
            if (!worker.isAlive()) {
                absentNames.add(worker.getName());
            } else if (ClusterVersion.isActive(2)) {
                repliesByName.put(worker.getName(), requestProgress(worker.getAddress()));
            }
        }
        List<String> keptFiles = new ArrayList<>();
        repliesByName.forEach((name, reply) -> {
            try {
                List<String> files = Blocking.awaitFuture(reply).keptFiles();
                if (!files.isEmpty()) {
                    keptFiles.add(describeKeptFiles(name, files));
                }
            } catch (SqlException _) {
                absentNames.add(name);
            }
        });
        if (!keptFiles.isEmpty()) {
            throw createCopiesError(keptFiles);
        }
        // A restarted coordinator has an entry for each boot.
        Map<String, Boolean> hasLeaseByName = new HashMap<>();
        ClusterReader.awaitReply(
                        controlPlane.readState(new ReadRequest.ListCoordinators(), ReadResult.Coordinators.class))
                .coordinators()
                .forEach(status ->
                        hasLeaseByName.merge(status.identity().name(), status.hasLease(), Boolean::logicalOr));
        absentNames.addAll(
                Maps.filterValues(hasLeaseByName, hasLease -> !hasLease).keySet());
        return List.copyOf(absentNames);
    }

    private static SqlException createCopiesError(List<String> descriptions) {
        return new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the tickets are erased, but copies remain: " + String.join("; ", descriptions),
                "A node removes its copies when it has caught up. Delete the files that it keeps yourself. Then repeat the statement to confirm.");
    }

    private static String describeKeptFiles(String nodeName, List<String> files) {
        return "node \"%s\" keeps %s".formatted(nodeName, files);
    }

    private CompletableFuture<ErasureProgress> requestProgress(String address) {
        return endpoint.request(
                NodeAddress.parse(address), new ErasureProgress.Request(), ErasureProgress.class, REPLY_TIMEOUT);
    }

    private static List<Node> listNodes(ControlPlane controlPlane, Set<Integer> coordinatorIds) {
        return Stream.concat(
                        controlPlane.listManagers().stream()
                                .map(manager -> new Node(manager.name(), manager.address(), manager.isAlive())),
                        ClusterReader.awaitReply(controlPlane.listLiveCoordinators()).stream()
                                .filter(coordinator -> coordinatorIds.contains(coordinator.coordinatorId()))
                                .map(ReadResult.CoordinatorStatus::identity)
                                .map(identity -> new Node(identity.name(), identity.address(), true)))
                .toList();
    }

    /** Returns null if {@code node} has completed the erasure at {@code stateIndex}. */
    private @Nullable Obstacle findObstacle(Node node, long stateIndex) {
        ErasureProgress progress;
        try {
            progress = Blocking.awaitFuture(requestProgress(node.address()));
        } catch (SqlException _) {
            return new Obstacle("node \"%s\" does not answer".formatted(node.name()), node.isAlive());
        }
        if (progress.stateIndex() < stateIndex) {
            return new Obstacle("node \"%s\" has not finished".formatted(node.name()), /* isTransient= */ true);
        }
        return progress.keptFiles().isEmpty()
                ? null
                : new Obstacle(describeKeptFiles(node.name(), progress.keptFiles()), /* isTransient= */ false);
    }
}
