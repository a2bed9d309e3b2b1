package gangway.engine.pipeline;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** Runs steps in order on whichever drivers call {@link #runSteps}. Thread-safe. */
public final class StepSequence {
    private final Queue<Step> pendingSteps;
    private boolean isStarted;
    private boolean isEnded;
    /** The work that a driver may still join. */
    private Step.@Nullable SharedWork openWork;

    private int participantCount;
    private @Nullable CountDownLatch nextChange;
    private volatile @Nullable RuntimeException failure;

    public StepSequence(List<Step> steps) {
        pendingSteps = new ArrayDeque<>(steps);
    }

    /** Takes part in the steps until all are complete. */
    public void runSteps(Driver driver) {
        Step.SharedWork work = joinWork(driver);
        while (work != null) {
            work.runShare(driver);
            work = leaveWork() ? startNextWork(driver) : joinWork(driver);
        }
    }

    /** Makes every driver throw {@code cause}, or an earlier failure, at its next checkpoint or wait. */
    public synchronized void recordFailure(RuntimeException cause) {
        if (failure == null) {
            failure = cause;
        }
        signalChange();
    }

    void throwIfFailed() {
        RuntimeException cause = failure;
        if (cause != null) {
            throw cause;
        }
    }

    private Step.@Nullable SharedWork joinWork(Driver driver) {
        while (true) {
            CountDownLatch change;
            synchronized (this) {
                throwIfFailed();
                if (isEnded) {
                    return null;
                }
                if (openWork != null) {
                    participantCount++;
                    return openWork;
                }
                if (!isStarted) {
                    isStarted = true;
                    break;
                }
                if (nextChange == null) {
                    nextChange = new CountDownLatch(1);
                }
                change = nextChange;
            }
            driver.context().awaitLatch(change);
        }
        return startNextWork(driver);
    }

    /** Returns whether the caller was the last participant, which makes it the only driver that is not waiting. */
    private synchronized boolean leaveWork() {
        openWork = null;
        return --participantCount == 0;
    }

    private Step.@Nullable SharedWork startNextWork(Driver driver) {
        Step.SharedWork work = null;
        while (work == null && !pendingSteps.isEmpty()) {
            work = pendingSteps.remove().start(driver);
        }
        synchronized (this) {
            openWork = work;
            participantCount = 1;
            isEnded = work == null;
            signalChange();
        }
        return work;
    }

    private void signalChange() {
        if (nextChange != null) {
            nextChange.countDown();
            nextChange = null;
        }
    }
}
