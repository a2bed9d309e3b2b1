package gangway.coordinator.query;

import static java.util.Objects.requireNonNull;

import gangway.plan.node.PlanNode;
import org.jspecify.annotations.Nullable;

/**
 * What a write has done.
 *
 * @param query its latest analysis
 * @param returnedRows null without {@code RETURNING}
 */
record WriteOutcome(
        AnalyzedQuery query, long rowCount, @Nullable RowStream returnedRows) {
    StatementResult toResult() {
        PlanNode.TableWrite.Operation operation =
                requireNonNull(query.prepared().findWriteTarget()).operation();
        // The 0 is the object identifier that PostgreSQL once reported.
        String tag =
                (operation == PlanNode.TableWrite.Operation.INSERT ? "INSERT 0" : operation.name()) + " " + rowCount;
        return returnedRows == null
                ? new StatementResult.Command(tag)
                : new StatementResult.Rows(tag, query.getColumns(), returnedRows);
    }
}
