package gangway.planner;

import com.google.common.util.concurrent.Uninterruptibles;
import gangway.expression.EvaluationContext;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** A semaphore for which a statement stops waiting when it is canceled. */
final class CancelablePermits {
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofMillis(250);

    private final Semaphore semaphore;

    CancelablePermits(int permitCount) {
        semaphore = new Semaphore(permitCount, /* fair= */ true);
    }

    <T> T callWithPermit(EvaluationContext context, Supplier<T> action) {
        while (!Uninterruptibles.tryAcquireUninterruptibly(semaphore, CHECKPOINT_INTERVAL)) {
            context.checkpoint();
        }
        try {
            return action.get();
        } finally {
            semaphore.release();
        }
    }
}
