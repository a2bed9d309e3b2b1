package gangway.tests.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Repeats an asynchronous operation until it is closed, and records its latencies. Closing it reports any failure. */
final class SyntheticLoad implements AutoCloseable {
    record Interval(Histogram latencyMicros, Duration duration) {
        @Override
        public String toString() {
            return "%.0f/s, p50 %.1f ms, p99 %.1f ms, max %.1f ms"
                    .formatted(
                            latencyMicros.getTotalCount() * 1e3 / duration.toMillis(),
                            latencyMicros.getValueAtPercentile(50) / 1e3,
                            latencyMicros.getValueAtPercentile(99) / 1e3,
                            latencyMicros.getMaxValue() / 1e3);
        }
    }

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final Recorder latencyMicros = new Recorder(2);
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    private final Supplier<CompletableFuture<?>> operation;
    private volatile boolean isClosed;

    private SyntheticLoad(Supplier<CompletableFuture<?>> operation) {
        this.operation = operation;
    }

    static SyntheticLoad startContinuous(int clientCount, Supplier<CompletableFuture<?>> operation) {
        SyntheticLoad load = new SyntheticLoad(operation);
        IntStream.range(0, clientCount).forEach(_ -> load.repeatOperation());
        return load;
    }

    static SyntheticLoad startPaced(int countPerSecond, Supplier<CompletableFuture<?>> operation) {
        SyntheticLoad load = new SyntheticLoad(operation);
        var _ = load.timer.scheduleAtFixedRate(
                () -> load.startOperation(() -> {}), 0, 1_000_000 / countPerSecond, TimeUnit.MICROSECONDS);
        return load;
    }

    /** Waits for {@code duration}, and returns the operations that have completed since the previous call. */
    Interval measureInterval(Duration duration) throws InterruptedException {
        Thread.sleep(duration);
        Interval interval = new Interval(latencyMicros.getIntervalHistogram(), stopwatch.elapsed());
        stopwatch.reset().start();
        return interval;
    }

    /** An operation completes under its coordinator's lock, and the next may use another coordinator. */
    private void repeatOperation() {
        if (!isClosed) {
            startOperation(() -> ForkJoinPool.commonPool().execute(this::repeatOperation));
        }
    }

    private void startOperation(Runnable onSuccess) {
        long startNanos = System.nanoTime();
        var _ = operation.get().whenComplete((_, failure) -> {
            if (failure == null) {
                latencyMicros.recordValue((System.nanoTime() - startNanos) / 1000);
                onSuccess.run();
            } else {
                failures.add(failure);
            }
        });
    }

    @Override
    public void close() {
        isClosed = true;
        timer.close();
        assertThat(failures).isEmpty();
    }
}
