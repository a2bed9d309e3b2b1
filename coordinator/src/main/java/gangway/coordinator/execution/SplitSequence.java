package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import gangway.control.catalog.Catalog;
import gangway.control.query.FailureCause;
import gangway.control.query.SplitProgress;
import gangway.control.ticket.Grant;
import gangway.coordinator.result.ResultSpool;
import gangway.node.NodeTimer;
import gangway.plan.DistributedPlan;
import gangway.plan.Split;
import gangway.plan.catalog.TableDefinition;
import gangway.planner.split.SplittablePlan;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a long read as a sequence of splits, after it has lost an attempt. Their outputs stay on the coordinator, so each
 * further loss repeats only one split. Not thread-safe. See journal/splits.md.
 */
final class SplitSequence implements AutoCloseable {
    /** The time between failures for which splits are sized before there has been one. */
    static final long ASSUMED_LOST_MILLIS = 30_000;

    /** All outputs pass through the coordinator and one worker, which is slower than a repetition beyond this size. */
    private static final long MAX_OUTPUT_BYTES = 1L << 30;

    private static final long MIN_OUTPUT_LIMIT_BYTES = 32 << 20;

    private static final long OUTPUT_BYTES_PER_WORK_MILLI = 32 << 10;

    private final long lostMillis;
    private final long maxOutputBytes;
    private SplitProgress<ResultSpool> progress;
    private @Nullable SplittablePlan plan;
    private @Nullable Catalog readCatalog;
    private long readVersion;
    private @Nullable ResultSpool runningOutput;
    private long splitStartMillis;
    private boolean isAbandoned;

    /** {@code workMillis} is the part of {@code lostMillis} for which the busiest task worked. */
    SplitSequence(long lostMillis, long workMillis) {
        this.lostMillis = lostMillis;
        maxOutputBytes = Math.clamp(OUTPUT_BYTES_PER_WORK_MILLI * workMillis, MIN_OUTPUT_LIMIT_BYTES, MAX_OUTPUT_BYTES);
        progress = new SplitProgress<>(lostMillis);
    }

    /**
     * Keeps the finished splits if they fit the new attempt's plan, and its catalog still has the writes that they read.
     * Returns the committed version that the splits read: {@code committedVersion}, on which {@code catalog} is based, or
     * that of an earlier attempt.
     *
     * @param authorization tells whether the statement, which may have been bound again, holds in the splits' version
     */
    long startAttempt(DistributedPlan newPlan, Catalog catalog, long committedVersion, Authorization authorization) {
        // An attempt whose ticket was lost ends without onAttemptLost.
        closeRunningOutput();
        SplittablePlan previousPlan = plan;
        plan = isAbandoned ? null : SplittablePlan.findCut(newPlan, catalog);
        if (plan == null
                || previousPlan == null
                || !plan.hasSameSplits(previousPlan)
                || !hasAllWrites(catalog, requireNonNull(readCatalog), newPlan)
                || !authorization.checkStatement(readCatalog)) {
            close();
            readCatalog = catalog;
            readVersion = committedVersion;
        }
        return readVersion;
    }

    /** Returns what the attempt runs next, which is {@code wholePlan} if the statement can't be split. */
    SplitRun createNextRun(SplitRun wholePlan, Supplier<ResultSpool> spoolFactory) {
        List<ResultSpool> outputs = progress.listOutputs();
        Split split = progress.findNextSplit();
        // The output of a partial aggregation hardly grows with the split, so the first ones predict too much.
        if (split != null
                && outputs.stream().mapToLong(ResultSpool::getByteCount).sum()
                        > maxOutputBytes * Math.sqrt(progress.getFinishedFraction())) {
            abandonSplits();
        }
        if (plan == null) {
            return wholePlan;
        }
        if (split == null) {
            return new SplitRun(
                    plan.createFinalPlan(), requireNonNull(readCatalog), wholePlan.spool(), openReader(outputs), true);
        }
        runningOutput = spoolFactory.get();
        splitStartMillis = NodeTimer.readClockMillis();
        return new SplitRun(plan.createSplitPlan(split), requireNonNull(readCatalog), runningOutput, null, false);
    }

    /** Returns whether splits remain, and an attempt on {@code catalog} could keep the finished ones. */
    boolean canContinue(DistributedPlan runningPlan, Catalog catalog) {
        return progress.findNextSplit() != null
                && runningPlan.isValid(catalog)
                && hasAllWrites(catalog, requireNonNull(readCatalog), runningPlan);
    }

    void onSplitFinished(Grant grant) {
        ResultSpool output = requireNonNull(runningOutput);
        runningOutput = null;
        output.markComplete();
        progress.addOutput(output, NodeTimer.readClockMillis() - splitStartMillis);
        TicketLog.logSplit(grant, progress.getFinishedFraction());
    }

    void onAttemptLost(FailureCause cause) {
        closeRunningOutput();
        progress.onAttemptLost();
        if (cause instanceof FailureCause.SpaceShortage) {
            abandonSplits();
        }
    }

    private void abandonSplits() {
        close();
        plan = null;
        isAbandoned = true;
    }

    /** Discards all outputs. */
    @Override
    public void close() {
        closeRunningOutput();
        progress.listOutputs().forEach(ResultSpool::close);
        progress = new SplitProgress<>(lostMillis);
    }

    private void closeRunningOutput() {
        if (runningOutput != null) {
            runningOutput.close();
            runningOutput = null;
        }
    }

    private static boolean hasAllWrites(Catalog catalog, Catalog earlier, DistributedPlan plan) {
        for (TableDefinition table : plan.tables()) {
            for (int shard = 0; shard < table.getShardCount(); shard++) {
                Set<Long> writeIds = Set.copyOf(
                        Longs.asList(catalog.getShard(table.id(), shard).getWriteIds()));
                if (!writeIds.containsAll(
                        Longs.asList(earlier.getShard(table.id(), shard).getWriteIds()))) {
                    return false;
                }
            }
        }
        return plan.skippedShards().stream()
                .allMatch(skipped -> Arrays.stream(skipped.shards())
                        .allMatch(shard -> earlier.getShardRowCount(skipped.tableId(), shard) == 0));
    }

    private static PageReader openReader(List<ResultSpool> outputs) {
        Deque<ResultSpool> remaining = new ArrayDeque<>(outputs);
        return new PageReader() {
            private int pageIndex;

            @Override
            public InputBuffer.@Nullable Page readPage() {
                for (; !remaining.isEmpty(); remaining.remove(), pageIndex = 0) {
                    byte[] page = remaining.element().readPage(pageIndex++);
                    if (page != null) {
                        // A spool has no row count for each page. The stream's page count still proves its
                        // completeness.
                        return new InputBuffer.Page(page, 0);
                    }
                }
                return null;
            }
        };
    }
}
