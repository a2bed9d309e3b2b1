package gangway.coordinator.cluster;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits on behalf of a statement, and reports failures as {@link SqlException}. */
public final class Blocking {
    private Blocking() {}

    public static <T> T awaitFuture(Future<T> future) {
        try {
            return future.get();
        } catch (InterruptedException exception) {
            throw convertInterrupt(exception);
        } catch (ExecutionException exception) {
            throw new SqlException(SqlError.fromThrowable(requireNonNull(exception.getCause())), exception);
        }
    }

    /** Waits on {@code monitor}, which the caller holds, until {@code condition} is true. */
    public static void waitUntil(Object monitor, BooleanSupplier condition) {
        try {
            while (!condition.getAsBoolean()) {
                monitor.wait();
            }
        } catch (InterruptedException exception) {
            throw convertInterrupt(exception);
        }
    }

    public static void acquirePermit(Semaphore semaphore) {
        try {
            semaphore.acquire();
        } catch (InterruptedException exception) {
            throw convertInterrupt(exception);
        }
    }

    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException exception) {
            throw convertInterrupt(exception);
        }
    }

    private static SqlException convertInterrupt(InterruptedException exception) {
        Thread.currentThread().interrupt();
        return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to an interrupt", exception);
    }

    /**
     * Lets other virtual threads use the carrier. {@link Thread#yield} can keep the caller in the carrier's own queue, ahead
     * of newly woken threads.
     */
    public static void yieldCarrier() {
        LockSupport.parkNanos(1);
    }
}
