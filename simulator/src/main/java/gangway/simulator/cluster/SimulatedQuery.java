package gangway.simulator.cluster;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.layout.CopyPass;
import gangway.control.protocol.Timeouts;
import gangway.control.query.FailureCause;
import gangway.control.query.PlanConstraints;
import gangway.control.query.ReplanPolicy;
import gangway.control.query.RetryPolicy;
import gangway.control.query.SplitProgress;
import gangway.control.query.StallPolicy;
import gangway.control.ticket.Demand;
import gangway.control.ticket.QueryRequest;
import gangway.plan.ResourceVector;
import gangway.plan.Split;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A model query, with the production code that decides about its attempts and splits. */
final class SimulatedQuery implements ReplanPolicy.Planner {
    private static final SqlError NO_REPLICA = new SqlError(SqlState.IO_ERROR, "no readable replica");

    /** The reports that counted towards one split, which ran on {@code workerCount} workers. */
    record SplitOutput(int workerCount, List<TaskMessage.Report> reports) {}

    final long queryId;
    final QueryRequest request;
    final QueryModel model;
    final RetryPolicy retries;
    final ReplanPolicy replans;
    final StallPolicy stalls;

    /** The rows that had been confirmed to clients at the submission, which the query must see. */
    final long minRowCount;

    private final SimulatedCoordinator coordinator;

    @Nullable
    CopyPass pass;

    @Nullable
    SimulatedAttempt attempt;

    @Nullable
    SplitProgress<SplitOutput> splits;

    SimulatedQuery(long queryId, QueryRequest request, long minRowCount, SimulatedCoordinator coordinator) {
        this.coordinator = coordinator;
        this.queryId = queryId;
        this.request = request;
        this.minRowCount = minRowCount;
        model = QueryModel.parseSql(request.sql());
        retries =
                new RetryPolicy(request, () -> true, workerIndex -> getCatalog().getWorker(workerIndex));
        replans = new ReplanPolicy(request, retries, this);
        stalls = new StallPolicy(retries);
    }

    @Override
    public Demand planDemand(PlanConstraints constraints) {
        QueryModel.Plan plan = createPlan(getCatalog());
        if (!constraints.allowsWrite(getCatalog(), getWrittenTableId())) {
            throw new SqlException(Timeouts.UNWRITABLE_TABLE_ERROR);
        }
        return plan.toDemand(constraints);
    }

    @Override
    public boolean usesUnavailableWorker(ResourceVector vector) {
        return Arrays.stream(vector.getWorkers()).anyMatch(coordinator.getExecutor()::isUnavailable);
    }

    @Override
    public Catalog getCatalog() {
        return coordinator.getController().getCatalog();
    }

    @Override
    public boolean hasNewLeader() {
        return coordinator.hasNewLeader();
    }

    /** Throws as the real planner does if a shard has no readable replica. */
    QueryModel.Plan createPlan(Catalog catalog) {
        QueryModel.Plan plan = pass == null
                ? model.createPlan(catalog, request.team(), coordinator.simulation.scenario.changesLayout())
                : model.createCopyPlan(catalog, pass, coordinator.simulation.rowModel.listTargetShards(pass));
        if (plan == null) {
            throw new SqlException(NO_REPLICA);
        }
        return plan;
    }

    long getWrittenTableId() {
        return model.isWrite() && pass == null ? QueryModel.TABLE_ID : 0;
    }

    void onAttemptLost(FailureCause cause, long lostMillis) {
        if (splits != null) {
            splits.onAttemptLost();
        } else if (!model.isWrite() && retries.recordLoss(cause, lostMillis, model.durationMillis())) {
            splits = new SplitProgress<>(lostMillis);
        }
    }

    /** Checks P2: the outputs hold every worker's rows of every bucket exactly once. */
    void checkOutputs(List<SplitOutput> outputs) {
        double[] coverage = new double[Split.BUCKET_COUNT];
        for (SplitOutput output : outputs) {
            for (TaskMessage.Report report : output.reports()) {
                Split split = requireNonNull(report.split());
                for (int bucket = split.startBucket(); bucket < split.endBucket(); bucket++) {
                    coverage[bucket] += 1.0 / output.workerCount();
                }
            }
        }
        for (int bucket = 0; bucket < coverage.length; bucket++) {
            if (Math.abs(coverage[bucket] - 1) > 1e-9) {
                throw new PromiseViolation(
                        "P2",
                        "%s counts bucket %s %.2f times".formatted(request.requestId(), bucket, coverage[bucket]));
            }
        }
    }
}
