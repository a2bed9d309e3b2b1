package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.LongVector;
import gangway.columnar.RowSelection;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;

/** Selects the rows for which a predicate is true. Confined to one driver. */
public final class Filter {
    private final Node root;
    private final RowSelection selection = new RowSelection();

    private Filter(Node root) {
        this.root = root;
    }

    public static Filter compile(Expression predicate, EvaluationContext context) {
        return new Filter(new NodeCompiler(context).compileCondition(predicate));
    }

    /** Returns the accepted rows, valid until the next call. */
    public RowSelection selectRows(Batch batch) {
        selection.selectAll(batch.rowCount()).retainTrue((LongVector) root.evaluate(batch, null));
        return selection;
    }
}
