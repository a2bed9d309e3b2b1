package gangway.control.coordinator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import gangway.columnar.ErrorKind;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Worker;
import gangway.control.protocol.Command;
import gangway.control.protocol.Outcome;
import gangway.control.protocol.QueuePosition;
import gangway.control.protocol.Timeouts;
import gangway.control.query.PlanReviewSchedule;
import gangway.control.state.TicketRegistry;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Forecast;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.QueueStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The life cycle of the queries whose tickets this coordinator owns. */
final class QueryTracker {
    private static final long PLAN_RETRY_INTERVAL_MILLIS = 500;
    private static final long MAX_WORKER_START_GAP_MILLIS = 60_000;
    private static final SqlError LEASE_EXPIRED =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "the coordinator's lease expired before the query finished");

    private static final SqlError SUBMISSION_REFUSED = new SqlError(
            SqlState.CANNOT_CONNECT_NOW, "the statement got no ticket, because the coordinator's lease has expired");

    private static final class Query {
        final long queryId;
        final boolean isDetached;
        /** Whether the ticket returns to this coordinator if it is still queued after a lease expiry. */
        final boolean isAttachedRead;
        /** The submission, until the manager has answered it. */
        Command.@Nullable SubmitTicket submission;
        /** A cancellation that waits for the ticket id. */
        @Nullable
        SqlError cancellation;

        long ticketId;
        /** The index of the grant that is held, or 0. */
        long grantIndex;

        /** The first retry since which every plan has lacked a replica, or {@code Long.MAX_VALUE}. */
        long firstPlanRetryAtMillis = Long.MAX_VALUE;

        /** Whether the current plan was requested after the timeout, so that its failure ends the ticket. */
        boolean isLastPlan;

        boolean awaitsWritableTable;

        /** Null until the ticket has to wait, and again from its grant. */
        @Nullable
        PlanReviewSchedule reviews;

        Query(long queryId, boolean isDetached, boolean isAttachedRead) {
            this.queryId = queryId;
            this.isDetached = isDetached;
            this.isAttachedRead = isAttachedRead;
        }
    }

    private final ManagerChannel channel;
    private final Consumer<CoordinatorEffect> effects;
    private final Map<Long, Query> queriesById = new LinkedHashMap<>();
    private final Map<Long, Query> queriesByTicketId = new HashMap<>();
    private final Set<Query> queriesAwaitingReplica = new LinkedHashSet<>();
    private long nextPlanRetryAtMillis = Long.MIN_VALUE;

    /** The latest times at which the plan timeouts of all queries, and of detached ones, were restarted. */
    private long leaderlessAtMillis = Long.MIN_VALUE;

    private long workersStartingAtMillis = Long.MIN_VALUE;

    /** The plan timeout of a write that waits for replicas restarts no later than this. */
    private long maxWriteRestartMillis = Long.MIN_VALUE;

    private List<Worker> workersAtLeaseStart = List.of();
    private long restartedWorkerCount;
    private boolean isLeaseExpired;

    QueryTracker(ManagerChannel channel, Consumer<CoordinatorEffect> effects) {
        this.channel = channel;
        this.effects = effects;
    }

    int getQueryCount() {
        return queriesById.size();
    }

    void submitQuery(long queryId, QueryRequest request, Demand demand) {
        Query query = new Query(queryId, request.isDetached(), !request.isDetached() && !request.isWrite());
        checkArgument(queriesById.putIfAbsent(queryId, query) == null, "queryId %s is in use", queryId);
        query.submission = new Command.SubmitTicket(queryId, request, demand);
        sendSubmission(query, query.submission);
    }

    /** No cancellation tells that the client of a detached statement has given up, so that one does not wait for a later lease. */
    private void sendSubmission(Query query, Command.SubmitTicket submission) {
        if (isLeaseExpired && query.isDetached) {
            endQuery(query, new CoordinatorEffect.QueryEnded(query.queryId, SUBMISSION_REFUSED));
        } else {
            channel.sendCommand(submission);
        }
    }

    void updatePlan(long queryId, Demand demand) {
        Query query = queriesById.get(queryId);
        if (query != null && query.submission == null) {
            resetPlanTimeout(query);
            channel.sendCommand(new Command.UpdatePlan(query.ticketId, demand, /* isOptional= */ false));
        }
    }

    void improvePlan(long queryId, Demand demand) {
        Query query = queriesById.get(queryId);
        if (query != null && query.submission == null && query.grantIndex == 0) {
            channel.sendCommand(new Command.UpdatePlan(query.ticketId, demand, /* isOptional= */ true));
        }
    }

    void failPlan(long queryId, SqlError error) {
        Query query = queriesById.get(queryId);
        if (query == null || query.grantIndex != 0 || query.submission != null) {
            return;
        }
        boolean lacksReplica = error.state() == SqlState.IO_ERROR;
        if (lacksReplica && !query.isLastPlan) {
            query.awaitsWritableTable = error.kind() == ErrorKind.UNWRITABLE_TABLE;
            queriesAwaitingReplica.add(query);
        } else {
            SqlError cause = lacksReplica && !query.awaitsWritableTable ? Timeouts.PLAN_TIMEOUT_ERROR : error;
            channel.sendCommand(new Command.EndTicket(query.ticketId, cause));
            endQuery(query, new CoordinatorEffect.QueryEnded(queryId, cause));
        }
    }

    void releaseGrant(long queryId, long ticketId, Command.ReleaseGrant release) {
        Query query = queriesById.get(queryId);
        if (query == null || query.grantIndex != release.grantIndex()) {
            if (release.cpuMillis() > 0) {
                channel.sendCommand(new Command.AddCpuTime(ticketId, release.cpuMillis()));
            }
            return;
        }
        channel.sendCommand(release);
        query.grantIndex = 0;
        if (!(release.outcome() instanceof Outcome.Retry)) {
            removeQuery(query);
        }
    }

    void cancelQuery(long queryId, SqlError error) {
        Query query = queriesById.get(queryId);
        if (query == null) {
            return;
        }
        if (query.submission != null) {
            query.cancellation = error;
        } else {
            // Without a lease, another coordinator may have adopted the ticket for a repeat of its request.
            if (!isLeaseExpired) {
                channel.sendCommand(new Command.EndTicket(query.ticketId, error));
            }
            removeQuery(query);
        }
    }

    boolean holdsGrant(Grant grant) {
        Query query = queriesByTicketId.get(grant.ticketId());
        return query != null && query.grantIndex == grant.grantIndex();
    }

    void onAccepted(long queryId, long ticketId) {
        Query query = requireNonNull(queriesById.get(queryId));
        query.submission = null;
        query.ticketId = ticketId;
        queriesByTicketId.put(ticketId, query);
        if (query.cancellation != null) {
            cancelQuery(queryId, query.cancellation);
        } else {
            effects.accept(new CoordinatorEffect.TicketAccepted(queryId, ticketId));
        }
    }

    void onJoined(long queryId, long ticketId) {
        endQuery(requireNonNull(queriesById.get(queryId)), new CoordinatorEffect.TicketJoined(queryId, ticketId));
    }

    void onRefused(long queryId, SqlError error) {
        endQuery(requireNonNull(queriesById.get(queryId)), new CoordinatorEffect.QueryEnded(queryId, error));
    }

    void onAdopted(long queryId, long ticketId, QueryRequest request) {
        Query query = new Query(queryId, request.isDetached(), false);
        query.ticketId = ticketId;
        queriesById.put(queryId, query);
        queriesByTicketId.put(ticketId, query);
        effects.accept(new CoordinatorEffect.TicketAdopted(queryId, ticketId, request));
        effects.accept(new CoordinatorEffect.PlanRequired(queryId));
    }

    void onQueued(long ticketId, QueueStatus status, @Nullable Forecast forecast, long nowMillis) {
        applyToOwned(ticketId, query -> {
            query.reviews = new PlanReviewSchedule(nowMillis);
            effects.accept(new CoordinatorEffect.TicketQueued(query.queryId, ticketId, status, forecast));
        });
    }

    void onPosition(QueuePosition position, long nowMillis) {
        applyToOwned(position.ticketId(), query -> {
            if (query.grantIndex != 0) {
                return;
            }
            if (query.reviews == null) {
                query.reviews = new PlanReviewSchedule(nowMillis);
            } else if (query.reviews.tryStartReview(position.position(), nowMillis)) {
                effects.accept(new CoordinatorEffect.PlanReviewDue(query.queryId));
            }
        });
    }

    void onPlanRequired(long ticketId) {
        applyToOwned(ticketId, query -> effects.accept(new CoordinatorEffect.PlanRequired(query.queryId)));
    }

    void onGranted(Grant grant, Catalog catalog) {
        applyToOwned(grant.ticketId(), query -> {
            query.grantIndex = grant.grantIndex();
            query.reviews = null;
            resetPlanTimeout(query);
            effects.accept(new CoordinatorEffect.TicketGranted(query.queryId, grant, catalog));
        });
    }

    void onRevoked(long ticketId, SqlError error) {
        applyToOwned(ticketId, query -> endQuery(query, new CoordinatorEffect.QueryEnded(query.queryId, error)));
    }

    /** Ends the queries that can't return, and starts a new lease. */
    void onLeaseExpired() {
        isLeaseExpired = true;
        channel.sendCommand(new Command.ResumeLease());
        channel.withholdCommands();
        for (Query query : List.copyOf(queriesById.values())) {
            if (query.submission != null) {
                // Its answer would have preceded this event, so it follows the expiry in the log and is ignored.
                sendSubmission(query, query.submission);
            } else if (query.grantIndex != 0 || !query.isAttachedRead) {
                endQuery(query, new CoordinatorEffect.QueryEnded(query.queryId, LEASE_EXPIRED));
            }
        }
    }

    void onLeaseStarted(List<Long> returnedTicketIds, List<Worker> workers) {
        isLeaseExpired = false;
        for (long ticketId : returnedTicketIds) {
            if (!queriesByTicketId.containsKey(ticketId)) {
                // Its client has left. With this error, a repeat that has joined the ticket knows to run again.
                channel.sendCommand(new Command.EndTicket(ticketId, LEASE_EXPIRED));
            }
        }
        workersAtLeaseStart = workers;
        restartedWorkerCount = 0;
        Set<Long> returned = new HashSet<>(returnedTicketIds);
        for (Query query : List.copyOf(queriesById.values())) {
            if (returned.contains(query.ticketId)) {
                effects.accept(new CoordinatorEffect.PlanRequired(query.queryId));
            } else if (query.submission == null) {
                endQuery(query, new CoordinatorEffect.TicketJoined(query.queryId, query.ticketId));
            }
        }
    }

    void onChannelReset() {
        for (Query query : List.copyOf(queriesById.values())) {
            endQuery(query, new CoordinatorEffect.QueryEnded(query.queryId, LEASE_EXPIRED));
        }
    }

    void onTick(long nowMillis, Catalog catalog) {
        if (nowMillis < nextPlanRetryAtMillis) {
            return;
        }
        nextPlanRetryAtMillis = nowMillis + PLAN_RETRY_INTERVAL_MILLIS;
        restartPlanTimeouts(nowMillis, catalog);
        for (Query query : queriesAwaitingReplica) {
            query.firstPlanRetryAtMillis = Math.min(query.firstPlanRetryAtMillis, nowMillis);
            long startMillis = Longs.max(
                    query.firstPlanRetryAtMillis,
                    leaderlessAtMillis,
                    query.isDetached
                            ? Math.min(
                                    workersStartingAtMillis,
                                    query.awaitsWritableTable ? maxWriteRestartMillis : Long.MAX_VALUE)
                            : Long.MIN_VALUE);
            query.isLastPlan = nowMillis - startMillis >= Timeouts.PLAN_TIMEOUT_MILLIS;
            effects.accept(new CoordinatorEffect.PlanRequired(query.queryId));
        }
        queriesAwaitingReplica.clear();
    }

    /**
     * A missing replica says nothing about a statement while the catalog replica gets no changes, while most workers are
     * down, or while they start after this coordinator. A worker that keeps restarting counts once.
     */
    private void restartPlanTimeouts(long nowMillis, Catalog catalog) {
        if (!channel.hasLeader(nowMillis)) {
            leaderlessAtMillis = nowMillis;
        }
        long previousCount = restartedWorkerCount;
        restartedWorkerCount = Streams.zip(
                        workersAtLeaseStart.stream(),
                        catalog.workers().stream(),
                        (before, current) -> before.registrationIndex() != current.registrationIndex())
                .filter(Boolean::booleanValue)
                .count();
        if (restartedWorkerCount > previousCount || TicketRegistry.isClusterStarting(catalog)) {
            workersStartingAtMillis = nowMillis;
        }
        if (restartedWorkerCount > previousCount || catalog.getLiveWorkers().length == 0) {
            maxWriteRestartMillis = nowMillis + MAX_WORKER_START_GAP_MILLIS;
        }
    }

    private void resetPlanTimeout(Query query) {
        queriesAwaitingReplica.remove(query);
        query.firstPlanRetryAtMillis = Long.MAX_VALUE;
        query.isLastPlan = false;
    }

    /** An event for any other ticket has crossed the command that ends the ticket. */
    private void applyToOwned(long ticketId, Consumer<Query> action) {
        Query query = queriesByTicketId.get(ticketId);
        if (query != null) {
            action.accept(query);
        }
    }

    private void endQuery(Query query, CoordinatorEffect effect) {
        removeQuery(query);
        if (query.cancellation == null) {
            effects.accept(effect);
        }
    }

    private void removeQuery(Query query) {
        queriesById.remove(query.queryId);
        queriesByTicketId.remove(query.ticketId);
        queriesAwaitingReplica.remove(query);
    }
}
