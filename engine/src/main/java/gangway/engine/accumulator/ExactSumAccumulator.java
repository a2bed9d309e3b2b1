package gangway.engine.accumulator;

import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.ObjectVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.engine.vector.Selections;
import gangway.expression.value.ValueErrors;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Sums integers or fixed-scale numerics in 64 bits. Whatever exceeds 64 bits is carried exactly in a boxed sum. */
final class ExactSumAccumulator extends PrimitiveAccumulator {
    private final DataType resultType;
    private final int scale;
    private final FoldAccumulator excess;

    ExactSumAccumulator(DataType resultType) {
        super(0);
        this.resultType = resultType;
        scale = Math.max(resultType.scale(), 0);
        excess = createBoxedSum(DataType.ofNumeric(DataType.UNSPECIFIED, scale));
    }

    static FoldAccumulator createBoxedSum(DataType type) {
        return new FoldAccumulator(type, (left, right) -> ((BigDecimal) left).add((BigDecimal) right));
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        if (!(arguments[0] instanceof LongVector input)) {
            excess.addValues(groups, arguments, rowCount);
            return;
        }
        long[] values = input.values();
        boolean[] nulls = input.nulls();
        long[] sums = states.getValues();
        presence.markGroups(groups, nulls, rowCount);
        int rowIndex = 0;
        while (true) {
            if (states.getGroupCount() == 1) {
                rowIndex = addToOnlyGroup(sums, values, nulls, rowIndex, rowCount);
            } else if (nulls == null) {
                rowIndex = addNonNull(sums, groups, values, rowIndex, rowCount);
            } else {
                rowIndex = addNullable(sums, groups, values, nulls, rowIndex, rowCount);
            }
            if (rowIndex == rowCount) {
                return;
            }
            excess.addValue(groups[rowIndex], BigDecimal.valueOf(sums[groups[rowIndex]], scale));
            sums[groups[rowIndex]] = 0;
        }
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        Vector sums = excess.combineResults(
                startGroup,
                count,
                new LongVector(states.copyRange(startGroup, count), presence.getNulls(startGroup, count)));
        if (sums instanceof ObjectVector && resultType.kind() != TypeKind.NUMERIC) {
            throw ValueErrors.createIntegerOverflow(resultType.kind());
        }
        return sums;
    }

    @Override
    public void clear() {
        super.clear();
        excess.clear();
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + excess.getRetainedBytes();
    }

    /** Returns the index of the first row whose addition would overflow, or {@code rowCount}. So do the next two. */
    private static int addNonNull(long[] sums, int[] groups, long[] values, int startRow, int rowCount) {
        for (int rowIndex = startRow; rowIndex < rowCount; rowIndex++) {
            int group = groups[rowIndex];
            if (isOverflow(sums[group], values[rowIndex])) {
                return rowIndex;
            }
            sums[group] += values[rowIndex];
        }
        return rowCount;
    }

    private static int addNullable(
            long[] sums, int[] groups, long[] values, boolean[] nulls, int startRow, int rowCount) {
        for (int rowIndex = startRow; rowIndex < rowCount; rowIndex++) {
            int group = groups[rowIndex];
            long value = values[rowIndex] & Selections.getValueMask(nulls[rowIndex]);
            if (isOverflow(sums[group], value)) {
                return rowIndex;
            }
            sums[group] += value;
        }
        return rowCount;
    }

    private static int addToOnlyGroup(
            long[] sums, long[] values, boolean @Nullable [] nulls, int startRow, int rowCount) {
        long sum = sums[0];
        int rowIndex = startRow;
        for (; rowIndex < rowCount; rowIndex++) {
            long value = nulls == null ? values[rowIndex] : values[rowIndex] & Selections.getValueMask(nulls[rowIndex]);
            if (isOverflow(sum, value)) {
                break;
            }
            sum += value;
        }
        sums[0] = sum;
        return rowIndex;
    }

    private static boolean isOverflow(long left, long right) {
        long sum = left + right;
        return ((left ^ sum) & (right ^ sum)) < 0;
    }
}
