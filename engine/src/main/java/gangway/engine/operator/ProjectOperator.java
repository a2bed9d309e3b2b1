package gangway.engine.operator;

import gangway.columnar.Batch;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.StreamingOperator;
import gangway.expression.Expression;
import gangway.expression.evaluation.Evaluator;
import java.util.ArrayList;
import java.util.List;

/** Emits each batch once for each list of expressions. More than one list expands rows for grouping sets. */
public final class ProjectOperator extends StreamingOperator {
    private final List<Evaluator> projections = new ArrayList<>();

    public ProjectOperator(List<List<Expression>> expressionLists, Driver driver, Operator downstream) {
        super(downstream);
        for (List<Expression> expressions : expressionLists) {
            projections.add(Evaluator.compileAll(expressions, driver.context()));
        }
    }

    @Override
    public void processBatch(Batch batch) {
        for (Evaluator projection : projections) {
            downstream.processBatch(projection.evaluateAll(batch));
        }
    }
}
