package gangway.control.query;

import gangway.columnar.ErrorKind;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.Worker;
import gangway.control.protocol.Outcome;
import gangway.control.state.TicketRegistry;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Decides how one statement continues after a cancellation, the loss of its ticket or the end of an attempt. Not thread-safe. */
public final class RetryPolicy {
    /** Repeating less work per worker costs less than splitting it. */
    private static final long MIN_SPLIT_WORK_MILLIS = 2_000;

    private static final int MAX_UNSPLIT_LOSS_COUNT = 2;
    private static final int MAX_TICKET_COUNT = 8;

    private static final SqlError PLAN_INVALID = new SqlError(
            SqlState.SERIALIZATION_FAILURE, "the workers or tables of the plan changed while it was queued");

    /** What the host does next. */
    public sealed interface Action {}

    /** An action that releases no grant. */
    public sealed interface TicketAction extends Action {}

    /** Fails the running attempt. {@link #onAttemptEnded} follows. */
    public record StopAttempt(FailureCause cause) implements TicketAction {}

    /** Plans the statement and requests a new ticket. */
    public record SubmitTicket() implements TicketAction {}

    /** Ends the ticket, if there still is one, and gives the client {@code error}. */
    public record EndTicket(SqlError error) implements TicketAction {}

    /** Releases the grant with {@link ReplanPolicy#planRetry}. */
    public record Requeue(FailureCause cause) implements Action {}

    /** Releases the grant, and gives the client {@code error}. */
    public record Fail(SqlError error) implements Action {}

    /** Releases the grant, and gives the client the result. */
    public record Succeed() implements Action {}

    private final BooleanSupplier isInputReplayable;
    private final boolean isDetached;
    private final TransientLosses transientLosses;
    private int remainingTicketCount;
    private boolean isAttemptRunning;
    private boolean isResultPublished;
    private boolean isAttemptAbandoned;
    private @Nullable SqlError cancellation;

    /** Set while the attempt of a lost ticket is being stopped. */
    private @Nullable SqlError ticketLoss;

    /** The errors of the latest attempt whose worker's own disk failed, and of the latest that found too few replicas. */
    private @Nullable SqlError diskFault;

    private @Nullable SqlError undurableWrite;

    private int attempt;
    private int uncountedAttemptCount;
    private int longLossCount;

    /**
     * Starts with no attempt.
     *
     * @param isInputReplayable tells whether the rows that the client has sent, if any, can be read again
     * @param workers returns the latest state of the worker with an index
     */
    public RetryPolicy(QueryRequest request, BooleanSupplier isInputReplayable, IntFunction<Worker> workers) {
        transientLosses = new TransientLosses(workers);
        this.isInputReplayable = isInputReplayable;
        isDetached = request.isDetached();
        // Only a client that can't look its ticket up is unaffected by a replacement.
        remainingTicketCount = request.isDetached() || request.requestId() != null ? 0 : MAX_TICKET_COUNT - 1;
    }

    public void onGranted(Grant grant) {
        if (attempt == 0) {
            // The managers limit the attempts that preceded an adoption.
            uncountedAttemptCount = grant.attempt() - 1;
        }
        attempt = grant.attempt();
        isAttemptAbandoned = false;
    }

    public void onAttemptStarted(Grant grant) {
        isAttemptRunning = true;
        transientLosses.onAttemptStarted(grant);
    }

    /** Returns whether the host may stop a healthy attempt in favor of another. If so, its rows are never published. */
    boolean tryAbandonAttempt() {
        isAttemptAbandoned = isRepeatable() && hasAttemptLeft();
        return isAttemptAbandoned;
    }

    /**
     * Records a lost attempt without splits, and returns whether the next should have them. A query that was slow only because
     * it waited would wait again in each split, so it is split only if it keeps failing.
     *
     * @param workMillis the time for which its busiest task worked
     */
    public boolean recordLoss(FailureCause cause, long runMillis, long workMillis) {
        return cause instanceof FailureCause.NodeLoss
                && runMillis >= MIN_SPLIT_WORK_MILLIS
                && (++longLossCount > MAX_UNSPLIT_LOSS_COUNT
                        || workMillis >= Math.max(MIN_SPLIT_WORK_MILLIS, runMillis / 4));
    }

    /** An attempt that has finished a split does not count against the limit. */
    public void onSplitFinished() {
        uncountedAttemptCount = attempt;
        transientLosses.clear();
    }

    /** Returns whether the client may read the running attempt's rows. If so, there will be no other attempt. */
    public boolean tryPublishResult() {
        isResultPublished |= !isDetached && ticketLoss == null && !isAttemptAbandoned;
        return isResultPublished;
    }

    /** Returns whether the ticket has grants to spare for a {@link FailureCause.BetterPlan}. */
    public boolean allowsBetterPlan() {
        return attempt < TicketRegistry.MAX_GRANT_COUNT / 2;
    }

    public boolean isResultPublished() {
        return isResultPublished;
    }

    public TicketAction onCancelled(SqlError error) {
        if (cancellation == null) {
            cancellation = error;
        }
        return isAttemptRunning ? new StopAttempt(new FailureCause.StatementError(error)) : new EndTicket(error);
    }

    /** A statement that lost its ticket to a lease expiry gets a new ticket, if its client can't tell. */
    public TicketAction onTicketEnded(SqlError error) {
        if (error.state() != SqlState.SERIALIZATION_FAILURE
                || !hasAttemptLeft()
                || remainingTicketCount == 0
                || !isRepeatable()) {
            return onCancelled(error);
        }
        remainingTicketCount--;
        attempt = 0;
        uncountedAttemptCount = 0;
        transientLosses.clear();
        if (!isAttemptRunning) {
            return new SubmitTicket();
        }
        ticketLoss = error;
        return new StopAttempt(FailureCause.fromError(error));
    }

    /** {@code failure} is null if the attempt succeeded. */
    public Action onAttemptEnded(@Nullable FailureCause failure) {
        isAttemptRunning = false;
        SqlError loss = ticketLoss;
        if (loss != null) {
            ticketLoss = null;
            return isRepeatable() ? new SubmitTicket() : new EndTicket(Objects.requireNonNullElse(cancellation, loss));
        }
        if (cancellation != null) {
            return new Fail(cancellation);
        }
        if (isDetached && failure != null && failure.error().kind() == ErrorKind.WRITE_CONFLICT) {
            // Like a conflict at its commit, since no session repeats the statement.
            uncountedAttemptCount++;
        }
        if (failure instanceof FailureCause.DiskFault) {
            diskFault = failure.error();
        } else if (failure != null && failure.error().kind() == ErrorKind.UNDURABLE_WRITE) {
            undurableWrite = failure.error();
        }
        if (failure instanceof FailureCause.NodeLoss) {
            transientLosses.onAttemptLost();
        }
        return switch (failure) {
            case null -> new Succeed();
            case FailureCause.StatementError(SqlError error) -> new Fail(error);
            case FailureCause.NodeLoss _,
                    FailureCause.DiskFault _,
                    FailureCause.BetterPlan _,
                    FailureCause.WriteConflict _,
                    FailureCause.SpaceShortage _ -> isRepeatable() ? new Requeue(failure) : new Fail(failure.error());
        };
    }

    /** Returns the outcome that requeues the ticket, or that fails it with {@code error} if no attempt is left. */
    Outcome createRetry(@Nullable Demand demand, SqlError error) {
        if (hasAttemptLeft()) {
            return new Outcome.Retry(demand, error);
        }
        // The last attempt may run on one of the failed disks, but only another writer names them all.
        return new Outcome.Failed(undurableWrite != null && error.equals(diskFault) ? undurableWrite : error);
    }

    /** Like {@link #createRetry}, for a grant under which nothing ran. It does not count as an attempt. */
    public Outcome returnUnusedGrant(Demand demand) {
        uncountedAttemptCount++;
        return createRetry(demand, PLAN_INVALID);
    }

    private boolean hasAttemptLeft() {
        return attempt - uncountedAttemptCount - transientLosses.countLosses() < TicketRegistry.MAX_ATTEMPT_COUNT
                && attempt < TicketRegistry.MAX_GRANT_COUNT;
    }

    private boolean isRepeatable() {
        return cancellation == null && !isResultPublished && isInputReplayable.getAsBoolean();
    }
}
