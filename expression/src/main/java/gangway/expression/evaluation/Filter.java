package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.LongVector;
import gangway.columnar.RowSelection;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import java.util.List;

/** Selects the rows for which a predicate is true. Confined to one driver. */
public final class Filter {
    private final Node root;
    private final RowSelection selection = new RowSelection();

    private Filter(Node root) {
        this.root = root;
    }

    public static Filter compile(Expression predicate, EvaluationContext context) {
        return new Filter(
                NodeCompiler.compileNodes(List.of(predicate), true, context).getFirst());
    }

    /** Returns the accepted rows, valid until the next call. */
    public RowSelection selectRows(Batch batch) {
        Batch input = new Batch(batch.rowCount(), batch.columns()); // The caller may reuse its object for other rows.
        selection.selectAll(batch.rowCount()).retainTrue((LongVector) root.evaluate(input, null));
        return selection;
    }
}
