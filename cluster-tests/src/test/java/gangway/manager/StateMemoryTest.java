package gangway.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.withinPercentage;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.PastTables;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.StateSizes;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.User;
import gangway.control.protocol.LogRecord;
import gangway.control.protocol.StateLimits;
import gangway.control.ticket.QueryRequest;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.PastTable;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Grows one state machine's state in many ways. */
final class StateMemoryTest {
    private static final long LIMIT_BYTES = 8 << 20;
    private static final String LARGE_TEAM = "finance";
    private static final String SMALL_TEAM = "sales";
    private static final String TEXT = "x".repeat(2_000);

    enum Growth {
        TABLES,
        SHARD_COUNTS,
        COMMENTS,
        GRANTS,
        SEARCH_PATHS,
        ORIGINAL_COLUMN_NAMES,
        SCHEMAS,
        USER_SETTINGS,
        LOCATIONS,
        WRITES,
        SNAPSHOTS_OF_RELOADS,
        DROPPED_TABLES,
        REQUEST_IDS
    }

    private final StateDriver driver = new StateDriver(3, new StateLimits(LIMIT_BYTES, StateLimits.NO_LIMIT));
    private long tableId;

    @BeforeEach
    void createTeams() {
        driver.createTeam(LARGE_TEAM);
        driver.createTeam(SMALL_TEAM);
        tableId = driver.createTable(LARGE_TEAM, 100, 64);
    }

    @ParameterizedTest
    @EnumSource
    void refusesOnlyTheTeamThatFillsTheState(Growth growth) {
        SqlException refusal = fillState(growth);

        assertThat(refusal.getError().state()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
        assertThat(refusal).hasMessageContaining(growth == Growth.LOCATIONS ? "admin" : LARGE_TEAM);
        assertThat(driver.getMemory().getDurableBytes()).isBetween(LIMIT_BYTES / 2, LIMIT_BYTES);
        driver.reloadTable(driver.createTable(SMALL_TEAM, 10, 8), 100);
        driver.commitRequestId(SMALL_TEAM, "first");
        driver.createTeam("first_login");
        driver.runTicket(createRead(LARGE_TEAM, null, "SELECT 1"));
    }

    @Test
    void measuresTheSameAfterASnapshotAsAfterAReplay() {
        driver.applyRecord(new LogRecord.SetStateLimits(new StateLimits(4 * LIMIT_BYTES, StateLimits.NO_LIMIT)));
        Random random = new Random(1);
        for (int step = 1; step <= 1_000; step++) {
            growState(Growth.values()[random.nextInt(Growth.values().length)], step);
            driver.runTicket(createRead(SMALL_TEAM, "read-" + random.nextInt(20), "SELECT " + step));
            if (step % 7 == 0) {
                String owner = random.nextBoolean() ? LARGE_TEAM : SMALL_TEAM;
                driver.commitChanges(new CatalogChange.AlterRelationAttributes(
                        tableId, new AttributeChange.SetOwner(owner, Set.of())));
            }
            if (step % 50 == 0) {
                driver.elapsedMillis += Duration.ofHours(10).toMillis();
                driver.expireHistory();
                driver.releaseFiles();
                List<Long> replayedSizes = listSizes();

                driver.restartFromSnapshot();

                assertThat(listSizes()).isEqualTo(replayedSizes);
                assertThat(driver.getMemory().getCatalogBytes())
                        .isEqualTo(StateSizes.measureValue(driver.getCatalog()));
            }
        }
    }

    @Test
    void limitsTheCatalogToTheSmallestCoordinatorsHeap() {
        driver.applyRecord(new LogRecord.SetStateLimits(new StateLimits(LIMIT_BYTES, LIMIT_BYTES / 4)));

        fillState(Growth.TABLES);

        assertThat(driver.getMemory().getCatalogBytes()).isBetween(LIMIT_BYTES / 8, LIMIT_BYTES / 4);
    }

    @Test
    void limitsTheSumOfManyTeamsRequestIds() {
        List<String> teams =
                IntStream.range(0, 30).mapToObj(index -> "team_" + index).toList();
        teams.forEach(driver::createTeam);

        assertThatThrownBy(() -> IntStream.range(0, 1_000_000)
                        .forEach(index -> driver.commitRequestId(teams.get(index % teams.size()), "id-" + index)))
                .hasMessageContaining("metadata");
        assertThat(driver.getMemory().getDurableBytes()).isLessThan(LIMIT_BYTES);
    }

    @Test
    void anOverfilledStateAdmitsReadsAndCanBeCleanedUp() {
        fillState(Growth.SNAPSHOTS_OF_RELOADS);
        driver.applyRecord(new LogRecord.SetStateLimits(new StateLimits(LIMIT_BYTES / 4, StateLimits.NO_LIMIT)));
        driver.restartFromSnapshot();
        assertThatThrownBy(() -> driver.createTable(LARGE_TEAM, 1, 1)).hasMessageContaining("metadata");

        driver.runTicket(createRead(LARGE_TEAM, null, "SELECT 1"));
        driver.writeRows(tableId, 0, 1);
        driver.commitChanges(new CatalogChange.AlterTeam(LARGE_TEAM, new TeamOptions(4, null, null, null, null, null)));
        driver.commitChanges(new CatalogChange.DropRelation(tableId));
        for (String name : driver.getCatalog().history().snapshots().keySet()) {
            driver.commitChanges(new CatalogChange.DropSnapshot(name, LARGE_TEAM));
        }
        driver.commitChanges(new CatalogChange.EraseHistory(tableId));

        driver.createTable(LARGE_TEAM, 1, 1);
    }

    @Test
    void unheldHistoryGivesWayBeforeATeamIsRefused() {
        long smallTableId = driver.createTable(SMALL_TEAM, 10, 8);
        driver.commitChanges(new CatalogChange.DropRelation(smallTableId));

        for (int step = 0; step < 2_000; step++) {
            growState(Growth.DROPPED_TABLES, step);
            driver.expireHistory();
        }

        assertThat(driver.warnings).isNotEmpty().allMatch(warning -> warning.contains(LARGE_TEAM));
        assertThat(driver.getCatalog().history().tables()).containsKey(smallTableId);
    }

    @Test
    void noHistoryIsLostWhileDiscardingStatisticsSuffices() {
        assertThatThrownBy(() -> IntStream.range(0, 200).forEach(_ -> driver.reloadTable(tableId, 1_000)))
                .hasMessageContaining("metadata");

        driver.expireHistory();

        assertThat(driver.warnings).isEmpty();
        driver.reloadTable(tableId, 1_000);
    }

    @Test
    void beforeTheLimitIsEnforcedOnlyATeamWithMostOfALargeStateLosesHistory() {
        driver.applyRecord(new LogRecord.SetStateLimits(StateLimits.NONE));
        growState(Growth.DROPPED_TABLES, 1);
        driver.commitChanges(new CatalogChange.DropRelation(driver.createTable(SMALL_TEAM, 1, 8)));
        driver.reloadTable(tableId, 1_000);

        assertThat(driver.getMemory().findShortage(new StateLimits(1, 1)).excessBytesByTeam())
                .containsOnlyKeys(LARGE_TEAM);
    }

    @Test
    void pastReadsArePlannedWithTheLatestStatisticsOnceTheStateIsLarge() {
        for (int step = 1; step <= 20; step++) {
            growState(Growth.SNAPSHOTS_OF_RELOADS, step);
        }
        driver.reloadTable(tableId, 500);
        long initialBytes = driver.getMemory().getDurableBytes();

        driver.expireHistory();

        assertThat(driver.getMemory().getDurableBytes()).isLessThan(initialBytes / 4);
        Catalog catalog = driver.getCatalog();
        TableDefinition present = catalog.getTable(tableId).definition();
        long timeMicros = catalog.history().snapshots().get("name_1").timeMicros();
        PastTable past = PastTable.create(present, timeMicros);
        assertThat(PastTables.addTables(catalog, catalog, List.of(past))
                        .getColumnStatistics(past.definition().id(), 0)
                        .valueBytes())
                .isCloseTo(8_000L, withinPercentage(5));
    }

    @Test
    void queuedAndFinishedTicketsTakeOnlyWhatIsFree() {
        fillState(Growth.COMMENTS);
        for (int index = 0; index < 2_000; index++) {
            driver.runTicket(createRead(LARGE_TEAM, "read-" + index, TEXT));
        }
        driver.commitChanges(new CatalogChange.SetTeamPaused(LARGE_TEAM, true));

        assertThatThrownBy(() ->
                        IntStream.range(0, 2_000).forEach(_ -> driver.submitTicket(createRead(LARGE_TEAM, null, TEXT))))
                .hasMessageContaining("for unfinished tickets");
        assertThat(driver.getMemory().getDurableBytes() + driver.getMemory().getTransientBytes())
                .isLessThan(LIMIT_BYTES);
        driver.runTicket(createRead(SMALL_TEAM, null, TEXT));
    }

    /** A log is replayed with the measure of its release, so these numbers must never change. */
    @Test
    void theMeasureIsARuleOfTheLog() {
        long initialBytes = driver.getMemory().getTeamBytes(LARGE_TEAM);
        growState(Growth.SNAPSHOTS_OF_RELOADS, 1);
        growState(Growth.SNAPSHOTS_OF_RELOADS, 2);
        growState(Growth.GRANTS, 3);

        assertThat(List.of(initialBytes, driver.getMemory().getTeamBytes(LARGE_TEAM)))
                .containsExactly(45_179L, 306_590L);
    }

    private List<Long> listSizes() {
        List<Long> sizes = new ArrayList<>(
                List.of(driver.getMemory().getDurableBytes(), driver.getMemory().getTransientBytes()));
        List.of(LARGE_TEAM, SMALL_TEAM, User.ADMINISTRATOR_NAME)
                .forEach(team -> sizes.add(driver.getMemory().getTeamBytes(team)));
        return sizes;
    }

    private SqlException fillState(Growth growth) {
        return catchThrowableOfType(SqlException.class, () -> {
            for (int step = 1; driver.getMemory().getDurableBytes() < 2 * LIMIT_BYTES; step++) {
                growState(growth, step);
            }
        });
    }

    private void growState(Growth growth, int step) {
        String name = "name_" + step;
        switch (growth) {
            case TABLES -> driver.createTable(LARGE_TEAM, 10, 8);
            case SHARD_COUNTS -> driver.createTable(LARGE_TEAM, 1, 1 + step % 256);
            case COMMENTS -> alterNewTable(new AttributeChange.SetComment(0, TEXT + "é"));
            case GRANTS ->
                alterNewTable(new AttributeChange.GrantPrivileges(SMALL_TEAM, Set.of(Privilege.SELECT), true));
            case SEARCH_PATHS -> createView(name, Collections.nCopies(100, "public"), Map.of());
            case ORIGINAL_COLUMN_NAMES -> createView(name, List.of(), Map.of(0, TEXT));
            case SCHEMAS -> driver.commitChanges(new CatalogChange.CreateSchema(name, LARGE_TEAM));
            case USER_SETTINGS ->
                driver.commitChanges(
                        new CatalogChange.CreateUser(new User(name, step).withAccess(List.of(LARGE_TEAM), false)),
                        new CatalogChange.SetUserSettings(name, Map.of("search_path", TEXT)));
            case LOCATIONS -> driver.commitChanges(new CatalogChange.CreateLocation(name, TEXT, "default"));
            case WRITES -> driver.writeRows(tableId, 1_000, 0);
            case SNAPSHOTS_OF_RELOADS -> {
                driver.reloadTable(tableId, 1_000);
                driver.commitChanges(
                        new CatalogChange.CreateSnapshot(name, LARGE_TEAM, true, List.of(), List.of(tableId)));
            }
            case DROPPED_TABLES ->
                driver.commitChanges(new CatalogChange.DropRelation(driver.createTable(LARGE_TEAM, 20, 8)));
            case REQUEST_IDS -> driver.commitRequestId(LARGE_TEAM, name);
        }
    }

    private void alterNewTable(AttributeChange change) {
        driver.commitChanges(new CatalogChange.AlterRelationAttributes(driver.createTable(LARGE_TEAM, 1, 8), change));
    }

    private void createView(String name, List<String> searchPath, Map<Integer, String> originalColumnNames) {
        List<QualifiedName> dependencies =
                List.of(driver.getCatalog().getTable(tableId).definition().name());
        ViewDefinition view = new ViewDefinition(
                driver.allocateId(),
                new QualifiedName(LARGE_TEAM, name),
                List.of(new ColumnDefinition(0, "id", DataType.BIGINT, true)),
                "SELECT 1",
                searchPath,
                dependencies,
                dependencies,
                List.of(originalColumnNames));
        driver.commitChanges(new CatalogChange.CreateView(view, LARGE_TEAM));
    }

    private static QueryRequest createRead(String team, String requestId, String sql) {
        return QueryRequest.createSessionless(team, team, "", requestId, sql, false);
    }
}
