package gangway.coordinator.execution;

import com.google.common.collect.Streams;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.SegmentMark;
import gangway.coordinator.cache.AggregateStates;
import gangway.coordinator.cache.CachedResult;
import gangway.coordinator.cache.PageRecorder;
import gangway.coordinator.cache.TableVersion;
import gangway.coordinator.result.ResultSpool;
import gangway.planner.split.AppendablePlan;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Keeps the aggregate states of one attempt, and continues those of an earlier run after an append. See journal/result-cache.md. */
final class IncrementalAggregation {
    /** A task of a statement's first run returns at most this much and a byte per so much work, so that it hardly pays for it. */
    private static final long MIN_TASK_BYTES = 64 << 10;

    private static final long CPU_NANOS_PER_BYTE = 250;

    private final AppendablePlan plan;
    private final Catalog catalog;
    private final String stageDigest;
    private final SplitRun.OutputRecording recording;
    private final PageRecorder recorder;
    private final AtomicInteger recordedTaskCount = new AtomicInteger();

    /** {@code maxBytes} bounds the states of all tasks. They go to {@code recorder}, which the caller closes. */
    IncrementalAggregation(
            AppendablePlan plan, Catalog catalog, PageRecorder recorder, long maxBytes, boolean isRepeat) {
        this.recorder = recorder;
        this.plan = plan;
        this.catalog = catalog;
        stageDigest = AggregateStates.digestStages(plan.listDefiningRoots());
        int taskCount = plan.stage().workers().length;
        long affordableBytes = MIN_TASK_BYTES + plan.estimateCpuNanos() / CPU_NANOS_PER_BYTE / taskCount;
        recording = new SplitRun.OutputRecording(
                plan.stage().id(),
                Math.min(maxBytes / taskCount, isRepeat ? maxBytes : affordableBytes),
                this::addTaskOutput);
    }

    SplitRun addRecording(SplitRun run) {
        return new SplitRun(run.plan(), run.readCatalog(), run.spool(), run.input(), run.isLast(), recording);
    }

    /** Returns the run that reads only the rows added since {@code earlier}, or null if more than that has changed. */
    @Nullable
    SplitRun tryContinue(CachedResult earlier, List<TableVersion> versions, ResultSpool spool, boolean isLast) {
        AggregateStates states = earlier.states();
        if (states == null
                || !states.stageDigest().equals(stageDigest)
                || !Streams.zip(versions.stream(), earlier.versions().stream(), this::isSameOrLater)
                        .allMatch(Boolean::booleanValue)) {
            return null;
        }
        Catalog appendedRows = states.segments().selectAppendedRows(catalog, plan.tableId());
        if (appendedRows == null) {
            return null;
        }
        double rowFraction = (double) countRows(appendedRows) / Math.max(1, countRows(catalog));
        return new SplitRun(
                plan.createMergingPlan(rowFraction), appendedRows, spool, openReader(states), isLast, recording);
    }

    /** Returns null unless each task of the recorded stage has returned its whole output. */
    @Nullable
    AggregateStates collectStates() {
        List<byte[]> pages = recorder.findPages();
        return pages != null && recordedTaskCount.get() == plan.stage().workers().length
                ? new AggregateStates(stageDigest, SegmentMark.fromTable(catalog.getTable(plan.tableId())), pages)
                : null;
    }

    private void addTaskOutput(List<byte[]> pages) {
        recorder.addPages(pages, /* newRowCount= */ 0);
        recordedTaskCount.incrementAndGet();
    }

    private long countRows(Catalog version) {
        return version.getTable(plan.tableId()).writes().getRowCount();
    }

    private boolean isSameOrLater(TableVersion version, TableVersion earlier) {
        return (version.mark().tableId() == plan.tableId() && !version.isPast())
                ? version.follows(earlier)
                : version.equals(earlier);
    }

    private static PageReader openReader(AggregateStates states) {
        Iterator<byte[]> pages = states.pages().iterator();
        return new PageReader() {
            @Override
            public InputBuffer.@Nullable Page readPage() {
                // The stream's page count proves its completeness.
                return pages.hasNext() ? new InputBuffer.Page(pages.next(), /* rowCount= */ 0) : null;
            }

            @Override
            public boolean isRepeatable() {
                return true;
            }
        };
    }
}
