package gangway.engine.join;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.TypeKind;
import gangway.engine.context.BatchReader;
import gangway.engine.key.BitmapKeyIndex;
import gangway.engine.key.CodeRange;
import gangway.engine.key.KeyFinder;
import gangway.engine.key.KeyTable;
import gangway.engine.vector.Columns;
import gangway.plan.node.JoinKey;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The distinct keys of some build rows, numbered from 0.
 *
 * @param idByRow the id of each row's key, or null if indexing did not compute them
 * @param bitmap null unless the key is one dense integer
 */
record KeyIndex(
        Supplier<KeyFinder> finders,
        int keyCount,
        long retainedBytes,
        int @Nullable [] idByRow,
        @Nullable BitmapKeyIndex bitmap) {
    /** A hash table is sized for unique keys, but only so far that duplicates waste little. */
    private static final int MAX_EXPECTED_KEY_COUNT = 1 << 15;

    /** A hash table of fewer rows stays in the cache, whatever the order of the probes. */
    private static final int MIN_SPARSE_ROW_COUNT = 1 << 13;

    /** Indexes {@code keys} with the fastest structure that suits their values. */
    static KeyIndex indexKeys(JoinLayout layout, List<JoinKey> keys, BuildRows rows, Runnable checkpoint) {
        KeyIndex ordered = tryIndexInOrder(layout, keys, rows, checkpoint);
        return ordered != null ? ordered : indexByHash(layout, keys, rows, checkpoint);
    }

    /** Returns whether the keys are dense, or arrive roughly in order, so that even a large index is accessed in cache. */
    static boolean hasLocality(JoinLayout layout, BuildRows rows) {
        return hasDenseKey(layout, layout.keys, rows)
                || layout.keys.stream().anyMatch(key -> {
                    if (!isPlainInteger(layout, key, rows)) {
                        return false;
                    }
                    long[] values = rows.sampleDistinctValues(key.buildColumn());
                    long interquartileRange = values[3 * values.length / 4] - values[values.length / 4];
                    return Long.compareUnsigned(
                                    interquartileRange,
                                    requireNonNull(rows.getRange(key.buildColumn()))
                                                    .getSpan()
                                            >>> 3)
                            < 0;
                });
    }

    /** Returns an index in which close keys have close ids, or null if the keys suit none. */
    static @Nullable KeyIndex tryIndexInOrder(
            JoinLayout layout, List<JoinKey> keys, BuildRows rows, Runnable checkpoint) {
        if (!hasDenseKey(layout, keys, rows)) {
            return rows.getRowCount() < MIN_SPARSE_ROW_COUNT
                    ? null
                    : SparseKeyIndex.tryIndexKeys(layout, keys, rows, checkpoint);
        }
        int keyColumn = keys.getFirst().buildColumn();
        CodeRange range = requireNonNull(rows.getRange(keyColumn));
        Iterator<Batch> batches = rows.selectColumns(keyColumn).iterator();
        BatchReader reader = () -> {
            checkpoint.run();
            return batches.hasNext() ? batches.next() : null;
        };
        BitmapKeyIndex bitmap = new BitmapKeyIndex(reader, 0, range.getMinimum(), range.getMaximum());
        return new KeyIndex(bitmap::createFinder, bitmap.getKeyCount(), bitmap.getRetainedBytes(), null, bitmap);
    }

    static KeyIndex indexByHash(JoinLayout layout, List<JoinKey> keys, BuildRows rows, Runnable checkpoint) {
        KeyTable table =
                new KeyTable(Columns.selectTypes(layout.buildTypes, JoinLayout.getColumns(keys, JoinKey::buildColumn)));
        table.expectKeys(Math.min(rows.getRowCount(), MAX_EXPECTED_KEY_COUNT));
        int[] idByRow = computeIds(table::insertKeys, keys, rows, checkpoint);
        return new KeyIndex(table::createFinder, table.getKeyCount(), table.getRetainedBytes(), idByRow, null);
    }

    /** Returns whether the index of {@code rows} would be a bitmap. */
    static boolean hasDenseKey(JoinLayout layout, List<JoinKey> keys, BuildRows rows) {
        return keys.size() == 1
                && isPlainInteger(layout, keys.getFirst(), rows)
                && BitmapKeyIndex.isSuitable(
                        requireNonNull(rows.getRange(keys.getFirst().buildColumn()))
                                .getSpan(),
                        rows.getRowCount());
    }

    /** Returns whether {@code key} is an integer whose NULL flags an index may ignore. */
    static boolean isPlainInteger(JoinLayout layout, JoinKey key, BuildRows rows) {
        CodeRange range = rows.getRange(key.buildColumn());
        return layout.buildTypes.get(key.buildColumn()).getRepresentation() == TypeKind.Representation.LONG
                && !key.nullsEqual()
                && range != null
                && !range.isNullable();
    }

    static int[] computeIds(KeyFinder numbering, List<JoinKey> keys, BuildRows rows, Runnable checkpoint) {
        int[] idByRow = new int[rows.getRowCount()];
        int[] ids = new int[Math.min(rows.getRowCount(), Batch.MAX_ROW_COUNT)];
        int firstRow = 0;
        for (Batch batch : rows.selectColumns(JoinLayout.getColumns(keys, JoinKey::buildColumn))) {
            numbering.findKeys(batch.columns(), batch.rowCount(), ids);
            System.arraycopy(ids, 0, idByRow, firstRow, batch.rowCount());
            firstRow += batch.rowCount();
            checkpoint.run();
        }
        return idByRow;
    }
}
