package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.protocol.Timeouts;
import gangway.control.query.PlanConstraints;
import gangway.control.query.ReplanPolicy;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.plan.DistributedPlan;
import gangway.plan.ResourceVector;
import gangway.plan.node.PlanNode;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A statement's current analysis and plan, and their memory. It replaces them when the catalog has changed, and discards those
 * of a queued detached statement when memory is short. Not thread-safe.
 */
final class PlannedStatement implements ReplanPolicy.Planner {
    private static final int MAX_ANALYSIS_COUNT = 4;

    /** What the statement does under a grant. */
    sealed interface GrantUse {}

    record RunLocally(QuerySpecification.LocalWork work) implements GrantUse {}

    /** {@code catalog} includes the transaction's changes, on top of the committed version {@code baseVersion}. */
    record RunPlan(DistributedPlan plan, Catalog catalog, long baseVersion) implements GrantUse {}

    /** The statement needs another grant. */
    record ReturnGrant(Demand demand) implements GrantUse {}

    private final ExecutionServices services;
    private final StatementOwner owner;
    private final Consumer<ReadSet> onPlanned;
    private final AnalysisReservation memory;

    private QuerySpecification specification;

    /** Null for local work, and while the statement is not analyzed. */
    private @Nullable PlanSelector plans;

    /** Null unless the current analysis uses the result cache. */
    private @Nullable CachedRead cachedRead;

    /** {@code onPlanned} gets the tables of each plan that is made for a demand. */
    PlannedStatement(
            ExecutionServices services,
            StatementOwner owner,
            QuerySpecification specification,
            Consumer<ReadSet> onPlanned) {
        this.services = services;
        this.owner = owner;
        this.onPlanned = onPlanned;
        memory = new AnalysisReservation(
                services.analysisMemory(),
                services.overcommittedTeams(),
                specification.request().team());
        setSpecification(specification);
    }

    QuerySpecification getSpecification() {
        return specification;
    }

    boolean usesWorkers() {
        return plans != null;
    }

    @Nullable
    CachedRead findCachedRead() {
        return cachedRead;
    }

    /** Requires {@link #usesWorkers}. */
    PlanSelector getPlans() {
        return requireNonNull(plans);
    }

    /** Returns the request for a ticket with the current plan. */
    QueryRequest createRequest() {
        return specification.request().withDeletedTableId(getDeletedTableId()).withWrittenTableId(getWrittenTableId());
    }

    /** Returns the table whose rows the current plan changes, or 0. */
    long getWrittenTableId() {
        return plans == null || specification.isCompaction() ? 0 : plans.getWrittenTableId();
    }

    /** Returns the table from which the current plan may delete rows, or in which it checks keys, or 0. */
    long getDeletedTableId() {
        return plans == null ? 0 : plans.getDeletedTableId();
    }

    @Override
    public Demand planDemand(PlanConstraints constraints) {
        if (!specification.isAnalyzed()) {
            analyzeAgain(null);
        }
        for (int analysisCount = 1; ; analysisCount++) {
            try {
                return planSpecification(constraints);
            } catch (SqlException exception) {
                boolean hasTableChanged = exception.getState() == SqlState.SERIALIZATION_FAILURE;
                if (!hasTableChanged || !owner.canAnalyzeAgain(specification) || analysisCount == MAX_ANALYSIS_COUNT) {
                    throw exception;
                }
                analyzeAgain(null);
            }
        }
    }

    @Override
    public boolean usesUnavailableWorker(ResourceVector vector) {
        return getPlans().usesUnavailableWorker(vector, getCatalog());
    }

    @Override
    public Catalog getCatalog() {
        return services.controlPlane().getCatalog();
    }

    @Override
    public boolean hasNewLeader() {
        return services.controlPlane().hasNewLeader();
    }

    /** Analyzes the statement in {@code committedCatalog} or, if that is null, in the latest version. */
    void analyzeAgain(@Nullable Catalog committedCatalog) {
        setSpecification(owner.analyzeAgain(specification, committedCatalog));
    }

    /**
     * Checks the analysis and the plan against the catalog of {@code grant}, and replaces what is outdated.
     *
     * @param isPlanDiscarded whether the plan from which the grant's vector came has been discarded
     */
    GrantUse prepareForGrant(
            Grant grant, Catalog committedCatalog, PlanConstraints constraints, boolean isPlanDiscarded) {
        boolean isOutdated = !owner.isAnalysisCurrent(specification, committedCatalog);
        if (isOutdated && plans != null) {
            analyzeAgain(committedCatalog);
        } else if (isOutdated) {
            // Local work may be a schema change, which needs the latest version.
            analyzeAgain(null);
            if (plans != null && !owner.isAnalysisCurrent(specification, committedCatalog)) {
                return new ReturnGrant(planDemand(constraints));
            }
        }
        if (specification.work() instanceof QuerySpecification.LocalWork work) {
            return new RunLocally(work);
        }
        Catalog catalog = specification.createLayout(committedCatalog);
        DistributedPlan plan = isPlanDiscarded || isOutdated
                ? getPlans().restorePlan(catalog, grant.vector())
                : getPlans().selectPlan(catalog, grant.vector());
        return plan == null
                ? new ReturnGrant(getPlans().getDemand(constraints))
                : new RunPlan(plan, catalog, selectBaseVersion(committedCatalog));
    }

    /** Has the next plan analyze a detached schema change again, because its analysis selects the workers of a new table. */
    void discardSchemaChange() {
        if (specification.canDiscardAnalysis()
                && !specification.transaction().changes().isEmpty()) {
            setSpecification(specification.discardAnalysis());
        }
    }

    /** Discards the analysis of a queued detached statement, unless there is memory for it. */
    void limitQueuedMemory() {
        if (specification.canDiscardAnalysis()
                && !memory.tryReserveForQueue(
                        specification.estimateAnalysisBytes() + (plans == null ? 0 : plans.estimateTaskBytes()))) {
            setSpecification(specification.discardAnalysis());
        }
    }

    /** Returns whether a granted statement has the memory to repeat its discarded analysis. */
    boolean tryReserveForGrant() {
        return memory.tryReserveForGrant();
    }

    void releaseMemory() {
        memory.releaseMemory();
    }

    private void setSpecification(QuerySpecification newSpecification) {
        specification = newSpecification;
        plans = newSpecification.work() instanceof QuerySpecification.DistributedWork work
                ? new PlanSelector(work, newSpecification.request(), services)
                : null;
        cachedRead = CachedRead.tryStart(services, newSpecification);
    }

    private Demand planSpecification(PlanConstraints constraints) {
        if (plans == null) {
            return Demand.fromVector(ResourceVector.EMPTY);
        }
        Catalog committedCatalog = getCatalog();
        Catalog catalog = specification.createLayout(committedCatalog);
        DistributedPlan plan = plans.createPlan(catalog);
        if (!constraints.allowsWrite(catalog, getWrittenTableId(plan))) {
            discardSchemaChange();
            throw new SqlException(Timeouts.UNWRITABLE_TABLE_ERROR);
        }
        onPlanned.accept(new ReadSet(selectBaseVersion(committedCatalog), plan.tables()));
        return plans.getDemand(constraints);
    }

    private long selectBaseVersion(Catalog committedCatalog) {
        return specification.transaction().selectBase(committedCatalog).version();
    }

    /** Returns 0 for a read. */
    static long getWrittenTableId(DistributedPlan plan) {
        PlanNode.TableWrite write = plan.findWrite();
        return write == null ? 0 : write.table().id();
    }
}
