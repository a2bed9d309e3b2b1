package gangway.engine.operator;

import gangway.columnar.Batch;
import gangway.columnar.RowSelection;
import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.StreamingOperator;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.BatchSizes;
import gangway.engine.vector.Columns;
import gangway.expression.Expression;
import gangway.expression.evaluation.SetEvaluator;
import gangway.plan.node.PlanNode;
import java.util.Arrays;
import java.util.List;

/** Repeats each input row beside the rows that set-returning calls produce for it. */
public final class ProjectSetOperator extends StreamingOperator {

    private final Driver driver;
    private final SetEvaluator[] evaluators;

    private final BatchGatherer inputGatherer;
    private final VectorBuilder[] generatedColumns;
    private final int[] inputRows = new int[Batch.MAX_ROW_COUNT];
    private final RowSelection selection = new RowSelection();
    private int rowCount;
    private int rowLimit;

    public ProjectSetOperator(PlanNode.ProjectSet node, Driver driver, Operator downstream) {
        super(downstream);
        List<Expression.Call> calls = node.calls();
        this.driver = driver;
        evaluators = calls.stream()
                .map(call -> new SetEvaluator(call, driver.context()))
                .toArray(SetEvaluator[]::new);
        inputGatherer = new BatchGatherer(node.input().getOutputTypes());
        generatedColumns =
                calls.stream().map(call -> new VectorBuilder(call.type())).toArray(VectorBuilder[]::new);
    }

    @Override
    public void processBatch(Batch batch) {
        rowLimit = BatchSizes.computeRowLimit(BatchSizes.estimateBytes(batch), batch.rowCount());
        for (SetEvaluator evaluator : evaluators) {
            evaluator.evaluateArguments(batch);
        }
        selection.selectAll(batch.rowCount());
        if (evaluators.length == 1) {
            evaluators[0].removeNullCalls(selection);
        }
        int[] rows = selection.getRows();
        for (int index = 0; index < selection.getCount(); index++) {
            for (SetEvaluator evaluator : evaluators) {
                evaluator.startSet(rows[index]);
            }
            if (!expandRow(batch, rows[index])) {
                return;
            }
        }
        flushRows(batch);
    }

    /** A set that is shorter than another is padded with NULL. Returns false if no more rows are needed. */
    private boolean expandRow(Batch batch, int rowIndex) {
        do {
            int firstRow = rowCount;
            for (int index = 0; index < evaluators.length; index++) {
                evaluators[index].appendValues(generatedColumns[index], rowLimit);
                rowCount = Math.max(rowCount, generatedColumns[index].getRowCount());
            }
            for (VectorBuilder column : generatedColumns) {
                while (column.getRowCount() < rowCount) {
                    column.appendNull();
                }
            }
            Arrays.fill(inputRows, firstRow, rowCount, rowIndex);
            if (rowCount < rowLimit) {
                return true;
            }
            flushRows(batch);
        } while (needsInput());
        return false;
    }

    private void flushRows(Batch batch) {
        if (rowCount > 0) {
            Vector[] inputColumns = inputGatherer
                    .gatherRows(batch.columns(), inputRows, rowCount)
                    .columns();
            Vector[] values =
                    Arrays.stream(generatedColumns).map(VectorBuilder::build).toArray(Vector[]::new);
            downstream.processBatch(new Batch(rowCount, Columns.concatenateColumns(inputColumns, values)));
            Arrays.asList(generatedColumns).forEach(VectorBuilder::clear);
            rowCount = 0;
            driver.checkpoint();
        }
    }
}
