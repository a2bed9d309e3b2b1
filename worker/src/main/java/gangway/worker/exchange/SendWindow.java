package gangway.worker.exchange;

import gangway.rpc.stream.Waiter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the bytes that all streams of a worker have in the network. TCP limits each connection, but a shuffle starts
 * hundreds at once, and their losses then stall it for seconds. Thread-safe. See journal/wide-exchanges.md.
 *
 * <p>Only one message for each {@link #SAMPLE_BYTES} is acknowledged. It stands for the others, since they share its queues.
 */
public final class SendWindow {
    static final int SAMPLE_BYTES = 256 << 10;
    static final int BYTES_PER_CORE = 1 << 20;

    private final long capacityBytes;
    private final List<Waiter> waiters = new ArrayList<>();
    private long unsampledBytes;
    private long unacknowledgedBytes;

    public SendWindow(int coreCount) {
        capacityBytes = (long) BYTES_PER_CORE * coreCount;
    }

    /** Counts a sent message. The future of {@code acknowledgement} ends when the message has arrived, or times out. */
    public void recordMessage(long byteCount, Supplier<CompletableFuture<?>> acknowledgement) {
        long sampleBytes = takeSample(byteCount);
        if (sampleBytes > 0) {
            var _ = acknowledgement
                    .get()
                    .whenComplete((_, _) -> releaseBytes(sampleBytes).forEach(Waiter::resume));
        }
    }

    void awaitSpace(Waiter waiter) {
        while (addWaiterIfFull(waiter)) {
            waiter.suspend();
        }
    }

    private synchronized long takeSample(long byteCount) {
        unsampledBytes += byteCount;
        long sampleBytes = unsampledBytes < SAMPLE_BYTES ? 0 : unsampledBytes;
        unsampledBytes -= sampleBytes;
        unacknowledgedBytes += sampleBytes;
        return sampleBytes;
    }

    private synchronized List<Waiter> releaseBytes(long byteCount) {
        unacknowledgedBytes -= byteCount;
        if (isFull()) {
            return List.of();
        }
        List<Waiter> resumedWaiters = List.copyOf(waiters);
        waiters.clear();
        return resumedWaiters;
    }

    private synchronized boolean addWaiterIfFull(Waiter waiter) {
        return isFull() && waiters.add(waiter);
    }

    private boolean isFull() {
        return unacknowledgedBytes >= capacityBytes;
    }
}
