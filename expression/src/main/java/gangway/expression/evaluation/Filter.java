package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.LongVector;
import gangway.columnar.simd.SelectionLoops;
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
        return SelectionLoops.selectTrue(result.values(), result.nulls(), batch.rowCount(), selection);
    }
}
