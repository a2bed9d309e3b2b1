package gangway.rpc.query;

import gangway.transport.NodeAddress;
import java.util.List;

/** Asks a worker to open its connections to {@code addresses} before any query needs them. */
public record ConnectPeers(List<NodeAddress> addresses) {}
