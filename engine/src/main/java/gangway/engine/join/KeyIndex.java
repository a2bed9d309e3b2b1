package gangway.engine.join;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import gangway.columnar.Batch;
import gangway.columnar.ExactDivisor;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.engine.context.BatchReader;
import gangway.engine.key.BitmapKeyIndex;
import gangway.engine.key.CodeRange;
import gangway.engine.key.KeyFinder;
import gangway.engine.key.KeyTable;
import gangway.engine.memory.PooledArrays;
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
 * @param areIdsRowIndexes whether the keys are unique and numbered in the order of the rows, so that {@code idByRow} is not needed
 * @param bitmap null, or the index of the key column at {@code bitmapKey}, which determines the other columns of nearly all keys
 */
record KeyIndex(
        Supplier<KeyFinder> finders,
        int keyCount,
        long retainedBytes,
        int @Nullable [] idByRow,
        boolean areIdsRowIndexes,
        @Nullable BitmapKeyIndex bitmap,
        int bitmapKey) {
    /** A hash table is sized for unique keys, but only so far that duplicates waste little. */
    private static final int MAX_EXPECTED_KEY_COUNT = 1 << 15;

    /** A {@link KeyTable} of fewer rows translates whole dictionaries, and usually ends in an array. */
    private static final int MIN_HASHED_ROW_COUNT = 64;

    private static final int MAX_COMBINATIONS_PER_ROW = 16;

    /** The bitmap and the key filter of evenly spaced keys then take less memory than a hash table. */
    private static final int MAX_STEPS_PER_ROW = 32;

    private static final int SAMPLED_KEY_COUNT = 16;

    KeyIndex(Supplier<KeyFinder> finders, int keyCount, long retainedBytes, int[] idByRow) {
        this(finders, keyCount, retainedBytes, idByRow, false, null, 0);
    }

    /** Returns whether the columns of a composite key have so few values that a {@link KeyTable} will index an array. */
    private static boolean haveFewCombinations(TableLayout layout, List<JoinKey> keys, BuildRows rows) {
        double combinationCount = 1;
        for (JoinKey key : keys.size() == 1 ? List.<JoinKey>of() : keys) {
            CodeRange range = rows.getRange(key.buildColumn());
            combinationCount *= range == null
                    ? rows.estimateDistinctCount(
                            key.buildColumn(), layout.buildTypes().get(key.buildColumn()))
                    : (double) range.getMaximum() - range.getMinimum() + 1;
        }
        return keys.size() > 1 && combinationCount <= (double) MAX_COMBINATIONS_PER_ROW * rows.getRowCount();
    }

    static List<Batch> selectKeys(List<JoinKey> keys, BuildRows rows) {
        return rows.selectColumns(JoinLayout.getColumns(keys, JoinKey::buildColumn));
    }

    /** Indexes {@code keys} with the fastest structure that suits their values. */
    static KeyIndex indexKeys(
            TableLayout layout, List<JoinKey> keys, BuildRows rows, PooledArrays arrays, Runnable checkpoint) {
        if (hasDenseKey(layout, keys, rows)) {
            return indexByBitmap(createBitmap(keys.getFirst().buildColumn(), 0, rows, checkpoint));
        }
        if (keys.size() == 1
                && rows.getRowCount() >= MIN_HASHED_ROW_COUNT
                && isPlainInteger(layout, keys.getFirst(), rows)) {
            BitmapKeyIndex multiples = tryIndexMultiples(keys.getFirst().buildColumn(), rows, checkpoint);
            if (multiples != null) {
                return indexByBitmap(multiples);
            }
        }
        if (!keys.isEmpty() && rows.getRowCount() >= MIN_HASHED_ROW_COUNT && !haveFewCombinations(layout, keys, rows)) {
            KeyWords words = new KeyWords(layout, keys, rows);
            KeyIndex ordered = words.needsTables()
                    ? null
                    : OrderedKeyIndex.tryIndexKeys(layout, keys, words, rows, arrays, checkpoint);
            if (ordered != null) {
                return ordered;
            }
            if (keys.size() > 1 || !words.needsTables()) {
                return HashedKeyIndex.indexKeys(words, selectKeys(keys, rows), rows.getRowCount(), arrays, checkpoint);
            }
        }
        return indexByKeyTable(layout, keys, rows, checkpoint);
    }

    /** Returns null unless the keys are evenly spaced, apart from gaps, as the timestamps of minutes are. */
    private static @Nullable BitmapKeyIndex tryIndexMultiples(int keyColumn, BuildRows rows, Runnable checkpoint) {
        CodeRange range = requireNonNull(rows.getRange(keyColumn));
        long span = range.getSpan();
        if (span <= 0) {
            return null;
        }
        long step = span;
        List<Batch> batches = rows.selectColumns(keyColumn);
        for (int batchIndex : new int[] {0, batches.size() / 2, batches.size() - 1}) {
            Batch batch = batches.get(batchIndex);
            long[] keys = ((LongVector) batch.getColumn(0)).values();
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex += batch.rowCount() / SAMPLED_KEY_COUNT | 1) {
                step = LongMath.gcd(step, keys[rowIndex] - range.getMinimum());
            }
            if (span / step >= Math.min(Integer.MAX_VALUE / 2, (long) MAX_STEPS_PER_ROW * rows.getRowCount())) {
                return null;
            }
        }
        return BitmapKeyIndex.tryIndexMultiples(
                readKeys(keyColumn, rows, checkpoint), range.getMinimum(), ExactDivisor.of(step), (int) (span / step));
    }

    private static KeyIndex indexByBitmap(BitmapKeyIndex bitmap) {
        return new KeyIndex(
                bitmap::createFinder, bitmap.getKeyCount(), bitmap.getRetainedBytes(), null, false, bitmap, 0);
    }

    static BitmapKeyIndex createBitmap(int keyColumn, int shift, BuildRows rows, Runnable checkpoint) {
        CodeRange range = requireNonNull(rows.getRange(keyColumn));
        return new BitmapKeyIndex(
                readKeys(keyColumn, rows, checkpoint), 0, range.getMinimum(), range.getMaximum(), shift);
    }

    private static BatchReader readKeys(int keyColumn, BuildRows rows, Runnable checkpoint) {
        Iterator<Batch> batches = rows.selectColumns(keyColumn).iterator();
        return () -> {
            checkpoint.run();
            return batches.hasNext() ? batches.next() : null;
        };
    }

    private static KeyIndex indexByKeyTable(
            TableLayout layout, List<JoinKey> keys, BuildRows rows, Runnable checkpoint) {
        KeyTable table = new KeyTable(
                Columns.selectTypes(layout.buildTypes(), JoinLayout.getColumns(keys, JoinKey::buildColumn)));
        table.expectKeys(Math.min(rows.getRowCount(), MAX_EXPECTED_KEY_COUNT));
        int[] idByRow = computeIds(table::insertKeys, selectKeys(keys, rows), rows.getRowCount(), checkpoint);
        return new KeyIndex(table::createFinder, table.getKeyCount(), table.getRetainedBytes(), idByRow);
    }

    /** Returns whether the index of {@code rows} would be a bitmap. */
    static boolean hasDenseKey(TableLayout layout, List<JoinKey> keys, BuildRows rows) {
        return keys.size() == 1
                && isPlainInteger(layout, keys.getFirst(), rows)
                && BitmapKeyIndex.isSuitable(
                        requireNonNull(rows.getRange(keys.getFirst().buildColumn()))
                                .getSpan(),
                        rows.getRowCount());
    }

    /** Returns whether {@code key} is an integer whose NULL flags an index may ignore. */
    static boolean isPlainInteger(TableLayout layout, JoinKey key, BuildRows rows) {
        CodeRange range = rows.getRange(key.buildColumn());
        return layout.buildTypes().get(key.buildColumn()).getRepresentation() == TypeKind.Representation.LONG
                && !key.nullsEqual()
                && range != null
                && !range.isNullable();
    }

    static int[] computeIds(KeyFinder numbering, List<Batch> keys, int rowCount, Runnable checkpoint) {
        int[] idByRow = new int[rowCount];
        int[] ids = new int[Math.min(rowCount, Batch.MAX_ROW_COUNT)];
        int firstRow = 0;
        for (Batch batch : keys) {
            numbering.findKeys(batch.columns(), batch.rowCount(), ids);
            System.arraycopy(ids, 0, idByRow, firstRow, batch.rowCount());
            firstRow += batch.rowCount();
            checkpoint.run();
        }
        return idByRow;
    }
}
