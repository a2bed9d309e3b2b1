package gangway.control.manager;

import gangway.control.catalog.Worker;
import gangway.control.protocol.Command;
import gangway.control.protocol.CommandBatch;
import gangway.control.protocol.LogRecord;
import gangway.control.protocol.Outcome;
import gangway.control.state.ClusterStateMachine;
import java.util.Collection;

/**
 * Decides whether proposals may wait for the next tick, or the next urgent proposal, in order to share its commit. Reads start
 * with a proposal, so none sees the delay. See journal/control-path-cost.md.
 */
final class CommitDeferral {
    private static final int MAX_DEFERRED_RECORD_COUNT = 16;

    /** With this many grants for each core, workers have enough to do, and a query waits far longer for them than for a tick. */
    private static final int SATURATING_GRANTS_PER_CORE = 3;

    private CommitDeferral() {}

    static boolean canDeferAll(Collection<LogRecord> proposals, ClusterStateMachine state) {
        if (proposals.size() > MAX_DEFERRED_RECORD_COUNT) {
            return false;
        }
        boolean isAwaited = false;
        for (LogRecord proposal : proposals) {
            if (!(proposal instanceof CommandBatch batch)) {
                return false;
            }
            if (endsReadOfQueuedTeam(batch, state)) {
                isAwaited = true;
                continue;
            }
            for (Command command : batch.commands()) {
                if (command instanceof Command.ReleaseSnapshot) {
                    // Nobody awaits it, and the commit that follows it would otherwise wait for its entry.
                    continue;
                }
                if (isConfirmedSuccess(command)) {
                    isAwaited |= state.isAwaitingReleases();
                } else if (joinsQueue(command, state)
                        || (command instanceof Command.UpdatePlan update && update.isOptional())) {
                    isAwaited = true;
                } else {
                    return false;
                }
            }
        }
        return !isAwaited || areWorkersSaturated(state);
    }

    private static boolean isConfirmedSuccess(Command command) {
        return command instanceof Command.ReleaseGrant release
                && release.outcome() instanceof Outcome.Succeeded
                && release.unconfirmedWorkers().isEmpty();
    }

    /** Such a read has waited in its team's queue, and so will the next one of its client. */
    private static boolean endsReadOfQueuedTeam(CommandBatch batch, ClusterStateMachine state) {
        return batch.commands().size() == 2
                && batch.commands().getFirst() instanceof Command.ReportActivity activity
                && batch.commands().getLast() instanceof Command.Barrier
                && activity.statements().stream().allMatch(report -> state.hasTicketsAhead(report.key()));
    }

    /** An HTTP client waits for its ticket id, so its submission is never deferred. */
    private static boolean joinsQueue(Command command, ClusterStateMachine state) {
        return command instanceof Command.SubmitTicket submit
                && !submit.request().isDetached()
                && state.hasTicketsAhead(submit.request());
    }

    private static boolean areWorkersSaturated(ClusterStateMachine state) {
        int surplusCount = state.getGrantCount();
        for (Worker worker : state.getCatalog().workers()) {
            surplusCount -= SATURATING_GRANTS_PER_CORE * worker.identity().coreCount();
            if (surplusCount < 0) {
                return false;
            }
        }
        return true;
    }
}
