package gangway.objectstore;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Runs the blocking calls of one task or statement on virtual threads, so that their caller holds no core while it waits, and
 * can be canceled. Thread-safe.
 */
public final class Transfers implements AutoCloseable {
    /** The requests that one call of {@link #startForEach} has in flight. */
    private static final int REQUEST_COUNT = 8;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    public <T> CompletableFuture<T> startCall(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, threads);
    }

    /** Applies {@code action} to all {@code items}, several at a time. After a failure, it starts no further one. */
    public <T> CompletableFuture<Void> startForEach(List<T> items, Consumer<T> action) {
        Queue<T> remainingItems = new ConcurrentLinkedQueue<>(items);
        Runnable loop = () -> {
            try {
                for (T item = remainingItems.poll(); item != null; item = remainingItems.poll()) {
                    action.accept(item);
                }
            } finally {
                remainingItems.clear();
            }
        };
        return CompletableFuture.allOf(IntStream.range(0, Math.min(REQUEST_COUNT, items.size()))
                .mapToObj(_ -> CompletableFuture.runAsync(loop, threads))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Interrupts the running calls, and runs {@code cleanup} on another thread once they have ended. */
    public void closeAndRun(Runnable cleanup) {
        close();
        Thread.startVirtualThread(() -> {
            threads.close();
            cleanup.run();
        });
    }

    /** Interrupts the running calls, and does not wait for them. */
    @Override
    public void close() {
        threads.shutdownNow();
    }
}
