package gangway.migration.v2.admission;

import gangway.plan.ResourceVector;
import java.util.Arrays;

/** A mutable thread count for each worker. */
final class ThreadCounts {
    private int[] counts = new int[0];
    private long total;

    int get(int workerIndex) {
        return workerIndex < counts.length ? counts[workerIndex] : 0;
    }

    long getTotal() {
        return total;
    }

    int getMaximum() {
        return Arrays.stream(counts).max().orElse(0);
    }

    /** Returns the first worker of {@code vector} whose count would exceed {@code limit} with it added, or -1. */
    int findWorkerAbove(int limit, ResourceVector vector) {
        for (ResourceVector.Run run : vector.runs()) {
            ensureLength(run.getEndWorker());
            int maxCount = limit - run.threadCount();
            for (int workerIndex = run.firstWorker(); workerIndex < run.getEndWorker(); workerIndex++) {
                if (counts[workerIndex] > maxCount) {
                    return workerIndex;
                }
            }
        }
        return -1;
    }

    void add(int workerIndex, int threadCount) {
        addRange(workerIndex, workerIndex + 1, threadCount);
    }

    void add(ResourceVector vector) {
        for (ResourceVector.Run run : vector.runs()) {
            addRange(run.firstWorker(), run.getEndWorker(), run.threadCount());
        }
    }

    void subtract(ResourceVector vector) {
        for (ResourceVector.Run run : vector.runs()) {
            addRange(run.firstWorker(), run.getEndWorker(), -run.threadCount());
        }
    }

    private void ensureLength(int workerCount) {
        if (workerCount > counts.length) {
            counts = Arrays.copyOf(counts, workerCount);
        }
    }

    private void addRange(int firstWorker, int endWorker, int threadCount) {
        ensureLength(endWorker);
        for (int workerIndex = firstWorker; workerIndex < endWorker; workerIndex++) {
            counts[workerIndex] += threadCount;
        }
        total += (long) threadCount * (endWorker - firstWorker);
    }
}
