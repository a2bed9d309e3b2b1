package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.expression.EvaluationContext;
import gangway.expression.evaluation.RoundedProduct.Factor;
import gangway.expression.kernel.EstimateLoops;
import gangway.expression.kernel.KernelBuffers;
import gangway.expression.kernel.LongLoops;
import gangway.expression.value.Numerics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link RoundedProduct} in floating point. The rows whose rounding the error of that estimate leaves open are
 * evaluated exactly. Those include the rows that divide by zero or overflow, so errors are raised as usual.
 */
final class RoundedProductNode implements Node {
    /**
     * A factor adds at most nine roundings of 2^-53, and PostgreSQL's rounding of a quotient to 16 digits less than another.
     * This is twice their sum, because a shifted estimate may be half of the unshifted one.
     */
    private static final double RELATIVE_ERROR_PER_FACTOR = 20 * 0x1p-53;

    private final RoundedProduct product;
    private final Node[] factors;
    private final EvaluationContext context;
    private final KernelBuffers buffers = new KernelBuffers();
    private final List<Gatherer> gatherers = new ArrayList<>();
    private @Nullable Node exactFunction;

    RoundedProductNode(RoundedProduct product, Node[] factors, EvaluationContext context) {
        this.product = product;
        this.factors = factors;
        this.context = context;
    }

    @Override
    public Vector evaluate(Batch batch, boolean @Nullable [] excluded) {
        int rowCount = batch.rowCount();
        Vector[] vectors = new Vector[factors.length];
        boolean[] nulls = excluded;
        for (int index = 0; index < vectors.length; index++) {
            vectors[index] = factors[index].evaluate(batch, excluded);
            nulls = buffers.mergeFlags(nulls, vectors[index].nulls(), rowCount);
        }
        double[] margins = estimateProducts(vectors, rowCount);
        long[] results = buffers.getLongs(rowCount);
        EstimateLoops.roundEstimates(margins, RELATIVE_ERROR_PER_FACTOR * factors.length, rowCount, results);
        long maxResult = Numerics.getMaxUnscaledValue(product.function().type());
        return correctRows(vectors, findUncertainRows(margins, excluded, rowCount), results)
                        && LongLoops.areInRange(results, nulls, rowCount, -maxResult, maxResult)
                ? new LongVector(results, nulls)
                : getExactFunction().evaluate(new Batch(rowCount, vectors), excluded);
    }

    private double[] estimateProducts(Vector[] vectors, int rowCount) {
        int exponent = product.function().type().scale();
        for (int index = 0; index < vectors.length; index++) {
            Factor factor = product.factors().get(index);
            if (vectors[index] instanceof LongVector) {
                exponent +=
                        (factor.isDivisor() ? 1 : -1) * factor.value().type().scale();
            }
        }
        double[] estimates = buffers.getDoubles(rowCount);
        Arrays.fill(estimates, 0, rowCount, Math.pow(10, exponent));
        for (int index = 0; index < vectors.length; index++) {
            EstimateLoops.applyFactors(
                    vectors[index], product.factors().get(index).isDivisor(), rowCount, estimates);
        }
        EstimateLoops.shiftForRounding(product.mode(), rowCount, estimates);
        return estimates;
    }

    /** Writes the rows to {@link #buffers}, and returns their number. */
    private int findUncertainRows(double[] margins, boolean @Nullable [] excluded, int rowCount) {
        int[] rows = buffers.getInts(rowCount);
        int count = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!(margins[rowIndex] > 0) && (excluded == null || !excluded[rowIndex])) {
                rows[count++] = rowIndex;
            }
        }
        return count;
    }

    /** Replaces the results of the {@code count} uncertain rows, or returns false if they exceed 64 bits. */
    private boolean correctRows(Vector[] vectors, int count, long[] results) {
        if (count == 0) {
            return true;
        }
        Node function = getExactFunction();
        int[] rows = buffers.getInts(count);
        Vector[] selected = new Vector[vectors.length];
        Arrays.setAll(selected, index -> gatherers.get(index).gather(vectors[index], rows, count));
        if (!(function.evaluate(new Batch(count, selected), null) instanceof LongVector exact)) {
            return false;
        }
        for (int index = 0; index < count; index++) {
            results[rows[index]] = exact.values()[index];
        }
        return true;
    }

    private Node getExactFunction() {
        if (exactFunction == null) {
            exactFunction = NodeCompiler.compileLiterally(product.function(), context);
            product.factors()
                    .forEach(factor -> gatherers.add(new Gatherer(factor.value().type())));
        }
        return exactFunction;
    }
}
