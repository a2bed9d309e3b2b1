package gangway.worker.query;

import static java.util.Objects.requireNonNull;

import gangway.columnar.ClusterVersion;
import gangway.control.query.FailureCause;
import gangway.control.query.SilenceDetector;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.LinkMonitor;
import gangway.rpc.query.QueryMessage.StartQuery;
import gangway.transport.NodeAddress;
import gangway.worker.exchange.QueryExchanges;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Watches the coordinator of one query and the workers with which it has open streams, and fails it on a loss. Thread-safe. */
final class PeerWatcher {
    private final StartQuery start;
    private final NodeAddress coordinator;
    private final RpcEndpoint endpoint;
    private final LinkMonitor links;
    private final QueryExchanges exchanges;
    private final Consumer<FailureCause> onLoss;
    private final SilenceDetector silenceDetector;

    /** The nodes to which a connection has closed since the end markers were last repeated. */
    private final Set<NodeAddress> disconnectedPeers = ConcurrentHashMap.newKeySet();

    private volatile List<Integer> brokenPeers = List.of();

    PeerWatcher(
            StartQuery start,
            NodeAddress coordinator,
            RpcEndpoint endpoint,
            LinkMonitor links,
            QueryExchanges exchanges,
            Consumer<FailureCause> onLoss) {
        this.start = start;
        this.coordinator = coordinator;
        this.endpoint = endpoint;
        this.links = links;
        this.exchanges = exchanges;
        this.onLoss = onLoss;
        silenceDetector = new SilenceDetector(start.workerCount());
    }

    Duration getSilenceTimeout() {
        return silenceDetector.getTimeout();
    }

    void onKeepAlive(int workerIndex) {
        silenceDetector.recordKeepAlive(workerIndex);
    }

    void onConnectionLost(NodeAddress address) {
        if (address.equals(coordinator)) {
            onLoss.accept(new FailureCause.NodeLoss("a worker lost its connection to the coordinator", List.of()));
            return;
        }
        // A consumer of an earlier release would take a repeated end marker for an error.
        if (ClusterVersion.isActive(2)) {
            disconnectedPeers.add(address);
        }
        for (int workerIndex : listDirectPeers()) {
            if (getAddress(workerIndex).equals(address)) {
                links.watchLink(workerIndex, address);
                onLoss.accept(new FailureCause.NodeLoss(
                        "the worker at %s lost its connection to the worker at %s"
                                .formatted(endpoint.getLocalAddress(), address),
                        List.of(workerIndex)));
            }
        }
    }

    /**
     * Fails the query if a peer is silent. Returns the nodes that need a keep-alive.
     *
     * @param watchedPeers the workers whose links other queries have watched in this tick, to which it adds its own
     */
    List<NodeAddress> advanceTick(long workerTickCount, BitSet watchedPeers) {
        silenceDetector.advanceTick();
        if (!disconnectedPeers.isEmpty()) {
            Set<NodeAddress> addresses = new HashSet<>(disconnectedPeers);
            disconnectedPeers.removeAll(addresses);
            exchanges.repeatEndMarkers(
                    consumer -> addresses.contains(start.peerAddresses().get(consumer)));
        }
        BitSet newPeers = exchanges.findOpenPeers();
        newPeers.andNot(watchedPeers);
        for (int peer : listDirectPeers(newPeers)) {
            links.watchLink(peer, getAddress(peer));
            watchedPeers.set(peer);
        }
        Set<Integer> brokenLinks = links.findBrokenLinks(silenceDetector.getLinkTimeout());
        brokenPeers = brokenLinks.isEmpty()
                ? List.of()
                : listDirectPeers().stream().filter(brokenLinks::contains).toList();
        boolean isKeepAliveDue = silenceDetector.isKeepAliveDue(workerTickCount);
        if (isKeepAliveDue) {
            checkKeepAlives();
        }
        List<Integer> recipients = List.of();
        if (silenceDetector.isPeerKeepAliveDue(workerTickCount)) {
            recipients = listDirectPeers();
        } else if (silenceDetector.isInquiryDue(workerTickCount)) {
            recipients = listDirectPeers(exchanges.findLastProducers(SilenceDetector.MAX_INQUIRED_PRODUCER_COUNT));
        }
        return Stream.concat(
                        isKeepAliveDue || !brokenPeers.isEmpty() ? Stream.of(coordinator) : Stream.empty(),
                        recipients.stream().map(this::getAddress))
                .toList();
    }

    private void checkKeepAlives() {
        List<Integer> peers = listDirectPeers();
        peers.stream()
                .filter(peer -> endpoint.isInTlsHandshake(getAddress(peer)))
                .forEach(this::onKeepAlive);
        List<Integer> silentPeers = silenceDetector.findSilentNodes(peers);
        if (!silentPeers.isEmpty()) {
            // A worker that misses several peers at once is probably the one that is cut off.
            onLoss.accept(new FailureCause.NodeLoss(
                    "the worker at %s received no keep-alive from the worker at %s for %s s"
                            .formatted(
                                    endpoint.getLocalAddress(),
                                    getAddress(silentPeers.getFirst()),
                                    silenceDetector.getTimeout().toSeconds()),
                    silentPeers.size() == 1
                            ? silentPeers
                            : List.of(start.grant().workerIndex())));
        }
    }

    /** The notice follows all other messages of the peer, so a stream that is still open has lost one. */
    void onPeerFinished(int workerIndex, int splitIndex) {
        if (splitIndex >= start.splitIndex() && listDirectPeers().contains(workerIndex)) {
            onLoss.accept(new FailureCause.NodeLoss(
                    "a message from the worker at %s to the worker at %s was lost"
                            .formatted(getAddress(workerIndex), endpoint.getLocalAddress()),
                    List.of()));
        }
    }

    /** Returns the awaited peers whose links were broken at the latest tick. */
    List<Integer> listBrokenPeers() {
        return brokenPeers;
    }

    private List<Integer> listDirectPeers() {
        return listDirectPeers(exchanges.findOpenPeers());
    }

    private List<Integer> listDirectPeers(BitSet peers) {
        return peers.stream().boxed().filter(start.peerAddresses()::containsKey).toList();
    }

    private NodeAddress getAddress(int workerIndex) {
        return requireNonNull(start.peerAddresses().get(workerIndex));
    }
}
