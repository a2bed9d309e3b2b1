package gangway.engine.key;

import gangway.columnar.DataType;
import gangway.columnar.Vector;
import java.util.List;

/** Numbers distinct keys from 0 in order of first occurrence. NULL equals NULL. */
public sealed interface KeyNumbering permits KeyTable, DependentKeyTable {
    /** Returns a numbering for the keys of groups, which often are an id and the names that belong to it. */
    static KeyNumbering createForGroups(List<DataType> types) {
        return DependentKeyTable.isSuitable(types) ? new DependentKeyTable(types) : new KeyTable(types);
    }

    /** Sizes the index for about {@code keyCount} keys from the first insertion, instead of growing it. */
    void expectKeys(int keyCount);

    int getKeyCount();

    /** Writes the id of each of the first {@code rowCount} keys to {@code ids}, and numbers the new keys. */
    void insertKeys(Vector[] keys, int rowCount, int[] ids);

    /** Returns the {@code count} keys from id {@code startId}, valid until the next call on this numbering. */
    Vector[] getKeys(int startId, int count);

    /** Like {@link #getKeys}, for the first {@code count} of {@code ids}. */
    Vector[] gatherKeys(int[] ids, int count);

    /** Returns a finder for one thread. No new key may be inserted afterwards. */
    KeyFinder createFinder();

    /** Removes all keys, and keeps the arrays for similar keys. No finder may have been created. */
    void clear();

    long getRetainedBytes();

    /** Returns the bytes that the next insertion may need beyond twice the retained ones, while it copies text buffers. */
    long getGrowthBytes();
}
