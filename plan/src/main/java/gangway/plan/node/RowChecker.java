package gangway.plan.node;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.evaluation.ExpressionAccount;
import gangway.plan.catalog.TableDefinition;
import java.util.List;

/** Checks rows against the {@code NOT NULL} and {@code CHECK} constraints of their table. Not thread-safe. */
public final class RowChecker {
    /** An enforced {@code CHECK} constraint, whose {@code condition} reads the columns of the table. */
    public record Check(String name, Expression condition) {}

    private final TableDefinition table;
    private final List<Check> checks;
    private final ExpressionAccount account;
    private final List<Evaluator> evaluators;

    public RowChecker(TableDefinition table, List<Check> checks, EvaluationContext context) {
        this.table = table;
        this.checks = checks;
        account = new ExpressionAccount(Lists.transform(checks, Check::condition), context);
        evaluators = checks.stream()
                .map(check -> Evaluator.compile(check.condition(), context))
                .toList();
    }

    /** Throws 23502 or 23514 for an invalid row of {@code rows}, which start with the table's columns. */
    public void checkRows(Batch rows) {
        table.checkNotNullConstraints(rows);
        if (!checks.isEmpty()) {
            account.evaluateInParts(rows, table.getColumnTypes(), this::checkConditions);
        }
    }

    private void checkConditions(Batch rows) {
        for (int checkIndex = 0; checkIndex < checks.size(); checkIndex++) {
            LongVector results = (LongVector) evaluators.get(checkIndex).evaluate(rows);
            for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
                if (results.values()[rowIndex] == 0 && !results.isNull(rowIndex)) {
                    throw new SqlException(
                            SqlState.CHECK_VIOLATION,
                            "new row for relation \"%s\" violates check constraint \"%s\""
                                    .formatted(
                                            table.name().name(),
                                            checks.get(checkIndex).name()));
                }
            }
        }
    }
}
