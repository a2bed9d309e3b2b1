package gangway.worker.task;

import gangway.engine.context.DriverContext;
import gangway.expression.SessionValues;
import gangway.rpc.stream.Waiter;
import gangway.worker.scheduler.CpuScheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A virtual thread that works on one task and holds one permit of its query's grant. */
public final class DriverThread implements DriverContext, Waiter {
    private interface BlockingCall {
        void run() throws InterruptedException;
    }

    private final QueryContext query;
    private final TaskRunner task;
    private final CpuScheduler.ScheduledThread thread;

    /** Set only during a {@link BlockingCall}: an interrupt anywhere else could close a channel that others share. */
    private @Nullable Thread interruptibleThread;

    public DriverThread(
            QueryContext query, TaskRunner task, CpuScheduler.CpuAccount account, Consumer<DriverThread> body) {
        this.query = query;
        this.task = task;
        thread = account.createThread(() -> body.accept(this));
    }

    public void start() {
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
        if (thread.passCheckpoint()) {
            task.addDriver();
        }
    }

    @Override
    public void sleep(long durationNanos) {
        runBlocking(() -> TimeUnit.NANOSECONDS.sleep(durationNanos));
    }

    @Override
    public void awaitLatch(CountDownLatch latch) {
        if (latch.getCount() > 0) {
            runBlocking(latch::await);
        }
    }

    @Override
    public void suspend() {
        query.throwIfFailed();
        thread.suspend();
        query.throwIfFailed();
    }

    @Override
    public void resume() {
        thread.resume();
    }

    <T> T awaitFuture(CompletableFuture<T> future) {
        CountDownLatch completion = new CountDownLatch(1);
        var _ = future.whenComplete((_, _) -> completion.countDown());
        awaitLatch(completion);
        return future.join();
    }

    private void runBlocking(BlockingCall call) {
        setInterruptibleThread(Thread.currentThread());
        thread.releaseCore();
        try {
            query.throwIfFailed();
            call.run();
        } catch (InterruptedException exception) {
            query.throwIfFailed();
            throw new IllegalStateException("a driver was interrupted although its query has not failed", exception);
        } finally {
            setInterruptibleThread(null);
            var _ = Thread.interrupted();
            thread.acquireCore();
        }
    }

    private synchronized void setInterruptibleThread(@Nullable Thread blockedThread) {
        interruptibleThread = blockedThread;
    }
}
