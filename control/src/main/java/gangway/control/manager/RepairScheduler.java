package gangway.control.manager;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.PlacementGroup;
import gangway.control.catalog.RepairPlanner;
import gangway.control.catalog.Worker;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the {@link RepairPlanner} in the background whenever its inputs have changed, and proposes its rounds. */
final class RepairScheduler {
    private static final long REPAIR_INTERVAL_MILLIS = 1_000;

    /** All that a round depends on. A commit that every replica has stored changes none of it. */
    private record Inputs(
            long term, Map<Long, PlacementGroup> groups, List<Worker> workers, RepairPlanner.Failures failures) {
        @SuppressWarnings("ReferenceEquality")
        boolean isSame(Inputs other) {
            return term == other.term
                    && groups == other.groups
                    && workers == other.workers
                    && failures.equals(other.failures);
        }
    }

    private record Round(Inputs inputs, boolean movesLiveReplicas, CompletableFuture<List<CatalogChange>> changes) {}

    private final ManagerContext context;
    private final Executor executor;
    private @Nullable Round runningRound;
    /** The inputs for which the planner last found nothing to do. */
    private @Nullable Inputs balancedInputs;

    private long nextRoundAtMillis;
    /** A state index that includes the latest round of repairs, or {@code Long.MAX_VALUE} until the next check. */
    private long lastRoundIndex;

    RepairScheduler(ManagerContext context, Executor executor) {
        this.context = context;
        this.executor = executor;
    }

    /** Returns the changes that the leader proposes now. */
    List<CatalogChange> pollRepairs(Supplier<RepairPlanner.Failures> failures, long timeMillis) {
        if (runningRound == null && timeMillis >= nextRoundAtMillis) {
            nextRoundAtMillis = timeMillis + REPAIR_INTERVAL_MILLIS;
            startRound(failures.get());
        }
        Round round = runningRound;
        if (round == null || !round.changes().isDone()) {
            return List.of();
        }
        runningRound = null;
        List<CatalogChange> changes =
                round.inputs().term() == context.leaderTerm ? round.changes().join() : List.of();
        if (!changes.isEmpty()) {
            nextRoundAtMillis = timeMillis + REPAIR_INTERVAL_MILLIS;
            lastRoundIndex = Long.MAX_VALUE;
        } else if (round.movesLiveReplicas()) {
            balancedInputs = round.inputs();
        }
        return changes;
    }

    private void startRound(RepairPlanner.Failures failures) {
        Catalog catalog = context.state.getCatalog();
        Inputs inputs = new Inputs(context.leaderTerm, catalog.groups(), catalog.workers(), failures);
        if (balancedInputs != null && balancedInputs.isSame(inputs)) {
            return;
        }
        // A write commits if it has missed one move of a shard, so a round waits for the writes that span the last.
        lastRoundIndex = Math.min(lastRoundIndex, context.state.getStateIndex());
        boolean movesLiveReplicas =
                context.state.listOpenWriteIds().stream().allMatch(writeId -> writeId > lastRoundIndex);
        runningRound = new Round(
                inputs,
                movesLiveReplicas,
                CompletableFuture.supplyAsync(
                        () -> RepairPlanner.planRepairs(catalog, failures, movesLiveReplicas), executor));
    }
}
