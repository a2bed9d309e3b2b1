package gangway.tests.manager;

import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.CatalogChunk;
import gangway.control.coordinator.CoordinatorController;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.coordinator.ManagerStatus;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.Outcome;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.plan.ResourceVector;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/** Hosts the production {@link CoordinatorController}, and releases each grant as soon as it arrives. */
final class SyntheticCoordinator {
    /** As long as a typical month-end query, because a ticket stores its SQL. */
    private static final String SQL = "x".repeat(300);

    record ChunkId(long version, int chunkIndex) {}

    record Query(CompletableFuture<Long> ticketId, CompletableFuture<Grant> grant) {}

    private final Map<Long, Query> queries = new HashMap<>();
    private final Map<Long, CompletableFuture<CoordinatorEffect.RequestCompleted>> requests = new HashMap<>();
    private final RpcEndpoint endpoint;
    private final List<String> managers;
    private final Map<ChunkId, CatalogChunk> sharedChunks;
    private final CoordinatorController controller;
    private String unreachableManager;

    SyntheticCoordinator(RpcEndpoint endpoint, List<String> managers, Map<ChunkId, CatalogChunk> sharedChunks) {
        this.sharedChunks = sharedChunks;
        this.endpoint = endpoint;
        this.managers = managers;
        String address = endpoint.getLocalAddress().toString();
        controller = new CoordinatorController(
                new CoordinatorIdentity(address, ThreadLocalRandom.current().nextLong(), address), managers);
        endpoint.onMessage(CoordinatorMessage.class, this::onMessage);
        endpoint.start();
    }

    Query submitQuery(String team, ResourceVector vector) {
        return submitTicket(team, vector, /* isWrite= */ false);
    }

    /** Opens a write intent, and commits the changes that {@code createChanges} returns for its write id. */
    CompletableFuture<?> commitWrite(String team, LongFunction<List<CatalogChange>> createChanges) {
        return submitTicket(team, ResourceVector.of(new int[0]), /* isWrite= */ true)
                .grant()
                .thenComposeAsync(
                        grant -> startCommit(createChanges.apply(grant.grantIndex()), List.of(grant.grantIndex())));
    }

    private synchronized Query submitTicket(String team, ResourceVector vector, boolean isWrite) {
        long queryId = controller.allocateId();
        Query query = new Query(new CompletableFuture<>(), new CompletableFuture<>());
        queries.put(queryId, query);
        var request =
                QueryRequest.createSessionless(team, team, "", null, SQL, false).withWrite(isWrite);
        performEffects(controller.submitQuery(queryId, request, Demand.fromVector(vector)));
        return query;
    }

    void commitChanges(CatalogChange... changes) {
        startCommit(List.of(changes), List.of()).join();
    }

    synchronized CompletableFuture<Void> startCommit(List<CatalogChange> changes, List<Long> writeIds) {
        var result = new CompletableFuture<CoordinatorEffect.RequestCompleted>();
        long requestId = controller.allocateId();
        requests.put(requestId, result);
        performEffects(controller.commitTransaction(requestId, changes, writeIds));
        return result.orTimeout(1, TimeUnit.MINUTES).thenAccept(completed -> {
            if (completed.error() != null) {
                throw new SqlException(completed.error());
            }
        });
    }

    synchronized Catalog getCatalog() {
        return controller.getCatalog();
    }

    synchronized int countWorkers() {
        return controller.getCatalog().workers().size();
    }

    synchronized Set<String> listTeams() {
        return controller.getCatalog().teams().keySet();
    }

    int findLeaderIndex() {
        return listLeaderIndexes().getFirst();
    }

    /** Returns the index of the leader, or nothing if it has not replied recently. */
    synchronized List<Integer> listLeaderIndexes() {
        return controller.listManagers(getTimeMillis()).stream()
                .filter(ManagerStatus::isLeader)
                .map(manager -> managers.indexOf(manager.address()))
                .toList();
    }

    /** Drops all further messages to the manager at {@code index}. */
    synchronized void cutLink(int index) {
        unreachableManager = managers.get(index);
    }

    synchronized void onTick() {
        performEffects(controller.onTick(getTimeMillis()));
    }

    private synchronized void onMessage(NodeAddress sender, CoordinatorMessage message) {
        performEffects(controller.onMessage(sender.toString(), shareChunk(message), getTimeMillis()));
    }

    /** Each coordinator decodes its own chunks, but all keep the same ones, since they have one heap and one collector. */
    private CoordinatorMessage shareChunk(CoordinatorMessage message) {
        return message instanceof CoordinatorMessage.CatalogReply reply
                ? new CoordinatorMessage.CatalogReply(
                        reply.bootId(),
                        reply.coordinatorId(),
                        reply.version(),
                        reply.chunkIndex(),
                        reply.isLast(),
                        sharedChunks.computeIfAbsent(
                                new ChunkId(reply.version(), reply.chunkIndex()), _ -> reply.chunk()))
                : message;
    }

    private void performEffects(List<CoordinatorEffect> effects) {
        for (CoordinatorEffect effect : effects) {
            switch (effect) {
                case CoordinatorEffect.SendToManager send
                when !send.address().equals(unreachableManager) ->
                    endpoint.send(NodeAddress.parse(send.address()), send.message());
                case CoordinatorEffect.TicketAccepted accepted ->
                    queries.get(accepted.queryId()).ticketId().complete(accepted.ticketId());
                case CoordinatorEffect.TicketGranted granted -> {
                    performEffects(controller.releaseGrant(
                            granted.queryId(), granted.grant(), List.of(), 0, new Outcome.Succeeded(null)));
                    queries.remove(granted.queryId()).grant().complete(granted.grant());
                }
                case CoordinatorEffect.QueryEnded ended ->
                    queries.remove(ended.queryId()).grant().completeExceptionally(new SqlException(ended.error()));
                case CoordinatorEffect.RequestCompleted completed ->
                    requests.remove(completed.requestId()).complete(completed);
                default -> {}
            }
        }
    }

    private static long getTimeMillis() {
        return System.nanoTime() / 1_000_000;
    }
}
