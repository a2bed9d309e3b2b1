package gangway.planner.template;

import gangway.expression.Expression;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.RowFailures;
import gangway.plan.catalog.DataLayout;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.Project;
import gangway.plan.node.PlanNode.TableScan;
import gangway.plan.node.PlanNodes;
import gangway.planner.spread.KeyUse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An optimized plan whose expressions still hold parameters.
 *
 * @param stages indexed by stage id; a stage precedes its consumer
 * @param plannedScans indexed by scan id, as bound to the values for which the plan was optimized
 * @param pinnedValues the expressions whose values are built into the plan
 * @param checkedExpressions an invalid constant in these fails the binding, because an error for a row could reveal a
 *     row that a view removes
 */
public record PlanTemplate(
        List<StageTemplate> stages,
        List<BoundScan> plannedScans,
        List<PinnedValue> pinnedValues,
        List<Expression> checkedExpressions,
        @Nullable WriteTemplate write,
        Map<KeyUse, Double> rowCountsByKeyUse) {
    /** A scan whose estimate changes by more than this factor may need another join order or distribution. */
    private static final double MAX_ESTIMATE_RATIO = 4;
    /** Added to both estimates before they are compared, because differences between small scans do not matter. */
    private static final double NEGLIGIBLE_ROW_COUNT = 300;

    /** An expression without columns, such as the argument of {@code LIMIT}, and its boxed value. */
    public record PinnedValue(
            Expression expression, @Nullable Object value) {}

    /** Returns the plan of one execution, or null if the template is wrong or probably slow for {@code bindings}. */
    public @Nullable BoundPlan bindIfSuitable(Bindings bindings, DataLayout layout) {
        for (PinnedValue pinned : pinnedValues) {
            // Drawing a volatile value once for each cached plan would favor the cached values.
            if (FunctionRegistry.isVolatile(pinned.expression())
                    || !Objects.equals(pinned.value(), bindings.evaluateConstant(pinned.expression()))) {
                return null;
            }
        }
        List<BoundScan> scans = new ArrayList<>();
        for (BoundScan plannedScan : plannedScans) {
            BoundScan scan = plannedScan.template().bindValues(bindings, layout);
            double ratio = computeRatio(scan.rowCount(), plannedScan.rowCount());
            // A plan for keys that are not hot assumes that each key is in one shard.
            if (ratio > MAX_ESTIMATE_RATIO
                    || ratio < 1 / MAX_ESTIMATE_RATIO
                    || scan.maySelectHotKey() != plannedScan.maySelectHotKey()) {
                return null;
            }
            scans.add(scan);
        }
        return bindStages(bindings, scans);
    }

    /** Returns the plan of the execution for whose {@code bindings} the template was optimized. */
    public BoundPlan bindPlannedValues(Bindings bindings) {
        return bindStages(bindings, plannedScans);
    }

    private BoundPlan bindStages(Bindings bindings, List<BoundScan> scans) {
        for (Expression expression : checkedExpressions) {
            for (Expression check : RowFailures.listConstantChecks(bindings.foldConstants(expression))) {
                var _ = bindings.evaluateConstant(check);
            }
        }
        double workRatio = computeRatio(sumRowCounts(scans), sumRowCounts(plannedScans));
        List<StageTemplate> boundStages = new ArrayList<>();
        for (StageTemplate stage : stages) {
            boundStages.add(stage.withRoot(bindNode(stage.root(), bindings, scans), stage.work() * workRatio));
        }
        return new BoundPlan(boundStages, scans, write, rowCountsByKeyUse);
    }

    private static PlanNode bindNode(PlanNode template, Bindings bindings, List<BoundScan> scans) {
        PlanNode node = PlanNodes.mapExpressions(template, bindings::foldConstants);
        return node instanceof Project(TableScan scan, List<Expression> outputs)
                ? scans.get(scan.scanId()).createNodes(outputs)
                : PlanNodes.mapInputs(node, input -> bindNode(input, bindings, scans));
    }

    private static double computeRatio(double rowCount, double plannedRowCount) {
        return (rowCount + NEGLIGIBLE_ROW_COUNT) / (plannedRowCount + NEGLIGIBLE_ROW_COUNT);
    }

    private static double sumRowCounts(List<BoundScan> scans) {
        double rowCount = 0;
        for (BoundScan scan : scans) {
            rowCount += scan.rowCount();
        }
        return rowCount;
    }
}
