package gangway.engine.key;

import com.google.common.collect.Iterables;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.engine.vector.Selections;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers keys by their first column alone for as long as that determines the others, as in {@code GROUP BY id, name}.
 * Strings are then neither hashed nor interned. The first counter-example turns the table into an ordinary one.
 */
final class DependentKeyTable implements KeyNumbering {
    private final List<DataType> types;

    /** The columns after the first, or none once {@link #table} holds all columns. */
    private final List<DependentColumn> dependents = new ArrayList<>();

    private KeyTable table;
    private int[] newRows = {};

    DependentKeyTable(List<DataType> types) {
        this.types = types;
        table = new KeyTable(types.subList(0, 1));
        for (DataType type : types.subList(1, types.size())) {
            dependents.add(new DependentColumn(type));
        }
    }

    static boolean isSuitable(List<DataType> types) {
        return Iterables.any(types, type -> type.getRepresentation() == TypeKind.Representation.TEXT)
                && types.getFirst().getRepresentation() == TypeKind.Representation.LONG;
    }

    @Override
    public void expectKeys(int keyCount) {
        table.expectKeys(keyCount);
    }

    @Override
    public int getKeyCount() {
        return table.getKeyCount();
    }

    @Override
    public void insertKeys(Vector[] keys, int rowCount, int[] ids) {
        int previousKeyCount = getKeyCount();
        if (dependents.isEmpty() || !tryInsertByFirstColumn(keys, rowCount, ids)) {
            indexAllColumns(previousKeyCount);
            table.insertKeys(keys, rowCount, ids);
        }
    }

    @Override
    public Vector[] getKeys(int startId, int count) {
        Vector[] keys = Arrays.copyOf(table.getKeys(startId, count), types.size());
        for (int index = 0; index < dependents.size(); index++) {
            keys[index + 1] = dependents.get(index).getValues(startId, count);
        }
        return keys;
    }

    @Override
    public Vector[] gatherKeys(int[] ids, int count) {
        Vector[] keys = Arrays.copyOf(table.gatherKeys(ids, count), types.size());
        for (int index = 0; index < dependents.size(); index++) {
            keys[index + 1] = dependents.get(index).gatherValues(ids, count);
        }
        return keys;
    }

    @Override
    public KeyFinder createFinder() {
        indexAllColumns(getKeyCount());
        return table.createFinder();
    }

    @Override
    public void clear() {
        table.clear();
        dependents.forEach(DependentColumn::clear);
    }

    @Override
    public long getRetainedBytes() {
        long retainedBytes = table.getRetainedBytes();
        for (DependentColumn dependent : dependents) {
            retainedBytes += dependent.getRetainedBytes();
        }
        return retainedBytes;
    }

    @Override
    public long getGrowthBytes() {
        long growthBytes = table.getGrowthBytes();
        for (DependentColumn dependent : dependents) {
            growthBytes = Math.max(growthBytes, dependent.getGrowthBytes());
        }
        return growthBytes;
    }

    private boolean tryInsertByFirstColumn(Vector[] keys, int rowCount, int[] ids) {
        int firstNewId = getKeyCount();
        table.insertKeys(new Vector[] {keys[0]}, rowCount, ids);
        int newKeyCount = getKeyCount() - firstNewId;
        newRows = Buffers.ensureCapacity(newRows, rowCount);
        Selections.selectFirstRows(ids, firstNewId, newKeyCount, newRows);
        for (int index = 0; index < dependents.size(); index++) {
            dependents.get(index).appendValues(keys[index + 1], newRows, newKeyCount);
            if (!dependents.get(index).matchesRows(keys[index + 1], ids, rowCount)) {
                return false;
            }
        }
        return true;
    }

    /** Moves the first {@code keyCount} keys, in the order of their ids, to a table of all columns. */
    private void indexAllColumns(int keyCount) {
        if (dependents.isEmpty()) {
            return;
        }
        KeyTable fullTable = new KeyTable(types);
        int[] ids = new int[Math.min(keyCount, Batch.MAX_ROW_COUNT)];
        for (int startId = 0; startId < keyCount; startId += Batch.MAX_ROW_COUNT) {
            int count = Math.min(Batch.MAX_ROW_COUNT, keyCount - startId);
            fullTable.insertKeys(getKeys(startId, count), count, ids);
        }
        table = fullTable;
        dependents.clear();
    }
}
