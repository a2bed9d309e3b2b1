package gangway.plan;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;

/**
 * The peak number of threads that a query needs on each worker. It is encoded by runs, so a uniform vector is small
 * whatever its width.
 *
 * @param runs in ascending order of workers, without overlap; a worker in no run needs no thread
 */
public record ResourceVector(List<Run> runs) {
    public static final ResourceVector EMPTY = new ResourceVector(List.of());

    /** Consecutive workers that each need {@code threadCount} threads. */
    public record Run(int firstWorker, int workerCount, int threadCount) {
        public Run {
            checkArgument(
                    firstWorker >= 0 && workerCount > 0 && threadCount > 0,
                    "invalid run: firstWorker %s, workerCount %s, threadCount %s",
                    firstWorker,
                    workerCount,
                    threadCount);
        }

        /** Returns the worker after the last one of this run. */
        public int getEndWorker() {
            return firstWorker + workerCount;
        }
    }

    public ResourceVector {
        runs = List.copyOf(runs);
        for (int index = 1; index < runs.size(); index++) {
            checkArgument(
                    runs.get(index - 1).getEndWorker() <= runs.get(index).firstWorker(),
                    "runs are not ascending: %s",
                    runs);
        }
    }

    /** Returns the vector that needs {@code threadsByWorker[worker]} threads on each worker. */
    public static ResourceVector of(int... threadsByWorker) {
        List<Run> runs = new ArrayList<>();
        int firstWorker = 0;
        for (int worker = 1; worker <= threadsByWorker.length; worker++) {
            if (worker == threadsByWorker.length || threadsByWorker[worker] != threadsByWorker[firstWorker]) {
                if (threadsByWorker[firstWorker] != 0) {
                    runs.add(new Run(firstWorker, worker - firstWorker, threadsByWorker[firstWorker]));
                }
                firstWorker = worker;
            }
        }
        return new ResourceVector(runs);
    }

    public int getThreads(int worker) {
        int lowIndex = 0;
        int highIndex = runs.size() - 1;
        while (lowIndex <= highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            Run run = runs.get(middleIndex);
            if (worker < run.firstWorker()) {
                highIndex = middleIndex - 1;
            } else if (worker >= run.getEndWorker()) {
                lowIndex = middleIndex + 1;
            } else {
                return run.threadCount();
            }
        }
        return 0;
    }

    /** Returns the number of workers that need at least one thread. */
    public int getWorkerCount() {
        int workerCount = 0;
        for (Run run : runs) {
            workerCount += run.workerCount();
        }
        return workerCount;
    }

    /** Returns the workers that need at least one thread, in ascending order. */
    public int[] getWorkers() {
        int[] workers = new int[getWorkerCount()];
        int index = 0;
        for (Run run : runs) {
            for (int worker = run.firstWorker(); worker < run.getEndWorker(); worker++) {
                workers[index++] = worker;
            }
        }
        return workers;
    }

    public int getTotalThreads() {
        int totalThreads = 0;
        for (Run run : runs) {
            totalThreads += run.workerCount() * run.threadCount();
        }
        return totalThreads;
    }

    public int getMaxThreads() {
        int maxThreads = 0;
        for (Run run : runs) {
            maxThreads = Math.max(maxThreads, run.threadCount());
        }
        return maxThreads;
    }

    /** Returns the vector that has at most {@code maxThreadCount} threads on each of this vector's workers. */
    public ResourceVector limitThreads(int maxThreadCount) {
        if (getMaxThreads() <= maxThreadCount) {
            return this;
        }
        List<Run> limitedRuns = new ArrayList<>();
        for (Run run : runs) {
            int threadCount = Math.min(run.threadCount(), maxThreadCount);
            boolean extendsLastRun = !limitedRuns.isEmpty()
                    && limitedRuns.getLast().getEndWorker() == run.firstWorker()
                    && limitedRuns.getLast().threadCount() == threadCount;
            int firstWorker = extendsLastRun ? limitedRuns.removeLast().firstWorker() : run.firstWorker();
            limitedRuns.add(new Run(firstWorker, run.getEndWorker() - firstWorker, threadCount));
        }
        return new ResourceVector(limitedRuns);
    }
}
