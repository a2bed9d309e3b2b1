package gangway.coordinator.query;

import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.analysis.Analyzer;
import java.util.ArrayList;
import java.util.List;

/** Completes rows that have some columns of a table with the defaults of the others. Not thread-safe. */
final class ColumnDefaults {
    /** One for each column of the table, over a batch of the input columns. */
    private final List<Evaluator> evaluators = new ArrayList<>();

    private final List<DataType> types;
    private final List<DataType> inputTypes;

    /** Whether a default may read the value that another has taken from a sequence for its row. */
    private final boolean isEvaluatedByRow;

    ColumnDefaults(TableDefinition table, List<ColumnDefinition> inputColumns, EvaluationContext context) {
        types = table.getColumnTypes();
        inputTypes = inputColumns.stream().map(ColumnDefinition::type).toList();
        boolean hasSideEffect = false;
        for (ColumnDefinition column : table.columns()) {
            int inputIndex = inputColumns.indexOf(column);
            Expression value = inputIndex >= 0
                    ? new Expression.ColumnReference(inputIndex, column.type())
                    : Analyzer.analyzeDefault(table, column);
            evaluators.add(Evaluator.compile(value, context));
            hasSideEffect |= FunctionRegistry.containsSideEffect(value);
        }
        isEvaluatedByRow = hasSideEffect;
    }

    /** The result is valid until the next call. */
    Batch completeRows(Batch input) {
        if (!isEvaluatedByRow) {
            return evaluateColumns(input);
        }
        BatchBuilder rows = new BatchBuilder(types);
        for (int rowIndex = 0; rowIndex < input.rowCount(); rowIndex++) {
            BatchBuilder row = new BatchBuilder(inputTypes);
            row.appendRange(input, rowIndex, 1);
            rows.appendBatch(evaluateColumns(row.build()));
        }
        return rows.build();
    }

    private Batch evaluateColumns(Batch input) {
        return new Batch(
                input.rowCount(),
                evaluators.stream().map(evaluator -> evaluator.evaluate(input)).toArray(Vector[]::new));
    }
}
