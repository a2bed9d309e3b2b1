package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.LongVector;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;

/** Selects the rows for which a predicate is true. Confined to one driver. */
public final class Filter {
    private final Node root;

    private Filter(Node root) {
        this.root = root;
    }

    public static Filter compile(Expression predicate, EvaluationContext context) {
        return new Filter(new NodeCompiler(context).compileCondition(predicate));
    }

    /**
     * Writes the ascending indexes of the accepted rows to {@code selection}, and returns their count.
     *
     * @param selection an array of at least {@code batch.rowCount()} elements
     */
    public int selectRows(Batch batch, int[] selection) {
        LongVector result = (LongVector) root.evaluate(batch, null);
        long[] values = result.values();
        boolean[] nulls = result.nulls();
        int rowCount = batch.rowCount();
        int selectedCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            // The store is unconditional so that the loop has no branch on the predicate's result.
            selection[selectedCount] = rowIndex;
            selectedCount +=
                    nulls == null ? (int) values[rowIndex] : (int) values[rowIndex] & (nulls[rowIndex] ? 0 : 1);
        }
        return selectedCount;
    }
}
