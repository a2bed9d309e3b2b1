package gangway.tests.manager;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.ColumnStatistics;
import gangway.columnar.DataType;
import gangway.control.catalog.CatalogChange;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Managers with a heap of 1 GiB get commits of nearly the largest size that they allow, all at once. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ConcurrentLargeCommitTest {
    private static final int COORDINATOR_COUNT = Integer.getInteger("gangway.test.coordinatorCount", 8);
    private static final int COMMITS_PER_COORDINATOR = Integer.getInteger("gangway.test.commitCount", 1);

    @Test
    void commitsEachWithoutExhaustingAHeap(@TempDir Path directory) throws IOException {
        try (ManagerProcesses managers = new ManagerProcesses(directory, 3);
                SyntheticNodes nodes = new SyntheticNodes(managers.listAddresses(), 2)) {
            List<SyntheticCoordinator> coordinators = new ArrayList<>();
            while (coordinators.size() < COORDINATOR_COUNT) {
                coordinators.add(nodes.addCoordinator());
            }
            TableDefinition table = new TableDefinition(
                    1,
                    new QualifiedName("public", "features"),
                    List.of(new ColumnDefinition(0, "id", DataType.BIGINT, true)),
                    new Distribution.Replicated());
            SyntheticCoordinator first = coordinators.getFirst();
            first.commitChanges(first.getCatalog().planTableCreation(table, "admin"));
            Map<Integer, ColumnStatistics> statistics =
                    IntStream.range(0, 1600).boxed().collect(Collectors.toMap(id -> id, _ -> ColumnStatistics.EMPTY));
            List<CatalogChange> changes = Collections.nCopies(84, new CatalogChange.SetStatistics(1, 0, statistics));

            List<CompletableFuture<Void>> commits = new ArrayList<>();
            for (int count = 0; count < COMMITS_PER_COORDINATOR; count++) {
                coordinators.forEach(coordinator -> commits.add(coordinator.startCommit(changes, List.of())));
            }

            commits.forEach(CompletableFuture::join);
            for (int index = 0; index < 3; index++) {
                assertThat(managers.readLog(index)).doesNotContain("OutOfMemoryError");
            }
        }
    }
}
