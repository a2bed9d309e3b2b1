package gangway.worker.task;

import gangway.columnar.Batch;

/** Identifies a stored row of one table. */
record StoredRowId(int shard, long writeId, long rowIndex) {
    /** Reads the last three columns of a batch of {@link StoredRows}. */
    static StoredRowId readFrom(Batch rows, int index) {
        int end = rows.columns().length;
        return new StoredRowId(
                (int) TableWriter.getLongs(rows, end - 3)[index],
                TableWriter.getLongs(rows, end - 2)[index],
                TableWriter.getLongs(rows, end - 1)[index]);
    }
}
