package gangway.control;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.SqlState;
import gangway.control.audit.Actor;
import gangway.control.audit.AuditSchema;
import gangway.control.audit.StatementDetails;
import gangway.control.audit.StatementReport;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.protocol.ManagerMessage;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.ClusterStateMachine;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limit of each team's stored query history. Each of the three workers has all of its shards. */
final class AuditLimitTest {
    private static final long DISK_MEBIBYTES = 6400;

    private final ControlFixture cluster = new ControlFixture(3, 8);
    private final ControlFixture.Coordinator coordinator = cluster.startCoordinator("coordinator");

    @BeforeEach
    void createTable() {
        for (String team : List.of("a", "b", AuditSchema.TEAM)) {
            coordinator.createTeam(team, ControlFixture.createLimit(8));
        }
        coordinator.commitChange(new CatalogChange.CreateSchema(AuditSchema.NAME, AuditSchema.TEAM));
        coordinator.commitChange(cluster.manager
                .getState()
                .getCatalog()
                .planTableCreation(
                        new TableDefinition(1, AuditSchema.STATEMENTS, List.of(), new Distribution.Unkeyed(4)),
                        AuditSchema.TEAM));
    }

    @ParameterizedTest
    @CsvSource({
        "6400, 6400, 6400, 800",
        "1000, 1000, 1000, 500",
        "0, 1000, 3000, 500",
        "0, 6400, 6400, 800",
        "0, 0, 6400, 100"
    })
    void limitFollowsTheSecondFullestDisk(long firstFree, long secondFree, long thirdFree, long expectedMebibytes) {
        reportFreeSpace(firstFree, secondFree, thirdFree);

        assertThat(cluster.manager.getState().getAuditLimitBytes() >> 20).isEqualTo(expectedMebibytes);
    }

    @Test
    void refusesOnlyTheTeamAboveTheLimit() {
        reportFreeSpace(0, 0, 0);
        // Three bytes for each character, and 105 MiB in all.
        String sql = "\u20ac".repeat(1 << 20);
        for (int position = 0; position < 35; position++) {
            coordinator.commitChange(reportStatement(describeStatement("a", false, sql)));
            coordinator.commitChange(new CatalogChange.RemoveAuditRecords(position, 1));
        }

        assertThat(findRefusals("a", false)).containsExactly(SqlState.DISK_FULL, SqlState.DISK_FULL);
        assertThat(findRefusals("a", true)).isEmpty();
        assertThat(findRefusals("b", false)).isEmpty();
        ClusterSnapshot snapshot = cluster.manager.getState().createSnapshot();
        assertThat(new ClusterStateMachine(snapshot).createSnapshot().tickets().audit())
                .isEqualTo(snapshot.tickets().audit());

        reportFreeSpace(0, 1000, 1000);
        assertThat(findRefusals("a", false)).isEmpty();
    }

    @Test
    void fillingDisksLeaveEachTeamItsGuaranteedGrowth() {
        reportFreeSpace(6400, 6400, 6400);
        coordinator.commitChange(new CatalogChange.SetAuditCounts(Map.of("a", 300L << 20), 1));

        reportFreeSpace(0, 0, 0);
        assertThat(findRefusals("a", false)).isEmpty();

        coordinator.commitChange(new CatalogChange.SetAuditCounts(Map.of("a", 401L << 20), 1));
        reportFreeSpace(0, 0, 0);
        assertThat(findRefusals("a", false)).isNotEmpty();
    }

    /** Compaction takes and frees space all the time. */
    @Test
    void temporaryFilesDoNotMoveTheLimit() {
        reportFreeSpace(2000, 2000, 2000);
        long limitBytes = cluster.manager.getState().getAuditLimitBytes();
        coordinator.commitChange(new CatalogChange.SetAuditCounts(Map.of("a", limitBytes + 1), 1));

        for (long freeMebibytes : List.of(500L, 5000L)) {
            reportFreeSpace(freeMebibytes, freeMebibytes, freeMebibytes);
            assertThat(cluster.manager.getState().getAuditLimitBytes()).isEqualTo(limitBytes);
        }
    }

    @Test
    void countOfTheTableReplacesTheSizes() {
        reportFreeSpace(0, 0, 0);
        coordinator.commitChange(new CatalogChange.SetAuditCounts(Map.of("a", 1L << 30), 1));
        assertThat(findRefusals("a", false)).isNotEmpty();

        coordinator.commitChange(new CatalogChange.SetAuditCounts(Map.of("b", 1L << 30), 1));
        assertThat(findRefusals("a", false)).isEmpty();
        assertThat(findRefusals("b", false)).isNotEmpty();
    }

    @Test
    void fullOutboxOfATeamDoesNotRefuseItsAdministrators() {
        for (int index = 0; index < 33; index++) {
            coordinator.commitChange(reportStatement(describeStatement("a", false, "x".repeat(1 << 20))));
        }

        assertThat(findRefusals("a", false)).containsExactly(SqlState.INSUFFICIENT_RESOURCES);
        assertThat(findRefusals("a", true)).isEmpty();
    }

    private void reportFreeSpace(long... freeMebibytes) {
        for (int index = 0; index < freeMebibytes.length; index++) {
            WorkerIdentity worker = cluster.workers.get(index);
            cluster.sendToManager(
                    worker.address(),
                    new ManagerMessage.DiskReport(
                            worker.name(), worker.bootId(), DISK_MEBIBYTES << 20, freeMebibytes[index] << 20));
        }
        cluster.advanceTime(2_000);
    }

    private StatementDetails describeStatement(String team, boolean isPrivileged, String sql) {
        Actor actor = new Actor(team, "ana", 0, isPrivileged, "");
        return new StatementDetails(coordinator.controller.allocateId(), actor, "", 0, 0, sql, List.of(), List.of());
    }

    private static CatalogChange reportStatement(StatementDetails details) {
        return new CatalogChange.ReportStatements(
                List.of(new StatementReport(details.key(), details, new StatementReport.End(null, null, 1))));
    }

    /** Returns the errors of a commit and of a ticket. */
    private List<SqlState> findRefusals(String team, boolean isPrivileged) {
        List<SqlState> states = new ArrayList<>();
        coordinator.commitChange(reportStatement(describeStatement(team, isPrivileged, "DROP TABLE t")));
        var error =
                coordinator.getLast(CoordinatorEffect.RequestCompleted.class).error();
        if (error != null) {
            states.add(error.state());
        }
        int endedCount =
                coordinator.listEffects(CoordinatorEffect.QueryEnded.class).size();
        coordinator.submitQuery(
                ControlFixture.createRequest(team, null, false, false)
                        .withDetails(describeStatement(team, isPrivileged, "TABLE t")),
                1);
        coordinator.listEffects(CoordinatorEffect.QueryEnded.class).stream()
                .skip(endedCount)
                .forEach(ended -> states.add(ended.error().state()));
        return states;
    }
}
