package gangway.tests.manager;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.ShardWrite;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.WriteFootprint;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LargeCommitElectionTest {
    private static final int MANAGER_COUNT = 3;
    private static final int SHARD_COUNT = 4_096;

    /** A file in each shard of these tables is three quarters of the largest commit that managers of 1 GiB accept. */
    private static final int TABLE_COUNT = 500;

    @Test
    void keepsTheLeaderAndLeasesThroughACommitOfMillionsOfFiles(@TempDir Path directory) throws Exception {
        try (ManagerProcesses managers = new ManagerProcesses(directory, MANAGER_COUNT);
                SyntheticNodes nodes = new SyntheticNodes(managers.listAddresses(), 2)) {
            managers.awaitElection();
            SyntheticCoordinator coordinator = nodes.addCoordinator();
            coordinator.commitChanges(new CatalogChange.CreateTeam("loader", TeamOptions.NONE, false));
            for (long tableId = 1; tableId <= TABLE_COUNT; tableId++) {
                QualifiedName name = new QualifiedName("public", "table_" + tableId);
                TableDefinition table =
                        new TableDefinition(tableId, name, List.of(), new Distribution.Unkeyed(SHARD_COUNT));
                coordinator.commitChanges(coordinator.getCatalog().planTableCreation(table, "loader"));
            }
            List<String> expectedLines = listElectionsAndExpiries(managers);

            coordinator
                    .commitWrite("loader", LargeCommitElectionTest::createWrites)
                    .join();
            // The second of these commits needs a follower that has applied the large one.
            coordinator.commitChanges(new CatalogChange.CreateTeam("first", TeamOptions.NONE, false));
            coordinator.commitChanges(new CatalogChange.CreateTeam("second", TeamOptions.NONE, false));

            assertThat(listElectionsAndExpiries(managers)).isEqualTo(expectedLines);
            assertThat(coordinator.getCatalog().getRowCount(TABLE_COUNT)).isEqualTo(SHARD_COUNT);
        }
    }

    private static List<CatalogChange> createWrites(long writeId) {
        List<ShardWrite> files = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> new ShardWrite(shard, 1, 0, 500, List.of(0, 1), List.of()))
                .toList();
        WriteFootprint footprint = WriteFootprint.createWithoutDeletions(0, true);
        return LongStream.rangeClosed(1, TABLE_COUNT)
                .<CatalogChange>mapToObj(tableId ->
                        new CatalogChange.AppendWrite(tableId, 0, writeId, false, files, Map.of(), footprint))
                .toList();
    }

    private static List<String> listElectionsAndExpiries(ManagerProcesses managers) throws IOException {
        List<String> lines = new ArrayList<>();
        for (int index = 0; index < MANAGER_COUNT; index++) {
            managers.readLog(index)
                    .lines()
                    .filter(line -> line.matches(".*(Leading|expiring the lease|no heartbeat).*"))
                    .forEach(lines::add);
        }
        return lines;
    }
}
