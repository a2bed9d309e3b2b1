package gangway.node;

import gangway.transport.NodeAddress;
import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs a periodic warning until the managers have registered a worker or coordinator. */
public final class RegistrationMonitor implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RegistrationMonitor.class);
    private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

    private final Thread thread;

    RegistrationMonitor(
            Supplier<List<NodeAddress>> managers,
            Future<?> registration,
            Duration interval,
            Consumer<String> onWarning) {
        thread = Thread.startVirtualThread(() -> {
            try {
                Thread.sleep(interval);
                while (!registration.isDone()) {
                    onWarning.accept(
                            ("Not yet registered with the managers %s. Check --managers, that a majority of them are"
                                            + " running and reachable, and that all nodes have the same --credentials.")
                                    .formatted(managers.get()));
                    Thread.sleep(interval);
                }
            } catch (InterruptedException _) {
                // The node is closing.
            }
        });
    }

    public static RegistrationMonitor start(Supplier<List<NodeAddress>> managers, Future<?> registration) {
        return new RegistrationMonitor(managers, registration, WARNING_INTERVAL, LOG::warn);
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
