package gangway.benchmark;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs the tasks of one step on one thread per core, up to a limit that bounds memory. */
public final class ParallelTasks {
    private static final int MAX_THREAD_COUNT = 12;

    private ParallelTasks() {}

    /** Returns the results in the order of {@code tasks}. */
    public static <T> List<T> runTasks(String step, List<Callable<T>> tasks, ProgressListener listener)
            throws ExecutionException, InterruptedException {
        int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            List<Future<T>> futures = tasks.stream().map(executor::submit).toList();
            try {
                List<T> results = new ArrayList<>();
                for (Future<T> future : futures) {
                    results.add(future.get());
                    listener.reportProgress(step, results.size(), tasks.size());
                }
                return results;
            } finally {
                futures.forEach(future -> future.cancel(false));
            }
        }
    }
}
