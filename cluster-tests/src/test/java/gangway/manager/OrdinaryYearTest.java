package gangway.manager;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.PastTables;
import gangway.control.catalog.Privilege;
import gangway.control.protocol.StateLimits;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Applies a year of 60 teams to one state machine, within the limits of the heaps that docs/operations/sizing.md recommends. The days
 * whose history has expired leave no trace, so it skips all but the month ends and the last two. The property
 * {@code gangway.year.divisor} divides the tables, the request ids and the limits.
 */
final class OrdinaryYearTest {
    private static final int DIVISOR = Integer.getInteger("gangway.year.divisor", 20);
    private static final int COLUMN_COUNT = Integer.getInteger("gangway.year.columns", 30);
    private static final int TEAM_COUNT = 60;
    private static final int TABLE_COUNT = 20_000 / DIVISOR;
    private static final int WORKER_COUNT = 400;
    private static final int GRANT_COUNT = 10;

    /** One in this many tables has a shard on each worker. The others have 8. */
    private static final int LARGE_TABLE_INTERVAL = Integer.getInteger("gangway.year.largeTableInterval", 10);

    private final StateDriver driver = new StateDriver(
            WORKER_COUNT,
            new StateLimits(
                    StateLimits.computeLimitBytes(4L << 30) / DIVISOR,
                    StateLimits.computeLimitBytes(3L << 30) / DIVISOR));
    private final List<String> teams =
            IntStream.range(0, TEAM_COUNT).mapToObj(index -> "team_" + index).toList();
    private final List<Long> tableIds = new ArrayList<>();

    @Test
    void fitsWithoutARefusalOrALossOfHistory() {
        teams.forEach(driver::createTeam);
        IntStream.range(0, TABLE_COUNT).forEach(this::createTable);
        reloadTables(Duration.ZERO);
        printSizes("Loaded tables");
        for (int month = 1; month <= 12; month++) {
            driver.commitChanges(
                    new CatalogChange.CreateSnapshot("month_" + month, "admin", true, List.of(), List.of()));
            reloadTables(Duration.ofDays(30));
        }
        reloadTables(Duration.ofDays(1));
        reloadTables(Duration.ofHours(23));
        printSizes("With history and snapshots");
        for (int second = 0; second < Duration.ofDays(1).toSeconds() / DIVISOR; second++) {
            driver.elapsedMillis += 1_000;
            for (String team : teams) {
                driver.commitRequestId(team, "orders-partition-0-offset-" + (1_000_000_000L + 100L * second));
            }
        }
        reloadTables(Duration.ZERO);
        printSizes("With request ids");

        int snapshotBytes = driver.restartFromSnapshot();
        printSizes("After decoding a snapshot of %s MiB".formatted(snapshotBytes >> 20));

        assertThat(driver.warnings).isEmpty();
        long januaryMicros =
                driver.getCatalog().history().snapshots().get("month_1").timeMicros();
        for (long tableId : tableIds) {
            PastTables.Version version = PastTables.findVersion(
                    driver.getCatalog(),
                    tableId,
                    driver.getCatalog().getTable(tableId).definition().name(),
                    januaryMicros);
            assertThat(version.table().definition().columns()).hasSize(COLUMN_COUNT);
            assertThat(version.table().writes().isEmpty()).isFalse();
        }
    }

    private void createTable(int index) {
        int teamIndex = index / LARGE_TABLE_INTERVAL % TEAM_COUNT;
        long tableId = driver.createTable(
                teams.get(teamIndex), COLUMN_COUNT, index % LARGE_TABLE_INTERVAL == 0 ? WORKER_COUNT : 8);
        driver.commitChanges(IntStream.rangeClosed(1, GRANT_COUNT)
                .mapToObj(offset -> new CatalogChange.AlterRelationAttributes(
                        tableId,
                        new AttributeChange.GrantPrivileges(
                                teams.get((teamIndex + offset) % TEAM_COUNT), Set.of(Privilege.SELECT), true)))
                .toArray(CatalogChange[]::new));
        tableIds.add(tableId);
    }

    /** The leader's expiry runs every second, which is taken to be 250 reloads. */
    private void reloadTables(Duration delay) {
        driver.elapsedMillis += delay.toMillis();
        for (int index = 0; index < tableIds.size(); index++) {
            if (index % Math.max(1, 250 / DIVISOR) == 0) {
                driver.expireHistory();
            }
            driver.reloadTable(tableIds.get(index), 1_000_000);
        }
        while (driver.expireHistory()) {
            driver.elapsedMillis++;
        }
        driver.releaseFiles();
    }

    private void printSizes(String stage) {
        System.gc();
        System.out.printf(
                "%s: catalog %s MiB, state %s MiB, live heap %s MiB%n",
                stage,
                driver.getMemory().getCatalogBytes() >> 20,
                driver.getMemory().getDurableBytes() >> 20,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    }
}
