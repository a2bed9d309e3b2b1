package gangway.engine.window;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.engine.context.BatchReader;
import gangway.engine.pipeline.Driver;
import gangway.engine.vector.BatchBuffer;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.plan.node.PlanNode;
import gangway.plan.node.WindowCall;
import java.util.Arrays;
import java.util.List;

/** The results of all calls of one window over sorted rows. Confined to one driver. */
final class WindowResults {
    private final PlanNode.Window node;
    private final RowCursor cursor;
    private final WindowEvaluator[] evaluators;

    WindowResults(PlanNode.Window node, WindowRows rows, Driver driver) {
        this.node = node;
        cursor = new RowCursor(rows);
        evaluators = new WindowEvaluator[node.calls().size()];
        Arrays.setAll(evaluators, index -> createEvaluator(node.calls().get(index), driver));
    }

    /** Returns the sorted {@code rows}, each followed by its results. */
    BatchReader appendResults(BatchReader rows) {
        return () -> {
            Batch batch = rows.readBatch();
            return batch == null
                    ? null
                    : new Batch(
                            batch.rowCount(),
                            Columns.concatenateColumns(batch.columns(), evaluateBatch(batch.rowCount())));
        };
    }

    /** Returns the results of all rows in their order before the sort, which gave {@code order}. */
    Vector[] computeColumns(int[] order, Driver driver) {
        List<DataType> types = Lists.transform(node.calls(), WindowCall::resultType);
        BatchBuffer results = new BatchBuffer(types, order.length);
        while (results.getRowCount() < order.length) {
            int count = Math.min(Batch.MAX_ROW_COUNT, order.length - results.getRowCount());
            results.appendBatch(new Batch(count, evaluateBatch(count)));
            driver.checkpoint();
        }
        int[] positions = new int[order.length];
        for (int position = 0; position < order.length; position++) {
            positions[order[position]] = position;
        }
        return new BatchGatherer(types)
                .gatherRows(results.build().columns(), positions, order.length)
                .columns();
    }

    void release() {
        Arrays.asList(evaluators).forEach(WindowEvaluator::release);
        cursor.rows.pages().release();
    }

    private Vector[] evaluateBatch(int count) {
        cursor.advanceBatch(count);
        Vector[] columns = new Vector[evaluators.length];
        Arrays.setAll(columns, callIndex -> evaluators[callIndex].evaluateBatch());
        return columns;
    }

    private WindowEvaluator createEvaluator(WindowCall call, Driver driver) {
        FrameRanges frame = new FrameRanges(call.frame(), node.orderBy(), cursor, driver.context());
        return switch (call) {
            case WindowCall.Aggregated aggregated -> new AggregateEvaluator(aggregated.call(), cursor, frame, driver);
            case WindowCall.Builtin builtin ->
                switch (builtin.function()) {
                    case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST, NTILE ->
                        new RankingEvaluator(builtin, cursor);
                    case LAG,
                            LEAD,
                            FIRST_VALUE,
                            LAST_VALUE,
                            NTH_VALUE,
                            LAG_IGNORE_NULLS,
                            LEAD_IGNORE_NULLS,
                            FIRST_VALUE_IGNORE_NULLS,
                            LAST_VALUE_IGNORE_NULLS,
                            NTH_VALUE_IGNORE_NULLS -> new ValueEvaluator(builtin, cursor, frame);
                };
        };
    }
}
