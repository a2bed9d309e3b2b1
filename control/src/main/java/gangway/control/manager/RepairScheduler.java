package gangway.control.manager;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.PlacementGroup;
import gangway.control.catalog.RepairPlanner;
import gangway.control.catalog.Worker;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the {@link RepairPlanner} in the background whenever its inputs have changed, and proposes its rounds. */
final class RepairScheduler {
    private static final long REPAIR_INTERVAL_MILLIS = 1_000;

    /** For how long after a move a write whose statement has ended delays the next move of that shard. */
    private static final long IDLE_WRITE_TIMEOUT_MILLIS = 300_000;

    /** {@code stateIndex} is the index at the first check after the move was proposed. */
    private record Move(long stateIndex, long timeMillis) {}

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

    private record Round(Inputs inputs, boolean hasFrozenShards, CompletableFuture<List<CatalogChange>> changes) {}

    private final ManagerContext context;
    private final Executor executor;
    private @Nullable Round runningRound;
    /** The inputs for which the planner last found nothing to do. */
    private @Nullable Inputs balancedInputs;

    private long nextRoundAtMillis;
    /** The latest round, until the next check. */
    private List<CatalogChange> proposedChanges = List.of();
    /** The latest move of each shard, while a write that began before it may still commit. */
    private final Map<RepairPlanner.ShardId, Move> movesByShard = new HashMap<>();

    /** For each drain that is due, a state index that includes its moves. */
    private final Map<CatalogChange, Long> drainIndexes = new HashMap<>();

    RepairScheduler(ManagerContext context, Executor executor) {
        this.context = context;
        this.executor = executor;
    }

    /** Returns the changes that the leader proposes now. */
    List<CatalogChange> pollRepairs(Supplier<RepairPlanner.Failures> failures, long timeMillis) {
        if (runningRound == null && timeMillis >= nextRoundAtMillis) {
            nextRoundAtMillis = timeMillis + REPAIR_INTERVAL_MILLIS;
            startRound(failures.get(), timeMillis);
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
            proposedChanges = withholdDrains(changes);
            return proposedChanges;
        }
        drainIndexes.clear();
        if (!round.hasFrozenShards()) {
            balancedInputs = round.inputs();
        }
        return changes;
    }

    /** A log that lacks a drain's moves may list files that have since been replaced, and that no move has therefore copied. */
    private List<CatalogChange> withholdDrains(List<CatalogChange> changes) {
        drainIndexes.keySet().retainAll(changes);
        return changes.stream()
                .filter(change -> !(change instanceof CatalogChange.CompleteDrain)
                        || drainIndexes.computeIfAbsent(change, _ -> context.state.getStateIndex())
                                <= context.recoveryPins.replicatedStateIndex())
                .toList();
    }

    private void startRound(RepairPlanner.Failures failures, long timeMillis) {
        Catalog catalog = context.state.getCatalog();
        Inputs inputs = new Inputs(context.leaderTerm, catalog.groups(), catalog.workers(), failures);
        if (balancedInputs != null && balancedInputs.isSame(inputs)) {
            return;
        }
        Set<RepairPlanner.ShardId> frozenShards = findFrozenShards(timeMillis);
        runningRound = new Round(
                inputs,
                !frozenShards.isEmpty(),
                CompletableFuture.supplyAsync(
                        () -> RepairPlanner.planRepairs(catalog, failures, frozenShards), executor));
    }

    /** A write commits if it has missed one move of a shard, so the next move waits for the writes that span the last. */
    private Set<RepairPlanner.ShardId> findFrozenShards(long timeMillis) {
        Move latest = new Move(context.state.getStateIndex(), timeMillis);
        proposedChanges.forEach(change -> movesByShard.put(RepairPlanner.ShardId.fromRepair(change), latest));
        proposedChanges = List.of();
        Set<Long> openWriteIds = Set.copyOf(context.state.listOpenWriteIds());
        long oldestWriteId = openWriteIds.stream().min(Long::compare).orElse(Long.MAX_VALUE);
        movesByShard.values().removeIf(move -> move.stateIndex() < oldestWriteId);
        Predicate<Move> hasTimedOut = move -> timeMillis - move.timeMillis() >= IDLE_WRITE_TIMEOUT_MILLIS;
        if (movesByShard.values().stream().anyMatch(hasTimedOut)) {
            long oldestRunningWriteId = context.state.getCatalog().workers().stream()
                    .flatMapToLong(worker -> Arrays.stream(
                            context.state.listLiveGrants(worker.index()).grantIndexes()))
                    .filter(openWriteIds::contains)
                    .min()
                    .orElse(Long.MAX_VALUE);
            movesByShard.values().removeIf(hasTimedOut.and(move -> move.stateIndex() < oldestRunningWriteId));
        }
        return Set.copyOf(movesByShard.keySet());
    }
}
