package gangway.engine.window;

/** The current row of one function, with its partition and peers. Ends are exclusive. It starts before the first row. */
final class RowCursor {
    final WindowRows rows;
    int position = -1;
    int partitionStart;
    int partitionEnd;
    int peerStart;
    int peerEnd;
    /** The index of the current group of peers in its partition. */
    int peerGroupIndex;

    RowCursor(WindowRows rows) {
        this.rows = rows;
    }

    void advanceRow() {
        if (++position == partitionEnd) {
            partitionStart = position;
            partitionEnd = rows.partitionStarts().nextSetBit(position + 1);
            peerGroupIndex = -1;
        }
        if (position == peerEnd) {
            peerStart = position;
            peerEnd = rows.peerStarts().nextSetBit(position + 1);
            peerGroupIndex++;
        }
    }
}
