package gangway.control.query;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import gangway.control.ticket.Grant;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows the workers of one grant through its splits, and decides when the attempt has failed and when it has ended. Most
 * attempts have a single split. Not thread-safe.
 */
public final class AttemptTracker {
    private static final long CONFIRMATION_TIMEOUT_TICKS = SilenceDetector.countTicks(Duration.ofSeconds(1));

    /** Each attempt waits this much longer on a broken link, so that false alarms can't use up a ticket's attempts. */
    private static final Duration LINK_TIMEOUT_PER_ATTEMPT = Duration.ofSeconds(1);

    /** A slow worker must never use up a ticket's attempts. */
    private static final int MAX_DELAYED_ATTEMPT = 4;

    /** The workers that have not reported are asked this often whether they have finished, if they are at most the following count. */
    private static final long INQUIRY_INTERVAL_TICKS = SilenceDetector.countTicks(Duration.ofSeconds(2));

    private static final int WORKERS_PER_INQUIRY_INTERVAL = 8;

    /** A worker of release 0.6.0 counts as finished a moment before it sends its report. */
    private static final long REPORT_TIMEOUT_TICKS = SilenceDetector.countTicks(Duration.ofSeconds(1));

    /** The progress of an attempt. */
    public enum State {
        RUNNING,
        /** Every worker has finished the current split and keeps its threads. The host starts the next split. */
        SPLIT_FINISHED,
        /** The host releases the grant. */
        ENDED
    }

    private final Grant grant;
    private final IntFunction<String> workerNames;
    private final IntConsumer cancelSender;
    private final SilenceDetector silenceDetector;
    private final Set<Integer> unconfirmedWorkers = new LinkedHashSet<>();

    /** The workers that have not reported on the current split. */
    private final Set<Integer> pendingWorkers = new HashSet<>();

    /** The workers that have no part in the last split, so that their failure no longer matters. */
    private final Set<Integer> dismissedWorkers = new HashSet<>();

    private final Set<Integer> lostWorkers = new HashSet<>();

    /** The tick at which each worker first answered that it had finished the current split. */
    private final Map<Integer, Long> finishTicksByWorker = new TreeMap<>();

    private long tickCount;
    private long inquiryTick;
    private int splitIndex = -1;
    private boolean isLastSplit;
    private @Nullable FailureCause failure;
    private int confirmationTicks;

    /** {@code cancelSender} sends a worker the message that stops and closes the grant. */
    public AttemptTracker(Grant grant, IntFunction<String> workerNames, IntConsumer cancelSender) {
        this.grant = grant;
        this.workerNames = workerNames;
        this.cancelSender = cancelSender;
        silenceDetector = new SilenceDetector(grant.vector().getWorkerCount());
    }

    public int getNextSplitIndex() {
        return splitIndex + 1;
    }

    /** Records that the host is about to send start messages to {@code workers}. The attempt must not have failed. */
    public void startSplit(Collection<Integer> workers, boolean isLast) {
        splitIndex++;
        isLastSplit = isLast;
        finishTicksByWorker.clear();
        pendingWorkers.addAll(workers);
        if (isLast) {
            dismissedWorkers.addAll(Sets.difference(unconfirmedWorkers, pendingWorkers));
            dismissedWorkers.stream().sorted().forEach(cancelSender::accept);
        }
        if (splitIndex > 0) {
            workers.forEach(silenceDetector::recordKeepAlive);
        }
        unconfirmedWorkers.addAll(workers);
    }

    /**
     * Returns whether the report is the worker's first on the current split, so that its output counts.
     *
     * @param isConfirmation whether the grant has no thread on the worker and never will
     */
    public boolean onReport(
            int workerIndex, int reportedSplitIndex, boolean isConfirmation, @Nullable FailureCause cause) {
        if (!unconfirmedWorkers.contains(workerIndex)) {
            return false;
        }
        if (isConfirmation) {
            unconfirmedWorkers.remove(workerIndex);
        }
        if (cause != null && !dismissedWorkers.contains(workerIndex)) {
            fail(cause);
        }
        return reportedSplitIndex == splitIndex && pendingWorkers.remove(workerIndex);
    }

    public void onKeepAlive(int workerIndex) {
        silenceDetector.recordKeepAlive(workerIndex);
    }

    /**
     * Returns the workers that the host now asks whether they have finished. A report that is lost on a connection which only the
     * worker still had open causes no other event here, and the keep-alive timeout of a wide query is a minute.
     */
    public List<Integer> pollInquiries() {
        long intervalTicks = INQUIRY_INTERVAL_TICKS * Math.ceilDiv(pendingWorkers.size(), WORKERS_PER_INQUIRY_INTERVAL);
        if (isOutcomeKnown() || tickCount - inquiryTick < intervalTicks) {
            return List.of();
        }
        inquiryTick = tickCount;
        return pendingWorkers.stream().sorted().toList();
    }

    /** Takes a worker's answer that it has sent, or is about to send, its reports up to {@code finishedSplitIndex}. */
    public void onWorkerFinished(int workerIndex, int finishedSplitIndex) {
        if (finishedSplitIndex >= splitIndex) {
            finishTicksByWorker.putIfAbsent(workerIndex, tickCount);
        }
    }

    /** {@code messageFormat} has a placeholder for a worker's name. */
    public void onWorkersLost(IntPredicate isLost, String messageFormat) {
        List<Integer> workers = unconfirmedWorkers.stream().filter(isLost::test).toList();
        lostWorkers.addAll(workers);
        if (!dismissedWorkers.containsAll(workers)) {
            fail(new FailureCause.NodeLoss(messageFormat.formatted(workerNames.apply(workers.getFirst())), workers));
        }
    }

    /** Call it every {@link SilenceDetector#TICK_INTERVAL}. */
    public void onTick() {
        if (isOutcomeKnown()) {
            confirmationTicks++;
            return;
        }
        tickCount++;
        finishTicksByWorker.forEach((workerIndex, finishTick) -> {
            if (tickCount - finishTick > REPORT_TIMEOUT_TICKS && pendingWorkers.contains(workerIndex)) {
                fail(new FailureCause.NodeLoss(
                        "the report of worker \"%s\" was lost".formatted(workerNames.apply(workerIndex)), List.of()));
            }
        });
        silenceDetector.advanceTick();
        List<Integer> silentWorkers = silenceDetector.findSilentNodes(unconfirmedWorkers);
        if (!silentWorkers.isEmpty()) {
            onWorkersLost(
                    silentWorkers::contains,
                    "worker \"%s\" sent no keep-alive for "
                            + silenceDetector.getTimeout().toSeconds() + " s");
        }
    }

    /** Returns for how long a link must be broken before the host calls {@link #onLinkBroken}. */
    public Duration getLinkTimeout() {
        return Comparators.max(
                silenceDetector.getLinkTimeout(), LINK_TIMEOUT_PER_ATTEMPT.multipliedBy(grant.attempt() - 1L));
    }

    /**
     * Fails a repeatable attempt before its timeout, because it waits on a broken link of {@code unreachableWorker}.
     *
     * @param tryDiscard charges the attempt to the {@link DiscardBudget}
     */
    public void onLinkBroken(int unreachableWorker, BooleanSupplier tryDiscard) {
        // A link may have been broken since before this attempt, which must not fail faster than the timeout either.
        if (!isOutcomeKnown()
                && silenceDetector.getAge().compareTo(getLinkTimeout()) >= 0
                && tryDiscard.getAsBoolean()) {
            fail(new FailureCause.NodeLoss(
                    "some nodes cannot reach worker \"%s\"".formatted(workerNames.apply(unreachableWorker)),
                    List.of()));
        }
    }

    /**
     * Fails a repeatable attempt in which a worker waits on a broken link to {@code deadWorker}. That one may have reported before
     * its last pages were lost, and a dead worker no longer has the verdict <em>unreachable</em>.
     */
    public void onAwaitedPeerDead(int deadWorker) {
        if (!isOutcomeKnown()) {
            fail(new FailureCause.NodeLoss(
                    "worker \"%s\" has died before its rows arrived".formatted(workerNames.apply(deadWorker)),
                    List.of(deadWorker)));
        }
    }

    /** Fails a repeatable attempt that waits for {@code degradedWorker}, unless the ticket has had several grants. */
    public void onDelayed(int degradedWorker, BooleanSupplier tryDiscard) {
        if (!isOutcomeKnown()
                && pendingWorkers.contains(degradedWorker)
                && grant.attempt() <= MAX_DELAYED_ATTEMPT
                && tryDiscard.getAsBoolean()) {
            fail(new FailureCause.NodeLoss(
                    "worker \"%s\" is slow".formatted(workerNames.apply(degradedWorker)), List.of()));
        }
    }

    /** Cancels the workers' tasks. Only the first failure counts. */
    public void fail(FailureCause cause) {
        if (failure == null) {
            failure = cause;
            List.copyOf(unconfirmedWorkers).forEach(cancelSender::accept);
        }
    }

    public State getState() {
        if (!isOutcomeKnown()) {
            return pendingWorkers.isEmpty() ? State.SPLIT_FINISHED : State.RUNNING;
        }
        return lostWorkers.containsAll(unconfirmedWorkers) || confirmationTicks >= CONFIRMATION_TIMEOUT_TICKS
                ? State.ENDED
                : State.RUNNING;
    }

    public @Nullable FailureCause getFailure() {
        return failure;
    }

    public List<Integer> listUnconfirmedWorkers() {
        return List.copyOf(unconfirmedWorkers);
    }

    public List<Integer> listLostWorkers() {
        return List.copyOf(lostWorkers);
    }

    private boolean isOutcomeKnown() {
        return failure != null || (isLastSplit && pendingWorkers.isEmpty());
    }
}
