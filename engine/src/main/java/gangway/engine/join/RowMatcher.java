package gangway.engine.join;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DictionaryVector;
import gangway.columnar.RowSelection;
import gangway.columnar.Vector;
import gangway.engine.key.KeyFinder;
import gangway.engine.pipeline.Driver;
import gangway.engine.vector.Columns;
import gangway.engine.vector.Selections;
import gangway.expression.Expression;
import gangway.expression.evaluation.ExpressionAccount;
import gangway.expression.evaluation.Filter;
import gangway.plan.node.JoinKey;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the build rows that match each row of a probe batch. Confined to one driver. */
final class RowMatcher {
    /** Receives up to one batch of matching pairs, ordered by probe row. */
    @FunctionalInterface
    interface PairConsumer {
        /** Returns whether more pairs are needed. */
        boolean acceptPairs(ProbeRows probeRows, int[] buildRows, int count);
    }

    /** Beyond this many consecutive pairs, vector instructions list them faster. */
    private static final int MIN_FILLED_PAIR_COUNT = 16;

    private static final int UNROLLED_PAIR_COUNT = 4;

    private final JoinLayout layout;
    private final JoinTable table;
    private final Driver driver;
    private final @Nullable PairConsumer consumer;
    private final int[] probeKeyColumns;
    private final KeyFinder finder;
    private @Nullable CandidateFinder candidateFinder;
    private final PeriodIndex.@Nullable Finder periodFinder;
    private final @Nullable Filter residual;
    private final ExpressionAccount residualAccount;
    private final JoinProjection residualInput;

    /** The probe rows whose key is in the table. */
    private final RowSelection candidates = new RowSelection();

    private int[] keyIds = {};
    private int[] startOffsets = {};
    private int[] endOffsets = {};
    private int[] probeRows = {};
    private int[] buildRows = {};

    RowMatcher(JoinLayout layout, JoinTable table, Driver driver, @Nullable PairConsumer consumer) {
        this.layout = layout;
        this.table = table;
        this.driver = driver;
        this.consumer = consumer;
        probeKeyColumns = JoinLayout.getColumns(table.keys, JoinKey::probeColumn);
        finder = createFinder(layout, table);
        candidateFinder = table.createRangeFinder();
        periodFinder = table.createPeriodFinder();
        Expression condition = periodFinder != null && layout.residualConjunctCount == 2 ? null : layout.residual;
        int[] columns = layout.residualColumns;
        if (condition != null && table.rowCount == 1) {
            condition = SingleRowResidual.bindBuildRow(condition, layout, table, driver);
            columns = Arrays.stream(columns)
                    .filter(column -> column < layout.probeTypes.size())
                    .toArray();
        }
        residualAccount = new ExpressionAccount(condition == null ? List.of() : List.of(condition), driver.context());
        residual = condition == null ? null : Filter.compile(condition, driver.context());
        residualInput = new JoinProjection(layout, table, columns);
    }

    void useRules(@Nullable RuleFinder rules) {
        candidateFinder = rules == null ? candidateFinder : rules;
    }

    static KeyFinder createFinder(JoinLayout layout, JoinTable table) {
        return table.keys.size() == 1 && !table.hasDenseKey
                ? new DictionaryFinder(new RunFinder(
                        table.createFinder(),
                        layout.probeTypes.get(table.keys.getFirst().probeColumn())))
                : table.createFinder();
    }

    /**
     * Passes the matching pairs to the consumer, and flags the build rows among them if the join tracks those.
     *
     * @param probeFlags if not null, the flag of each probe row with a match is set
     * @param eligibleFlags if not null, only the probe rows whose flag is set can match
     */
    void matchRows(Batch probe, boolean @Nullable [] probeFlags, boolean @Nullable [] eligibleFlags) {
        findCandidates(probe);
        if (eligibleFlags != null) {
            candidates.retainFlags(eligibleFlags, true);
        }
        if (table.keyOffsets != null && periodFinder == null) {
            matchDuplicateKeys(probe, probeFlags, table.keyOffsets);
            return;
        }
        // If pairs are not needed, a key id stands for all rows with that key.
        if (!candidates.isWholeBatch()) {
            candidates.gatherInts(keyIds, keyIds);
        }
        if (periodFinder != null) {
            periodFinder.findPeriods(probe, candidates, keyIds);
        }
        processPairs(new ProbeRows.Selected(probe, candidates), keyIds, candidates.getCount(), probeFlags);
    }

    /** Returns whether a probe row has at most one match, so that the consumer gets all pairs of a batch in one call. */
    boolean hasUniqueMatches() {
        return table.keyOffsets == null || periodFinder != null;
    }

    private void findCandidates(Batch probe) {
        keyIds = Buffers.ensureCapacity(keyIds, probe.rowCount());
        Vector[] keys = Columns.selectColumns(probe, probeKeyColumns);
        candidates.selectAll(probe.rowCount());
        for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
            boolean[] nulls = keys[keyIndex].nulls();
            if (nulls != null && !table.keys.get(keyIndex).nullsEqual()) {
                candidates.retainFlags(nulls, false);
                if (keys[keyIndex] instanceof DictionaryVector encoded) {
                    keys[keyIndex] = encoded.withNulls(null);
                }
            }
        }
        finder.findKeys(keys, probe.rowCount(), keyIds);
        candidates.retainAtLeast(keyIds, 0);
    }

    private void matchDuplicateKeys(Batch probe, boolean @Nullable [] probeFlags, int[] keyOffsets) {
        // A loop without a branch overlaps the cache misses of the offsets.
        candidates.gatherInts(keyIds, keyIds);
        startOffsets = Buffers.ensureCapacity(startOffsets, candidates.getCount());
        endOffsets = Buffers.ensureCapacity(endOffsets, candidates.getCount());
        for (int index = 0; index < candidates.getCount(); index++) {
            startOffsets[index] = keyOffsets[keyIds[index]];
            endOffsets[index] = keyOffsets[keyIds[index] + 1];
        }
        if (candidateFinder != null) {
            candidateFinder.loadBatch(probe);
        }
        // If one match decides a probe row, its pairs are tested in rounds of growing size.
        boolean[] decidedFlags = consumer != null || layout.table.tracksBuildRows() ? null : probeFlags;
        if (decidedFlags == null && candidateFinder == null && table.unmatchedRanges == null) {
            matchAllPairs(probe, probeFlags);
            return;
        }
        long maxPairCount = decidedFlags == null ? Integer.MAX_VALUE : 2;
        while (matchRound(probe, probeFlags, decidedFlags, maxPairCount)) {
            maxPairCount *= 4;
        }
    }

    /** Tests every pair of each candidate. Most keys have few rows, and those are listed without a branch on their count. */
    private void matchAllPairs(Batch probe, boolean @Nullable [] probeFlags) {
        int capacity = reservePairs(probe);
        int[] probeRows = this.probeRows;
        int[] buildRows = this.buildRows;
        ProbeRows listedRows = new ProbeRows.Listed(probe, probeRows);
        int[] candidateRows = candidates.getRows();
        int count = 0;
        for (int index = 0; index < candidates.getCount(); index++) {
            int probeRow = candidateRows[index];
            int offset = startOffsets[index];
            int endOffset = endOffsets[index];
            do {
                if (count > capacity - UNROLLED_PAIR_COUNT) {
                    if (!processPairs(listedRows, buildRows, count, probeFlags)) {
                        return;
                    }
                    count = 0;
                    driver.checkpoint();
                }
                int pairCount = Math.min(endOffset - offset, capacity - count);
                if (pairCount > MIN_FILLED_PAIR_COUNT) {
                    fillPairs(probeRow, offset, count, pairCount);
                } else {
                    // The next pairs overwrite the excess.
                    for (int pairIndex = 0; pairIndex < UNROLLED_PAIR_COUNT; pairIndex++) {
                        probeRows[count + pairIndex] = probeRow;
                        buildRows[count + pairIndex] = offset + pairIndex;
                    }
                    pairCount = Math.min(pairCount, UNROLLED_PAIR_COUNT);
                }
                count += pairCount;
                offset += pairCount;
            } while (offset < endOffset);
        }
        var _ = processPairs(listedRows, buildRows, count, probeFlags);
    }

    /** Returns how many pairs of {@code probe} the arrays {@link #probeRows} and {@link #buildRows} now hold. */
    private int reservePairs(Batch probe) {
        int capacity = Math.clamp((long) probe.rowCount() * table.rowCount, UNROLLED_PAIR_COUNT, Batch.MAX_ROW_COUNT);
        probeRows = Buffers.ensureCapacity(probeRows, capacity);
        buildRows = Buffers.ensureCapacity(buildRows, capacity);
        return capacity;
    }

    /** Lists {@code pairCount} pairs of {@code probeRow} and consecutive build rows, from {@code startIndex}. */
    private void fillPairs(int probeRow, int firstBuildRow, int startIndex, int pairCount) {
        Arrays.fill(probeRows, startIndex, startIndex + pairCount, probeRow);
        Selections.fillAscending(buildRows, startIndex, pairCount, firstBuildRow);
    }

    /** Tests up to {@code maxPairCount} further pairs of each undecided candidate, and returns whether any are left. */
    private boolean matchRound(
            Batch probe, boolean @Nullable [] probeFlags, boolean @Nullable [] decidedFlags, long maxPairCount) {
        int capacity = reservePairs(probe);
        int[] probeRows = this.probeRows;
        int[] buildRows = this.buildRows;
        ProbeRows listedRows = new ProbeRows.Listed(probe, probeRows);
        int[] candidateRows = candidates.getRows();
        CandidateFinder entries = candidateFinder;
        boolean hasRemainingPairs = false;
        int count = 0;
        for (int index = 0; index < candidates.getCount(); index++) {
            int probeRow = candidateRows[index];
            if (table.unmatchedRanges != null) {
                skipFlaggedRows(table.unmatchedRanges, index);
            }
            int offset = startOffsets[index];
            int endOffset = endOffsets[index];
            if (offset >= endOffset || (decidedFlags != null && decidedFlags[probeRow])) {
                continue;
            }
            offset = entries == null ? offset : entries.findFirstEntry(probeRow, offset, endOffset);
            for (int pairCount = 0; offset < endOffset && pairCount < maxPairCount; pairCount++) {
                if (endOffset - offset > MIN_FILLED_PAIR_COUNT && decidedFlags == null) {
                    int filledCount = Math.min(endOffset - offset, capacity - count) - 1;
                    if (entries == null) {
                        fillPairs(probeRow, offset, count, filledCount);
                    } else {
                        filledCount = entries.copyRun(probeRow, offset, offset + filledCount + 1, buildRows, count);
                        Arrays.fill(probeRows, count, count + filledCount, probeRow);
                    }
                    count += filledCount;
                    offset += filledCount;
                }
                probeRows[count] = probeRow;
                buildRows[count++] = getPosition(offset);
                offset = entries == null ? offset + 1 : entries.findEntry(probeRow, offset + 1, endOffset);
                if (count == capacity) {
                    if (!processPairs(listedRows, buildRows, count, probeFlags)) {
                        return false;
                    }
                    count = 0;
                    driver.checkpoint();
                }
            }
            startOffsets[index] = offset;
            hasRemainingPairs |= offset < endOffset;
        }
        return processPairs(listedRows, buildRows, count, probeFlags) && hasRemainingPairs;
    }

    /** Removes the flagged rows from both ends of the offsets of the candidate at {@code index}. */
    private void skipFlaggedRows(JoinTable.UnmatchedRanges unmatched, int index) {
        int start = unmatched.starts()[keyIds[index]];
        int end = unmatched.ends()[keyIds[index]];
        while (start < end && table.matchFlags[getPosition(start)]) {
            unmatched.starts()[keyIds[index]] = ++start;
        }
        while (start < end && table.matchFlags[getPosition(end - 1)]) {
            unmatched.ends()[keyIds[index]] = --end;
        }
        startOffsets[index] = start;
        endOffsets[index] = end;
    }

    private int getPosition(int offset) {
        return candidateFinder == null ? offset : candidateFinder.getPosition(offset);
    }

    /** Applies the residual to the pairs of {@code candidateRows} and {@code matches}; returns whether more are needed. */
    private boolean processPairs(
            ProbeRows candidateRows, int[] matches, int candidateCount, boolean @Nullable [] probeFlags) {
        ProbeRows rows = candidateRows;
        int count = candidateCount;
        if (residual != null && count > 0) {
            residualAccount.reserveRows(count);
            RowSelection accepted = residual.selectRows(residualInput.projectPairs(rows, matches, count));
            probeRows = Buffers.ensureCapacity(probeRows, count);
            accepted.gatherInts(rows.indexes(), probeRows);
            accepted.gatherInts(matches, matches);
            rows = new ProbeRows.Listed(rows.batch(), probeRows);
            count = accepted.getCount();
        }
        if (probeFlags != null) {
            setFlags(probeFlags, rows.indexes(), count);
        }
        if (layout.table.tracksBuildRows()) {
            setFlags(table.matchFlags, matches, count);
        }
        return consumer == null || count == 0 || consumer.acceptPairs(rows, matches, count);
    }

    private static void setFlags(boolean[] flags, int[] selection, int count) {
        for (int index = 0; index < count; index++) {
            flags[selection[index]] = true;
        }
    }
}
