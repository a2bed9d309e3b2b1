package gangway.planner.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class WorkerLoadsTest {
    @Test
    void selectsAWorkerWhileConcurrentPlansRaiseTheDelays() {
        int[] workers = {0, 1, 2, 3};
        AtomicInteger readCount = new AtomicInteger();
        WorkerLoads loads =
                new WorkerLoads(workers, _ -> 1e9 * Math.pow(10, readCount.incrementAndGet()), new SplittableRandom(0));

        assertThat(loads.selectLeastLoaded(workers, 2)).containsExactly(0, 1);
    }
}
