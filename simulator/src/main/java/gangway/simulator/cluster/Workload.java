package gangway.simulator.cluster;

import gangway.columnar.DataType;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Team;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.TeamSettings.QueueOrder;
import gangway.control.layout.LayoutRun;
import gangway.control.ticket.Priority;
import gangway.control.ticket.QueryRequest;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The clients and the administrator: queries, repeated requests, lookups, cancels, erasures and changes of priorities, teams and workers. */
final class Workload {
    private static final long HISTORY_RETENTION_MILLIS = 20_000;

    static final int MAX_SHARD_COUNT = 4;
    private static final List<String> USER_NAMES = List.of("ana", "ben");
    private static final List<QueueOrder> QUEUE_ORDERS =
            List.of(QueueOrder.FIFO, QueueOrder.FIFO, QueueOrder.BACKFILL, QueueOrder.FAIR, QueueOrder.FAIR);

    private final Simulation simulation;
    private final EventLoop loop;
    private final List<String> teams;
    private final List<QueryRequest> requests = new ArrayList<>();
    private boolean hasDrainedWorker;

    Workload(Simulation simulation) {
        this.simulation = simulation;
        loop = simulation.loop;
        teams = IntStream.range(0, simulation.scenario.teamCount())
                .mapToObj(index -> "team-" + index)
                .toList();
    }

    List<CatalogChange> createInitialChanges() {
        List<CatalogChange> changes = new ArrayList<>();
        teams.forEach(team -> changes.add(new CatalogChange.CreateTeam(team, drawTeamOptions(), false)));
        if (simulation.scenario.changesLayout()) {
            changes.add(new CatalogChange.CreateTeam(LayoutRun.TEAM, TeamOptions.NONE, false));
        }
        if (simulation.scenario.hasStorage()) {
            TableDefinition table = new TableDefinition(
                    QueryModel.TABLE_ID,
                    new QualifiedName("public", "items"),
                    List.of(new ColumnDefinition(0, "id", DataType.BIGINT, false)),
                    new Distribution.Hashed(List.of(0), loop.random.nextInt(1, MAX_SHARD_COUNT + 1)));
            changes.add(simulation.getCatalog().planTableCreation(table, teams.getFirst()));
            changes.add(new CatalogChange.SetHistoryRetention(table.id(), HISTORY_RETENTION_MILLIS));
        }
        return changes;
    }

    void runOperation() {
        SimulatedCoordinator coordinator = loop.drawElement(simulation.coordinators);
        if (!coordinator.isRunning()
                || coordinator.getController().getCatalog().teams().isEmpty()) {
            return;
        }
        if (simulation.scenario.changesLayout() && loop.drawBoolean(0.08)) {
            coordinator.getLayouts().requestChange();
            return;
        }
        if (simulation.ledgerChecker.reference.getClusterVersion() >= 2 && loop.drawBoolean(0.05)) {
            coordinator.createSchema();
        }
        QueryRequest earlier =
                requests.isEmpty() ? null : requests.get(requests.size() - (int) loop.drawDuration(requests.size()));
        Long earlierTicketId = earlier == null ? null : simulation.ticketChecker.findTicketId(earlier);
        int percentile = loop.random.nextInt(100);
        if (percentile < 70 || earlier == null) {
            requests.add(AuditChecker.describeRequest(drawRequest(), requests.size()));
            coordinator.submitQuery(requests.getLast());
        } else if (percentile < 74) {
            // A connection's write gets a new ticket, and only its commit finds that it is a repeat.
            if (earlier.isDetached() || !earlier.isWrite()) {
                coordinator.submitQuery(earlier);
            }
        } else if (percentile < 80) {
            coordinator.cancelLocalQuery();
        } else if (percentile < 89) {
            coordinator.commitChanges(List.of(new CatalogChange.AlterTeam(loop.drawElement(teams), drawTeamOptions())));
        } else if (percentile < 92) {
            coordinator.commitChanges(
                    List.of(new CatalogChange.SetTeamPaused(loop.drawElement(teams), loop.drawBoolean(0.2))));
        } else if (percentile < 93 && simulation.workers.size() > 3 && !hasDrainedWorker) {
            SimulatedWorker worker = loop.drawElement(simulation.workers);
            if (!simulation.scenario.faults().contains(Fault.RACK_LOSS) || countRacksWithout(worker) > 1) {
                hasDrainedWorker = true;
                coordinator.commitChanges(List.of(new CatalogChange.DrainWorker(worker.name)));
            }
        } else if (percentile < 94) {
            coordinator.drainCoordinator();
        } else if (percentile < 96 && earlierTicketId != null) {
            simulation.ticketChecker.onCancelRequested(earlier);
            coordinator.cancelTicket(earlierTicketId);
        } else if (percentile < 97 && earlierTicketId != null) {
            coordinator.eraseTicket(earlierTicketId);
        } else if (percentile < 98 && earlierTicketId != null) {
            simulation.ticketChecker.onPriorityChangeRequested(earlier);
            coordinator.setPriority(earlierTicketId, loop.drawElement(List.of(Priority.values())));
        } else if (earlierTicketId != null) {
            coordinator.readTicket(earlierTicketId);
        }
    }

    void finalizeUpgrade() {
        SimulatedCoordinator coordinator = loop.drawElement(simulation.coordinators);
        if (coordinator.isRunning()) {
            coordinator.finalizeUpgrade();
        }
    }

    void resumeTeams() {
        for (Team team : simulation.getCatalog().teams().values()) {
            if (team.isPaused()) {
                simulation
                        .coordinators
                        .getFirst()
                        .commitChanges(List.of(new CatalogChange.SetTeamPaused(team.name(), false)));
            }
        }
    }

    private QueryRequest drawRequest() {
        QueryModel.Kind kind = !simulation.scenario.hasStorage()
                ? QueryModel.Kind.COMPUTE
                : loop.drawBoolean(0.15)
                        ? QueryModel.Kind.COMPACT
                        : loop.drawBoolean(0.5) ? QueryModel.Kind.SCAN : QueryModel.Kind.INSERT;
        if (simulation.scenario.changesLayout() && kind != QueryModel.Kind.COMPACT && loop.drawBoolean(0.4)) {
            kind = QueryModel.Kind.UPDATE;
        }
        int targetCount = simulation.scenario.hasStorage() ? MAX_SHARD_COUNT : simulation.workers.size();
        QueryModel model = new QueryModel(
                kind,
                loop.random.nextInt(1, 1 << targetCount),
                (int) loop.drawDuration(simulation.scenario.threadCapacity() + 1),
                (int) loop.drawDuration(loop.drawBoolean(0.15) ? 15_000 : 1_000));
        return QueryRequest.createSessionless(
                        loop.drawElement(teams),
                        loop.drawElement(USER_NAMES),
                        "",
                        "request-" + requests.size(),
                        model.formatSql(),
                        loop.drawBoolean(0.2) ? Map.of(Priority.SETTING, Priority.BATCH.getSqlName()) : Map.of(),
                        loop.drawBoolean(0.5))
                .withWrite(model.isWrite())
                .withDeletedTableId(kind == QueryModel.Kind.UPDATE ? QueryModel.TABLE_ID : 0)
                .withWrittenTableId(model.isWrite() && kind != QueryModel.Kind.COMPACT ? QueryModel.TABLE_ID : 0);
    }

    private TeamOptions drawTeamOptions() {
        return new TeamOptions(
                loop.random.nextInt(1, simulation.scenario.threadCapacity() + 1),
                loop.random.nextDouble(0.5, 3),
                loop.random.nextLong(2_000, 30_000),
                loop.random.nextInt(4, 24),
                loop.drawElement(QUEUE_ORDERS),
                null);
    }

    /** Counts the racks of the other registered workers. No promise covers the loss of the only one that a drain leaves. */
    private long countRacksWithout(SimulatedWorker drained) {
        return simulation.getCatalog().workers().stream()
                .map(worker -> worker.identity())
                .filter(identity -> !identity.name().equals(drained.name))
                .map(identity -> identity.rack())
                .distinct()
                .count();
    }
}
