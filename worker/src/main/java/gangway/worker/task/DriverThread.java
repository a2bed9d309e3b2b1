package gangway.worker.task;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.engine.context.DriverContext;
import gangway.expression.SessionValues;
import gangway.rpc.stream.Waiter;
import gangway.worker.scheduler.CpuAccount;
import gangway.worker.scheduler.ScheduledThread;
import gangway.worker.scheduler.ScheduledThread.BlockingCall;
import gangway.worker.task.WorkerActivity.State;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A virtual thread that works on one task while it holds one permit of its query's grant. */
public final class DriverThread implements DriverContext, Waiter {
    /** The running time after which a driver passes its permit on, so that a consumer can end its producers early. */
    private static final long PERMIT_SLICE_NANOS = 10_000_000;

    private static final long THROTTLE_POLL_NANOS = 20_000_000;

    /** A driver that has run for less than this is exempt from the {@link DriverLimit}, so short queries are not requeued. */
    private static final long MIN_BUSY_NANOS = 2_000_000;

    private final QueryContext query;
    private final TaskRunner task;
    private final ScheduledThread thread;
    private final ThreadPermits permits;
    private final WorkerActivity activity;
    private long permitSliceEndNanos;
    private boolean hasReservedMemory;
    private boolean hasDetectedSpill;

    /** Set only during a {@link BlockingCall}: an interrupt anywhere else could close a channel that others share. */
    private @Nullable Thread interruptibleThread;

    /** {@code body} starts with a permit, and releases it. */
    public DriverThread(
            QueryContext query,
            TaskRunner task,
            CpuAccount account,
            ThreadPermits permits,
            WorkerActivity activity,
            Consumer<DriverThread> body) {
        this.query = query;
        this.task = task;
        this.permits = permits;
        this.activity = activity;
        thread = account.createThread(() -> {
            acquirePermit();
            body.accept(this);
            activity.recordTransition(State.RUNNABLE, null);
        });
    }

    public void start() {
        activity.recordTransition(null, State.RUNNABLE);
        thread.start();
    }

    /** Ends any wait. The query has already failed. */
    public synchronized void wakeForFailure() {
        thread.resume();
        if (interruptibleThread != null) {
            interruptibleThread.interrupt();
        }
    }

    /** Returns the CPU time of the calling driver. */
    public long getCpuNanos() {
        return thread.getCpuNanos();
    }

    @Override
    public long getRunningNanos() {
        return thread.getRunningNanos();
    }

    @Override
    public SessionValues getSession() {
        return query.getPlan().session();
    }

    @Override
    public void checkpoint() {
        query.throwIfFailed();
        while (task.isThrottled()) {
            sleep(THROTTLE_POLL_NANOS);
        }
        // A query whose client has received rows cannot be requeued.
        if (!hasReservedMemory
                && task.getDriverLimit().requiresReservation()
                && thread.getRunningNanos() >= MIN_BUSY_NANOS
                && !task.hasOutput()) {
            query.getMemoryQuota().reserve(DriverLimit.RESERVATION_BYTES);
            hasReservedMemory = true;
        }
        // Only the first spill is checked, so later queries do not requeue one that has made progress.
        if (!hasDetectedSpill && task.hasSpilled()) {
            hasDetectedSpill = true;
            if (task.getDriverLimit().requiresSpillGuarantee() && !task.hasOutput()) {
                query.getMemoryQuota().raiseGuarantee(DriverLimit.SPILL_GUARANTEE_BYTES);
            }
        }
        if (thread.passCheckpoint()) {
            task.addDriver();
        }
        if (permits.hasWaitingDriver() && thread.getRunningNanos() >= permitSliceEndNanos) {
            permits.releasePermit();
            acquirePermit();
        }
    }

    @Override
    public void sleep(long durationNanos) {
        recordWait(State.SLEEP, () -> runBlocking(() -> TimeUnit.NANOSECONDS.sleep(durationNanos)));
    }

    @Override
    public long[] reserveSequenceValues(long tableId, int sequenceId, int count) {
        try {
            return awaitFuture(query.requestSequenceValues(tableId, sequenceId, count));
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof SqlException cause
                    ? cause
                    : new SqlException(
                            new SqlError(
                                    SqlState.SERIALIZATION_FAILURE,
                                    "the coordinator did not answer the request for sequence values"),
                            exception);
        }
    }

    @Override
    public void awaitLatch(CountDownLatch latch) {
        if (latch.getCount() > 0) {
            awaitOtherDriver(() -> recordWait(State.LATCH, () -> runBlocking(latch::await)));
        }
    }

    @Override
    public void awaitExternalEvent(CountDownLatch latch) {
        if (latch.getCount() > 0) {
            awaitOtherDriver(() -> recordWait(State.SLEEP, () -> runBlocking(latch::await)));
        }
    }

    @Override
    public void suspend(Reason reason) {
        query.throwIfFailed();
        State state = switch (reason) {
            case INPUT -> State.INPUT;
            case CREDIT -> State.CREDIT;
            case LINK -> State.LINK;
        };
        awaitOtherDriver(() -> recordWait(state, thread::suspend));
        query.throwIfFailed();
    }

    @Override
    public void resume() {
        thread.resume();
    }

    void releaseMemory() {
        if (hasReservedMemory) {
            query.getMemoryQuota().release(DriverLimit.RESERVATION_BYTES);
        }
    }

    <T> T awaitFuture(CompletableFuture<T> future) {
        CountDownLatch completion = new CountDownLatch(1);
        var _ = future.whenComplete((_, _) -> completion.countDown());
        awaitLatch(completion);
        return future.join();
    }

    /** A resumed driver stays in {@code state} until it gets a core. */
    private void recordWait(State state, Runnable wait) {
        activity.recordTransition(State.RUNNABLE, state);
        try {
            wait.run();
        } finally {
            activity.recordTransition(state, State.RUNNABLE);
        }
    }

    private void awaitOtherDriver(Runnable wait) {
        if (!permits.isShared()) {
            wait.run();
            return;
        }
        permits.releasePermit();
        try {
            wait.run();
        } finally {
            acquirePermit();
        }
    }

    private void acquirePermit() {
        permits.acquirePermit(thread);
        permitSliceEndNanos = thread.getRunningNanos() + PERMIT_SLICE_NANOS;
    }

    private void runBlocking(BlockingCall<InterruptedException> call) {
        setInterruptibleThread(Thread.currentThread());
        try {
            query.throwIfFailed();
            thread.runBlocking(call);
        } catch (InterruptedException exception) {
            query.throwIfFailed();
            throw new IllegalStateException("a driver was interrupted although its query has not failed", exception);
        } finally {
            setInterruptibleThread(null);
            var _ = Thread.interrupted();
        }
    }

    private synchronized void setInterruptibleThread(@Nullable Thread blockedThread) {
        interruptibleThread = blockedThread;
    }
}
