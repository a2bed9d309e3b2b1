package gangway.expression.kernel;

import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.Decimal;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.DoubleVector;
import gangway.columnar.Gatherer;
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
    /** Bounds the memory of the keys of a dictionary's entries. */
    private static final int MAX_KEYED_ENTRY_COUNT = 1 << 14;

    private final ComparisonOperator operator;
    private final DataType leftType;
    private final DataType rightType;
    /** Bits 0, 1 and 2 hold the results for less, equal and greater. */
    private final int resultBits;

    private final KernelBuffers buffers = new KernelBuffers();
    private final KernelBuffers leftBuffers = new KernelBuffers();
    private final KernelBuffers rightBuffers = new KernelBuffers();
    private final EntryKeys leftEntries = new EntryKeys();
    private final EntryKeys rightEntries = new EntryKeys();
    private @Nullable Kernel decimalKernel;

    /** The keys of the entries of one operand's latest dictionary. */
    private static final class EntryKeys {
        long dictionaryId = Dictionary.NO_ID;
        long[] keys = {};
        boolean hasKeys;
        private long totalRowCount;

        /** Returns how many rows have used {@code dictionary} since another one, including {@code rowCount}. */
        long countRows(Dictionary dictionary, int rowCount) {
            if (dictionaryId != dictionary.getId()) {
                dictionaryId = dictionary.getId();
                hasKeys = false;
                totalRowCount = 0;
            }
            totalRowCount += rowCount;
            return totalRowCount;
        }
    }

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
            compareText(arguments[0], arguments[1], results, rowCount);
        } else if (arguments[0] instanceof IntervalVector left && arguments[1] instanceof IntervalVector right) {
            compareIntervals(left, right, results, rowCount);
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
        compareLongs(
                computeKeys(left, rowCount, leftBuffers),
                computeKeys(right, rowCount, rightBuffers),
                results,
                rowCount);
    }

    private static long[] computeKeys(double[] values, int rowCount, KernelBuffers keyBuffers) {
        long[] keys = keyBuffers.getLongs(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            keys[rowIndex] = Values.toSortableBits(values[rowIndex]);
        }
        return keys;
    }

    private void compareIntervals(IntervalVector left, IntervalVector right, long[] results, int rowCount) {
        long[] leftMicros = leftBuffers.getLongs(rowCount);
        long[] rightMicros = rightBuffers.getLongs(rowCount);
        if (DateTimeKernels.convertToMicros(left, rowCount, leftMicros)
                && DateTimeKernels.convertToMicros(right, rowCount, rightMicros)) {
            compareLongs(leftMicros, rightMicros, results, rowCount);
            return;
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = getResult(left.compareRows(rowIndex, right, rowIndex));
        }
    }

    /** Compares a few bytes of all rows without a branch, and then the rows that those leave undecided. */
    private void compareText(Vector leftText, Vector rightText, long[] results, int rowCount) {
        long[] leftKeys = computeKeys(leftText, rowCount, leftBuffers.getLongs(rowCount), leftEntries);
        long[] rightKeys = computeKeys(rightText, rowCount, rightBuffers.getLongs(rowCount), rightEntries);
        compareLongs(leftKeys, rightKeys, results, rowCount);
        TextRows left = TextRows.of(leftText);
        TextRows right = TextRows.of(rightText);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (TextRows.isUndecided(leftKeys[rowIndex], rightKeys[rowIndex])) {
                results[rowIndex] = getResult(Arrays.compareUnsigned(
                        left.bytes(),
                        left.getStart(rowIndex),
                        left.getEnd(rowIndex),
                        right.bytes(),
                        right.getStart(rowIndex),
                        right.getEnd(rowIndex)));
            }
        }
    }

    private long[] computeKeys(Vector text, int rowCount, long[] keys, EntryKeys entries) {
        if (text instanceof DictionaryVector(int[] codes, Dictionary dictionary, boolean[] _)
                && dictionary.getSize() <= Math.min(MAX_KEYED_ENTRY_COUNT, entries.countRows(dictionary, rowCount))) {
            if (!entries.hasKeys) {
                entries.hasKeys = true;
                entries.keys = Buffers.ensureCapacity(entries.keys, dictionary.getSize());
                computeKeys(dictionary.getEntries(), dictionary.getSize(), entries.keys, entries);
            }
            long[] keysByCode = entries.keys;
            if (dictionary.getSize() == 1) {
                Arrays.fill(keys, 0, rowCount, keysByCode[0]);
            } else {
                Gatherer.gatherLongs(keysByCode, codes, 0, rowCount, keys, 0);
            }
        } else if (getResult(-1) == getResult(1)) {
            TextRows.of(text).computeSuffixKeys(rowCount, keys);
        } else {
            TextRows.of(text).computePrefixKeys(rowCount, keys);
        }
        return keys;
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
