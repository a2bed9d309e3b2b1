package gangway.planner.scheduling;

import com.google.common.math.Quantiles;
import com.google.common.primitives.Doubles;
import gangway.columnar.KeyHash;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The workers' delays as one plan sees them. */
final class WorkerLoads {
    /** Smaller delays, and smaller differences between them, also occur on an idle cluster. */
    static final double IDLE_DELAY_NANOS = 10_000_000;

    /** All coordinators see similar and outdated delays, so each plan adds up to this fraction to them at random. */
    private static final double MAX_NOISE = 0.25;

    private static final double OVERLOAD_FACTOR = 4;

    /** The median is that of a sample of at least this many workers, so that it costs a narrow plan the same in any cluster. */
    private static final int MIN_SAMPLE_SIZE = 64;

    private final int[] liveWorkers;
    private final IntToDoubleFunction delayNanosByWorker;
    private final long seed;

    /** Concurrent plans change the delays, and looking one up is slow, so each is read once. */
    private double[] delayNanos;

    private final BitSet readWorkers = new BitSet();
    private double medianNanos = Double.NaN;

    /** {@code delayNanosByWorker} tells how long a task currently waits on a worker, or NaN if that is unknown. */
    WorkerLoads(int[] liveWorkers, IntToDoubleFunction delayNanosByWorker, RandomGenerator random) {
        this.liveWorkers = liveWorkers;
        this.delayNanosByWorker = delayNanosByWorker;
        seed = random.nextLong();
        delayNanos = new double[liveWorkers.length];
    }

    /** Returns NaN if the delay is unknown. */
    double getDelayNanos(int worker) {
        if (!readWorkers.get(worker)) {
            readWorkers.set(worker);
            delayNanos = Doubles.ensureCapacity(delayNanos, worker + 1, delayNanos.length);
            delayNanos[worker] = delayNanosByWorker.applyAsDouble(worker);
        }
        return delayNanos[worker];
    }

    /** Returns the median delay if tasks mostly wait for cores, and otherwise 0. */
    double getBacklogNanos() {
        return getMedianNanos() > IDLE_DELAY_NANOS ? getMedianNanos() : 0;
    }

    /** Returns a positive number that grows with the worker's delay. */
    double getLoad(int worker) {
        double nanos = getDelayNanos(worker);
        return IDLE_DELAY_NANOS + (Double.isNaN(nanos) ? getMedianNanos() : nanos);
    }

    /** Returns {@link #getLoad} times a random factor. */
    double drawLoad(int worker) {
        return (1 + MAX_NOISE * drawFraction(worker)) * getLoad(worker);
    }

    /** Returns the {@code count} of {@code workers} with the least {@link #drawLoad load}, except those far above the median of these. */
    int[] selectLeastLoaded(int[] workers, int count) {
        long[] entries = new long[workers.length];
        // The bits of a positive float sort like its value.
        Arrays.setAll(
                entries,
                index ->
                        (long) Float.floatToIntBits((float) drawLoad(workers[index])) << Integer.SIZE | workers[index]);
        Arrays.sort(entries);
        int selectedCount = Math.min(count, workers.length);
        double maxLoad = OVERLOAD_FACTOR * getEntryLoad(entries[selectedCount / 2]);
        return Arrays.stream(entries, 0, selectedCount)
                .filter(entry -> getEntryLoad(entry) <= maxLoad)
                .mapToInt(entry -> (int) entry)
                .toArray();
    }

    private static float getEntryLoad(long entry) {
        return Float.intBitsToFloat((int) (entry >> Integer.SIZE));
    }

    /** Returns a random number below 1, which is fixed for {@code worker}. */
    double drawFraction(int worker) {
        return Math.scalb((double) (KeyHash.hashLong(seed + worker) >>> 1), 1 - Long.SIZE);
    }

    private double getMedianNanos() {
        if (Double.isNaN(medianNanos)) {
            int stride = Math.max(1, liveWorkers.length / MIN_SAMPLE_SIZE);
            double[] knownDelays = IntStream.iterate(
                            Math.floorMod(seed, stride), index -> index < liveWorkers.length, index -> index + stride)
                    .mapToDouble(index -> getDelayNanos(liveWorkers[index]))
                    .filter(Double::isFinite)
                    .toArray();
            medianNanos = knownDelays.length == 0 ? 0 : Quantiles.median().computeInPlace(knownDelays);
        }
        return medianNanos;
    }
}
