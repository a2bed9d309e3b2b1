package gangway.engine.window;

/** The current batch of a {@link WindowRows}, with the partition and the peers of each row. It starts before the first. */
final class RowCursor {
    final WindowRows rows;
    final RowRanges partitions;
    final RowRanges peers;
    /** The position of the batch's first row. */
    int position;

    int count;

    RowCursor(WindowRows rows) {
        this.rows = rows;
        partitions = new RowRanges(rows.partitionStarts());
        peers = new RowRanges(rows.peerStarts());
    }

    void advanceBatch(int rowCount) {
        position += count;
        count = rowCount;
        partitions.moveToBatch(position, count);
        peers.moveToBatch(position, count);
    }
}
