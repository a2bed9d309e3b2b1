package gangway.control.layout;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.ShardCountPolicy;
import gangway.plan.catalog.Distribution;
import java.util.Map;

/** Decides when the tables of a grown cluster get more shards: once its workers have stayed the same, and no repair is due. Not thread-safe. */
public final class GrowthMonitor {
    /** Workers are usually added one by one, and each change copies whole tables. */
    private static final long MIN_STABLE_MILLIS = 60_000;

    private int workerCount;
    private long stableSinceMillis;

    /** Returns the target layouts to request now, by table id. {@code nowMillis} is monotonic. */
    public Map<Long, Distribution> pollTargets(Catalog catalog, long nowMillis, long wallClockMillis) {
        int activeCount = ShardCountPolicy.countActiveWorkers(catalog);
        if (activeCount != workerCount || hasRecentLoss(catalog)) {
            workerCount = activeCount;
            stableSinceMillis = nowMillis;
        }
        return nowMillis - stableSinceMillis < MIN_STABLE_MILLIS
                ? Map.of()
                : ShardCountPolicy.planGrowth(catalog, wallClockMillis);
    }

    /** A dead worker counts until its replicas have moved, so one that never returns does not prevent the growth. */
    private static boolean hasRecentLoss(Catalog catalog) {
        return catalog.liveWorkers().length < catalog.workers().size()
                && catalog.groups().values().stream()
                        .filter(group -> group.shards().size() > 1)
                        .flatMap(group -> group.shards().stream())
                        .flatMap(shard -> shard.getAssignedWorkers().stream())
                        .anyMatch(workerIndex -> !catalog.getWorker(workerIndex).isAlive());
    }
}
