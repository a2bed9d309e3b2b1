package gangway.control.admission;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.plan.ResourceVector;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class GrantTableTest {
    private static final int WORKER_COUNT = 200;

    @Test
    void listsEachWorkersGrantsAfterRandomChanges() {
        Random random = new Random(1);
        GrantTable table = new GrantTable();
        Map<Long, ResourceVector> vectors = new TreeMap<>();
        for (long grantIndex = 1; grantIndex <= 2_000; grantIndex++) {
            int[] threadsByWorker = new int[WORKER_COUNT];
            for (int runIndex = 0; runIndex < 5; runIndex++) {
                int firstWorker = random.nextInt(WORKER_COUNT);
                Arrays.fill(
                        threadsByWorker, firstWorker, random.nextInt(firstWorker, WORKER_COUNT) + 1, random.nextInt(3));
            }
            vectors.put(grantIndex, ResourceVector.of(threadsByWorker));
            table.addGrant(grantIndex, vectors.get(grantIndex));
            long removedIndex = random.nextLong(grantIndex);
            if (vectors.containsKey(removedIndex)) {
                table.removeGrant(removedIndex, vectors.remove(removedIndex));
            }
        }

        for (int index = 0; index < WORKER_COUNT; index++) {
            int workerIndex = index;
            assertThat(table.listGrantIndexes(workerIndex))
                    .isEqualTo(vectors.keySet().stream()
                            .filter(grantIndex -> vectors.get(grantIndex).getThreads(workerIndex) > 0)
                            .mapToLong(Long::longValue)
                            .toArray());
        }
    }
}
