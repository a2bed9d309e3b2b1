package gangway.engine.join;

import static gangway.engine.key.TextKeyEncoder.NOT_CACHED;

import gangway.columnar.Buffers;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.Gatherer;
import gangway.columnar.Vector;
import gangway.columnar.simd.SelectionLoops;
import gangway.engine.key.KeyFinder;
import gangway.engine.key.TextKeyEncoder;
import java.util.Arrays;

/** Looks up each entry of a text key's dictionary once, for the first row that uses it. Confined to one driver. */
final class DictionaryFinder implements KeyFinder {
    /** The ids of a larger dictionary would miss the CPU cache as often as the table does. */
    private static final int MAX_ENTRY_COUNT = 1 << 17;

    /** Clearing the ids of this many entries costs less than one lookup. */
    private static final int MAX_ENTRIES_PER_ROW = 32;

    private final KeyFinder finder;
    private long dictionaryId = Dictionary.NO_ID;

    /** The rows that must still use that dictionary before {@link #idByEntry} is valid. */
    private int remainingRowCount;

    private int[] idByEntry = {};
    private int[] newEntries = {};

    DictionaryFinder(KeyFinder finder) {
        this.finder = finder;
    }

    @Override
    public void findKeys(Vector[] keys, int rowCount, int[] ids) {
        if (!(keys[0] instanceof DictionaryVector(int[] codes, Dictionary current, boolean[] nulls))
                || nulls != null
                || !prepareIds(current, rowCount)) {
            finder.findKeys(keys, rowCount, ids);
            return;
        }
        Gatherer.gatherInts(idByEntry, codes, 0, rowCount, ids, 0);
        newEntries = Buffers.ensureCapacity(newEntries, rowCount);
        int uncachedCount = SelectionLoops.selectBetween(ids, codes, rowCount, NOT_CACHED, NOT_CACHED, newEntries, 0);
        if (uncachedCount == 0) {
            return;
        }
        int entryCount = TextKeyEncoder.removeRepeatedEntries(idByEntry, newEntries, uncachedCount);
        finder.findKeys(new Vector[] {new DictionaryVector(newEntries, current, null)}, entryCount, ids);
        for (int index = 0; index < entryCount; index++) {
            idByEntry[newEntries[index]] = ids[index];
        }
        Gatherer.gatherInts(idByEntry, codes, 0, rowCount, ids, 0);
    }

    /** Returns whether {@link #idByEntry} belongs to {@code current}. */
    private boolean prepareIds(Dictionary current, int rowCount) {
        if (current.getId() != dictionaryId) {
            dictionaryId = current.getId();
            remainingRowCount = Math.ceilDiv(current.getSize(), MAX_ENTRIES_PER_ROW);
        }
        if (remainingRowCount > 0 && current.getSize() <= MAX_ENTRY_COUNT) {
            remainingRowCount -= rowCount;
            if (remainingRowCount <= 0) {
                idByEntry = Buffers.ensureCapacity(idByEntry, current.getSize());
                Arrays.fill(idByEntry, 0, current.getSize(), NOT_CACHED);
            }
        }
        return remainingRowCount <= 0;
    }
}
