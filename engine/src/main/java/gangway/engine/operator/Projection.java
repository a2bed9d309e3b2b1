package gangway.engine.operator;

import gangway.columnar.Batch;
import gangway.columnar.Vector;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.evaluation.Evaluator;
import java.util.List;

/** Evaluates a list of expressions. Confined to one driver. */
final class Projection {
    private final Evaluator[] evaluators;

    Projection(List<Expression> expressions, EvaluationContext context) {
        evaluators = new Evaluator[expressions.size()];
        for (int index = 0; index < evaluators.length; index++) {
            evaluators[index] = Evaluator.compile(expressions.get(index), context);
        }
    }

    /** Returns one column for each expression, valid until the next call. */
    Batch evaluate(Batch batch) {
        Vector[] columns = new Vector[evaluators.length];
        for (int index = 0; index < columns.length; index++) {
            columns[index] = evaluators[index].evaluate(batch);
        }
        return new Batch(batch.rowCount(), columns);
    }
}
