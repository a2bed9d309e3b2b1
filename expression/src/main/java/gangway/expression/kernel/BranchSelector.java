package gangway.expression.kernel;

import gangway.columnar.DataType;
import gangway.columnar.Decimal;
import gangway.columnar.DecimalVector;
import gangway.columnar.DictionaryVector;
import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.columnar.simd.FlagLoops;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The shared part of {@code CASE} and {@code COALESCE}: merges the branches' results, given each row's choice. A choice
 * is a branch index held in a long, so that it has the lane width of the values in vectorized loops.
 */
public final class BranchSelector {
    private final Vector[] branchResults;
    private final VectorBuilder builder;
    private final KernelBuffers buffers = new KernelBuffers();
    private final KernelBuffers choiceBuffers = new KernelBuffers();
    private final DictionaryMerger dictionaries = new DictionaryMerger();
    private DecimalVector decimals = DecimalVector.EMPTY;

    public BranchSelector(DataType type, int branchCount) {
        branchResults = new Vector[branchCount];
        builder = new VectorBuilder(type);
    }

    /** Returns the flags of the rows that are in {@code excluded} or whose choice is not {@code branchIndex}. */
    public static boolean @Nullable [] excludeOthers(
            long[] choices, int branchIndex, boolean @Nullable [] excluded, int rowCount, KernelBuffers buffers) {
        boolean[] others = buffers.getFlags(rowCount);
        FlagLoops.flagEqual(choices, rowCount, branchIndex, others);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            others[rowIndex] ^= true;
        }
        return buffers.mergeFlags(others, excluded, rowCount);
    }

    /** Records a branch's result, whose values and null flags matter only for the rows that choose it. */
    public void setResult(int branchIndex, Vector result) {
        branchResults[branchIndex] = result;
    }

    public Vector mergeResults(long[] choices, int rowCount) {
        for (Vector result : branchResults) {
            if (result.getClass() != branchResults[0].getClass()) {
                return copyChosenRows(choices, rowCount);
            }
        }
        Vector values = switch (branchResults[0]) {
            case LongVector _ -> mergeLongs(choices, rowCount);
            case DoubleVector _ -> mergeDoubles(choices, rowCount);
            case DecimalVector _ -> mergeDecimals(choices, rowCount);
            case DictionaryVector _ -> dictionaries.mergeVectors(branchResults, choices, rowCount);
            default -> null;
        };
        return values == null ? copyChosenRows(choices, rowCount) : values.withNulls(mergeNulls(choices, rowCount));
    }

    private Vector mergeDoubles(long[] choices, int rowCount) {
        double[] results = buffers.getDoubles(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = ((DoubleVector) branchResults[(int) choices[rowIndex]]).values()[rowIndex];
        }
        return new DoubleVector(results, null);
    }

    private Vector mergeDecimals(long[] choices, int rowCount) {
        decimals = decimals.ensureCapacity(rowCount);
        Decimal value = new Decimal();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            value.loadRow((DecimalVector) branchResults[(int) choices[rowIndex]], rowIndex)
                    .storeRow(decimals, rowIndex);
        }
        return decimals;
    }

    private Vector mergeLongs(long[] choices, int rowCount) {
        long[] merged = ((LongVector) branchResults[0]).values();
        for (int branchIndex = 1; branchIndex < branchResults.length; branchIndex++) {
            long[] results = buffers.getLongs(rowCount);
            blendValues(
                    merged,
                    ((LongVector) branchResults[branchIndex]).values(),
                    choices,
                    branchIndex - 1,
                    results,
                    rowCount);
            merged = results;
        }
        return new LongVector(merged, null);
    }

    private static void blendValues(
            long[] earlier, long[] later, long[] choices, long lastEarlierIndex, long[] results, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long laterMask = (lastEarlierIndex - choices[rowIndex]) >> 63;
            results[rowIndex] = earlier[rowIndex] ^ ((earlier[rowIndex] ^ later[rowIndex]) & laterMask);
        }
    }

    private boolean @Nullable [] mergeNulls(long[] choices, int rowCount) {
        boolean[] merged = null;
        for (int branchIndex = 0; branchIndex < branchResults.length; branchIndex++) {
            boolean[] nulls = branchResults[branchIndex].nulls();
            if (nulls == null) {
                continue;
            }
            if (merged == null) {
                merged = buffers.getFlags(rowCount);
                Arrays.fill(merged, 0, rowCount, false);
            }
            boolean[] isChosen = choiceBuffers.getFlags(rowCount);
            FlagLoops.flagEqual(choices, rowCount, branchIndex, isChosen);
            addChosenFlags(nulls, isChosen, merged, rowCount);
        }
        return merged;
    }

    @SuppressWarnings("ShortCircuitBoolean") // A branch would prevent vectorization.
    private static void addChosenFlags(boolean[] flags, boolean[] isChosen, boolean[] merged, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            merged[rowIndex] |= flags[rowIndex] & isChosen[rowIndex];
        }
    }

    private Vector copyChosenRows(long[] choices, int rowCount) {
        builder.clear();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            builder.appendRow(branchResults[(int) choices[rowIndex]], rowIndex);
        }
        return builder.build();
    }
}
