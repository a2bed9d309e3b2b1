package gangway.planner.physical;

import static java.util.Objects.requireNonNull;

import gangway.columnar.DataType;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.WindowFunction;
import gangway.plan.Partitioning;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.PlanNode.TableWrite;
import gangway.plan.node.WindowCall;
import gangway.plan.node.WindowFrame;
import gangway.planner.rewrite.LogicalPlan;
import gangway.planner.rewrite.LogicalRewriter;
import gangway.planner.template.Bindings;
import gangway.planner.template.PlanTemplate;
import gangway.planner.template.WriteTemplate;
import gangway.planner.verification.PhysicalPlanVerifier;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.QueryNode;
import gangway.sql.analysis.AnalyzedStatement;
import gangway.sql.verification.CallInventory;
import gangway.sql.verification.LogicalPlanVerifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Optimizes an analyzed statement. */
public final class PhysicalPlanner {
    private PhysicalPlanner() {}

    /**
     * Returns a plan that is optimized for the values of {@code bindings} and the statistics of {@code layout}.
     *
     * @param assumesColocation whether a stage may scan several tables. A plan without that assumption needs more
     *     exchanges, but can run as long as each shard has any readable replica.
     */
    public static PlanTemplate planStatement(
            AnalyzedStatement statement, Bindings bindings, DataLayout layout, boolean assumesColocation) {
        statement.refusals().verifyStatement();
        CallInventory writtenCalls = LogicalPlanVerifier.verifyTree(statement.tree(), statement.outputs());
        PlanTemplate template = createTemplate(statement, bindings, layout, assumesColocation, writtenCalls);
        writtenCalls.requireKeptIn(PhysicalPlanVerifier.verifyStages(template.stages()));
        return template;
    }

    private static PlanTemplate createTemplate(
            AnalyzedStatement statement,
            Bindings bindings,
            DataLayout layout,
            boolean assumesColocation,
            CallInventory writtenCalls) {
        Set<Integer> unsharedIds = new HashSet<>();
        PlanContext context;
        Subplan plan;
        do {
            // The rows of an INSERT may be many, and there is nothing to optimize in them.
            LogicalPlan logicalPlan = statement.tree() instanceof QueryNode.Rows rows
                    ? new LogicalPlan(rows, Map.of(), ColumnAllocator.continueAfter(rows), List.of())
                    : LogicalRewriter.rewriteQuery(statement.tree(), statement.outputs(), unsharedIds);
            CallInventory remainingCalls = LogicalPlanVerifier.verifyTree(
                    logicalPlan.root(),
                    statement.outputs(),
                    id -> requireNonNull(logicalPlan.sharedQueries().get(id)).root());
            statement.refusals().verifyCalls(remainingCalls);
            writtenCalls.requireKeptIn(remainingCalls);
            context = new PlanContext(logicalPlan, bindings, layout);
            plan = new RelPlanner(context, new SourcePlanner(context, assumesColocation))
                    .planExpressions(logicalPlan.root(), statement.outputs());
        } while (unsharedIds.addAll(context.getSharedQueries().getCheapIds()));
        AnalyzedStatement.Write write = statement.write();
        if (write == null || write.operation() == TableWrite.Operation.INSERT) {
            plan.finishStage(new Partitioning.Result());
            return context.buildTemplate(
                    write == null ? null : new WriteTemplate(write.table(), write.operation(), false));
        }
        return planModification(plan, write);
    }

    /** Finishes a write whose input has a row id followed by the new values, if any. */
    private static PlanTemplate planModification(Subplan input, AnalyzedStatement.Write write) {
        PlanContext context = input.context();
        TableDefinition table = write.table();
        int rowIdSize = ColumnDefinition.ROW_ID.size();
        List<ColumnReference> newValues =
                input.columns().subList(rowIdSize, input.columns().size());
        boolean keepsShards = write.operation() == TableWrite.Operation.DELETE
                || (write.operation() == TableWrite.Operation.UPDATE
                        && table.distribution().listShardColumnIds().stream()
                                .filter(columnId -> table.getColumnIndex(columnId) >= 0)
                                .allMatch(columnId ->
                                        context.isUnmodified(newValues.get(table.getColumnIndex(columnId)), columnId)));

        Subplan rows = write.mayRepeatRows() ? keepOneRowPerId(input, rowIdSize) : input;
        List<ColumnReference> columns = new ArrayList<>(input.columns());
        if (write.operation() != TableWrite.Operation.DELETE) {
            Collections.rotate(columns, -rowIdSize);
        }
        rows.addProjection(columns).finishStage(new Partitioning.Result());
        return context.buildTemplate(new WriteTemplate(table, write.operation(), keepsShards));
    }

    /** All new values of an updated row must come from the same match, so an update numbers the matches. */
    private static Subplan keepOneRowPerId(Subplan input, int rowIdSize) {
        List<Expression> rowId = List.copyOf(input.columns().subList(0, rowIdSize));
        if (input.columns().size() == rowIdSize) {
            return AggregatePlanner.aggregateRows(input, new Aggregation(rowId, List.of()));
        }
        WindowCall rowNumber =
                new WindowCall.Builtin(WindowFunction.ROW_NUMBER, List.of(), WindowFrame.DEFAULT, DataType.BIGINT);
        Subplan numbered = input.addWindow(input.getPositions(rowId), List.of(), List.of(rowNumber));
        return numbered.addFilter(List.of(new Comparison(
                ComparisonOperator.EQUAL, numbered.columns().getLast(), new Constant(1L, DataType.BIGINT))));
    }
}
