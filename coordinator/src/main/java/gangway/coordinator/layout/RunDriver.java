package gangway.coordinator.layout;

import static java.util.Objects.requireNonNullElse;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.control.layout.CopyPass;
import gangway.control.layout.LayoutRun;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.Ticket;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.cluster.WriteVerifier;
import gangway.coordinator.execution.CopyPassPlanner;
import gangway.coordinator.execution.QueryHandle;
import gangway.coordinator.execution.QueryProfile;
import gangway.coordinator.execution.QueryService;
import gangway.coordinator.execution.QuerySpecification;
import gangway.coordinator.execution.TransactionView;
import gangway.coordinator.execution.WriteResult;
import gangway.node.NodeTimer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Performs the actions of one {@link LayoutRun}. Confined to one thread. */
final class RunDriver {
    private static final SqlError RUN_ENDED =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "the run of the layout change has ended");
    private static final long PROGRESS_INTERVAL_MILLIS = 1_000;

    /** The first round copies a whole table under one grant. */
    private static final TeamOptions TEAM_OPTIONS =
            new TeamOptions(null, null, Duration.ofDays(1).toMillis(), null, null, null);

    private record RunningPass(CopyPass pass, QueryHandle handle) {}

    private final QueryService queries;
    private final ControlPlane controlPlane;
    private final LayoutRun run;
    private final List<RunningPass> runningPasses = new ArrayList<>();
    private final BlockingQueue<RunningPass> endedPasses = new LinkedBlockingQueue<>();
    private final List<Long> finishedTicketIds = new ArrayList<>();
    private long roundRowCount;
    private long nextProgressMillis;

    RunDriver(QueryService queries, LayoutRun run) {
        this.queries = queries;
        this.run = run;
        controlPlane = queries.getControlPlane();
    }

    static void createTeam(ControlPlane controlPlane) {
        if (!controlPlane.getCatalog().teams().containsKey(LayoutRun.TEAM)) {
            Blocking.awaitFuture(controlPlane.commitTransaction(
                    List.of(new CatalogChange.CreateTeam(LayoutRun.TEAM, TEAM_OPTIONS, /* ifNotExists= */ true)),
                    List.of()));
        }
    }

    /** Returns after the swap. Otherwise it throws, and leaves no ticket or file behind. */
    void completeRun() {
        try {
            createTeam(controlPlane);
            while (performAction(run.getNextAction(
                    controlPlane.getCatalog(), NodeTimer.readClockMillis(), System.currentTimeMillis()))) {
                requireOpenWrites();
            }
        } finally {
            runningPasses.forEach(running -> running.handle().close());
            controlPlane.abortWrites(run.listWriteIds(), RUN_ENDED);
            finishedTicketIds.forEach(controlPlane.getOpenWriteTicketIds()::remove);
        }
    }

    /** Returns false once the run has finished. */
    private boolean performAction(LayoutRun.Action action) {
        switch (action) {
            case LayoutRun.Commit(List<CatalogChange> changes, List<Long> writeIds) -> {
                try {
                    Blocking.awaitFuture(controlPlane.commitTransaction(changes, writeIds));
                    run.onCommitted(NodeTimer.readClockMillis());
                } catch (SqlException exception) {
                    requireOpenWrites();
                    run.onRefused(exception.getError(), NodeTimer.readClockMillis());
                }
            }
            case LayoutRun.StartPasses(List<CopyPass> passes) -> {
                roundRowCount = passes.stream().mapToLong(CopyPass::rowCount).sum();
                nextProgressMillis = NodeTimer.readClockMillis() + PROGRESS_INTERVAL_MILLIS;
                passes.forEach(this::startPass);
            }
            case LayoutRun.VerifyWrites(List<CatalogChange> writes, Set<Long> writeIds) ->
                run.onWritesVerified(
                        Blocking.awaitFuture(new WriteVerifier(queries.getWorkers()).verifyWrites(writes, writeIds)),
                        NodeTimer.readClockMillis());
            case LayoutRun.ReadOpenWrites(List<Long> tableIds) ->
                run.onOpenWritesRead(Blocking.awaitFuture(controlPlane.readState(
                                new ReadRequest.ListOpenWrites(tableIds), ReadResult.OpenWriteIds.class))
                        .writeIds());
            case LayoutRun.Wait(long millis) -> awaitPass(millis);
            case LayoutRun.Finish() -> {
                return false;
            }
        }
        return true;
    }

    private void startPass(CopyPass pass) {
        QueryRequest request = QueryRequest.createSessionless(
                        LayoutRun.TEAM,
                        LayoutRun.TEAM,
                        "",
                        null,
                        "-- layout change of " + pass.source().name(),
                        /* isDetached= */ false)
                .withWrite(true);
        RunningPass running = new RunningPass(
                pass,
                queries.submitQuery(QuerySpecification.createInternal(
                        request,
                        new TransactionView(pass.listStagingChanges(), null, () -> true, Catalog::applyChanges),
                        new QuerySpecification.DistributedWork(new CopyPassPlanner(pass), Integer.MAX_VALUE, null),
                        catalog -> {
                            pass.checkFiles(catalog);
                            return true;
                        })));
        runningPasses.add(running);
        Thread.startVirtualThread(() -> {
            try {
                running.handle().awaitEnd();
            } catch (SqlException _) {
                // The run's thread gets the same error from the handle.
            }
            endedPasses.add(running);
        });
    }

    private void awaitPass(long timeoutMillis) {
        RunningPass ended;
        try {
            ended = endedPasses.poll(timeoutMillis, TimeUnit.MILLISECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new SqlException(RUN_ENDED, exception);
        }
        if (ended != null) {
            finishPass(ended);
        } else if (!runningPasses.isEmpty() && NodeTimer.readClockMillis() >= nextProgressMillis) {
            nextProgressMillis = NodeTimer.readClockMillis() + PROGRESS_INTERVAL_MILLIS;
            long remainingRowCount =
                    runningPasses.stream().mapToLong(this::countRemainingRows).sum();
            run.onProgress(1 - (double) remainingRowCount / (double) roundRowCount);
        }
    }

    private void finishPass(RunningPass ended) {
        runningPasses.remove(ended);
        try (QueryHandle handle = ended.handle()) {
            WriteResult write = handle.awaitWrite(_ -> {});
            long ticketId = Blocking.awaitFuture(handle.getTicketId());
            finishedTicketIds.add(ticketId);
            controlPlane.getOpenWriteTicketIds().add(ticketId);
            run.onPassFinished(
                    ended.pass(),
                    write.writeIds().getFirst(),
                    write.changes().isEmpty()
                            ? List.of()
                            : ((CatalogChange.AppendWrite) write.changes().getFirst()).shards());
        }
    }

    private long countRemainingRows(RunningPass running) {
        CompletableFuture<Long> ticketId = running.handle().getTicketId();
        QueryProfile profile = ticketId.state() == Future.State.SUCCESS
                ? queries.getProfiles().findLocalProfile(ticketId.resultNow())
                : null;
        long scannedRowCount = profile == null
                ? 0
                : profile.stages().stream()
                        .mapToLong(QueryProfile.StageProgress::scannedRowCount)
                        .sum();
        return Math.max(0, running.pass().rowCount() - scannedRowCount);
    }

    /** Throws the error of a finished pass whose write the managers have aborted, as {@code CANCEL TICKET} does. */
    private void requireOpenWrites() {
        for (long ticketId : finishedTicketIds) {
            if (!controlPlane.getOpenWriteTicketIds().contains(ticketId)
                    && !run.listWriteIds().isEmpty()) {
                List<Ticket> tickets = Blocking.awaitFuture(
                                controlPlane.readState(new ReadRequest.GetTicket(ticketId), ReadResult.Tickets.class))
                        .tickets();
                throw new SqlException(
                        tickets.isEmpty()
                                ? RUN_ENDED
                                : requireNonNullElse(tickets.getFirst().error(), RUN_ENDED));
            }
        }
    }
}
