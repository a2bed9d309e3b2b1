package gangway.planner.verification;

import static com.google.common.base.Preconditions.checkElementIndex;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.plan.node.JoinKey;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import gangway.plan.node.SortKey;
import gangway.planner.template.StageTemplate;
import gangway.sql.verification.CallInventory;
import gangway.sql.verification.ExpressionVerifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Checks the column indexes, types and partition counts of a plan's stages, and that each volatile call occurs once. */
public final class PhysicalPlanVerifier {
    private final List<StageTemplate> stages;
    private final CallInventory inventory = new CallInventory();
    private final List<Set<Long>> tableIdsByStage = new ArrayList<>();
    private final Map<Integer, Set<Long>> tableIdsByResultId = new HashMap<>();

    private PhysicalPlanVerifier(List<StageTemplate> stages) {
        this.stages = stages;
    }

    /** Checks {@code stages}, each of which precedes its consumer, and returns their volatile calls. */
    public static CallInventory verifyStages(List<StageTemplate> stages) {
        PhysicalPlanVerifier verifier = new PhysicalPlanVerifier(stages);
        stages.forEach(stage -> verifier.tableIdsByStage.add(verifier.verifyNode(stage.root())));
        return verifier.inventory;
    }

    /** Checks that the output of {@code producer} fits a consumer with {@code partitionCount} partitions. */
    public static void verifyConsumer(StageTemplate producer, int partitionCount) {
        checkState(
                producer.consumerShardCount() == 0 || producer.consumerShardCount() == partitionCount,
                "an exchange routes rows to %s shards, but its consumer has %s partitions",
                producer.consumerShardCount(),
                partitionCount);
    }

    /** Returns the ids of the tables whose rows reach {@code node}. */
    private Set<Long> verifyNode(PlanNode node) {
        Set<Long> tableIds = new HashSet<>();
        List<DataType> inputTypes = new ArrayList<>();
        for (PlanNode input : PlanNodes.getInputs(node)) {
            tableIds.addAll(verifyNode(input));
            inputTypes.addAll(input.getOutputTypes());
            if (node instanceof PlanNode.Materialize materialize) {
                tableIdsByResultId.putIfAbsent(materialize.resultId(), Set.copyOf(tableIds));
            }
        }
        switch (node) {
            case PlanNode.TableScan scan -> tableIds.add(scan.tableId());
            case PlanNode.MaterializedScan scan ->
                tableIds.addAll(requireNonNull(tableIdsByResultId.get(scan.resultId()), "tableIdsByResultId"));
            case PlanNode.ExchangeSource source -> {
                tableIds.addAll(tableIdsByStage.get(source.sourceStageId()));
                ExpressionVerifier.verifyTypes(
                        stages.get(source.sourceStageId()).root().getOutputTypes(), source.types(), "an exchange");
            }
            default -> verifyOperator(node, inputTypes);
        }
        IntFunction<@Nullable DataType> typesByIndex =
                index -> index < inputTypes.size() ? inputTypes.get(index) : null;
        PlanNode _ = PlanNodes.mapExpressions(node, expression -> {
            ExpressionVerifier.verifyExpression(
                    expression, typesByIndex, call -> inventory.addCall(call, tableIds, Set.of()));
            return expression;
        });
        return tableIds;
    }

    private static void verifyOperator(PlanNode node, List<DataType> inputTypes) {
        switch (node) {
            case PlanNode.Join join -> {
                List<DataType> buildTypes = join.build().getOutputTypes();
                List<DataType> probeTypes = inputTypes.subList(0, inputTypes.size() - buildTypes.size());
                for (JoinKey key : join.keys()) {
                    ExpressionVerifier.verifyType(
                            probeTypes.get(key.probeColumn()), buildTypes.get(key.buildColumn()), "a join key");
                }
            }
            case PlanNode.UnionAll _, PlanNode.Recursion _ -> {
                List<DataType> types = node.getOutputTypes();
                PlanNodes.getInputs(node)
                        .forEach(input -> ExpressionVerifier.verifyTypes(input.getOutputTypes(), types, "a union"));
            }
            case PlanNode.ValuesList values -> verifyRows(values.rows(), values.types());
            case PlanNode.Expand expand -> verifyRows(expand.projections(), expand.getOutputTypes());
            case PlanNode.Sort sort -> verifySortKeys(sort.keys(), inputTypes);
            case PlanNode.TopN top -> verifySortKeys(top.keys(), inputTypes);
            case PlanNode.Window window -> {
                verifySortKeys(window.orderBy(), inputTypes);
                window.partitionColumns().forEach(index -> checkElementIndex(index, inputTypes.size(), "partition"));
            }
            default -> {}
        }
    }

    private static void verifyRows(List<List<Expression>> rows, List<DataType> types) {
        rows.forEach(row -> ExpressionVerifier.verifyTypes(Lists.transform(row, Expression::type), types, "a row"));
    }

    private static void verifySortKeys(List<SortKey> keys, List<DataType> inputTypes) {
        keys.forEach(key -> checkElementIndex(key.column(), inputTypes.size(), "sort key"));
    }
}
