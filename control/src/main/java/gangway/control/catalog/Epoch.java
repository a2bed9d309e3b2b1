package gangway.control.catalog;

import com.google.common.collect.Iterables;
import gangway.columnar.SinceVersion;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A period of a table's history. {@code TRUNCATE}, {@code DROP}, the removal of a column and a change of the layout each end one.
 *
 * @param endMicros exclusive; {@code Long.MAX_VALUE} for the current epoch
 * @param table the table just before {@code endMicros}, whose files are no longer compacted; null for the current epoch
 * @param peakRowCount the most rows that the table had before a deletion, for estimates
 * @param additionMicrosByColumnId when each column was added that the table lacked at {@code startMicros}
 * @param isPopulated false while the table is a materialized view {@code WITH NO DATA}, whose change ends an epoch too
 * @param earlierNames null if no retained time precedes a rename or widening. Those before cluster version 2 are unknown.
 */
public record Epoch(
        long startMicros,
        long endMicros,
        @Nullable Table table,
        DeletedRows deletedRows,
        long peakRowCount,
        Map<Integer, Long> additionMicrosByColumnId,
        boolean isPopulated,
        @SinceVersion(2) @Nullable EarlierNames earlierNames) {
    /** The start of an epoch that no read can select. It keeps a table for {@code UNDROP} with the changes of the commit that dropped it. */
    static final long UNREADABLE_START = Long.MAX_VALUE;

    static Epoch createCurrent(long startMicros, Table table) {
        return createCurrent(startMicros, table, /* isPopulated= */ true);
    }

    static Epoch createCurrent(long startMicros, Table table, boolean isPopulated) {
        return new Epoch(
                startMicros,
                Long.MAX_VALUE,
                null,
                DeletedRows.createEmpty(table.definition().getShardCount()),
                0,
                Map.of(),
                isPopulated,
                null);
    }

    /** Returns whether a column of the epoch's last definition already existed at {@code timeMicros}. */
    boolean hasColumnAt(int columnId, long timeMicros) {
        return additionMicrosByColumnId.getOrDefault(columnId, startMicros) <= timeMicros;
    }

    boolean isRetained(RetainedTimes times) {
        boolean isOnlyForUndrop = startMicros == UNREADABLE_START && endMicros < startMicros;
        return table == null
                || times.overlapsRange(startMicros, endMicros)
                || (isOnlyForUndrop && endMicros > times.horizonMicros());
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

    /** Returns the time up to which reads need the files of {@code writeId}, one of {@link #listWrites}. */
    long getEndMicros(long writeId) {
        DeletedRows.Bound bound = deletedRows.bounds().get(writeId);
        return bound == null ? endMicros : bound.maxDeletionMicros();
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
                peakRowCount,
                additionMicrosByColumnId,
                isPopulated,
                earlierNames);
    }

    Epoch addColumn(int columnId, long timeMicros) {
        return new Epoch(
                startMicros,
                endMicros,
                table,
                deletedRows,
                peakRowCount,
                PersistentMaps.toSortedMap(additionMicrosByColumnId).plus(columnId, timeMicros),
                isPopulated,
                earlierNames);
    }

    Epoch withTable(Table newTable) {
        return new Epoch(
                startMicros,
                endMicros,
                newTable,
                deletedRows,
                peakRowCount,
                additionMicrosByColumnId,
                isPopulated,
                earlierNames);
    }

    Epoch withDeletedRows(DeletedRows newDeletedRows) {
        return new Epoch(
                startMicros,
                endMicros,
                table,
                newDeletedRows,
                peakRowCount,
                additionMicrosByColumnId,
                isPopulated,
                earlierNames);
    }

    Epoch raisePeakRowCount(long rowCount) {
        return new Epoch(
                startMicros,
                endMicros,
                table,
                deletedRows,
                Math.max(peakRowCount, rowCount),
                additionMicrosByColumnId,
                isPopulated,
                earlierNames);
    }

    EarlierNames getEarlierNames() {
        return earlierNames == null ? EarlierNames.EMPTY : earlierNames;
    }

    Epoch withEarlierNames(@Nullable EarlierNames newNames) {
        return new Epoch(
                startMicros,
                endMicros,
                table,
                deletedRows,
                peakRowCount,
                additionMicrosByColumnId,
                isPopulated,
                newNames);
    }
}
