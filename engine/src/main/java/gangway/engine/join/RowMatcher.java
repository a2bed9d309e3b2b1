package gangway.engine.join;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.Gatherer;
import gangway.columnar.Vector;
import gangway.engine.key.KeyFinder;
import gangway.engine.pipeline.Driver;
import gangway.engine.vector.Columns;
import gangway.engine.vector.Scratch;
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
        residualInput = new JoinProjection(layout, layout.residualColumns);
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
        probeRows = Scratch.ensureLength(probeRows, rowCount);
        buildRows = Scratch.ensureLength(buildRows, rowCount);
        if (table.keyOffsets != null) {
            matchDuplicateKeys(probe, probeFlags, table.keyOffsets, requireNonNull(table.rowsByKey));
            return;
        }
        // If pairs are not needed, a key id stands for all rows with that key.
        int count = rowCount;
        int[] matches = keyIds;
        if (hasNegative(keyIds, rowCount)) {
            count = Selections.selectNonNegative(keyIds, rowCount, probeRows);
            matches = buildRows;
            Gatherer.gatherInts(keyIds, probeRows, 0, count, matches, 0);
        } else {
            System.arraycopy(Selections.getIdentity(), 0, probeRows, 0, count);
        }
        if (table.rowsByKey != null) {
            Gatherer.gatherInts(table.rowsByKey, matches, 0, count, matches, 0);
        }
        processCandidates(probe, probeFlags, matches, count);
    }

    private void findKeys(Batch probe) {
        int rowCount = probe.rowCount();
        keyIds = Scratch.ensureLength(keyIds, rowCount);
        int[] ids = keyIds;
        Vector[] keys = Columns.selectColumns(probe, probeKeyColumns);
        finder.findKeys(keys, rowCount, ids);
        for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
            boolean[] nulls = keys[keyIndex].nulls();
            if (nulls != null && !table.keys.get(keyIndex).nullsEqual()) {
                for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                    ids[rowIndex] |= (int) ~Selections.getValueMask(nulls[rowIndex]);
                }
            }
        }
    }

    private void matchDuplicateKeys(Batch probe, boolean @Nullable [] probeFlags, int[] keyOffsets, int[] rowsByKey) {
        int capacity = (int) Math.min(Batch.MAX_ROW_COUNT, (long) probe.rowCount() * rowsByKey.length);
        this.probeRows = Scratch.ensureLength(this.probeRows, capacity);
        int[] probeRows = this.probeRows;
        this.buildRows = Scratch.ensureLength(this.buildRows, capacity);
        int[] buildRows = this.buildRows;
        candidateRows = Scratch.ensureLength(candidateRows, probe.rowCount());
        int candidateCount = Selections.selectNonNegative(keyIds, probe.rowCount(), candidateRows);
        boolean needsAllMatches = consumer != null || layout.tracksBuildRows();
        int count = 0;
        for (int index = 0; index < candidateCount; index++) {
            int probeRow = candidateRows[index];
            int endOffset = keyOffsets[keyIds[probeRow] + 1];
            for (int offset = keyOffsets[keyIds[probeRow]]; offset < endOffset; offset++) {
                probeRows[count] = probeRow;
                buildRows[count++] = rowsByKey[offset];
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
            acceptedPairs = Scratch.ensureLength(acceptedPairs, count);
            count = residual.selectRows(
                    residualInput.projectPairs(probe, getProbeSelection(probe, count), table.rows, matches, count),
                    acceptedPairs);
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
