package gangway.coordinator.result;

import com.google.common.base.Throwables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.Ticket;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.Identity;
import gangway.coordinator.system.ClusterReader;
import gangway.node.NodeTimer;
import gangway.node.spool.SpoolSpace;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the {@link RetainedResults} of any coordinator, and moves this one's to others before it stops. Thread-safe. */
public final class ResultTransfer {
    private static final Logger LOG = LoggerFactory.getLogger(ResultTransfer.class);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    /** Asks a coordinator to copy a result from the sender. The reply is the request. */
    record CopyResult(RetainedResults.Key key) {}

    private final RpcEndpoint endpoint;
    private final ControlPlane controlPlane;
    private final RetainedResults results;
    private final SpoolSpace space;
    private final boolean isLocalCluster;

    /** Registers the request handlers with {@code endpoint}. */
    public ResultTransfer(
            RpcEndpoint endpoint,
            ControlPlane controlPlane,
            RetainedResults results,
            SpoolSpace space,
            boolean isLocalCluster) {
        this.isLocalCluster = isLocalCluster;
        this.endpoint = endpoint;
        this.controlPlane = controlPlane;
        this.results = results;
        this.space = space;
        endpoint.onBlockingRequest(RetainedResults.ReadChunk.class, (_, request) -> results.readChunk(request));
        endpoint.onBlockingRequest(CopyResult.class, this::copyResult);
    }

    /** Opens the result of a succeeded ticket. Blocks; returns null if no reachable coordinator has it, or {@code reader} may not read it. */
    @Nullable
    public TicketResult openResult(Ticket ticket, Identity reader) {
        TicketResult result;
        try {
            result = createReader(ticket, new ChunkFetcher(ticket));
        } catch (SqlException _) {
            return null;
        }
        try {
            return authorizeResult(ticket, result, reader);
        } catch (SqlException exception) {
            if (exception.getState() == SqlState.INSUFFICIENT_PRIVILEGE) {
                return null;
            }
            throw exception;
        }
    }

    /**
     * Like {@link #openResult}, but returns null only if no coordinator with a lease has the result. Retries while one is
     * unreachable, and throws 57P03 after {@link #READ_TIMEOUT}. Throws 42501 if {@code reader} may not read it.
     */
    @Nullable
    public TicketResult awaitResult(Ticket ticket, Identity reader) {
        TicketResult result = awaitHolder(ticket);
        return result == null ? null : authorizeResult(ticket, result, reader);
    }

    private TicketResult authorizeResult(Ticket ticket, TicketResult result, Identity reader) {
        if (!reader.canSeeOutput(ticket)) {
            throw ResultSource.createForeignResultError();
        }
        if (ticket.writtenRowCount() == null) {
            Catalog catalog = ClusterReader.awaitReply(controlPlane.synchronizeCatalog());
            result.getSource()
                    .requireReadable(
                            new AccessControl(reader, catalog, isLocalCluster), controlPlane.getDroppedRelations());
        }
        return result;
    }

    /** The result of a write is its row count, which the ticket has. */
    private static TicketResult createReader(Ticket ticket, ChunkFetcher fetcher) {
        Long writtenRowCount = ticket.writtenRowCount();
        if (writtenRowCount == null) {
            return new TicketResult(fetcher);
        }
        ResultSource source = new ResultSource(
                new Identity(ticket.userName(), ticket.userId(), ticket.team(), ticket.isPrivileged()), List.of());
        return new TicketResult(_ -> new RetainedResults.Chunk(source, List.of(), writtenRowCount, List.of(), true));
    }

    private @Nullable TicketResult awaitHolder(Ticket ticket) {
        long deadlineMillis = NodeTimer.readClockMillis() + READ_TIMEOUT.toMillis();
        while (true) {
            ChunkFetcher fetcher = new ChunkFetcher(ticket);
            try {
                return createReader(ticket, fetcher);
            } catch (SqlException exception) {
                if (fetcher.unreachableAddresses.isEmpty() || !mayHaveLease(fetcher.unreachableAddresses)) {
                    return null;
                }
                if (NodeTimer.readClockMillis() >= deadlineMillis) {
                    throw new SqlException(
                            SqlState.CANNOT_CONNECT_NOW,
                            "the result of ticket %s may be on the unreachable coordinators at %s"
                                    .formatted(ticket.ticketId(), fetcher.unreachableAddresses),
                            exception);
                }
                Blocking.sleep(RETRY_INTERVAL);
            }
        }
    }

    /** Returns whether a coordinator at one of {@code addresses} has a lease, or true if the managers do not answer. */
    private boolean mayHaveLease(Set<NodeAddress> addresses) {
        return Blocking.awaitFuture(controlPlane
                .listLiveCoordinators()
                .thenApply(coordinators -> coordinators.stream()
                        .map(coordinator ->
                                NodeAddress.parse(coordinator.identity().address()))
                        .anyMatch(addresses::contains))
                .completeOnTimeout(true, LOOKUP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    }

    /** Starts with the newest results, which their clients are least likely to have read. */
    public void handOverResults(Duration timeout) {
        long deadlineMillis = NodeTimer.readClockMillis() + timeout.toMillis();
        Deque<RetainedResults.Key> pendingResults = new ArrayDeque<>(results.listResults());
        Deque<NodeAddress> recipients = new ArrayDeque<>(
                pendingResults.isEmpty() ? List.of() : listCoordinators(coordinator -> !coordinator.isDraining()));
        while (!pendingResults.isEmpty() && !recipients.isEmpty() && NodeTimer.readClockMillis() < deadlineMillis) {
            NodeAddress recipient = recipients.remove();
            CopyResult request = new CopyResult(pendingResults.element());
            try {
                endpoint.request(recipient, request, CopyResult.class, timeout).join();
                pendingResults.remove();
                recipients.add(recipient);
            } catch (CompletionException exception) {
                LOG.warn("Could not hand results over to {}: {}", recipient, exception.getMessage());
            }
        }
    }

    private CopyResult copyResult(NodeAddress holder, CopyResult request) {
        TicketResult result = new TicketResult(pageIndex -> fetchChunk(holder, request.key(), pageIndex));
        try (ResultSpool spool = ResultSpool.createRetainable(space, result.getSource(), /* hasPriority= */ false)) {
            result.copyTo(spool);
            spool.markComplete();
            results.retainResult(request.key(), result.getColumns(), spool);
        }
        return request;
    }

    /** Returns none if the managers do not answer. */
    private List<NodeAddress> listCoordinators(Predicate<ReadResult.CoordinatorStatus> filter) {
        return Blocking.awaitFuture(controlPlane
                        .listLiveCoordinators()
                        .completeOnTimeout(List.of(), LOOKUP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
                .stream()
                .filter(filter)
                .map(coordinator -> NodeAddress.parse(coordinator.identity().address()))
                .toList();
    }

    private RetainedResults.Chunk fetchChunk(NodeAddress holder, RetainedResults.Key key, int pageIndex) {
        try {
            return TeamCarriers.callBlocking(
                    endpoint.request(
                            holder,
                            new RetainedResults.ReadChunk(key, pageIndex),
                            RetainedResults.Chunk.class,
                            READ_TIMEOUT)::join);
        } catch (CompletionException exception) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "could not read the result of ticket %s from %s: %s"
                            .formatted(key.ticketId(), holder, exception.getMessage()),
                    exception);
        }
    }

    /** Reads from the coordinator that ran a ticket, and continues at another that has a copy if that one fails. */
    private final class ChunkFetcher implements IntFunction<RetainedResults.Chunk> {
        private final RetainedResults.Key key;
        private final Set<NodeAddress> unreachableAddresses = new HashSet<>();
        private NodeAddress holder;

        ChunkFetcher(Ticket ticket) {
            key = RetainedResults.Key.fromTicket(ticket);
            holder = ticket.coordinatorAddress() == null
                    ? endpoint.getLocalAddress()
                    : NodeAddress.parse(ticket.coordinatorAddress());
        }

        @Override
        public RetainedResults.Chunk apply(int pageIndex) {
            try {
                return fetchChunkFrom(holder, pageIndex);
            } catch (SqlException failure) {
                for (NodeAddress candidate : listCoordinators(_ -> true)) {
                    try {
                        if (!candidate.equals(holder)) {
                            RetainedResults.Chunk chunk = fetchChunkFrom(candidate, pageIndex);
                            holder = candidate;
                            return chunk;
                        }
                    } catch (SqlException exception) {
                        failure.addSuppressed(exception);
                    }
                }
                throw failure;
            }
        }

        private RetainedResults.Chunk fetchChunkFrom(NodeAddress address, int pageIndex) {
            try {
                return fetchChunk(address, key, pageIndex);
            } catch (SqlException exception) {
                // Only a reply fails the request with a SqlException.
                if (!(Throwables.getRootCause(exception) instanceof SqlException)) {
                    unreachableAddresses.add(address);
                }
                throw exception;
            }
        }
    }
}
