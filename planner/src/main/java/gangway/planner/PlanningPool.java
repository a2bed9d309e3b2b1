package gangway.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Checkpoints;
import gangway.expression.EvaluationContext;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Runs analysis and optimization on a bounded number of platform threads. On the callers' virtual threads, a burst of
 * cache misses would occupy every carrier, and delay lease renewals and other I/O.
 */
final class PlanningPool implements AutoCloseable {
    /** The tree algorithms are recursive. */
    private static final long STACK_BYTES = 32L << 20;

    private static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);

    private final ExecutorService executor = Executors.newCachedThreadPool(Thread.ofPlatform()
            .name("planner-", 0)
            .daemon()
            .stackSize(STACK_BYTES)
            .factory());

    private final TeamPermits threads = new TeamPermits(THREAD_COUNT, 2 * THREAD_COUNT);

    private final LongAdder taskCount = new LongAdder();

    long getTaskCount() {
        return taskCount.sum();
    }

    /** Returns the result of {@code task}, or rethrows its exception. Its checkpoints are those of {@code context}. */
    <T> T runTask(EvaluationContext context, Supplier<T> task) {
        return runTaskOnce(context, new CompletableFuture<>(), task).orElseThrow();
    }

    /** Like {@link #runTask}, if this is the first caller with {@code start} to get a thread. It then completes {@code start}. */
    <T> Optional<T> runTaskOnce(EvaluationContext context, CompletableFuture<Boolean> start, Supplier<T> task) {
        AtomicReference<T> result = new AtomicReference<>();
        context.runWait(() -> {
            if (threads.acquirePermitBefore(start, context)) {
                try {
                    if (start.complete(true)) {
                        taskCount.increment();
                        result.set(awaitResult(executor.submit(() -> Checkpoints.callWithContext(context, task))));
                    }
                } finally {
                    threads.releasePermit(context);
                }
            }
        });
        return Optional.ofNullable(result.get());
    }

    private static <T> T awaitResult(Future<T> future) {
        try {
            return future.get();
        } catch (InterruptedException exception) {
            future.cancel(false);
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.QUERY_CANCELED, "planning was interrupted", exception);
        } catch (ExecutionException exception) {
            Throwable cause = requireNonNull(exception.getCause());
            if (cause instanceof StackOverflowError) {
                throw new SqlException(
                        SqlState.STATEMENT_TOO_COMPLEX, "statement is nested too deeply to be planned", cause);
            }
            Throwables.throwIfUnchecked(cause);
            throw new IllegalStateException(exception);
        }
    }

    @Override
    public void close() {
        executor.shutdown();
    }
}
