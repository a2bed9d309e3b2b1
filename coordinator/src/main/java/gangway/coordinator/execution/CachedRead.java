package gangway.coordinator.execution;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Table;
import gangway.control.query.FailureCause;
import gangway.control.ticket.QueryRequest;
import gangway.coordinator.cache.CachedResult;
import gangway.coordinator.cache.PageRecorder;
import gangway.coordinator.cache.ResultCache;
import gangway.coordinator.cache.ResultKey;
import gangway.coordinator.cache.ResultVerifier;
import gangway.coordinator.cache.TableVersion;
import gangway.coordinator.result.ResultSpool;
import gangway.plan.catalog.PastTable;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.Determinism;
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

    /** The hit that the running attempt verifies. */
    private @Nullable CachedResult expectedResult;

    private @Nullable PageRecorder recorder;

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
        CachedResult result = versions == null ? null : cache.findResult(key, versions, peers);
        expectedResult = cache.isVerifying() ? result : null;
        return cache.isVerifying() ? null : result;
    }

    /** Records the result of an attempt that reads the catalog of the latest {@link #findResult}. */
    void startRecording(ResultSpool spool) {
        if (versions != null) {
            recorder = cache.openRecorder(key);
            spool.setPageListener(recorder::addPages);
        }
    }

    /** Stores the result of an attempt without a {@code failure}. Returns that failure, or the one of a verification. */
    @Nullable
    FailureCause finishAttempt(@Nullable FailureCause failure) {
        CachedResult result =
                failure != null || recorder == null || versions == null ? null : recorder.createResult(versions);
        stopRecording();
        if (result == null) {
            return failure;
        }
        if (expectedResult != null
                && plan.classifyDeterminism() == Determinism.DETERMINISTIC
                && !ResultVerifier.haveEqualRows(expectedResult, result, plan.getOutputTypes())) {
            return new FailureCause.StatementError(new SqlError(
                    SqlState.INTERNAL_ERROR,
                    "the cached result of %s rows differs from the computed one of %s rows"
                            .formatted(expectedResult.rowCount(), result.rowCount())));
        }
        cache.storeResult(key, result);
        return null;
    }

    void stopRecording() {
        if (recorder != null) {
            recorder.close();
            recorder = null;
        }
    }

    /** Returns null if the transaction has changed a table of the plan, whose version then equals that of the next commit. */
    private @Nullable List<TableVersion> findVersions(Catalog committedCatalog, long epochId) {
        Catalog base = specification.transaction().selectBase(committedCatalog);
        Catalog visible = specification.applyTransaction(committedCatalog);
        List<TableVersion> tableVersions = new ArrayList<>();
        for (TableDefinition definition : plan.tables()) {
            Table table = base.tables().get(definition.id());
            if (table == null || !isSameInstance(table, visible.tables().get(definition.id()))) {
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
