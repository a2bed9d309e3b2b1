package gangway.simulator.cluster;

import static java.util.Objects.requireNonNull;

import gangway.control.catalog.Worker;
import gangway.control.query.RetryPolicy;
import gangway.control.query.SplitProgress;
import gangway.control.ticket.QueryRequest;
import gangway.plan.Split;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A model query, with the production code that decides about its attempts and splits. */
final class SimulatedQuery {
    /** The reports that counted towards one split, which ran on {@code workerCount} workers. */
    record SplitOutput(int workerCount, List<TaskMessage.Report> reports) {}

    final long queryId;
    final QueryRequest request;
    final QueryModel model;
    final RetryPolicy retries;

    /** The rows that had been confirmed to clients at the submission, which the query must see. */
    final long minRowCount;

    @Nullable
    SimulatedAttempt attempt;

    @Nullable
    SplitProgress<SplitOutput> splits;

    SimulatedQuery(long queryId, QueryRequest request, long minRowCount, IntFunction<Worker> workers) {
        this.queryId = queryId;
        this.request = request;
        this.minRowCount = minRowCount;
        model = QueryModel.parseSql(request.sql());
        retries = new RetryPolicy(request, () -> true, workers);
    }

    void onAttemptLost(long lostMillis) {
        if (splits != null) {
            splits.onAttemptLost();
        } else if (!model.isWrite() && retries.recordLoss(lostMillis, model.durationMillis())) {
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
