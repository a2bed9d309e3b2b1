package gangway.engine.join;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.Gatherer;
import gangway.columnar.Vector;
import gangway.columnar.simd.FlagLoops;
import gangway.columnar.simd.SelectionLoops;
import gangway.engine.key.KeyFinder;
import gangway.engine.pipeline.Driver;
import gangway.engine.vector.Columns;
import gangway.engine.vector.Selections;
import gangway.expression.evaluation.Filter;
import gangway.plan.node.JoinKey;
import org.jspecify.annotations.Nullable;

/** Finds the build rows that match each row of a probe batch. Confined to one driver. */
final class RowMatcher {
    /** Receives up to one batch of matching pairs, ordered by probe row. */
    @FunctionalInterface
    interface PairConsumer {
        /** Returns whether more pairs are needed. {@code probeRows} is null if every probe row occurs exactly once. */
        boolean acceptPairs(Batch probe, int @Nullable [] probeRows, int[] buildRows, int count);
    }

    private final JoinLayout layout;
    private final JoinTable table;
    private final Driver driver;
    private final @Nullable PairConsumer consumer;
    private final int[] probeKeyColumns;
    private final KeyFinder finder;
    private final @Nullable Filter residual;
    private final JoinProjection residualInput;
    private int[] keyIds = {};
    private int[] probeRows = {};
    private int[] buildRows = {};
    private int[] candidateRows = {};
    private int[] acceptedPairs = {};

    RowMatcher(JoinLayout layout, JoinTable table, Driver driver, @Nullable PairConsumer consumer) {
        this.layout = layout;
        this.table = table;
        this.driver = driver;
        this.consumer = consumer;
        probeKeyColumns = JoinLayout.getColumns(table.keys, JoinKey::probeColumn);
        finder = table.createFinder();
        residual = layout.residual == null ? null : Filter.compile(layout.residual, driver.context());
        residualInput = new JoinProjection(layout, table, layout.residualColumns);
    }

    /**
     * Passes the matching pairs to the consumer, and flags the build rows among them if the join tracks those.
     *
     * @param probeFlags if not null, the flag of each probe row with a match is set
     * @param eligibleFlags if not null, only the probe rows whose flag is set can match
     */
    void matchRows(Batch probe, boolean @Nullable [] probeFlags, boolean @Nullable [] eligibleFlags) {
        int rowCount = probe.rowCount();
        findKeys(probe);
        for (int rowIndex = 0; eligibleFlags != null && rowIndex < rowCount; rowIndex++) {
            keyIds[rowIndex] |= eligibleFlags[rowIndex] ? 0 : -1;
        }
        probeRows = Buffers.ensureCapacity(probeRows, rowCount);
        buildRows = Buffers.ensureCapacity(buildRows, rowCount);
        if (table.keyOffsets != null) {
            matchDuplicateKeys(probe, probeFlags, table.keyOffsets);
            return;
        }
        // If pairs are not needed, a key id stands for all rows with that key.
        int count = rowCount;
        int[] matches = keyIds;
        if (hasNegative(keyIds, rowCount)) {
            count = Selections.selectNonNegative(keyIds, rowCount, probeRows);
            matches = buildRows;
            SelectionLoops.selectBetween(keyIds, keyIds, rowCount, 0, Integer.MAX_VALUE, matches, 0);
        } else {
            System.arraycopy(Selections.getIdentity(), 0, probeRows, 0, count);
        }

        processCandidates(probe, probeFlags, matches, count);
    }

    private void findKeys(Batch probe) {
        int rowCount = probe.rowCount();
        keyIds = Buffers.ensureCapacity(keyIds, rowCount);
        int[] ids = keyIds;
        Vector[] keys = Columns.selectColumns(probe, probeKeyColumns);
        finder.findKeys(keys, rowCount, ids);
        for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
            boolean[] nulls = keys[keyIndex].nulls();
            if (nulls != null && !table.keys.get(keyIndex).nullsEqual()) {
                FlagLoops.replaceFlagged(ids, nulls, rowCount, -1, ids);
            }
        }
    }

    private void matchDuplicateKeys(Batch probe, boolean @Nullable [] probeFlags, int[] keyOffsets) {
        int capacity = (int) Math.min(Batch.MAX_ROW_COUNT, (long) probe.rowCount() * table.rowCount);
        this.probeRows = Buffers.ensureCapacity(this.probeRows, capacity);
        int[] probeRows = this.probeRows;
        this.buildRows = Buffers.ensureCapacity(this.buildRows, capacity);
        int[] buildRows = this.buildRows;
        candidateRows = Buffers.ensureCapacity(candidateRows, probe.rowCount());
        int candidateCount = Selections.selectNonNegative(keyIds, probe.rowCount(), candidateRows);
        boolean needsAllMatches = consumer != null || layout.tracksBuildRows();
        int count = 0;
        for (int index = 0; index < candidateCount; index++) {
            int probeRow = candidateRows[index];
            int endOffset = keyOffsets[keyIds[probeRow] + 1];
            for (int offset = keyOffsets[keyIds[probeRow]]; offset < endOffset; offset++) {
                probeRows[count] = probeRow;
                buildRows[count++] = offset;
                if (count == capacity) {
                    if (!processCandidates(probe, probeFlags, buildRows, count)) {
                        return;
                    }
                    count = 0;
                    driver.checkpoint();
                    if (!needsAllMatches && probeFlags != null && probeFlags[probeRow]) {
                        break;
                    }
                }
            }
        }
        processCandidates(probe, probeFlags, buildRows, count);
    }

    /** Applies the residual to the pairs of {@link #probeRows} and {@code matches}; returns whether more are needed. */
    private boolean processCandidates(Batch probe, boolean @Nullable [] probeFlags, int[] matches, int candidateCount) {
        int count = candidateCount;
        if (residual != null && count > 0) {
            acceptedPairs = Buffers.ensureCapacity(acceptedPairs, count);
            count = residual.selectRows(
                    residualInput.projectPairs(probe, getProbeSelection(probe, count), matches, count), acceptedPairs);
            Gatherer.gatherInts(probeRows, acceptedPairs, 0, count, probeRows, 0);
            Gatherer.gatherInts(matches, acceptedPairs, 0, count, matches, 0);
        }
        if (probeFlags != null) {
            setFlags(probeFlags, probeRows, count);
        }
        if (layout.tracksBuildRows()) {
            setFlags(table.matchFlags, matches, count);
        }
        return consumer == null
                || count == 0
                || consumer.acceptPairs(probe, getProbeSelection(probe, count), matches, count);
    }

    private int @Nullable [] getProbeSelection(Batch probe, int pairCount) {
        return table.keyOffsets == null && pairCount == probe.rowCount() ? null : probeRows;
    }

    private static boolean hasNegative(int[] values, int count) {
        int allBits = 0;
        for (int index = 0; index < count; index++) {
            allBits |= values[index];
        }
        return allBits < 0;
    }

    private static void setFlags(boolean[] flags, int[] selection, int count) {
        for (int index = 0; index < count; index++) {
            flags[selection[index]] = true;
        }
    }
}
