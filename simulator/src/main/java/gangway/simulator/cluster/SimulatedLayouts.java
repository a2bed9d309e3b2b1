package gangway.simulator.cluster;

import static java.util.Objects.requireNonNull;

import gangway.columnar.KeyHash;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.LayoutChange;
import gangway.control.catalog.Table;
import gangway.control.layout.CopyPass;
import gangway.control.layout.LayoutRun;
import gangway.control.layout.RunPolicy;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.HotKeyMap;
import gangway.plan.catalog.Spread;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Hosts the {@link LayoutRun}s of one boot of a coordinator. Writers ignore pauses here, so only the managers protect the swap. */
final class SimulatedLayouts {
    private static final SqlError RUN_ENDED = new SqlError(SqlState.SERIALIZATION_FAILURE, "the run has ended");

    /** A real run ends at its next step. The delay lets this one reach a swap, which the managers must refuse. */
    private static final long LOST_WRITES_DELAY_MILLIS = 20_000;

    private final SimulatedCoordinator coordinator;
    private final Simulation simulation;
    private final List<SimulatedQuery> passQueries = new ArrayList<>();
    private @Nullable LayoutRun run;
    private long changeId;
    private long abortAtMillis = Long.MAX_VALUE;
    private int failedRunCount;
    private boolean isBusy;

    SimulatedLayouts(SimulatedCoordinator coordinator) {
        this.coordinator = coordinator;
        simulation = coordinator.simulation;
    }

    /** Requests another shard count, kind or map of hot keys, or cancels the active change. */
    void requestChange() {
        EventLoop loop = simulation.loop;
        Table table = getCatalog().getTable(QueryModel.TABLE_ID);
        LayoutChange active = table.findActiveLayoutChange();
        if (active != null && loop.drawBoolean(0.1)) {
            coordinator.commitChanges(RunPolicy.planFailure(
                    List.of(table),
                    active.id(),
                    new SqlError(SqlState.QUERY_CANCELED, "cancelled"),
                    loop.getNowMillis()));
            return;
        }
        Distribution source = table.definition().distribution();
        int shardCount = loop.random.nextInt(1, Workload.MAX_SHARD_COUNT + 1);
        Distribution target = loop.drawBoolean(0.2)
                ? new Distribution.Unkeyed(shardCount)
                : new Distribution.Hashed(List.of(0), shardCount);
        if (source instanceof Distribution.Hashed hashed && loop.drawBoolean(0.4)) {
            List<Integer> shards =
                    loop.random.ints(2, 0, source.shardCount()).boxed().toList();
            target = hashed.withSpread(new Spread(
                    Spread.Mode.AUTOMATIC,
                    0,
                    new HotKeyMap(Map.of(KeyHash.hashLong(loop.random.nextInt(RowModel.KEY_COUNT)), shards))));
        }
        coordinator.commitChanges(List.of(new CatalogChange.RequestLayoutChange(
                table.getId(),
                source,
                target,
                "simulation",
                loop.drawBoolean(0.3),
                coordinator.name,
                loop.getNowMillis())));
    }

    void onTick() {
        LayoutChange change = findChange();
        if (isBusy || change == null) {
            return;
        }
        isBusy = true;
        coordinator.readState(new ReadRequest.ListCoordinators(), result -> {
            List<String> liveCoordinators = ((ReadResult.Coordinators) result)
                    .coordinators().stream()
                            .filter(ReadResult.CoordinatorStatus::hasLease)
                            .map(status -> status.identity().name())
                            .toList();
            isBusy = change.equals(findChange()) && RunPolicy.mayRun(change, coordinator.name, liveCoordinators);
            if (isBusy) {
                failedRunCount = change.id() == changeId ? failedRunCount : 0;
                changeId = change.id();
                run = null;
                abortAtMillis = Long.MAX_VALUE;
                runStep(() -> run = new LayoutRun(
                        getCatalog(), List.of(getCatalog().getTable(QueryModel.TABLE_ID)), coordinator.name));
            }
        });
    }

    /** The managers have aborted the writes of the finished passes, so a pass that reads them fails in every attempt. */
    void onLeaseLost() {
        if (run != null && !run.listWriteIds().isEmpty()) {
            abortAtMillis = Math.min(abortAtMillis, simulation.loop.getNowMillis() + LOST_WRITES_DELAY_MILLIS);
        }
    }

    void onPassSucceeded(SimulatedQuery query, CatalogChange.AppendWrite write) {
        if (passQueries.remove(query)) {
            requireNonNull(run).onPassFinished(requireNonNull(query.pass), write.writeId(), write.shards());
            simulation.incrementCounter(query.pass.isDeletion() ? Counter.DELETION_PASSES : Counter.INSERTION_PASSES);
        } else {
            coordinator.abortWrites(List.of(write.writeId()), RUN_ENDED);
        }
    }

    /** Reports the result of the previous action, and starts the next. */
    private void runStep(Runnable reportResult) {
        try {
            reportResult.run();
            LayoutRun current = requireNonNull(run);
            if (!passQueries.stream().allMatch(coordinator::hasQuery)
                    || (!passQueries.isEmpty() && simulation.loop.getNowMillis() >= abortAtMillis)) {
                throw new SqlException(RUN_ENDED);
            }
            performAction(
                    current,
                    current.getNextAction(getCatalog(), coordinator.readClockMillis(), simulation.loop.getNowMillis()));
        } catch (SqlException exception) {
            endRun(exception.getError());
        }
    }

    private void performAction(LayoutRun current, LayoutRun.Action action) {
        switch (action) {
            case LayoutRun.Commit(List<CatalogChange> changes, List<Long> writeIds) ->
                coordinator.commitChanges(
                        changes,
                        writeIds,
                        error -> runStep(() -> {
                            if (error == null) {
                                current.onCommitted(coordinator.readClockMillis());
                            } else {
                                current.onRefused(error, coordinator.readClockMillis());
                                simulation.incrementCounter(Counter.OUTDATED_SWAPS);
                            }
                        }));
            case LayoutRun.StartPasses(List<CopyPass> passes) -> {
                passes.forEach(pass -> passQueries.add(coordinator.submitPass(pass)));
                runStep(() -> {});
            }
            case LayoutRun.ReadOpenWrites(List<Long> tableIds) ->
                coordinator.readState(
                        new ReadRequest.ListOpenWrites(tableIds),
                        result ->
                                runStep(() -> current.onOpenWritesRead(((ReadResult.OpenWriteIds) result).writeIds())));
            case LayoutRun.VerifyWrites verification ->
                runStep(() -> current.onWritesVerified(verification.writes(), coordinator.readClockMillis()));
            case LayoutRun.Wait(long millis) -> coordinator.scheduleTask(Math.min(millis, 50), () -> runStep(() -> {}));
            case LayoutRun.Finish() -> {
                simulation.incrementCounter(Counter.LAYOUT_SWAPS);
                isBusy = false;
            }
        }
    }

    private void endRun(SqlError error) {
        if (error.state() == SqlState.INTERNAL_ERROR) {
            throw new PromiseViolation("P6", error.message());
        }
        simulation.incrementCounter(Counter.FAILED_LAYOUT_RUNS);
        List<SimulatedQuery> abandoned = List.copyOf(passQueries);
        passQueries.clear();
        abandoned.stream().filter(coordinator::hasQuery).forEach(coordinator::cancelQuery);
        coordinator.abortWrites(run == null ? List.of() : run.listWriteIds(), RUN_ENDED);
        if (RunPolicy.isFinal(error, ++failedRunCount)) {
            coordinator.commitChanges(
                    RunPolicy.planFailure(
                            List.of(getCatalog().getTable(QueryModel.TABLE_ID)),
                            changeId,
                            error,
                            simulation.loop.getNowMillis()),
                    List.of(),
                    _ -> isBusy = false);
        } else {
            coordinator.scheduleTask(RunPolicy.getBackoffMillis(failedRunCount), () -> isBusy = false);
        }
    }

    private @Nullable LayoutChange findChange() {
        Table table = getCatalog().tables().get(QueryModel.TABLE_ID);
        return table == null ? null : table.findActiveLayoutChange();
    }

    private Catalog getCatalog() {
        return coordinator.getController().getCatalog();
    }
}
