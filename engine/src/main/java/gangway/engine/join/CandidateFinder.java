package gangway.engine.join;

import gangway.columnar.Batch;

/** Skips build rows that cannot satisfy a join's residual. The entries of a key are its rows, in some order. Confined to one driver. */
interface CandidateFinder {
    void loadBatch(Batch probe);

    /** Returns the first candidate among the entries of one key, or {@code end}. */
    default int findFirstEntry(int probeRow, int start, int end) {
        return findEntry(probeRow, start, end);
    }

    /** Returns the first candidate from {@code start}, which is not before the key's first, or {@code end}. */
    int findEntry(int probeRow, int start, int end);

    /**
     * Writes the positions of consecutive candidates from the candidate {@code start} to {@code target}, and returns their count. It
     * leaves at least one to the caller, so the entry after them is a candidate before {@code end}.
     */
    default int copyRun(int probeRow, int start, int end, int[] target, int targetIndex) {
        return 0;
    }

    default int getPosition(int entry) {
        return entry;
    }
}
