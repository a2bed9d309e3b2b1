package gangway.control.query;

import gangway.control.catalog.Worker;
import gangway.control.ticket.Grant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts a statement's lost attempts whose workers have all survived, as after congestion or a pause. The statement cannot
 * have killed a worker in those. Not thread-safe.
 */
final class TransientLosses {
    /** A fault that outlasts the first repeated attempt's grant by this long is not transient. */
    static final long MAX_DURATION_MILLIS = 5 * 60_000;

    /** {@code workerIndexes} omits the workers of later attempts, so that one death counts against one attempt. */
    private record Loss(long grantIndex, BitSet workerIndexes) {}

    private final IntFunction<Worker> workers;
    private final List<Loss> losses = new ArrayList<>();
    private @Nullable Grant runningGrant;
    private @Nullable Grant lostGrant;
    private long maxWaitMillis = Long.MAX_VALUE;

    /** {@code workers} returns the latest state of the worker with an index. */
    TransientLosses(IntFunction<Worker> workers) {
        this.workers = workers;
    }

    /** The loss is not transient before the next attempt starts, because the managers may not know of a death yet. */
    void onAttemptLost() {
        lostGrant = runningGrant;
    }

    void onAttemptStarted(Grant grant) {
        runningGrant = grant;
        if (lostGrant != null) {
            maxWaitMillis = Math.min(maxWaitMillis, grant.waitMillis() + MAX_DURATION_MILLIS);
            if (grant.waitMillis() <= maxWaitMillis) {
                losses.add(new Loss(lostGrant.grantIndex(), collectWorkers(lostGrant)));
            }
            lostGrant = null;
        }
        losses.removeIf(this::hasRestartedWorker);
        losses.forEach(loss -> loss.workerIndexes().andNot(collectWorkers(grant)));
    }

    /** The count rises again if a worker that was marked dead returns without a restart. */
    long countLosses() {
        return losses.stream()
                .filter(loss -> !hasRestartedWorker(loss) && !hasWorker(loss, worker -> !worker.isAlive()))
                .count();
    }

    void clear() {
        losses.clear();
        lostGrant = null;
        maxWaitMillis = Long.MAX_VALUE;
    }

    private boolean hasRestartedWorker(Loss loss) {
        return hasWorker(loss, worker -> worker.registrationIndex() > loss.grantIndex());
    }

    private boolean hasWorker(Loss loss, Predicate<Worker> condition) {
        return loss.workerIndexes().stream().mapToObj(workers).anyMatch(condition);
    }

    private static BitSet collectWorkers(Grant grant) {
        return Arrays.stream(grant.vector().getWorkers()).collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
