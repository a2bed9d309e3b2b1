package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression.Comparison;
import gangway.expression.evaluation.EstimatedProducts.Factor;
import gangway.expression.kernel.EstimateLoops;
import gangway.expression.kernel.KernelBuffers;
import gangway.expression.kernel.LongLoops;
import gangway.expression.value.Numerics;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates {@link EstimatedProducts} in floating point. The rows whose result the error of that estimate leaves open are
 * evaluated exactly. Those include the rows that divide by zero or overflow, so errors are raised as usual.
 */
final class EstimatedProductsNode implements Node {
    /**
     * A factor adds at most nine roundings of 2^-53, and PostgreSQL's rounding of a quotient to 16 digits less than another.
     * This is twice their sum, because a shifted estimate may be half of the unshifted one.
     */
    private static final double RELATIVE_ERROR_PER_FACTOR = 20 * 0x1p-53;

    private final EstimatedProducts product;
    private final Node[] factors;
    private final EvaluationContext context;
    private final KernelBuffers buffers = new KernelBuffers();
    private final KernelBuffers rightBuffers = new KernelBuffers();
    private final List<Gatherer> gatherers = new ArrayList<>();
    private @Nullable Node exactFunction;

    EstimatedProductsNode(EstimatedProducts product, Node[] factors, EvaluationContext context) {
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
        long[] results = buffers.getLongs(rowCount);
        double relativeError = RELATIVE_ERROR_PER_FACTOR * factors.length;
        RoundingMode mode = product.mode();
        DataType type = product.function().type();
        double[] margins = estimateProduct(0, mode == null ? 0 : type.scale(), vectors, rowCount, buffers);
        if (mode == null) {
            EstimateLoops.compareEstimates(
                    margins,
                    estimateProduct(1, 0, vectors, rowCount, rightBuffers),
                    ((Comparison) product.function()).operator(),
                    relativeError,
                    rowCount,
                    results);
        } else {
            EstimateLoops.shiftForRounding(mode, rowCount, margins);
            EstimateLoops.roundEstimates(margins, relativeError, rowCount, results);
        }
        long maxResult = mode == null ? 1 : Numerics.getMaxUnscaledValue(type);
        return correctRows(vectors, findUncertainRows(margins, excluded, rowCount), results)
                        && LongLoops.areInRange(results, nulls, rowCount, -maxResult, maxResult)
                ? new LongVector(results, nulls)
                : getExactFunction().evaluate(new Batch(rowCount, vectors), excluded);
    }

    /** Returns the estimates of the product at {@code productIndex}, times ten to the power of {@code scale}. */
    private double[] estimateProduct(
            int productIndex, int scale, Vector[] vectors, int rowCount, KernelBuffers target) {
        List<Factor> productFactors = product.products().get(productIndex);
        int firstVector = productIndex == 0 ? 0 : vectors.length - productFactors.size();
        int exponent = scale;
        for (int index = 0; index < productFactors.size(); index++) {
            Factor factor = productFactors.get(index);
            if (vectors[firstVector + index] instanceof LongVector) {
                exponent +=
                        (factor.isDivisor() ? 1 : -1) * factor.value().type().scale();
            }
        }
        double[] estimates = target.getDoubles(rowCount);
        Arrays.fill(estimates, 0, rowCount, Math.pow(10, exponent));
        for (int index = 0; index < productFactors.size(); index++) {
            EstimateLoops.applyFactors(
                    vectors[firstVector + index], productFactors.get(index).isDivisor(), rowCount, estimates);
        }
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
            product.listFactors().forEach(factor -> gatherers.add(new Gatherer(factor.type())));
        }
        return exactFunction;
    }
}
