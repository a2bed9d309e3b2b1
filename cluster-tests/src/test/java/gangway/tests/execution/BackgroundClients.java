package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;

/** Clients that repeat a step until this object is closed. Closing rethrows the failure of any client. */
public final class BackgroundClients implements AutoCloseable {
    public interface Step {
        void run(int clientIndex) throws Exception;
    }

    private final List<Future<?>> clients = new ArrayList<>();
    private final AtomicLong stepCount = new AtomicLong();
    private volatile boolean isClosed;

    public BackgroundClients(int clientCount, Step step) {
        for (int index = 0; index < clientCount; index++) {
            int clientIndex = index;
            clients.add(startTask(() -> {
                while (!isClosed) {
                    step.run(clientIndex);
                    stepCount.incrementAndGet();
                }
                return clientIndex;
            }));
        }
    }

    static <T> Future<T> startTask(Callable<T> body) {
        FutureTask<T> task = new FutureTask<>(body);
        Thread.startVirtualThread(task);
        return task;
    }

    public void waitForSteps(int additionalCount) {
        long expectedCount = stepCount.get() + additionalCount;
        waitUntilAsserted(() -> assertThat(stepCount).hasValueGreaterThanOrEqualTo(expectedCount));
    }

    @Override
    public void close() {
        isClosed = true;
        clients.forEach(Futures::getUnchecked);
    }
}
