package gangway.engine.vector;

import com.google.common.collect.Iterables;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Selects and concatenates the columns of batches. */
public final class Columns {
    private Columns() {}

    public static Vector[] selectColumns(Batch batch, int[] columnIndexes) {
        Vector[] columns = new Vector[columnIndexes.length];
        for (int index = 0; index < columns.length; index++) {
            columns[index] = batch.getColumn(columnIndexes[index]);
        }
        return columns;
    }

    public static List<DataType> selectTypes(List<DataType> types, int[] columnIndexes) {
        List<DataType> selectedTypes = new ArrayList<>(columnIndexes.length);
        for (int columnIndex : columnIndexes) {
            selectedTypes.add(types.get(columnIndex));
        }
        return selectedTypes;
    }

    public static Vector[] concatenateColumns(Vector[] first, Vector... second) {
        Vector[] columns = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, columns, first.length, second.length);
        return columns;
    }

    public static List<DataType> concatenateTypes(List<DataType> first, List<DataType> second) {
        List<DataType> types = new ArrayList<>(first);
        types.addAll(second);
        return types;
    }

    /** Returns whether the values of all {@code types} normally take 64 bits. */
    public static boolean haveFixedSize(List<DataType> types) {
        return Iterables.all(
                types,
                type -> type.hasFixedScale()
                        || type.getRepresentation() == TypeKind.Representation.LONG
                        || type.getRepresentation() == TypeKind.Representation.DOUBLE);
    }

    public static int countRows(List<Batch> batches) {
        int rowCount = 0;
        for (Batch batch : batches) {
            rowCount = Math.addExact(rowCount, batch.rowCount());
        }
        return rowCount;
    }

    /** Returns the {@code count} consecutive indexes from {@code startIndex}. */
    public static int[] createRange(int startIndex, int count) {
        int[] indexes = new int[count];
        for (int index = 0; index < count; index++) {
            indexes[index] = startIndex + index;
        }
        return indexes;
    }
}
