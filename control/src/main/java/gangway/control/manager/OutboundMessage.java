package gangway.control.manager;

import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.WorkerMessage;

/** A message that the host of a {@link ManagerController} sends. */
public sealed interface OutboundMessage {
    String address();

    Object message();

    record ToCoordinator(String address, CoordinatorMessage message) implements OutboundMessage {}

    record ToWorker(String address, WorkerMessage message) implements OutboundMessage {}
}
