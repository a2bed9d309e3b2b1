package gangway.control.admission;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Divides the cluster's cores among the teams by weight, until each has finished its backlog. Immutable. */
final class FluidModel {
    record Backlog(double workNanos, double weight) {}

    private final int coreCount;

    /** In ascending order, the service per weight at which each team has finished. */
    private final double[] levels;

    /** Element {@code i} is the work of the first {@code i} teams. */
    private final double[] finishedNanos;

    /** Element {@code i} is the weight of all later teams. */
    private final double[] remainingWeights;

    FluidModel(List<Backlog> backlogs, int coreCount) {
        this.coreCount = Math.max(1, coreCount);
        List<Backlog> sorted = backlogs.stream()
                .sorted(Comparator.comparingDouble(backlog -> backlog.workNanos() / backlog.weight()))
                .toList();
        levels = sorted.stream()
                .mapToDouble(backlog -> backlog.workNanos() / backlog.weight())
                .toArray();
        finishedNanos = new double[levels.length + 1];
        remainingWeights = new double[levels.length + 1];
        for (int index = 0; index < levels.length; index++) {
            finishedNanos[index + 1] = finishedNanos[index] + sorted.get(index).workNanos();
            int reverseIndex = levels.length - 1 - index;
            remainingWeights[reverseIndex] = remainingWeights[reverseIndex + 1]
                    + sorted.get(reverseIndex).weight();
        }
    }

    /** Returns the time until a team has had {@code workNanos}. {@code backlog} is what the constructor got for that team. */
    double computeDurationNanos(double workNanos, Backlog backlog) {
        double level = workNanos / backlog.weight();
        int searchResult = Arrays.binarySearch(levels, level);
        int index = searchResult < 0 ? -searchResult - 1 : searchResult;
        double othersNanos =
                finishedNanos[index] + level * remainingWeights[index] - Math.min(workNanos, backlog.workNanos());
        return (workNanos + Math.max(0, othersNanos)) / coreCount;
    }

    /** Returns the service per weight that a team with an endless backlog gets in {@code durationNanos}, or infinity if cores are idle. */
    double computeLevel(double durationNanos) {
        for (int index = 0; index < levels.length; index++) {
            double level = (durationNanos * coreCount - finishedNanos[index]) / remainingWeights[index];
            if (level <= levels[index]) {
                return level;
            }
        }
        return Double.POSITIVE_INFINITY;
    }

    int getCoreCount() {
        return coreCount;
    }
}
