package gangway.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import gangway.expression.EvaluationContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/**
 * Limits how many long computations run at once on a coordinator. Thread-safe.
 *
 * <p>A free permit goes to the waiting team that holds fewest, and such teams alternate. A team without any permit may
 * exceed the limit, so it does not wait for another team's computation to end.
 */
public final class TeamPermits {
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofMillis(250);

    private static final class Waiter {
        final CompletableFuture<Boolean> grant = new CompletableFuture<>();
    }

    private final int sharedPermitCount;
    private final int maxPermitCount;
    private final Multiset<String> holders = HashMultiset.create();

    /** The least recently served team is first. */
    private final Map<String, Queue<Waiter>> waitersByTeam = new LinkedHashMap<>();

    /** Only teams without a permit can raise the number of permits from {@code sharedPermitCount} to {@code maxPermitCount}. */
    public TeamPermits(int sharedPermitCount, int maxPermitCount) {
        this.sharedPermitCount = sharedPermitCount;
        this.maxPermitCount = maxPermitCount;
    }

    /** Waits for a permit for the team of {@code context}. Throws without one if the statement is canceled. */
    public void acquirePermit(EvaluationContext context) {
        var _ = acquirePermitBefore(new CompletableFuture<>(), context);
    }

    /** Like {@link #acquirePermit}, but returns false without a permit if {@code event} completes first. */
    boolean acquirePermitBefore(CompletableFuture<?> event, EvaluationContext context) {
        Waiter waiter = new Waiter();
        addWaiter(context.getTeam(), waiter);
        boolean isAcquired = false;
        try {
            awaitCompletion(CompletableFuture.anyOf(waiter.grant, event), context);
            isAcquired = !event.isDone();
            return isAcquired;
        } finally {
            if (!isAcquired) {
                removeWaiter(context, waiter);
            }
        }
    }

    /** Waits for {@code event}, and throws if the statement is canceled meanwhile. */
    static void awaitCompletion(CompletableFuture<?> event, EvaluationContext context) {
        CountDownLatch completion = new CountDownLatch(1);
        var _ = event.thenRun(completion::countDown);
        context.runWait(() -> {
            while (!Uninterruptibles.awaitUninterruptibly(completion, CHECKPOINT_INTERVAL)) {
                context.checkpoint();
            }
        });
    }

    public synchronized void releasePermit(EvaluationContext context) {
        holders.remove(context.getTeam());
        grantPermit();
    }

    private synchronized void addWaiter(String team, Waiter waiter) {
        waitersByTeam.computeIfAbsent(team, _ -> new ArrayDeque<>()).add(waiter);
        grantPermit();
    }

    private synchronized void removeWaiter(EvaluationContext context, Waiter waiter) {
        if (waiter.grant.isDone()) {
            releasePermit(context);
        } else {
            waitersByTeam.computeIfPresent(
                    context.getTeam(), (_, waiters) -> waiters.remove(waiter) && waiters.isEmpty() ? null : waiters);
        }
    }

    private void grantPermit() {
        if (waitersByTeam.isEmpty()) {
            return;
        }
        String team = Collections.min(waitersByTeam.keySet(), Comparator.comparingInt(holders::count));
        if (holders.size() < (holders.contains(team) ? sharedPermitCount : maxPermitCount)) {
            Queue<Waiter> waiters = requireNonNull(waitersByTeam.remove(team));
            holders.add(team);
            waiters.remove().grant.complete(true);
            if (!waiters.isEmpty()) {
                waitersByTeam.put(team, waiters);
            }
        }
    }
}
