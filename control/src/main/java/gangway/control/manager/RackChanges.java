package gangway.control.manager;

import gangway.control.catalog.Worker;
import java.util.List;

/** Detects a rolling restart in which workers name their racks. Moves that start before its end would have to be repeated. */
final class RackChanges {
    private final long timeoutMillis;
    private long namedCount;
    private long changedAtMillis;

    RackChanges(long timeoutMillis) {
        this.timeoutMillis = timeoutMillis;
    }

    /** Returns whether only some active workers have a rack, and their number has changed within the timeout. */
    boolean isNamingInProgress(List<Worker> workers, long timeMillis) {
        List<Worker> activeWorkers = workers.stream().filter(Worker::isActive).toList();
        long count = activeWorkers.stream()
                .filter(worker -> worker.identity().rack() != null)
                .count();
        if (count != namedCount) {
            namedCount = count;
            changedAtMillis = timeMillis;
        }
        return count > 0 && count < activeWorkers.size() && timeMillis - changedAtMillis < timeoutMillis;
    }
}
