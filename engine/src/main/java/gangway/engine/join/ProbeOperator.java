package gangway.engine.join;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.LongVector;
import gangway.columnar.RowSelection;
import gangway.columnar.Vector;
import gangway.columnar.simd.FlagLoops;
import gangway.engine.context.ForwardingContext;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.StreamingOperator;
import gangway.plan.node.JoinType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Joins probe batches with one {@link JoinTable}. */
final class ProbeOperator extends StreamingOperator {
    /**
     * What is known about each row of a probe batch.
     *
     * @param isUnknown for a null-aware join, whether the row's comparison with some candidate is NULL
     */
    record ProbeFlags(boolean[] isMatched, boolean[] isUnknown) {
        ProbeFlags(JoinLayout layout, int rowCount) {
            this(
                    new boolean[layout.tracksProbeRows() ? rowCount : 0],
                    new boolean[layout.tracksProbeRows() ? rowCount : 0]);
        }
    }

    private final JoinLayout layout;
    private final JoinTable table;
    private final Driver driver;
    private final MemoryReservation residualMemory;
    private final JoinProjection output;
    private final RowMatcher matcher;
    private @Nullable MatchCache matchCache;
    private @Nullable RuleFinder rules;
    private long probedRowCount;
    private @Nullable RowMatcher nullBuildKeyMatcher;
    private @Nullable RowMatcher nullProbeKeyMatcher;
    private final ProbeFlags reusedFlags;
    private final RowSelection emittedRows = new RowSelection();
    private int[] selection = {};
    private long[] marks = {};

    /** Whether the current batch of an outer join is still to be emitted as a whole, which copies no probe column. */
    private boolean isPaddingPending;

    ProbeOperator(JoinLayout layout, JoinTable table, Driver driver, Operator downstream) {
        this(layout, table, layout.outputColumns, driver, downstream);
    }

    ProbeOperator(JoinLayout layout, JoinTable table, int[] outputColumns, Driver driver, Operator downstream) {
        super(downstream);
        this.layout = layout;
        this.table = table;
        residualMemory = driver.resources().createReservation();
        this.driver = layout.residual == null
                ? driver
                : driver.withContext(new ForwardingContext(driver.context()) {
                    private long totalBytes;

                    @Override
                    public void reserveMemory(long byteCount) {
                        totalBytes += byteCount;
                        residualMemory.resize(totalBytes);
                    }
                });
        output = new JoinProjection(layout, table, outputColumns);
        matcher = new RowMatcher(layout, table, this.driver, layout.type.emitsPairs() ? this::emitPairs : null);
        reusedFlags = new ProbeFlags(layout, Batch.MAX_ROW_COUNT);
    }

    @Override
    public void processBatch(Batch probe) {
        Arrays.fill(reusedFlags.isMatched(), false);
        Arrays.fill(reusedFlags.isUnknown(), false);
        boolean wasSmall = probedRowCount < Batch.MAX_ROW_COUNT;
        probedRowCount += probe.rowCount();
        if (wasSmall && probedRowCount >= Batch.MAX_ROW_COUNT) {
            rules = RuleFinder.tryCreate(layout, table, driver);
            matcher.useRules(rules);
            if (MatchCache.isSuitable(layout, table)) {
                matchCache =
                        new MatchCache(layout, table, driver, rules, layout.type.emitsPairs() ? this::emitPairs : null);
            }
        }
        boolean padsInPlace = layout.type.emitsPairs() && layout.tracksProbeRows() && matcher.hasUniqueMatches();
        isPaddingPending = padsInPlace;
        matchRows(probe, reusedFlags);
        if (!padsInPlace || isPaddingPending) {
            emitProbeRows(probe, reusedFlags);
        }
    }

    @Override
    public boolean needsInput() {
        return (table.rowCount > 0 || layout.type.emitsUnmatchedProbeRows()) && super.needsInput();
    }

    @Override
    public void finish() {
        releaseMemory();
        super.finish();
    }

    void releaseMemory() {
        residualMemory.release();
        releaseMatchCache();
        if (rules != null) {
            rules.releaseMemory();
        }
    }

    /** Emits the matching pairs, and adds what it learns about the probe rows to {@code flags}. */
    void matchRows(Batch probe, ProbeFlags flags) {
        boolean[] isMatched = layout.tracksProbeRows() && !isPaddingPending ? flags.isMatched() : null;
        if (matchCache == null || !matchCache.tryMatchRows(probe, isMatched)) {
            releaseMatchCache();
            matcher.matchRows(probe, isMatched, null);
        }
        if (layout.type != JoinType.NULL_AWARE_MARK) {
            return;
        }
        if (nullBuildKeyMatcher == null) {
            nullBuildKeyMatcher = new RowMatcher(layout, table.getNullCandidates(), driver, null);
        }
        nullBuildKeyMatcher.matchRows(probe, flags.isUnknown(), null);
        boolean[] probeKeyNulls =
                probe.getColumn(layout.keys.getLast().probeColumn()).nulls();
        if (probeKeyNulls != null) {
            if (nullProbeKeyMatcher == null) {
                nullProbeKeyMatcher = new RowMatcher(layout, table.getAllCandidates(), driver, null);
            }
            nullProbeKeyMatcher.matchRows(probe, flags.isUnknown(), probeKeyNulls);
        }
    }

    /** Emits the output that depends on {@code flags}, after {@code probe} has been matched with all build rows. */
    void emitProbeRows(Batch probe, ProbeFlags flags) {
        int rowCount = probe.rowCount();
        if (!layout.tracksProbeRows() || !downstream.needsInput()) {
            return;
        }
        ProbeRows rows = new ProbeRows.Selected(probe, emittedRows.selectAll(rowCount));
        if (layout.type.hasMark()) {
            downstream.processBatch(output.projectProbeRows(rows, createMarks(flags, rowCount), rowCount));
            return;
        }
        emittedRows.retainFlags(flags.isMatched(), layout.type == JoinType.SEMI);
        if (emittedRows.getCount() > 0) {
            downstream.processBatch(output.projectProbeRows(rows, null, emittedRows.getCount()));
        }
    }

    /** Emits the output that depends on the matches of build rows, after all probe rows have been matched. */
    void emitBuildRows() {
        boolean emitsMatched = layout.type == JoinType.RIGHT_SEMI;
        while (layout.table.tracksBuildRows() && downstream.needsInput()) {
            int startRow = table.nextEmittedRow.getAndAdd(Batch.MAX_ROW_COUNT);
            int endRow = Math.min(table.rowCount, startRow + Batch.MAX_ROW_COUNT);
            if (startRow >= endRow) {
                return;
            }
            selection = Buffers.ensureCapacity(selection, endRow - startRow);
            int count = 0;
            for (int rowIndex = startRow; rowIndex < endRow; rowIndex++) {
                selection[count] = rowIndex;
                count += table.isMatched(rowIndex) == emitsMatched ? 1 : 0;
            }
            if (count > 0) {
                downstream.processBatch(output.projectBuildRows(selection, count));
            }
            driver.checkpoint();
        }
    }

    private boolean emitPairs(ProbeRows probeRows, int[] buildRows, int count) {
        boolean pads = isPaddingPending && count < probeRows.batch().rowCount();
        isPaddingPending = false;
        downstream.processBatch(
                pads
                        ? output.projectPaddedPairs(probeRows, buildRows, count)
                        : output.projectPairs(probeRows, buildRows, count));
        return downstream.needsInput();
    }

    private void releaseMatchCache() {
        if (matchCache != null) {
            matchCache.releaseMemory();
            matchCache = null;
        }
    }

    private Vector createMarks(ProbeFlags flags, int rowCount) {
        marks = Buffers.ensureCapacity(marks, rowCount);
        FlagLoops.widenFlags(flags.isMatched(), rowCount, marks);
        if (layout.type == JoinType.MARK) {
            return new LongVector(marks, null);
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            flags.isUnknown()[rowIndex] &= !flags.isMatched()[rowIndex];
        }
        return new LongVector(marks, flags.isUnknown());
    }
}
