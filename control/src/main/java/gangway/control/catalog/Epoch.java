package gangway.control.catalog;

import com.google.common.collect.Iterables;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A period of a table's history. {@code TRUNCATE}, {@code DROP}, the removal of a column and a change of the layout each end one.
 *
 * @param endMicros exclusive; {@code Long.MAX_VALUE} for the current epoch
 * @param table the table just before {@code endMicros}, whose files are no longer compacted; null for the current epoch
 * @param peakRowCount the most rows that the table had before a deletion, for estimates
 */
public record Epoch(
        long startMicros, long endMicros, @Nullable Table table, DeletedRows deletedRows, long peakRowCount) {
    static Epoch createCurrent(long startMicros, Table table) {
        return new Epoch(
                startMicros,
                Long.MAX_VALUE,
                null,
                DeletedRows.createEmpty(table.definition().getShardCount()),
                0);
    }

    public boolean containsTime(long timeMicros) {
        return timeMicros >= startMicros && timeMicros < endMicros;
    }

    /** Returns the size of one replica of the files that the epoch lists, of which later epochs may share some. */
    public long getByteCount() {
        return deletedRows.writes().getByteCount()
                + (table == null ? 0 : table.writes().getByteCount());
    }

    /** Returns the writes whose files the epoch retains. */
    Iterable<Write> listWrites() {
        return Iterables.concat(
                deletedRows.listWrites(),
                table == null ? List.of() : table.writes().getContents().writes());
    }

    /** It keeps no privileges or comments, because a past read uses the present ones. {@code RESTORE TABLE} needs the sequences. */
    Epoch close(long timeMicros, Table lastTable) {
        return new Epoch(
                startMicros,
                timeMicros,
                lastTable
                        .withHistory(WriteHistory.EMPTY)
                        .withAttributes(lastTable.attributes().retainOwnerAndSequences()),
                deletedRows,
                peakRowCount);
    }

    Epoch withDeletedRows(DeletedRows newDeletedRows) {
        return new Epoch(startMicros, endMicros, table, newDeletedRows, peakRowCount);
    }

    Epoch raisePeakRowCount(long rowCount) {
        return new Epoch(startMicros, endMicros, table, deletedRows, Math.max(peakRowCount, rowCount));
    }
}
