package gangway.engine.sort;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Decimal;
import gangway.columnar.DecimalVector;
import gangway.columnar.DictionaryVector;
import gangway.columnar.DoubleVector;
import gangway.columnar.IntervalVector;
import gangway.columnar.LongVector;
import gangway.columnar.TextVector;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.engine.vector.TextVectors;
import gangway.plan.node.SortKey;
import java.util.List;

/** Compares rows of any two batches with the same types, whatever their vector classes. Immutable. */
public final class RowComparator {
    private final List<DataType> types;
    private final SortKey[] keys;

    public RowComparator(List<DataType> types, List<SortKey> keys) {
        this.types = types;
        this.keys = keys.toArray(SortKey[]::new);
    }

    public int compareRows(Batch left, int leftRow, Batch right, int rightRow) {
        for (SortKey key : keys) {
            Vector leftColumn = left.getColumn(key.column());
            Vector rightColumn = right.getColumn(key.column());
            boolean isLeftNull = leftColumn.isNull(leftRow);
            if (isLeftNull != rightColumn.isNull(rightRow)) {
                return isLeftNull == key.isNullsFirst() ? -1 : 1;
            }
            int order = isLeftNull ? 0 : compareValues(key.column(), leftColumn, leftRow, rightColumn, rightRow);
            if (order != 0) {
                return key.isDescending() ? -order : order;
            }
        }
        return 0;
    }

    private int compareValues(int columnIndex, Vector left, int leftRow, Vector right, int rightRow) {
        if (left instanceof LongVector leftLongs && right instanceof LongVector rightLongs) {
            return Long.compare(leftLongs.values()[leftRow], rightLongs.values()[rightRow]);
        }
        if (left instanceof DoubleVector doubles) {
            return Values.compareDoubles(doubles.values()[leftRow], ((DoubleVector) right).values()[rightRow]);
        }
        if (left instanceof TextVector || left instanceof DictionaryVector) {
            return TextVectors.compareTexts(
                    TextVectors.getEntries(left),
                    TextVectors.getEntryIndex(left, leftRow),
                    TextVectors.getEntries(right),
                    TextVectors.getEntryIndex(right, rightRow));
        }
        if (left instanceof DecimalVector leftDecimals && right instanceof DecimalVector rightDecimals) {
            Decimal leftValue = new Decimal().loadRow(leftDecimals, leftRow);
            Decimal rightValue = new Decimal().loadRow(rightDecimals, rightRow);
            if (leftValue.alignScales(rightValue)) {
                return leftValue.compareAligned(rightValue);
            }
        }
        if (left instanceof IntervalVector intervals && right instanceof IntervalVector rightIntervals) {
            return intervals.compareRows(leftRow, rightIntervals, rightRow);
        }
        DataType type = types.get(columnIndex);
        return Values.compareValues(Values.getValue(type, left, leftRow), Values.getValue(type, right, rightRow));
    }
}
