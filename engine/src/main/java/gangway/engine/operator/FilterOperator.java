package gangway.engine.operator;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.RowSelection;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.StreamingOperator;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.expression.Expression;
import gangway.expression.evaluation.Filter;
import java.util.List;

/** Emits some columns of the rows for which a condition is true. */
public final class FilterOperator extends StreamingOperator {
    private final Filter filter;
    private final int[] outputColumns;
    private final BatchGatherer gatherer;

    public FilterOperator(
            Expression condition, List<DataType> inputTypes, int[] outputColumns, Driver driver, Operator downstream) {
        super(downstream);
        this.outputColumns = outputColumns;
        filter = Filter.compile(condition, driver.context());
        gatherer = new BatchGatherer(Columns.selectTypes(inputTypes, outputColumns));
    }

    @Override
    public void processBatch(Batch batch) {
        RowSelection selection = filter.selectRows(batch);
        if (selection.getCount() > 0) {
            downstream.processBatch(gatherer.gatherRows(Columns.selectColumns(batch, outputColumns), selection));
        }
    }
}
