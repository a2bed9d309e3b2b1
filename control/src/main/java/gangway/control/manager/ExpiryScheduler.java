package gangway.control.manager;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CommitClock;
import gangway.control.catalog.HistoryExpiry;
import gangway.control.catalog.SpaceExpiry;
import gangway.control.protocol.LostWrites;
import gangway.control.protocol.ManagerMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Runs {@link HistoryExpiry} in the background, because it visits the history of every table. */
final class ExpiryScheduler {
    private static final long CHECK_INTERVAL_MILLIS = 1_000;

    /** The workers need about this long to delete the files that a round has freed, and to notice the space. */
    private static final long SHORTAGE_INTERVAL_MILLIS = 3_000;

    private record Round(long term, List<String> warnings, CompletableFuture<List<CatalogChange>> changes) {}

    private final ManagerContext context;
    private final Executor executor;
    private @Nullable Round runningRound;
    private long nextRoundAtMillis = Long.MIN_VALUE;
    private long nextShortageAtMillis = Long.MIN_VALUE;
    private final Map<Integer, ManagerMessage.SpaceShortage> shortagesByWorker = new TreeMap<>();
    private final Map<String, ManagerMessage.DiskReport> disksByWorker = new HashMap<>();

    /** Only the running round uses it. */
    private final SpaceExpiry spaceExpiry = new SpaceExpiry();

    /** The latest clock of the catalog, and a local time that is not before its commit. */
    private @Nullable CommitClock observedClock;

    private long observedAtMillis;

    ExpiryScheduler(ManagerContext context, Executor executor) {
        this.context = context;
        this.executor = executor;
    }

    void onDiskReport(ManagerMessage.DiskReport report) {
        disksByWorker.put(report.workerName(), report);
    }

    void onSpaceShortage(int workerIndex, ManagerMessage.SpaceShortage shortage, long timeMillis) {
        if (shortage.isUrgent() || timeMillis >= nextShortageAtMillis) {
            shortagesByWorker.put(workerIndex, shortage);
        }
    }

    /** Returns the changes that the leader proposes now. */
    List<CatalogChange> pollExpiry(long timeMillis) {
        if (runningRound == null && timeMillis >= nextRoundAtMillis) {
            nextRoundAtMillis = timeMillis + CHECK_INTERVAL_MILLIS;
            startRound(timeMillis);
        }
        Round round = runningRound;
        if (round == null || !round.changes().isDone()) {
            return List.of();
        }
        runningRound = null;
        if (round.term() != context.leaderTerm) {
            return List.of();
        }
        round.warnings().forEach(context.warnings);
        return round.changes().join();
    }

    private void startRound(long timeMillis) {
        Catalog catalog = context.state.getCatalog();
        List<SpaceExpiry.Shortage> shortages = listShortages();
        long recoveryIndex = LostWrites.getRecoveryIndex(context.state.listLostWrites());
        if (!shortagesByWorker.isEmpty()) {
            shortagesByWorker.clear();
            nextShortageAtMillis = timeMillis + SHORTAGE_INTERVAL_MILLIS;
        }
        if (!catalog.history().tables().isEmpty()) {
            long nowMicros = estimateNowMicros(catalog.history().clock(), timeMillis);
            List<String> warnings = new ArrayList<>();
            HistoryExpiry.MemoryShortage memory = context.state.getMemory().findShortage(context.getOwnLimits());
            runningRound = new Round(
                    context.leaderTerm,
                    warnings,
                    CompletableFuture.supplyAsync(
                            () -> new HistoryExpiry(catalog, warnings::add, spaceExpiry, recoveryIndex)
                                    .planExpiry(nowMicros, shortages, memory),
                            executor));
        }
    }

    private List<SpaceExpiry.Shortage> listShortages() {
        List<SpaceExpiry.Shortage> shortages = new ArrayList<>();
        shortagesByWorker.forEach((workerIndex, shortage) -> {
            ManagerMessage.DiskReport disk = disksByWorker.get(shortage.workerName());
            for (HistoryExpiry.Resource resource : shortage.resources()) {
                if (disk != null || resource == HistoryExpiry.Resource.SEGMENTS) {
                    shortages.add(new SpaceExpiry.Shortage(
                            workerIndex,
                            resource,
                            shortage.isUrgent(),
                            disk == null ? 0 : disk.totalBytes(),
                            disk == null ? 0 : disk.freeBytes(),
                            shortage.segments()));
                }
            }
        });
        return shortages;
    }

    /** Uses only monotonic clocks, so that a step of the leader's wall clock removes no history. */
    private long estimateNowMicros(CommitClock clock, long timeMillis) {
        if (!clock.equals(observedClock)) {
            observedClock = clock;
            observedAtMillis = timeMillis;
        }
        return clock.extrapolateMicros(Math.max(
                context.state.getClusterTimeMillis(), clock.clusterTimeMillis() + timeMillis - observedAtMillis));
    }
}
