package gangway.engine.join;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.LongVector;
import gangway.columnar.TextVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.engine.key.CodeRange;
import gangway.engine.key.KeyFinder;
import gangway.engine.key.KeyTable;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.plan.node.JoinKey;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Build rows, indexed by key. Drivers share it: after construction only {@link #matchFlags} changes, and only from false
 * to true, so its races are harmless.
 */
final class JoinTable {
    /** A generous estimate of the index and the arrays that build it. */
    static final int INDEX_BYTES_PER_ROW = 32;

    final List<JoinKey> keys;
    /** Text is dictionary-encoded, so that emitting it copies no bytes. */
    final Batch rows;
    /** Row indexes ordered by key id; null if each key's id is the index of its row, or if pairs are not needed. */
    final int @Nullable [] rowsByKey;
    /** The start of each key in {@link #rowsByKey}; null if the keys are unique, or if pairs are not needed. */
    final int @Nullable [] keyOffsets;
    /** If the join tracks build rows: a flag for each row, or for each key if pairs are not needed. */
    final boolean[] matchFlags;

    private final JoinLayout layout;
    private final Supplier<KeyFinder> finders;
    private final int @Nullable [] flagIndexByRow;
    private final long indexBytes;
    private @Nullable JoinTable allCandidates;
    private @Nullable JoinTable nullCandidates;

    JoinTable(JoinLayout layout, List<JoinKey> keys, Batch buildRows, Runnable checkpoint) {
        this.layout = layout;
        this.keys = keys;
        rows = encodeText(buildRows);
        int rowCount = rows.rowCount();
        int[] keyColumns = JoinLayout.getColumns(keys, JoinKey::buildColumn);
        List<DataType> keyTypes = Columns.selectTypes(layout.buildTypes, keyColumns);
        Vector[] keyVectors = Columns.selectColumns(buildRows, keyColumns);
        int[] idByRow = new int[rowCount];
        BitmapKeyIndex bitmap = keys.size() == 1 && !keys.getFirst().nullsEqual()
                ? tryCreateBitmap(keyTypes.getFirst(), keyVectors[0], rowCount)
                : null;
        int keyCount;
        long keyBytes;
        if (bitmap != null) {
            bitmap.findKeys(keyVectors, rowCount, idByRow);
            keyCount = bitmap.getKeyCount();
            keyBytes = bitmap.getRetainedBytes();
            finders = () -> bitmap;
        } else {
            KeyTable table = createKeyTable(keyTypes, keyVectors, idByRow, checkpoint);
            keyCount = table.getKeyCount();
            keyBytes = table.getRetainedBytes();
            finders = table::createFinder;
        }
        checkpoint.run();
        keyOffsets = layout.needsPairs() && keyCount < rowCount ? new int[keyCount + 1] : null;
        if (keyOffsets != null) {
            rowsByKey = groupRows(idByRow, keyOffsets);
        } else {
            rowsByKey = layout.needsPairs() ? invertPermutation(idByRow) : null;
        }
        matchFlags = new boolean[layout.tracksBuildRows() ? rowCount : 0];
        flagIndexByRow = layout.tracksBuildRows() && !layout.needsPairs() ? idByRow : null;
        indexBytes =
                keyBytes + Integer.BYTES * ((long) rowCount + (keyOffsets == null ? 0 : keyCount)) + matchFlags.length;
    }

    KeyFinder createFinder() {
        return finders.get();
    }

    long getIndexBytes() {
        return indexBytes;
    }

    boolean isMatched(int rowIndex) {
        return matchFlags[flagIndexByRow == null ? rowIndex : flagIndexByRow[rowIndex]];
    }

    /** For a null-aware join, returns all rows, indexed without the last key. */
    synchronized JoinTable getAllCandidates() {
        if (allCandidates == null) {
            allCandidates = new JoinTable(layout, layout.candidateKeys, rows, JoinTable::skipCheckpoint);
        }
        return allCandidates;
    }

    /** For a null-aware join, returns the rows whose last key is NULL, indexed without that key. */
    synchronized JoinTable getNullCandidates() {
        if (nullCandidates == null) {
            Vector lastKey = rows.getColumn(keys.getLast().buildColumn());
            int[] selection =
                    IntStream.range(0, rows.rowCount()).filter(lastKey::isNull).toArray();
            Batch nullRows =
                    new BatchGatherer(layout.buildTypes).gatherRows(rows.columns(), selection, selection.length);
            nullCandidates = new JoinTable(layout, layout.candidateKeys, nullRows, JoinTable::skipCheckpoint);
        }
        return nullCandidates;
    }

    /** For use under the table's lock: a driver that yielded there would leave the waiting drivers holding every core. */
    private static void skipCheckpoint() {}

    private static Batch encodeText(Batch batch) {
        Vector[] columns = batch.columns().clone();
        int[] codes = null;
        for (int columnIndex = 0; columnIndex < columns.length && batch.rowCount() > 0; columnIndex++) {
            if (columns[columnIndex] instanceof TextVector text) {
                codes = codes == null ? Columns.createRange(0, batch.rowCount()) : codes;
                columns[columnIndex] =
                        new DictionaryVector(codes, new Dictionary(text, batch.rowCount()), text.nulls());
            }
        }
        return new Batch(batch.rowCount(), columns);
    }

    private static @Nullable BitmapKeyIndex tryCreateBitmap(DataType type, Vector key, int rowCount) {
        if (type.getRepresentation() != TypeKind.Representation.LONG || key.nulls() != null) {
            return null;
        }
        CodeRange range = new CodeRange();
        range.includeCodes((LongVector) key, rowCount);
        return BitmapKeyIndex.isSuitable(range, rowCount)
                ? new BitmapKeyIndex(((LongVector) key).values(), rowCount, range)
                : null;
    }

    private static KeyTable createKeyTable(
            List<DataType> keyTypes, Vector[] keyVectors, int[] idByRow, Runnable checkpoint) {
        KeyTable table = new KeyTable(keyTypes);
        BatchGatherer gatherer = new BatchGatherer(keyTypes);
        int[] ids = new int[Math.min(idByRow.length, Batch.MAX_ROW_COUNT)];
        for (int startRow = 0; startRow < idByRow.length; startRow += ids.length) {
            int count = Math.min(ids.length, idByRow.length - startRow);
            table.insertKeys(gatherer.gatherRange(keyVectors, startRow, count).columns(), count, ids);
            System.arraycopy(ids, 0, idByRow, startRow, count);
            checkpoint.run();
        }
        return table;
    }

    /** Returns the row indexes in a stable order by key id, and fills {@code keyOffsets}. */
    private static int[] groupRows(int[] idByRow, int[] keyOffsets) {
        for (int id : idByRow) {
            keyOffsets[id]++;
        }
        for (int id = 1; id < keyOffsets.length; id++) {
            keyOffsets[id] += keyOffsets[id - 1];
        }
        int[] rowsByKey = new int[idByRow.length];
        for (int rowIndex = idByRow.length - 1; rowIndex >= 0; rowIndex--) {
            rowsByKey[--keyOffsets[idByRow[rowIndex]]] = rowIndex;
        }
        return rowsByKey;
    }

    /** Returns null if {@code idByRow} is the identity. */
    private static int @Nullable [] invertPermutation(int[] idByRow) {
        int fixedCount = 0;
        while (fixedCount < idByRow.length && idByRow[fixedCount] == fixedCount) {
            fixedCount++;
        }
        if (fixedCount == idByRow.length) {
            return null;
        }
        int[] rowById = new int[idByRow.length];
        for (int rowIndex = 0; rowIndex < idByRow.length; rowIndex++) {
            rowById[idByRow[rowIndex]] = rowIndex;
        }
        return rowById;
    }
}
