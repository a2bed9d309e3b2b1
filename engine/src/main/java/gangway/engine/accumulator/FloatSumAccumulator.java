package gangway.engine.accumulator;

import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.DoubleVector;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.engine.vector.Selections;
import org.jspecify.annotations.Nullable;

/** Sums floats in double precision. The state is the bits of the sum, starting from -0.0, the additive identity. */
final class FloatSumAccumulator extends PrimitiveAccumulator {
    private static final long NEGATIVE_ZERO_BITS = Long.MIN_VALUE;

    private final DataType resultType;
    private double[] results = {};

    FloatSumAccumulator(DataType resultType) {
        super(NEGATIVE_ZERO_BITS);
        this.resultType = resultType;
    }

    static SqlException createOverflow() {
        return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }

    static double addChecked(double left, double right) {
        double sum = left + right;
        if (Double.isInfinite(sum) && Double.isFinite(left) && Double.isFinite(right)) {
            throw createOverflow();
        }
        return sum;
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        double[] values = ((DoubleVector) arguments[0]).values();
        boolean[] nulls = arguments[0].nulls();
        long[] sums = states.getValues();
        presence.markGroups(groups, nulls, rowCount);
        if (states.getGroupCount() == 1) {
            double sum = addAll(Double.longBitsToDouble(sums[0]), values, nulls, rowCount);
            if (Double.isFinite(sum)) {
                sums[0] = Double.doubleToRawLongBits(sum);
                return;
            }
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            double value = nulls == null ? values[rowIndex] : replaceNull(values[rowIndex], nulls[rowIndex]);
            double sum = addChecked(Double.longBitsToDouble(sums[groups[rowIndex]]), value);
            sums[groups[rowIndex]] = Double.doubleToRawLongBits(sum);
        }
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        results = Buffers.ensureCapacity(results, count);
        long[] sums = states.getValues();
        for (int index = 0; index < count; index++) {
            double sum = Double.longBitsToDouble(sums[startGroup + index]);
            results[index] = resultType.kind() == TypeKind.REAL ? (float) sum : sum;
            if (Double.isInfinite(results[index]) && Double.isFinite(sum)) {
                throw createOverflow();
            }
        }
        return new DoubleVector(results, presence.getNulls(startGroup, count));
    }

    private static double addAll(double initialSum, double[] values, boolean @Nullable [] nulls, int rowCount) {
        double sum = initialSum;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            sum += nulls == null ? values[rowIndex] : replaceNull(values[rowIndex], nulls[rowIndex]);
        }
        return sum;
    }

    private static double replaceNull(double value, boolean isNull) {
        long bits = Double.doubleToRawLongBits(value) ^ NEGATIVE_ZERO_BITS;
        return Double.longBitsToDouble((bits & Selections.getValueMask(isNull)) ^ NEGATIVE_ZERO_BITS);
    }
}
