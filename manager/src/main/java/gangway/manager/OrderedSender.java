package gangway.manager;

import gangway.control.manager.OutboundMessage;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * Sends messages in order. Those of an entry that concerns many coordinators are encoded and written on another thread,
 * so that the next entry need not wait for them. Calls must not overlap.
 */
final class OrderedSender {
    /** Up to this many messages take less time than waking the thread. */
    private static final int MAX_INLINE_MESSAGE_COUNT = 3;

    private static final int MAX_QUEUED_LIST_COUNT = 256;

    private final RpcEndpoint endpoint;
    private final Executor senderThread;
    private final Semaphore queuePermits = new Semaphore(MAX_QUEUED_LIST_COUNT);

    OrderedSender(RpcEndpoint endpoint, Executor senderThread) {
        this.endpoint = endpoint;
        this.senderThread = senderThread;
    }

    void sendMessages(List<OutboundMessage> messages) {
        if (messages.size() <= MAX_INLINE_MESSAGE_COUNT && queuePermits.availablePermits() == MAX_QUEUED_LIST_COUNT) {
            writeMessages(messages);
        } else if (!messages.isEmpty()) {
            queuePermits.acquireUninterruptibly();
            senderThread.execute(() -> {
                try {
                    writeMessages(messages);
                } finally {
                    queuePermits.release();
                }
            });
        }
    }

    private void writeMessages(List<OutboundMessage> messages) {
        messages.forEach(outbound -> endpoint.send(NodeAddress.parse(outbound.address()), outbound.message()));
    }
}
