package gangway.engine.accumulator;

import com.google.common.primitives.Doubles;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DoubleVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.columnar.simd.ReductionLoops;
import gangway.expression.AggregateFunction;
import gangway.plan.node.AggregateCall;
import java.util.Arrays;

/**
 * Computes the statistical aggregates of one float x, or of a pair (y, x).
 *
 * <p>The state is the count, the sums, and the sums of squared deviations from the mean. The Youngs-Cramer recurrence
 * updates it without the cancellation that a plain sum of squares suffers.
 */
final class MomentsAccumulator implements MergeableAccumulator {
    private static final int COUNT = 0;
    private static final int SUM_X = 1;
    private static final int SQUARES_X = 2;
    private static final int SUM_Y = 3;
    private static final int SQUARES_Y = 4;
    private static final int PRODUCTS = 5;

    /** The layout of a group in {@link #batchSums}: a state relative to the shifts, and the shifts. */
    private static final int SHIFT_X = 6;

    private static final int SHIFT_Y = 7;
    private static final int BATCH_SUM_COUNT = 8;
    /** Fewer rows are added one by one, which gives PostgreSQL's result to the last bit. */
    private static final int MIN_SUMMED_ROW_COUNT = 256;

    private static final int MIN_ROWS_PER_GROUP = 4;

    private final AggregateFunction ownFunction;
    private final int stateLength;
    private final boolean isPair;
    private final VectorBuilder ownResults;

    /** The state of the group that is being updated, and the state that is merged into it. */
    private final double[] state = new double[BATCH_SUM_COUNT];

    private final double[] other = new double[BATCH_SUM_COUNT];

    /** Has {@link #stateLength} elements for each group. */
    private double[] states = {};

    private int groupCount;
    private double[] batchSums = {};

    MomentsAccumulator(AggregateCall call) {
        ownResults = new VectorBuilder(call.resultType());
        ownFunction = call.function();
        stateLength = call.getStateTypes().size();
        isPair = stateLength > PRODUCTS;
    }

    @Override
    public void growGroups(int newGroupCount) {
        groupCount = newGroupCount;
        states = Doubles.ensureCapacity(states, groupCount * stateLength, states.length);
    }

    @Override
    public void clear() {
        Arrays.fill(states, 0, groupCount * stateLength, 0);
        groupCount = 0;
    }

    @Override
    public long getRetainedBytes() {
        return (long) Double.BYTES * states.length;
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        ReductionLoops.Bounds bounds = ReductionLoops.findBounds(groups, rowCount);
        int firstGroup = bounds.minimum();
        int batchGroupCount = bounds.maximum() - firstGroup + 1;
        if (rowCount < Math.max(MIN_SUMMED_ROW_COUNT, MIN_ROWS_PER_GROUP * (long) batchGroupCount)
                || !trySumBatch(groups, firstGroup, batchGroupCount, arguments, rowCount)) {
            DoubleVector xs = (DoubleVector) arguments[arguments.length - 1];
            DoubleVector ys = (DoubleVector) arguments[0];
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                if (!xs.isNull(rowIndex) && !ys.isNull(rowIndex)) {
                    loadState(groups[rowIndex]);
                    addRow(xs.values()[rowIndex], ys.values()[rowIndex]);
                    storeState(groups[rowIndex]);
                }
            }
            return;
        }
        for (int index = 0; index < batchGroupCount; index++) {
            System.arraycopy(batchSums, index * BATCH_SUM_COUNT, other, 0, BATCH_SUM_COUNT);
            removeShifts(other);
            addOther(firstGroup + index);
        }
    }

    /**
     * Sums the differences from one value of each group, and their products. That needs no division for each row, and over
     * one batch it loses at most 11 bits. Returns false if there is a NULL or a sum that is not finite.
     */
    private boolean trySumBatch(int[] groups, int firstGroup, int batchGroupCount, Vector[] arguments, int rowCount) {
        DoubleVector xValues = (DoubleVector) arguments[arguments.length - 1];
        if (xValues.nulls() != null || arguments[0].nulls() != null) {
            return false;
        }
        double[] xs = xValues.values();
        double[] ys = ((DoubleVector) arguments[0]).values();
        int sumCount = batchGroupCount * BATCH_SUM_COUNT;
        batchSums = Buffers.ensureCapacity(batchSums, sumCount);
        double[] sums = batchSums;
        Arrays.fill(sums, 0, sumCount, 0);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int base = (groups[rowIndex] - firstGroup) * BATCH_SUM_COUNT;
            if (sums[base + COUNT]++ == 0) {
                sums[base + SHIFT_X] = xs[rowIndex];
                sums[base + SHIFT_Y] = ys[rowIndex];
            }
            double x = xs[rowIndex] - sums[base + SHIFT_X];
            sums[base + SUM_X] += x;
            sums[base + SQUARES_X] += x * x;
            if (isPair) {
                double y = ys[rowIndex] - sums[base + SHIFT_Y];
                sums[base + SUM_Y] += y;
                sums[base + SQUARES_Y] += y * y;
                sums[base + PRODUCTS] += x * y;
            }
        }
        double magnitude = 0;
        for (int base = 0; base < sumCount; base += BATCH_SUM_COUNT) {
            magnitude += sums[base + SQUARES_X]
                    + sums[base + SQUARES_Y]
                    + Math.abs(sums[base + SHIFT_X])
                    + Math.abs(sums[base + SHIFT_Y]);
        }
        return Double.isFinite(magnitude * Batch.MAX_ROW_COUNT);
    }

    private static void removeShifts(double[] sums) {
        sums[PRODUCTS] -= sums[SUM_X] * sums[SUM_Y] / sums[COUNT];
        sums[SQUARES_X] -= sums[SUM_X] * sums[SUM_X] / sums[COUNT];
        sums[SQUARES_Y] -= sums[SUM_Y] * sums[SUM_Y] / sums[COUNT];
        sums[SUM_X] += sums[SHIFT_X] * sums[COUNT];
        sums[SUM_Y] += sums[SHIFT_Y] * sums[COUNT];
    }

    private void loadState(int group) {
        copyState(states, group * stateLength, state, 0);
    }

    private void storeState(int group) {
        copyState(state, 0, states, group * stateLength);
    }

    /** A vector copy would stall on the scalar stores before it. */
    private void copyState(double[] source, int sourceOffset, double[] target, int targetOffset) {
        copyTriple(source, sourceOffset, target, targetOffset);
        if (isPair) {
            copyTriple(source, sourceOffset + SUM_Y, target, targetOffset + SUM_Y);
        }
    }

    private static void copyTriple(double[] source, int sourceOffset, double[] target, int targetOffset) {
        target[targetOffset] = source[sourceOffset];
        target[targetOffset + 1] = source[sourceOffset + 1];
        target[targetOffset + 2] = source[sourceOffset + 2];
    }

    private void addOther(int group) {
        if (other[COUNT] > 0) {
            loadState(group);
            if (state[COUNT] == 0) {
                System.arraycopy(other, 0, state, 0, stateLength);
            } else {
                mergeStates();
            }
            storeState(group);
        }
    }

    private void addRow(double x, double y) {
        double count = ++state[COUNT];
        double deviationX = x * count - addChecked(state, SUM_X, x);
        if (!isPair) {
            addDeviation(state, SQUARES_X, deviationX * deviationX / Math.max(1, count * (count - 1)), deviationX);
            return;
        }
        double deviationY = y * count - addChecked(state, SUM_Y, y);
        double weight = 1 / Math.max(1, count * (count - 1));
        addDeviation(state, SQUARES_X, deviationX * deviationX * weight, deviationX);
        addDeviation(state, SQUARES_Y, deviationY * deviationY * weight, deviationY);
        addDeviation(state, PRODUCTS, deviationX * deviationY * weight, deviationX + deviationY);
    }

    @Override
    public void addStates(int[] groups, Vector[] columns, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            for (int index = 0; index < stateLength; index++) {
                other[index] = ((DoubleVector) columns[index]).values()[rowIndex];
            }
            addOther(groups[rowIndex]);
        }
    }

    @Override
    public Vector[] getStates(int startGroup, int count) {
        Vector[] columns = new Vector[stateLength];
        for (int index = 0; index < stateLength; index++) {
            double[] values = new double[count];
            for (int rowIndex = 0; rowIndex < count; rowIndex++) {
                values[rowIndex] = states[(startGroup + rowIndex) * stateLength + index];
            }
            columns[index] = new DoubleVector(values, null);
        }
        return columns;
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        return computeResults(ownFunction, startGroup, count, ownResults);
    }

    /** Like {@link #getResults}, for any function with this state. */
    Vector computeResults(AggregateFunction function, int startGroup, int count, VectorBuilder results) {
        results.clear();
        for (int group = startGroup; group < startGroup + count; group++) {
            loadState(group);
            if (state[COUNT] == 0) {
                results.appendValue(function == AggregateFunction.REGR_COUNT ? 0L : null);
            } else {
                appendResult(function, results);
            }
        }
        return results.build();
    }

    private void appendResult(AggregateFunction function, VectorBuilder results) {
        double count = state[COUNT];
        double squaresX = state[SQUARES_X];
        Object result = switch (function) {
            case VAR_POP -> squaresX / count;
            case VAR_SAMP -> count < 2 ? null : squaresX / (count - 1);
            case STDDEV_POP -> Math.sqrt(squaresX / count);
            case STDDEV_SAMP -> count < 2 ? null : Math.sqrt(squaresX / (count - 1));
            case REGR_COUNT -> (long) count;
            case REGR_AVGX -> state[SUM_X] / count;
            case REGR_AVGY -> state[SUM_Y] / count;
            case REGR_SXX -> squaresX;
            case REGR_SYY -> state[SQUARES_Y];
            case REGR_SXY -> state[PRODUCTS];
            case COVAR_POP -> state[PRODUCTS] / count;
            case COVAR_SAMP -> count < 2 ? null : state[PRODUCTS] / (count - 1);
            case CORR ->
                squaresX == 0 || state[SQUARES_Y] == 0
                        ? null
                        : state[PRODUCTS] / Math.sqrt(squaresX * state[SQUARES_Y]);
            case REGR_R2 -> squaresX == 0 ? null : computeDetermination(state);
            case REGR_SLOPE -> squaresX == 0 ? null : state[PRODUCTS] / squaresX;
            case REGR_INTERCEPT ->
                squaresX == 0 ? null : (state[SUM_Y] - state[SUM_X] * state[PRODUCTS] / squaresX) / count;
            default -> throw new IllegalArgumentException("function is not statistical: " + function);
        };
        results.appendValue(result);
    }

    private void mergeStates() {
        double weight = state[COUNT] * other[COUNT] / (state[COUNT] + other[COUNT]);
        double deviationX = state[SUM_X] / state[COUNT] - other[SUM_X] / other[COUNT];
        addDeviation(state, SQUARES_X, other[SQUARES_X] + deviationX * deviationX * weight, deviationX);
        if (isPair) {
            double deviationY = state[SUM_Y] / state[COUNT] - other[SUM_Y] / other[COUNT];
            addDeviation(state, SQUARES_Y, other[SQUARES_Y] + deviationY * deviationY * weight, deviationY);
            addDeviation(state, PRODUCTS, other[PRODUCTS] + deviationX * deviationY * weight, deviationX + deviationY);
            addChecked(state, SUM_Y, other[SUM_Y]);
        }
        addChecked(state, SUM_X, other[SUM_X]);
        state[COUNT] += other[COUNT];
    }

    private static double computeDetermination(double[] state) {
        return state[SQUARES_Y] == 0 ? 1 : state[PRODUCTS] * state[PRODUCTS] / (state[SQUARES_X] * state[SQUARES_Y]);
    }

    /** Adds {@code term}, which was computed from {@code deviation}. An infinite or NaN input makes the sum NaN. */
    private static void addDeviation(double[] state, int index, double term, double deviation) {
        state[index] = Double.isFinite(deviation) ? state[index] + term : Double.NaN;
        if (Double.isInfinite(state[index])) {
            throw FloatSumAccumulator.createOverflow();
        }
    }

    private static double addChecked(double[] state, int index, double value) {
        state[index] = FloatSumAccumulator.addChecked(state[index], value);
        return state[index];
    }
}
