package gangway.coordinator.execution;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.RateLimiter;
import gangway.control.ticket.Ticket;
import gangway.coordinator.cluster.Blocking;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the {@link QueryProfile} of any coordinator's ticket. The profile of an unfinished ticket is built on request.
 * That of a finished one is kept only if the query was slow, so that short queries pay nothing. Thread-safe.
 */
public final class QueryProfiles {
    private static final Duration MIN_RETAINED_RUN_TIME = Duration.ofSeconds(1);
    private static final Duration ALWAYS_RETAINED_RUN_TIME = Duration.ofMinutes(1);

    /** Under overload every query is slow, and formatting every plan would add to it; see journal/console.md. */
    private static final double MAX_RETAINED_PER_SECOND = 5;

    private static final Duration OWNER_TIMEOUT = Duration.ofMillis(700);
    private static final int MAX_RETAINED_CHARACTERS = 16 << 20;
    private static final int MAX_RETAINED_COUNT = 2_000;

    /** Asks the owner of a ticket for a {@link ProfileReply}. */
    record ProfileRequest(long ticketId) {}

    record ProfileReply(@Nullable QueryProfile profile) {}

    private final RpcEndpoint endpoint;
    private final Supplier<Stream<QueryExecution>> executions;
    private final RateLimiter retentionLimiter = RateLimiter.create(MAX_RETAINED_PER_SECOND);
    private final Cache<Long, QueryProfile> retainedByTicketId = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_RETAINED_CHARACTERS)
            .<Long, QueryProfile>weigher((_, profile) -> Math.max(
                    MAX_RETAINED_CHARACTERS / MAX_RETAINED_COUNT,
                    profile.planLines().stream().mapToInt(String::length).sum()))
            .build();

    QueryProfiles(RpcEndpoint endpoint, Supplier<Stream<QueryExecution>> executions) {
        this.endpoint = endpoint;
        this.executions = executions;
        endpoint.onBlockingRequest(
                ProfileRequest.class, (_, request) -> new ProfileReply(findLocalProfile(request.ticketId())));
    }

    /** Like {@link #fetchProfile}, for a ticket of this coordinator. */
    public @Nullable QueryProfile findLocalProfile(long ticketId) {
        return executions
                .get()
                .filter(execution -> execution.getTicketId() == ticketId)
                .flatMap(execution -> Blocking.awaitFuture(execution.fetchProfile()).stream())
                .findFirst()
                .orElseGet(() -> retainedByTicketId.getIfPresent(ticketId));
    }

    /** Blocks. Returns null if the ticket has no profile, or its coordinator does not answer in time. */
    public @Nullable QueryProfile fetchProfile(Ticket ticket) {
        String owner = ticket.coordinatorAddress();
        return owner == null
                ? null
                : Blocking.awaitFuture(endpoint.request(
                                        NodeAddress.parse(owner),
                                        new ProfileRequest(ticket.ticketId()),
                                        ProfileReply.class,
                                        OWNER_TIMEOUT)
                                .exceptionally(_ -> new ProfileReply(null)))
                        .profile();
    }

    boolean shouldRetainProfile(Duration runTime) {
        return runTime.compareTo(MIN_RETAINED_RUN_TIME) >= 0
                && (runTime.compareTo(ALWAYS_RETAINED_RUN_TIME) >= 0 || retentionLimiter.tryAcquire());
    }

    void eraseProfiles(LongPredicate isErased) {
        retainedByTicketId.asMap().keySet().removeIf(isErased::test);
    }

    void retainProfile(long ticketId, QueryProfile profile) {
        retainedByTicketId.put(ticketId, profile);
    }
}
