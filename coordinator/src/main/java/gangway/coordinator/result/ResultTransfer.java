package gangway.coordinator.result;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.Ticket;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.node.NodeTimer;
import gangway.node.spool.SpoolSpace;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the {@link RetainedResults} of any coordinator, and moves this one's to others before it stops. Thread-safe. */
public final class ResultTransfer {
    private static final Logger LOG = LoggerFactory.getLogger(ResultTransfer.class);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(2);

    /** Asks a coordinator to copy a result from the sender. The reply is the request. */
    record CopyResult(long ticketId, String team) {}

    private final RpcEndpoint endpoint;
    private final ControlPlane controlPlane;
    private final RetainedResults results;
    private final SpoolSpace space;

    /** Registers the request handlers with {@code endpoint}. */
    public ResultTransfer(RpcEndpoint endpoint, ControlPlane controlPlane, RetainedResults results, SpoolSpace space) {
        this.endpoint = endpoint;
        this.controlPlane = controlPlane;
        this.results = results;
        this.space = space;
        endpoint.onBlockingRequest(RetainedResults.ReadChunk.class, (_, request) -> results.readChunk(request));
        endpoint.onBlockingRequest(CopyResult.class, this::copyResult);
    }

    /** Opens the result of a succeeded ticket. Blocks; returns null if no reachable coordinator has it. */
    @Nullable
    public TicketResult openResult(Ticket ticket) {
        Long writtenRowCount = ticket.writtenRowCount();
        if (writtenRowCount != null) {
            return new TicketResult(_ -> new RetainedResults.Chunk(List.of(), writtenRowCount, List.of(), true));
        }
        String owner = ticket.coordinatorAddress();
        TicketResult result = owner == null ? null : findResult(NodeAddress.parse(owner), ticket.ticketId());
        return result != null
                ? result
                : listCoordinators(
                                coordinator -> !coordinator.identity().address().equals(owner))
                        .stream()
                        .flatMap(holder -> Stream.ofNullable(findResult(holder, ticket.ticketId())))
                        .findFirst()
                        .orElse(null);
    }

    /** Starts with the newest results, which their clients are least likely to have read. */
    public void handOverResults(Duration timeout) {
        long deadlineMillis = NodeTimer.readClockMillis() + timeout.toMillis();
        Deque<Map.Entry<Long, String>> pendingResults =
                new ArrayDeque<>(results.listResults().entrySet());
        Deque<NodeAddress> recipients = new ArrayDeque<>(
                pendingResults.isEmpty() ? List.of() : listCoordinators(coordinator -> !coordinator.isDraining()));
        while (!pendingResults.isEmpty() && !recipients.isEmpty() && NodeTimer.readClockMillis() < deadlineMillis) {
            NodeAddress recipient = recipients.remove();
            CopyResult request = new CopyResult(
                    pendingResults.element().getKey(), pendingResults.element().getValue());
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
        TicketResult result = fetchResult(holder, request.ticketId());
        try (ResultSpool spool = ResultSpool.createShared(space, request.team())) {
            result.copyTo(spool);
            spool.markComplete();
            results.retainResult(request.ticketId(), result.getColumns(), spool);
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

    private @Nullable TicketResult findResult(NodeAddress holder, long ticketId) {
        try {
            return fetchResult(holder, ticketId);
        } catch (SqlException _) {
            return null;
        }
    }

    private TicketResult fetchResult(NodeAddress holder, long ticketId) {
        return new TicketResult(pageIndex -> {
            try {
                return TeamCarriers.callBlocking(endpoint.request(
                        holder,
                        new RetainedResults.ReadChunk(ticketId, pageIndex),
                        RetainedResults.Chunk.class,
                        READ_TIMEOUT)::join);
            } catch (CompletionException exception) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "could not read the result of ticket %s from %s: %s"
                                .formatted(ticketId, holder, exception.getMessage()),
                        exception);
            }
        });
    }
}
