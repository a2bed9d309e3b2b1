package gangway.control.manager;

import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.WorkerMessage;
import java.util.function.Supplier;

/** A message that the host of a {@link ManagerController} sends. */
public sealed interface OutboundMessage {
    String address();

    Object message();

    record ToCoordinator(String address, CoordinatorMessage message) implements OutboundMessage {}

    record ToWorker(String address, WorkerMessage message) implements OutboundMessage {}

    /**
     * A large message that any thread may build, outside the order of the others. Its recipient asks again if it does not
     * arrive, so the host may drop it in favor of a later one with the same address and {@code requestId}.
     */
    record Deferred(String address, boolean isForWorker, long requestId, Supplier<?> builder)
            implements OutboundMessage {
        @Override
        public Object message() {
            return builder.get();
        }
    }
}
