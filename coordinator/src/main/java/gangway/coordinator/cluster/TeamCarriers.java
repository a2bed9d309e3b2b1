package gangway.coordinator.cluster;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one team's clients from occupying all carriers of the coordinator's virtual threads, which are not preempted.
 *
 * <p>A thread that serves a client computes only while it holds a permit of its team, and every wait must go through
 * {@link #callBlocking}. Like the carriers, the permits belong to the JVM. The methods have no effect on other threads.
 */
public final class TeamCarriers {
    private static final int CARRIER_COUNT = Integer.getInteger(
            "jdk.virtualThreadScheduler.parallelism", Runtime.getRuntime().availableProcessors());
    static final int PERMITS_PER_TEAM = Math.max(1, CARRIER_COUNT * 3 / 4);
    private static final long TIME_SLICE_NANOS = 4_000_000;
    private static final Map<String, Semaphore> PERMITS_BY_TEAM = new ConcurrentHashMap<>();
    private static final ScopedValue<TeamCarriers> CURRENT = ScopedValue.newInstance();

    /** An action without a result that may throw {@code X}. */
    public interface Action<X extends Throwable> {
        void run() throws X;
    }

    private final Supplier<String> currentTeam;
    private @Nullable Semaphore heldPermits;
    private long acquiredAtNanos;
    private long usedSliceNanos;

    private TeamCarriers(Supplier<String> currentTeam) {
        this.currentTeam = currentTeam;
    }

    /** Runs {@code action} with a permit of the team that {@code currentTeam} returns at each acquisition. */
    public static <T, X extends Throwable> T callForTeam(
            Supplier<String> currentTeam, ScopedValue.CallableOp<T, X> action) throws X {
        if (findPermitHolder() != null) {
            return action.call();
        }
        TeamCarriers thread = new TeamCarriers(currentTeam);
        thread.acquirePermit(/* mayOvertake= */ true);
        try {
            return ScopedValue.where(CURRENT, thread).call(action);
        } finally {
            thread.releasePermit();
        }
    }

    public static <X extends Throwable> void runForTeam(Supplier<String> currentTeam, Action<X> action) throws X {
        var _ = callForTeam(currentTeam, toCallable(action));
    }

    /** Runs {@code wait} without the permit. The caller must hold no lock, since it may then wait for its team. */
    public static <T, X extends Throwable> T callBlocking(ScopedValue.CallableOp<T, X> wait) throws X {
        TeamCarriers thread = findPermitHolder();
        if (thread == null) {
            return wait.call();
        }
        thread.releasePermit();
        try {
            return wait.call();
        } finally {
            thread.acquirePermit(/* mayOvertake= */ true);
        }
    }

    public static <X extends Throwable> void runBlocking(Action<X> wait) throws X {
        var _ = callBlocking(toCallable(wait));
    }

    /** Passes the permit and the carrier on if the thread has computed for a time slice since it last did. */
    public static void yieldIfDue() {
        TeamCarriers thread = findPermitHolder();
        if (thread != null && thread.usedSliceNanos + System.nanoTime() - thread.acquiredAtNanos > TIME_SLICE_NANOS) {
            thread.releasePermit();
            // Thread.yield can keep the caller in the carrier's own queue, ahead of newly woken threads.
            LockSupport.parkNanos(1);
            thread.usedSliceNanos = 0;
            thread.acquirePermit(/* mayOvertake= */ false);
        }
    }

    private static <X extends Throwable> ScopedValue.CallableOp<Boolean, X> toCallable(Action<X> action) {
        return () -> {
            action.run();
            return true;
        };
    }

    private static @Nullable TeamCarriers findPermitHolder() {
        return CURRENT.isBound() && CURRENT.get().heldPermits != null ? CURRENT.get() : null;
    }

    private void acquirePermit(boolean mayOvertake) {
        Semaphore permits = PERMITS_BY_TEAM.computeIfAbsent(
                currentTeam.get(), _ -> new Semaphore(PERMITS_PER_TEAM, /* fair= */ true));
        if (!mayOvertake || !permits.tryAcquire()) {
            permits.acquireUninterruptibly();
        }
        heldPermits = permits;
        acquiredAtNanos = System.nanoTime();
    }

    private void releasePermit() {
        usedSliceNanos += System.nanoTime() - acquiredAtNanos;
        requireNonNull(heldPermits).release();
        heldPermits = null;
    }
}
