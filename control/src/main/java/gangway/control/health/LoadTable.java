package gangway.control.health;

import gangway.control.protocol.WorkerLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The newest load of each worker, from any number of observers. Thread-safe. */
public final class LoadTable {
    /** A worker that plans no longer use sends no report. Once its load is unknown, they try it again. */
    static final long MAX_AGE_MILLIS = 3_000;

    /** A very slow worker finishes no task for seconds, so its load also lasts as long as its backlog, up to this time. */
    private static final long MAX_EXTENSION_MILLIS = 10_000;

    record Entry(long backlogNanos, double slowdown, long observedAtMillis) {
        boolean isExpired(long nowMillis) {
            return nowMillis - observedAtMillis
                    > MAX_AGE_MILLIS + Math.min(TimeUnit.NANOSECONDS.toMillis(backlogNanos), MAX_EXTENSION_MILLIS);
        }
    }

    private final Map<Integer, Entry> entriesByWorker = new ConcurrentHashMap<>();

    public void addLoad(WorkerLoad load, long nowMillis) {
        entriesByWorker.merge(
                load.workerIndex(),
                new Entry(load.backlogNanos(), load.slowdown(), nowMillis - load.ageMillis()),
                (current, added) -> added.observedAtMillis() >= current.observedAtMillis() ? added : current);
    }

    public List<WorkerLoad> listLoads(long nowMillis) {
        List<WorkerLoad> loads = new ArrayList<>();
        entriesByWorker.forEach((workerIndex, entry) -> {
            if (!entry.isExpired(nowMillis)) {
                loads.add(new WorkerLoad(
                        workerIndex, nowMillis - entry.observedAtMillis(), entry.backlogNanos(), entry.slowdown()));
            }
        });
        return loads;
    }

    @Nullable
    Entry findEntry(int workerIndex, long nowMillis) {
        Entry entry = entriesByWorker.get(workerIndex);
        return entry == null || entry.isExpired(nowMillis) ? null : entry;
    }

    void clear() {
        entriesByWorker.clear();
    }
}
