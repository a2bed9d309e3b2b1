package gangway.expression.kernel;

import gangway.columnar.DataType;
import gangway.columnar.Decimal;
import gangway.columnar.DoubleVector;
import gangway.columnar.IntervalVector;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.TypeKind.Representation;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.expression.ComparisonOperator;
import gangway.expression.text.TextRows;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares two non-null operands of one family. */
public final class ComparisonKernel implements Kernel {
    private final ComparisonOperator operator;
    private final DataType leftType;
    private final DataType rightType;
    /** Bits 0, 1 and 2 hold the results for less, equal and greater. */
    private final int resultBits;

    private final KernelBuffers buffers = new KernelBuffers();
    private @Nullable Kernel decimalKernel;

    public ComparisonKernel(ComparisonOperator operator, DataType leftType, DataType rightType) {
        this.operator = operator;
        this.leftType = leftType;
        this.rightType = rightType;
        resultBits = (operator.acceptsOrder(-1) ? 1 : 0)
                | (operator.acceptsOrder(0) ? 2 : 0)
                | (operator.acceptsOrder(1) ? 4 : 0);
    }

    @Override
    public LongVector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        long[] results = buffers.getLongs(rowCount);
        if (arguments[0] instanceof LongVector left
                && arguments[1] instanceof LongVector right
                && leftType.scale() == rightType.scale()) {
            compareLongs(left.values(), right.values(), results, rowCount);
        } else if (arguments[0] instanceof DoubleVector left && arguments[1] instanceof DoubleVector right) {
            compareDoubles(left.values(), right.values(), results, rowCount);
        } else if (leftType.getRepresentation() == Representation.TEXT) {
            compareText(TextRows.of(arguments[0]), TextRows.of(arguments[1]), nulls, results, rowCount);
        } else if (arguments[0] instanceof IntervalVector left && arguments[1] instanceof IntervalVector right) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                results[rowIndex] = getResult(left.compareRows(rowIndex, right, rowIndex));
            }
        } else if (leftType.kind() == TypeKind.NUMERIC) {
            return (LongVector) getDecimalKernel().apply(arguments, rowCount, nulls);
        } else {
            return compareBoxed(arguments, rowCount, nulls);
        }
        return new LongVector(results, nulls);
    }

    private void compareLongs(long[] first, long[] second, long[] results, int rowCount) {
        switch (operator) {
            case EQUAL, NOT_DISTINCT -> LongLoops.compareNotEqual(first, second, 1, results, rowCount);
            case NOT_EQUAL, DISTINCT -> LongLoops.compareNotEqual(first, second, 0, results, rowCount);
            case LESS -> LongLoops.compareLess(first, second, 0, results, rowCount);
            case GREATER_OR_EQUAL -> LongLoops.compareLess(first, second, 1, results, rowCount);
            case GREATER -> LongLoops.compareLess(second, first, 0, results, rowCount);
            case LESS_OR_EQUAL -> LongLoops.compareLess(second, first, 1, results, rowCount);
        }
    }

    private void compareDoubles(double[] left, double[] right, long[] results, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = getResult(
                    Long.compare(Values.toSortableBits(left[rowIndex]), Values.toSortableBits(right[rowIndex])));
        }
    }

    private void compareText(TextRows left, TextRows right, boolean @Nullable [] nulls, long[] results, int rowCount) {
        boolean isEquality = getResult(-1) == getResult(1);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls == null || !nulls[rowIndex]) {
                int leftStart = left.getStart(rowIndex);
                int leftEnd = left.getEnd(rowIndex);
                int rightStart = right.getStart(rowIndex);
                int rightEnd = right.getEnd(rowIndex);
                results[rowIndex] = getResult(
                        isEquality
                                        && (leftEnd - leftStart != rightEnd - rightStart
                                                || (leftEnd > leftStart
                                                        && left.bytes()[leftEnd - 1] != right.bytes()[rightEnd - 1]))
                                ? 1
                                : Arrays.compareUnsigned(
                                        left.bytes(), leftStart, leftEnd, right.bytes(), rightStart, rightEnd));
            }
        }
    }

    private Kernel getDecimalKernel() {
        if (decimalKernel == null) {
            ScaleAligner aligner = new ScaleAligner();
            decimalKernel = new DecimalKernel(
                            List.of(leftType, rightType), DataType.BOOLEAN, this::compareDecimals, this::compareBoxed)
                    .setBatchFunction((left, right, rowCount, results) -> {
                        boolean isAligned = aligner.addRows(left, -1, right, rowCount, results);
                        testSigns(results.highs(), results.lows(), rowCount);
                        return isAligned ? DecimalKernel.Coverage.ALL : DecimalKernel.Coverage.NONE;
                    });
        }
        return decimalKernel;
    }

    /** Replaces the low word of each difference by the result. */
    private void testSigns(long[] highs, long[] lows, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long bits = highs[rowIndex] | lows[rowIndex];
            long sign = (highs[rowIndex] >> 63) | ((bits | -bits) >>> 63);
            lows[rowIndex] = (resultBits >> (sign + 1)) & 1;
        }
    }

    private boolean compareDecimals(Decimal left, Decimal right) {
        boolean isAligned = left.alignScales(right);
        left.setValue(0, getResult(left.compareAligned(right)), 0);
        return isAligned;
    }

    private LongVector compareBoxed(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        long[] results = buffers.getLongs(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls == null || !nulls[rowIndex]) {
                results[rowIndex] = getResult(Values.compareValues(
                        Values.getValue(leftType, arguments[0], rowIndex),
                        Values.getValue(rightType, arguments[1], rowIndex)));
            }
        }
        return new LongVector(results, nulls);
    }

    private int getResult(int order) {
        return (resultBits >> (Integer.signum(order) + 1)) & 1;
    }
}
