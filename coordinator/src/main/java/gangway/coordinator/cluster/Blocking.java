package gangway.coordinator.cluster;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits on behalf of a statement, and reports failures as {@link SqlException}. */
public final class Blocking {
    private static final long CANCELLATION_CHECK_INTERVAL_MILLIS = 100;
    private static final ScopedValue<Runnable> CANCELLATION_CHECK = ScopedValue.newInstance();

    private Blocking() {}

    /** Runs {@code read}, which has no side effect. Each {@link #awaitFuture} in it ends when {@code cancellationCheck} throws. */
    public static <T> T callCancelable(Runnable cancellationCheck, Supplier<T> read) {
        return ScopedValue.where(CANCELLATION_CHECK, cancellationCheck).call(read::get);
    }

    public static <T> T awaitFuture(Future<T> future) {
        if (!CANCELLATION_CHECK.isBound()) {
            return TeamCarriers.callBlocking(() -> getResult(future));
        }
        while (!TeamCarriers.callBlocking(() -> tryAwaitCompletion(future))) {
            CANCELLATION_CHECK.get().run();
        }
        return getResult(future);
    }

    private static boolean tryAwaitCompletion(Future<?> future) {
        try {
            future.get(CANCELLATION_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            return true;
        } catch (InterruptedException exception) {
            throw convertInterrupt(exception);
        } catch (ExecutionException | TimeoutException _) {
            return future.isDone();
        }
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
