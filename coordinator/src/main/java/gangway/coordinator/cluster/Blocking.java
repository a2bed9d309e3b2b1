package gangway.coordinator.cluster;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/** Waits on behalf of a statement, and reports failures as {@link SqlException}. */
public final class Blocking {
    private Blocking() {}

    public static <T> T awaitFuture(Future<T> future) {
        return TeamCarriers.callBlocking(() -> getResult(future));
    }

    private static <T> T getResult(Future<T> future) {
        try {
            return future.get();
        } catch (InterruptedException exception) {
            throw convertInterrupt(exception);
        } catch (ExecutionException exception) {
            throw new SqlException(SqlError.fromThrowable(requireNonNull(exception.getCause())), exception);
        }
    }

    /** Waits on {@code monitor}, which the caller has entered inside {@link TeamCarriers#callBlocking}. */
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
            TeamCarriers.runBlocking(semaphore::acquire);
        } catch (InterruptedException exception) {
            throw convertInterrupt(exception);
        }
    }

    public static void sleep(Duration duration) {
        try {
            TeamCarriers.runBlocking(() -> Thread.sleep(duration));
        } catch (InterruptedException exception) {
            throw convertInterrupt(exception);
        }
    }

    private static SqlException convertInterrupt(InterruptedException exception) {
        Thread.currentThread().interrupt();
        return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to an interrupt", exception);
    }
}
