package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.SqlException;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;

/** Selects the rows for which a predicate is true. Confined to one driver. */
@SuppressWarnings("DoNotCallSuggester")
public final class Filter {
    private Filter() {}

    public static Filter compile(Expression predicate, EvaluationContext context) {
        throw SqlException.createUnsupported("compile");
    }

    /**
     * Writes the ascending indexes of the accepted rows to {@code selection}, and returns their count.
     *
     * @param selection an array of at least {@code batch.rowCount()} elements
     */
    public int selectRows(Batch batch, int[] selection) {
        throw SqlException.createUnsupported("selectRows");
    }
}
