package gangway.control.health;

import com.google.common.math.Quantiles;
import com.google.common.primitives.Doubles;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How much CPU time each worker needs for the same work, relative to the others. A lower clock rate or a shared physical core shows
 * in no other measurement. It outlasts a burst, so that the next one avoids a slow machine from its start. Thread-safe. See
 * journal/replica-choice.md.
 */
public final class CpuCosts {
    /** A stage with fewer tasks has no reliable median. */
    public static final int MIN_TASK_COUNT = 8;

    /** What any task needs, whatever its estimate. */
    private static final double TASK_START_NANOS = 700_000;

    /** A compilation or an unusual shard can multiply one task's time. */
    private static final double MAX_LOG_RATIO = Math.log(4);

    /** Each worker starts with this many samples of 1, and the latest ones count up to the following number. */
    private static final double PRIOR_SAMPLE_COUNT = 2;

    private static final double MAX_SAMPLE_COUNT = 12;

    /** Samples lose their weight with this time constant, so that a worker which plans avoid is tried again. */
    static final double DECAY_MILLIS = 300_000;

    /** One finished task. */
    public record Sample(int workerIndex, long estimatedNanos, long cpuNanos) {
        double computeLogRatio() {
            return Math.log(Math.max(1, cpuNanos) / (TASK_START_NANOS + (double) estimatedNanos));
        }
    }

    private record History(double logSum, double sampleCount, long atMillis) {
        History decayTo(long nowMillis) {
            double weight = Math.min(
                    Math.exp(Math.min(0, atMillis - nowMillis) / DECAY_MILLIS), MAX_SAMPLE_COUNT / sampleCount);
            return new History(weight * logSum, weight * sampleCount, nowMillis);
        }

        double computeFactor() {
            return Math.exp(logSum / (sampleCount + PRIOR_SAMPLE_COUNT));
        }
    }

    private final Map<Integer, History> historiesByWorker = new ConcurrentHashMap<>();
    private volatile double[] factors = {};

    /** Takes the tasks of one stage. The error of its estimate is the same for all of them. */
    void addStage(List<Sample> samples, long nowMillis) {
        if (samples.size() < MIN_TASK_COUNT) {
            return;
        }
        double median = Quantiles.median()
                .computeInPlace(
                        samples.stream().mapToDouble(Sample::computeLogRatio).toArray());
        for (Sample sample : samples) {
            double logRatio = Math.clamp(sample.computeLogRatio() - median, -MAX_LOG_RATIO, MAX_LOG_RATIO);
            historiesByWorker.merge(sample.workerIndex(), new History(logRatio, 1, nowMillis), (earlier, _) -> {
                History decayed = earlier.decayTo(nowMillis);
                return new History(decayed.logSum() + logRatio, decayed.sampleCount() + 1, nowMillis);
            });
        }
    }

    /** Recomputes the results of {@link #getFactor}, and returns the greatest. */
    double updateFactors(long nowMillis) {
        Map<Integer, History> histories = Map.copyOf(historiesByWorker);
        double[] updated = new double[1 + histories.keySet().stream().reduce(0, Math::max)];
        Arrays.fill(updated, 1);
        histories.forEach((workerIndex, history) ->
                updated[workerIndex] = history.decayTo(nowMillis).computeFactor());
        factors = updated;
        return Doubles.max(updated);
    }

    double getFactor(int workerIndex) {
        double[] current = factors;
        return workerIndex < current.length ? current[workerIndex] : 1;
    }
}
