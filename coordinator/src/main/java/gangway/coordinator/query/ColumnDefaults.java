package gangway.coordinator.query;

import gangway.columnar.Batch;
import gangway.columnar.Vector;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.evaluation.Evaluator;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.TableDefinition;
import gangway.sql.analysis.Analyzer;
import java.util.ArrayList;
import java.util.List;

/** Completes rows that have some columns of a table with the defaults of the others. Not thread-safe. */
final class ColumnDefaults {
    /** One for each column of the table, over a batch of the input columns. */
    private final List<Evaluator> evaluators = new ArrayList<>();

    ColumnDefaults(TableDefinition table, List<ColumnDefinition> inputColumns, EvaluationContext context) {
        for (ColumnDefinition column : table.columns()) {
            int inputIndex = inputColumns.indexOf(column);
            Expression value = inputIndex >= 0
                    ? new Expression.ColumnReference(inputIndex, column.type())
                    : Analyzer.analyzeDefault(table, column);
            evaluators.add(Evaluator.compile(value, context));
        }
    }

    /** The result is valid until the next call. */
    Batch completeRows(Batch input) {
        return new Batch(
                input.rowCount(),
                evaluators.stream().map(evaluator -> evaluator.evaluate(input)).toArray(Vector[]::new));
    }
}
