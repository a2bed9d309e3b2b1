package gangway.control.health;

import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the workers that are far worse than their peers in one measure, whose value is 1 on a healthy machine. What a worker
 * observes during its queries only makes it a suspect. The verdict compares its test with the same test on reference workers, and
 * further tests end it. Not thread-safe. See journal/slow-machines.md.
 */
final class OutlierDetector {
    static final double SUSPICION_RATIO = 2.5;
    static final double VERDICT_RATIO = 3;
    static final double RECOVERY_RATIO = 2;
    static final int RECOVERY_TEST_COUNT = 2;
    static final int REFERENCE_COUNT = 3;

    /** For how long a measurement may lead to a verdict. */
    static final long MAX_AGE_MILLIS = 1_500;

    /** A suspect that has passed its test is not tested again for this long. */
    static final long RETEST_DELAY_MILLIS = 5_000;

    private static final long REFERENCE_REFRESH_MILLIS = 30_000;

    /** If more than one worker in this many is an outlier, the others cannot take their load. */
    private static final int WORKERS_PER_OUTLIER = 4;

    /** A worker with more than this multiple of the references' load may be worse because of that load. */
    private static final double MAX_LOAD_RATIO = 2;

    /** {@code load} is positive, and constant if the value does not depend on it. */
    record Measurement(double value, double load, long atMillis) {}

    private final Map<Integer, Measurement> observationsByWorker = new TreeMap<>();
    private final Map<Integer, Measurement> testsByWorker = new TreeMap<>();

    /** The number of consecutive tests that each outlier has passed. */
    private final Map<Integer, Integer> passCountsByOutlier = new TreeMap<>();

    private final Map<Integer, Long> retestMillisByWorker = new HashMap<>();
    private final Set<Integer> suspects = new TreeSet<>();

    /** The workers that have also failed the test before their latest. A single one may have met a collection. */
    private final Set<Integer> retestedWorkers = new TreeSet<>();

    private double referenceValue = 1;
    private long referenceAtMillis;
    private boolean needsReferences;

    void addObservation(int workerIndex, Measurement observation) {
        observationsByWorker.put(workerIndex, observation);
    }

    void discardObservations() {
        observationsByWorker.clear();
    }

    void addTest(int workerIndex, Measurement test) {
        Measurement previous = testsByWorker.put(workerIndex, test);
        if (previous != null && previous.value() >= VERDICT_RATIO) {
            retestedWorkers.add(workerIndex);
        } else {
            retestedWorkers.remove(workerIndex);
        }
        passCountsByOutlier.computeIfPresent(
                workerIndex, (_, count) -> test.value() < RECOVERY_RATIO * referenceValue ? count + 1 : 0);
    }

    void updateVerdict(Set<Integer> liveWorkers, long nowMillis) {
        for (Map<Integer, Measurement> measurements : List.of(observationsByWorker, testsByWorker)) {
            measurements.keySet().retainAll(liveWorkers);
            measurements.values().removeIf(measurement -> nowMillis - measurement.atMillis() > MAX_AGE_MILLIS);
        }
        passCountsByOutlier.keySet().retainAll(liveWorkers);
        passCountsByOutlier.values().removeIf(count -> count >= RECOVERY_TEST_COUNT);
        retestMillisByWorker.values().removeIf(retestMillis -> retestMillis <= nowMillis);
        updateSuspects(liveWorkers.size());
        List<Measurement> references = new ArrayList<>();
        testsByWorker.forEach((workerIndex, test) -> {
            if (isReferenceCandidate(workerIndex)) {
                references.add(test);
            }
        });
        boolean hasReferences = references.size() > REFERENCE_COUNT / 2;
        if (hasReferences) {
            referenceValue =
                    computeMedian(references.stream().map(Measurement::value).toList());
            referenceAtMillis = nowMillis;
        }
        needsReferences = !passCountsByOutlier.isEmpty() && nowMillis - referenceAtMillis > REFERENCE_REFRESH_MILLIS;
        for (int suspect : List.copyOf(suspects)) {
            Measurement test = testsByWorker.get(suspect);
            if (test == null) {
                continue;
            }
            if (test.value() >= VERDICT_RATIO && !(hasReferences && retestedWorkers.contains(suspect))) {
                needsReferences |= !hasReferences;
                continue;
            }
            suspects.remove(suspect);
            if (test.value() >= VERDICT_RATIO * referenceValue
                    && referenceValue < SUSPICION_RATIO
                    && test.load()
                            <= MAX_LOAD_RATIO
                                    * computeMedian(references.stream()
                                            .map(Measurement::load)
                                            .toList())) {
                passCountsByOutlier.put(suspect, 0);
            } else {
                retestMillisByWorker.put(suspect, nowMillis + RETEST_DELAY_MILLIS);
            }
        }
    }

    Set<Integer> getOutliers() {
        return passCountsByOutlier.keySet();
    }

    Set<Integer> getSuspects() {
        return suspects;
    }

    boolean needsReferences() {
        return needsReferences;
    }

    boolean isReferenceCandidate(int workerIndex) {
        return !suspects.contains(workerIndex) && !passCountsByOutlier.containsKey(workerIndex);
    }

    private void updateSuspects(int workerCount) {
        suspects.clear();
        if (observationsByWorker.isEmpty()) {
            return;
        }
        // A worker that observes nothing unusual sends no report.
        List<Double> values = new ArrayList<>(Collections.nCopies(workerCount - observationsByWorker.size(), 1.0));
        observationsByWorker.values().forEach(observation -> values.add(observation.value()));
        double minValue = SUSPICION_RATIO * computeMedian(values);
        observationsByWorker.forEach((workerIndex, observation) -> {
            if (observation.value() >= minValue
                    && !passCountsByOutlier.containsKey(workerIndex)
                    && !retestMillisByWorker.containsKey(workerIndex)) {
                suspects.add(workerIndex);
            }
        });
        if (suspects.size() + passCountsByOutlier.size() > Math.max(1, workerCount / WORKERS_PER_OUTLIER)) {
            suspects.clear();
        }
    }

    private static double computeMedian(Collection<Double> values) {
        return Quantiles.median().compute(values);
    }
}
