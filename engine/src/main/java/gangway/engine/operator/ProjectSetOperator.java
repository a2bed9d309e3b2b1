package gangway.engine.operator;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.Vector;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.StreamingOperator;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.expression.Expression;
import gangway.expression.evaluation.SetEvaluator;
import gangway.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Repeats each input row beside the rows that set-returning calls produce for it. */
public final class ProjectSetOperator extends StreamingOperator {

    private final Driver driver;
    private final SetEvaluator[] evaluators;
    private final List<Iterator<@Nullable Object>> generators = new ArrayList<>();
    private final List<@Nullable Object> values = new ArrayList<>();
    private final BatchGatherer inputGatherer;
    private final BatchBuilder generatedRows;
    private final int[] inputRows = new int[Batch.MAX_ROW_COUNT];

    public ProjectSetOperator(PlanNode.ProjectSet node, Driver driver, Operator downstream) {
        super(downstream);
        List<Expression.Call> calls = node.calls();
        this.driver = driver;
        evaluators = calls.stream()
                .map(call -> new SetEvaluator(call, driver.context()))
                .toArray(SetEvaluator[]::new);
        inputGatherer = new BatchGatherer(node.input().getOutputTypes());
        generatedRows = new BatchBuilder(Lists.transform(calls, Expression::type));
    }

    @Override
    public void processBatch(Batch batch) {
        for (SetEvaluator evaluator : evaluators) {
            evaluator.evaluateArguments(batch);
        }
        for (int rowIndex = 0; rowIndex < batch.rowCount() && needsInput(); rowIndex++) {
            generators.clear();
            for (SetEvaluator evaluator : evaluators) {
                generators.add(evaluator.generateRows(rowIndex));
            }
            expandRow(batch, rowIndex);
        }
        flushRows(batch);
    }

    private void expandRow(Batch batch, int rowIndex) {
        while (true) {
            boolean hasRow = false;
            values.clear();
            for (Iterator<@Nullable Object> generator : generators) {
                hasRow |= generator.hasNext();
                values.add(generator.hasNext() ? generator.next() : null);
            }
            if (!hasRow) {
                return;
            }
            inputRows[generatedRows.getRowCount()] = rowIndex;
            generatedRows.appendRow(values);
            if (generatedRows.getRowCount() == Batch.MAX_ROW_COUNT) {
                flushRows(batch);
                if (!needsInput()) {
                    return;
                }
            }
        }
    }

    private void flushRows(Batch batch) {
        int count = generatedRows.getRowCount();
        if (count > 0) {
            Vector[] inputColumns =
                    inputGatherer.gatherRows(batch.columns(), inputRows, count).columns();
            downstream.processBatch(new Batch(
                    count,
                    Columns.concatenateColumns(
                            inputColumns, generatedRows.build().columns())));
            generatedRows.clear();
            driver.checkpoint();
        }
    }
}
