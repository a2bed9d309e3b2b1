package gangway.simulator.cluster;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a range of seeds on several threads, and sums their counters. */
public final class SeedSweep {
    private final Map<Counter, Long> counters = new EnumMap<>(Counter.class);
    private final List<Long> reclaimDurationsMillis = new ArrayList<>();
    private final NavigableMap<Long, Throwable> failuresBySeed = new TreeMap<>();

    private SeedSweep() {}

    /**
     * Runs {@code seedCount} seeds from {@code firstSeed}.
     *
     * @throws IllegalStateException for the lowest seed that fails, with the failure as its cause
     */
    public static SeedSweep runSeeds(long firstSeed, long seedCount, int threadCount) {
        SeedSweep sweep = new SeedSweep();
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        long endSeed = firstSeed + seedCount;
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            for (int threadIndex = 0; threadIndex < threadCount; threadIndex++) {
                executor.execute(() -> {
                    for (long seed = nextSeed.getAndIncrement(); seed < endSeed; seed = nextSeed.getAndIncrement()) {
                        if (!sweep.tryRunSeed(seed)) {
                            nextSeed.set(endSeed);
                        }
                    }
                });
            }
        }
        Map.Entry<Long, Throwable> failure = sweep.failuresBySeed.firstEntry();
        if (failure != null) {
            throw new IllegalStateException(
                    "seed %1$s failed; \"bin/simulate trace %1$s\" replays it".formatted(failure.getKey()),
                    failure.getValue());
        }
        return sweep;
    }

    public Map<Counter, Long> getCounters() {
        return counters;
    }

    /** Returns, for each timed crash of a coordinator that held threads, the time until all of them were free. */
    public List<Long> getReclaimDurationsMillis() {
        return reclaimDurationsMillis;
    }

    private boolean tryRunSeed(long seed) {
        try {
            Simulation simulation = new Simulation(seed, null);
            simulation.runScenario();
            synchronized (this) {
                simulation.getCounters().forEach((counter, count) -> counters.merge(counter, count, Long::sum));
                reclaimDurationsMillis.addAll(simulation.ledgerChecker.getReclaimDurationsMillis());
            }
            return true;
        } catch (RuntimeException | Error failure) {
            synchronized (this) {
                failuresBySeed.put(seed, failure);
            }
            return false;
        }
    }
}
