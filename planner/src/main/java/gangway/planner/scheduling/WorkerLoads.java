package gangway.planner.scheduling;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Functions;
import com.google.common.collect.Maps;
import com.google.common.collect.Ordering;
import com.google.common.math.Quantiles;
import com.google.common.primitives.Ints;
import gangway.columnar.KeyHash;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;

/** The workers' delays as one plan sees them. */
final class WorkerLoads {
    /** Smaller delays, and smaller differences between them, also occur on an idle cluster. */
    static final double IDLE_DELAY_NANOS = 10_000_000;

    /** All coordinators see similar and outdated delays, so each plan adds up to this fraction to them at random. */
    private static final double MAX_NOISE = 0.25;

    private static final double OVERLOAD_FACTOR = 4;

    private final int[] liveWorkers;
    private final IntToDoubleFunction delayNanosByWorker;
    private final long seed;
    private double medianNanos = Double.NaN;

    /** {@code delayNanosByWorker} tells how long a task currently waits on a worker, or NaN if that is unknown. */
    WorkerLoads(int[] liveWorkers, IntToDoubleFunction delayNanosByWorker, RandomGenerator random) {
        this.liveWorkers = liveWorkers;
        this.delayNanosByWorker = delayNanosByWorker;
        seed = random.nextLong();
    }

    /** Returns NaN if the delay is unknown. */
    double getDelayNanos(int worker) {
        return delayNanosByWorker.applyAsDouble(worker);
    }

    /** Returns the median delay if tasks mostly wait for cores, and otherwise 0. */
    double getBacklogNanos() {
        return getMedianNanos() > IDLE_DELAY_NANOS ? getMedianNanos() : 0;
    }

    /** Returns a positive number that grows with the worker's delay. */
    double getLoad(int worker) {
        double delayNanos = getDelayNanos(worker);
        return IDLE_DELAY_NANOS + (Double.isNaN(delayNanos) ? getMedianNanos() : delayNanos);
    }

    /** Returns {@link #getLoad} times a random factor. */
    double drawLoad(int worker) {
        return (1 + MAX_NOISE * drawFraction(worker)) * getLoad(worker);
    }

    /** Returns the {@code count} of {@code workers} with the least {@link #drawLoad load}, except those far above the median of these. */
    int[] selectLeastLoaded(int[] workers, int count) {
        // Concurrent plans change the delays, so each is read once.
        Map<Integer, Double> loadsByWorker = Maps.toMap(Ints.asList(workers), this::drawLoad);
        List<Integer> selected =
                Ordering.natural().onResultOf(Functions.forMap(loadsByWorker)).leastOf(Ints.asList(workers), count);
        double maxLoad = OVERLOAD_FACTOR * requireNonNull(loadsByWorker.get(selected.get(selected.size() / 2)));
        return selected.stream()
                .mapToInt(Integer::intValue)
                .filter(worker -> requireNonNull(loadsByWorker.get(worker)) <= maxLoad)
                .toArray();
    }

    /** Returns a random number below 1, which is fixed for {@code worker}. */
    double drawFraction(int worker) {
        return Math.scalb((double) (KeyHash.hashLong(seed + worker) >>> 1), 1 - Long.SIZE);
    }

    private double getMedianNanos() {
        if (Double.isNaN(medianNanos)) {
            double[] knownDelays = Arrays.stream(liveWorkers)
                    .mapToDouble(delayNanosByWorker)
                    .filter(Double::isFinite)
                    .toArray();
            medianNanos = knownDelays.length == 0 ? 0 : Quantiles.median().computeInPlace(knownDelays);
        }
        return medianNanos;
    }
}
