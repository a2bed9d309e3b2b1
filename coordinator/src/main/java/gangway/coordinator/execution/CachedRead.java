package gangway.coordinator.execution;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.Table;
import gangway.control.ticket.QueryRequest;
import gangway.coordinator.cache.CachedResult;
import gangway.coordinator.cache.ResultCache;
import gangway.coordinator.cache.ResultKey;
import gangway.coordinator.cache.TableVersion;
import gangway.plan.catalog.PastTable;
import gangway.planner.BoundQuery;
import gangway.planner.PlanIdentity;
import gangway.transport.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The use of the {@link ResultCache} by one binding of a read. Confined to the query's events. */
final class CachedRead {
    private final ResultCache cache;
    private final QuerySpecification specification;
    private final PlanIdentity plan;
    private final ResultKey key;
    private final CompletableFuture<List<NodeAddress>> peers;

    /** The versions that the latest grant reads, or null if its result must not be cached. */
    private @Nullable List<TableVersion> versions;

    /** What the cache had at the latest grant, possibly of other versions, until an attempt takes it. */
    private @Nullable CachedResult entry;

    private CachedRead(ExecutionServices services, QuerySpecification specification, PlanIdentity plan) {
        this.specification = specification;
        this.plan = plan;
        cache = services.resultCache();
        QueryRequest request = specification.request();
        key = ResultKey.create(request.team(), request.userId(), specification.session(), plan);
        peers = cache.findPeers(key);
    }

    /** Starts the search among the other coordinators. Returns null if the statement does not use the cache. */
    static @Nullable CachedRead tryStart(ExecutionServices services, QuerySpecification specification) {
        if (services.resultCache().isEnabled()
                && specification.allowsResultCache()
                && specification.work() instanceof QuerySpecification.DistributedWork work
                && work.planner() instanceof StatementPlanner(BoundQuery query)) {
            PlanIdentity plan = query.findIdentity();
            return plan == null ? null : new CachedRead(services, specification, plan);
        }
        return null;
    }

    /** Returns the answer under a grant with {@code committedCatalog}, or null if the statement has to run. */
    @Nullable
    CachedResult findResult(Catalog committedCatalog, long epochId) {
        versions = findVersions(committedCatalog, epochId);
        CachedResult found = versions == null ? null : cache.findResult(key, versions, peers);
        boolean isHit = found != null && found.versions().equals(versions) && !cache.isVerifying();
        // This object lasts as long as a cursor, which must not keep an evicted entry.
        entry = isHit ? null : found;
        return isHit ? found : null;
    }

    /** Returns null unless the result of an attempt on the catalog of the latest {@link #findResult} may be cached. */
    @Nullable
    CachingAttempt startAttempt() {
        boolean isRepeat = cache.containsKey(key) || !peers.getNow(List.of()).isEmpty();
        CachedResult foundEntry = entry;
        entry = null;
        return versions == null ? null : new CachingAttempt(cache, key, plan, versions, foundEntry, isRepeat);
    }

    /** Returns null if the transaction has changed a table of the plan, whose version then equals that of the next commit. */
    private @Nullable List<TableVersion> findVersions(Catalog committedCatalog, long epochId) {
        Catalog base = specification.transaction().selectBase(committedCatalog);
        Catalog visible = specification.applyTransaction(committedCatalog);
        List<TableVersion> tableVersions = new ArrayList<>();
        for (long tableId : plan.tableIds()) {
            Table table = base.tables().get(tableId);
            if (table == null || !isSameInstance(table, visible.tables().get(tableId))) {
                return null;
            }
            tableVersions.add(TableVersion.fromTable(table, epochId));
        }
        for (PastTable past : plan.pastTables()) {
            Table table = committedCatalog.tables().get(past.tableId());
            if (table == null) {
                return null;
            }
            tableVersions.add(TableVersion.fromPastTable(table, epochId));
        }
        return List.copyOf(tableVersions);
    }

    /** Any change of a table replaces its record, so no kind of change can be overlooked. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean isSameInstance(Table committed, @Nullable Table visible) {
        return committed == visible;
    }
}
