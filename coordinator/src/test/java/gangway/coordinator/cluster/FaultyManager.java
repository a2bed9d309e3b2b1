package gangway.coordinator.cluster;

import gangway.control.catalog.WorkerIdentity;
import gangway.control.manager.ManagerController;
import gangway.control.manager.OutboundMessage;
import gangway.control.protocol.Command;
import gangway.control.protocol.CommandBatch;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.protocol.Timeouts;
import gangway.node.NodeConfig;
import gangway.node.NodeTimer;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A manager without a log, and the heartbeats of one worker. It can cut its coordinator off at a chosen command. Thread-safe. */
final class FaultyManager implements AutoCloseable {
    private static final String WORKER_ADDRESS = "127.0.0.1:1";

    private final ManagerController controller = new ManagerController("manager", _ -> {}, Runnable::run);
    private final NodeTimer timer = new NodeTimer("manager-timer");
    private final RpcEndpoint endpoint;
    private Predicate<Command> startsPartition = _ -> false;
    private UnaryOperator<Command> replaceCommand = UnaryOperator.identity();
    private boolean isPartitioned;

    FaultyManager(NodeConfig config) throws IOException {
        controller.foundAtNewestVersion();
        endpoint = RpcEndpoint.bind(config);
        endpoint.onMessage(ManagerMessage.class, this::receiveMessage);
        var _ = controller.onLeadershipGained(1, NodeTimer.readClockMillis());
        onTick();
        endpoint.start();
        timer.schedulePeriodic(Duration.ofMillis(Timeouts.TICK_INTERVAL_MILLIS), this::onTick);
    }

    NodeAddress getAddress() {
        return endpoint.getLocalAddress();
    }

    /** Drops the first command that matches {@code condition} and all later messages, until the lease has expired. */
    synchronized void partitionAt(Predicate<Command> condition) {
        startsPartition = condition;
    }

    synchronized void setCommandReplacer(UnaryOperator<Command> replacer) {
        replaceCommand = replacer;
    }

    synchronized ReadResult readState(ReadRequest request) {
        return controller.getState().readState(request);
    }

    @Override
    public void close() {
        timer.close();
        endpoint.close();
    }

    private synchronized void onTick() {
        controller.onTick(NodeTimer.readClockMillis());
        WorkerIdentity worker = new WorkerIdentity("worker", 1, WORKER_ADDRESS, "host", 4, 4);
        applyMessage(worker.address(), new ManagerMessage.Heartbeat(worker, 0, Long.MAX_VALUE, false, null));
        isPartitioned &= controller.getState().getCoordinators().listCoordinators().stream()
                .anyMatch(coordinator -> coordinator.hasLease());
    }

    private synchronized void receiveMessage(NodeAddress sender, ManagerMessage message) {
        ManagerMessage received = message;
        if (message instanceof CommandBatch batch) {
            if (batch.commands().stream().anyMatch(startsPartition)) {
                startsPartition = _ -> false;
                isPartitioned = true;
            }
            received = new CommandBatch(
                    batch.coordinatorId(),
                    batch.bootId(),
                    batch.firstCommandNumber(),
                    batch.commands().stream().map(replaceCommand).toList(),
                    batch.receivedEventNumber());
        }
        if (!isPartitioned) {
            applyMessage(sender.toString(), received);
        }
    }

    private void applyMessage(String sender, ManagerMessage message) {
        long nowMillis = NodeTimer.readClockMillis();
        sendMessages(controller.onMessage(sender, message, nowMillis));
        LogEntry entry = controller.pollEntry(nowMillis, System.currentTimeMillis());
        if (entry != null) {
            sendMessages(controller.applyEntry(entry, nowMillis));
        }
    }

    private void sendMessages(List<OutboundMessage> messages) {
        for (OutboundMessage outbound : messages) {
            if (!outbound.address().equals(WORKER_ADDRESS)) {
                endpoint.send(NodeAddress.parse(outbound.address()), outbound.message());
            }
        }
    }
}
