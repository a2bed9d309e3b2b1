package gangway.coordinator.monitoring;

import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.system.ClusterReader;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A read of the managers that runs on demand, at most once per second however many clients ask. Thread-safe. */
public final class SharedRead<T> {
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MANAGER_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration FALLBACK_TIMEOUT = Duration.ofMillis(600);

    private final Supplier<T> reader;
    private @Nullable CompletableFuture<T> currentRead;
    private long readStartNanos;
    private volatile @Nullable T latestValue;

    /** {@code reader} may block for any time. Apart from {@link #awaitNewValue}, only one call is outstanding. */
    public SharedRead(Supplier<T> reader) {
        this.reader = reader;
    }

    /** Blocks, and fails with SQLSTATE 57P03 if the managers do not answer. */
    T getFreshValue() {
        return ClusterReader.awaitReply(refreshIfDue(), MANAGER_TIMEOUT);
    }

    /** Like {@link #getFreshValue}, with a read that starts now, so that later calls see the caller's change. */
    public void awaitNewValue() {
        synchronized (this) {
            currentRead = null;
        }
        var _ = getFreshValue();
    }

    /** Returns the previous value, if there is one, when the managers are slow or have no leader. */
    public T getLatestValue() {
        T previousValue = latestValue;
        return previousValue == null
                ? getFreshValue()
                : Blocking.awaitFuture(refreshIfDue()
                        .copy()
                        .completeOnTimeout(previousValue, FALLBACK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    }

    private synchronized CompletableFuture<T> refreshIfDue() {
        if (currentRead == null
                || (currentRead.isDone() && System.nanoTime() - readStartNanos >= REFRESH_INTERVAL.toNanos())) {
            readStartNanos = System.nanoTime();
            currentRead = CompletableFuture.supplyAsync(this::readValue, Thread::startVirtualThread);
        }
        return currentRead;
    }

    private T readValue() {
        T value = reader.get();
        latestValue = value;
        return value;
    }
}
