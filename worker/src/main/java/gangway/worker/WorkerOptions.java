package gangway.worker;

import gangway.node.options.StartupException;
import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a worker.
 *
 * @param threadCapacity the most threads that all grants together may reserve
 * @param coreCount the most drivers that run at once
 * @param memoryBytes the heap memory for operators and exchange buffers
 * @param writesAuditLog whether reservations are appended to {@code reservations.jsonl}
 * @param rack null if the worker names none
 * @param resultCacheBytes the most query memory in which a task keeps aggregate states for the result cache
 */
public record WorkerOptions(
        int threadCapacity,
        int coreCount,
        long memoryBytes,
        boolean writesAuditLog,
        Duration stopTimeout,
        @Nullable String rack,
        long resultCacheBytes) {
    private static final Pattern RACK_PATTERN = Pattern.compile("[A-Za-z0-9._/-]{1,63}");

    private static final int MIN_DEFAULT_THREAD_CAPACITY = 256;

    /** More threads shorten the waits of short queries further, but raise a close's p99. See journal/close-order.md. */
    private static final int MAX_DEFAULT_THREAD_CAPACITY = 320;

    /** One driver per thread then stays within the quarter of the default heap up to which {@code DriverLimit} restricts nothing. */
    private static final long MEMORY_BYTES_PER_THREAD = 2 << 20;

    public WorkerOptions {
        if (threadCapacity < 1 || coreCount < 1 || memoryBytes < 1) {
            throw new StartupException("--threads, --cores and --memory must be positive, got %s, %s and %s"
                    .formatted(threadCapacity, coreCount, memoryBytes));
        }
        if (rack != null && !RACK_PATTERN.matcher(rack).matches()) {
            throw new StartupException(
                    "--rack must have 1 to 63 ASCII letters, digits or the characters . _ / -, got \"%s\""
                            .formatted(rack));
        }
    }

    static int computeDefaultThreadCapacity(long memoryBytes) {
        return Math.clamp(
                memoryBytes / MEMORY_BYTES_PER_THREAD, MIN_DEFAULT_THREAD_CAPACITY, MAX_DEFAULT_THREAD_CAPACITY);
    }
}
