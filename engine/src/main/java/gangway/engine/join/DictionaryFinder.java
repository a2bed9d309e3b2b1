package gangway.engine.join;

import gangway.columnar.Batch;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.Gatherer;
import gangway.columnar.Vector;
import gangway.engine.key.KeyFinder;
import gangway.engine.vector.Columns;
import org.jspecify.annotations.Nullable;

/** Looks up each entry of a text key's dictionary once, as soon as enough rows have used it to pay for that. Confined to one driver. */
final class DictionaryFinder implements KeyFinder {
    /** The ids of a larger dictionary would miss the CPU cache as often as the table does. */
    private static final int MAX_ENTRY_COUNT = 1 << 16;

    private final KeyFinder finder;
    private @Nullable Dictionary dictionary;
    private long dictionaryRowCount;
    private int @Nullable [] idByEntry;

    DictionaryFinder(KeyFinder finder) {
        this.finder = finder;
    }

    @Override
    public void findKeys(Vector[] keys, int rowCount, int[] ids) {
        if (keys[0] instanceof DictionaryVector encoded && encoded.nulls() == null) {
            int[] entryIds = findEntryIds(encoded.dictionary(), rowCount);
            if (entryIds != null) {
                Gatherer.gatherInts(entryIds, encoded.codes(), 0, rowCount, ids, 0);
                return;
            }
        }
        finder.findKeys(keys, rowCount, ids);
    }

    /** Returns null while {@code current} has more entries than rows have used it. */
    private int @Nullable [] findEntryIds(Dictionary current, int rowCount) {
        if (!current.equals(dictionary)) {
            dictionary = current;
            dictionaryRowCount = 0;
            idByEntry = null;
        }
        dictionaryRowCount += rowCount;
        if (idByEntry == null && current.getSize() <= Math.min(MAX_ENTRY_COUNT, dictionaryRowCount)) {
            idByEntry = new int[current.getSize()];
            int[] ids = new int[Math.min(Batch.MAX_ROW_COUNT, idByEntry.length)];
            for (int start = 0; start < idByEntry.length; start += ids.length) {
                int count = Math.min(ids.length, idByEntry.length - start);
                finder.findKeys(
                        new Vector[] {new DictionaryVector(Columns.createRange(start, count), current, null)},
                        count,
                        ids);
                System.arraycopy(ids, 0, idByEntry, start, count);
            }
        }
        return idByEntry;
    }
}
