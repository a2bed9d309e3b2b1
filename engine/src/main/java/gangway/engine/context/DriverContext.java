package gangway.engine.context;

import gangway.expression.EvaluationContext;
import java.util.concurrent.CountDownLatch;

/** The services of one driver's thread. The engine calls {@link #checkpoint} at least once per batch. */
public interface DriverContext extends EvaluationContext {
    /** Waits for another driver of the task to open {@code latch}, without holding a core. May throw if canceled. */
    void awaitLatch(CountDownLatch latch);

    /** Like {@link #awaitLatch}, for something outside the cluster, so that the wait is no sign of a lost message. */
    default void awaitExternalEvent(CountDownLatch latch) {
        awaitLatch(latch);
    }

    /** Returns a clock that, if the host can tell, advances only while this driver holds a core. */
    default long getRunningNanos() {
        return System.nanoTime();
    }
}
