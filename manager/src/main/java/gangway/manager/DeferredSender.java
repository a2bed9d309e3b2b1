package gangway.manager;

import static java.util.Objects.requireNonNull;

import gangway.control.manager.OutboundMessage;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Builds, encodes and sends large messages outside the manager's lock. It holds at most one message per request, so a
 * recipient that asks again does not lengthen the queue. Thread-safe.
 */
final class DeferredSender {
    private record Key(String address, long requestId) {}

    private final RpcEndpoint endpoint;
    private final Executor executor;
    private final Map<Key, OutboundMessage.Deferred> messagesByKey = new ConcurrentHashMap<>();

    DeferredSender(RpcEndpoint endpoint, Executor executor) {
        this.endpoint = endpoint;
        this.executor = executor;
    }

    void sendMessage(OutboundMessage.Deferred message) {
        Key key = new Key(message.address(), message.requestId());
        if (messagesByKey.put(key, message) == null) {
            executor.execute(() -> endpoint.send(
                    NodeAddress.parse(key.address()),
                    requireNonNull(messagesByKey.remove(key)).message()));
        }
    }
}
