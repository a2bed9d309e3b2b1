package gangway.coordinator.cluster;

import gangway.control.catalog.Worker;
import gangway.planner.scheduling.WorkerGrid;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Decides when a coordinator connects to each newly registered worker, and to which peers that worker connects. Not thread-safe. See
 * journal/connections-in-advance.md.
 */
final class ConnectionSchedule {
    private static final int MIN_WORKERS_PER_TICK = 4;

    /** A worker starts to connect and to warm up only at its turn, so all turns take at most this many ticks in a cluster of any size. */
    static final int MAX_TICK_COUNT = 40;

    /**
     * The turn of {@code worker}.
     *
     * @param peers only workers that registered earlier, so that each pair gets one connection. The latest comes first, so that workers
     *     that start together connect to different peers at any time.
     */
    record Turn(Worker worker, List<Worker> peers) {}

    /** The workers that registered up to this index have had their turn. */
    private long connectedRegistrationIndex;

    private int peerColumnCount = 1;

    List<Turn> advanceTick(List<Worker> allWorkers) {
        List<Worker> workers = allWorkers.stream()
                .filter(Worker::isAlive)
                .sorted(Comparator.comparingLong(Worker::registrationIndex))
                .toList();
        WorkerGrid grid =
                new WorkerGrid(workers.stream().mapToInt(Worker::index).toArray(), Set.of());
        int firstIndex = (int) workers.stream()
                .filter(worker -> worker.registrationIndex() <= connectedRegistrationIndex)
                .count();
        if (firstIndex == 0 || (firstIndex == workers.size() && grid.getPeerColumnCount() != peerColumnCount)) {
            // A grid of another size has other rows and columns, so every worker gets another turn.
            peerColumnCount = grid.getPeerColumnCount();
            firstIndex = 0;
        }
        int turnCount = Math.max(MIN_WORKERS_PER_TICK, Math.ceilDiv(workers.size(), MAX_TICK_COUNT));
        List<Turn> turns = new ArrayList<>();
        for (int index = firstIndex; index < Math.min(workers.size(), firstIndex + turnCount); index++) {
            Worker worker = workers.get(index);
            turns.add(new Turn(
                    worker,
                    workers.subList(0, index).reversed().stream()
                            .filter(peer -> grid.arePeers(worker.index(), peer.index()))
                            .toList()));
            connectedRegistrationIndex = worker.registrationIndex();
        }
        return turns;
    }
}
