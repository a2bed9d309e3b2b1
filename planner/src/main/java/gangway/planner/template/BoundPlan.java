package gangway.planner.template;

import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import gangway.planner.spread.KeyUse;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The stages of one execution, without parameters and before workers are chosen.
 *
 * @param stages indexed by stage id; a stage precedes its consumer
 * @param scans indexed by scan id
 */
public record BoundPlan(
        List<StageTemplate> stages,
        List<BoundScan> scans,
        @Nullable WriteTemplate write,
        Map<KeyUse, Double> rowCountsByKeyUse) {
    public BoundPlan(List<StageTemplate> stages, List<BoundScan> scans, @Nullable WriteTemplate write) {
        this(stages, scans, write, Map.of());
    }

    public double getTotalWork() {
        return stages.stream().mapToDouble(StageTemplate::work).sum();
    }

    /** Applies {@code mapper} to the root node of each stage. */
    public BoundPlan mapRoots(UnaryOperator<PlanNode> mapper) {
        List<StageTemplate> mappedStages = stages.stream()
                .map(stage -> stage.withRoot(mapper.apply(stage.root()), stage.work()))
                .toList();
        return new BoundPlan(mappedStages, scans, write, rowCountsByKeyUse);
    }

    /** Returns all stages as one tree, for a single task. */
    public PlanNode mergeStages() {
        PlanNode root = inlineExchanges(stages.getLast().root());
        for (StageTemplate stage : stages.reversed()) {
            if (stage.root() instanceof PlanNode.Materialize materialize) {
                root = new PlanNode.Materialize(materialize.resultId(), inlineExchanges(materialize.rows()), root);
            }
        }
        return root;
    }

    private PlanNode inlineExchanges(PlanNode node) {
        return node instanceof PlanNode.ExchangeSource source
                ? inlineExchanges(stages.get(source.sourceStageId()).root())
                : PlanNodes.mapInputs(node, this::inlineExchanges);
    }
}
