package gangway.engine.operator;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.StreamingOperator;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.expression.Expression;
import gangway.expression.evaluation.Evaluator;
import gangway.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Repeats each input row beside the rows that set-returning calls produce for it. */
public final class ProjectSetOperator extends StreamingOperator {
    private final List<Expression.Call> calls;
    private final Driver driver;
    private final List<Projection> argumentProjections;
    private final BatchGatherer inputGatherer;
    private final BatchBuilder generatedRows;
    private final int[] inputRows = new int[Batch.MAX_ROW_COUNT];

    public ProjectSetOperator(PlanNode.ProjectSet node, Driver driver, Operator downstream) {
        super(downstream);
        calls = node.calls();
        this.driver = driver;
        argumentProjections = calls.stream()
                .map(call -> new Projection(call.arguments(), driver.context()))
                .toList();
        inputGatherer = new BatchGatherer(node.input().getOutputTypes());
        generatedRows = new BatchBuilder(Lists.transform(calls, Expression::type));
    }

    @Override
    public void processBatch(Batch batch) {
        List<List<List<@Nullable Object>>> argumentsByCall = new ArrayList<>();
        for (int callIndex = 0; callIndex < calls.size(); callIndex++) {
            List<DataType> types = Lists.transform(calls.get(callIndex).arguments(), Expression::type);
            argumentsByCall.add(
                    argumentProjections.get(callIndex).evaluate(batch).toRows(types));
        }
        for (int rowIndex = 0; rowIndex < batch.rowCount() && needsInput(); rowIndex++) {
            List<Iterator<@Nullable Object>> generators = new ArrayList<>();
            for (int callIndex = 0; callIndex < calls.size(); callIndex++) {
                generators.add(Evaluator.generateRows(
                        calls.get(callIndex), argumentsByCall.get(callIndex).get(rowIndex), driver.context()));
            }
            expandRow(batch, rowIndex, generators);
        }
        flushRows(batch);
    }

    private void expandRow(Batch batch, int rowIndex, List<Iterator<@Nullable Object>> generators) {
        List<@Nullable Object> values = new ArrayList<>();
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
