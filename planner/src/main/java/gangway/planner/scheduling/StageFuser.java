package gangway.planner.scheduling;

import gangway.plan.Stage;
import gangway.plan.StreamGroup;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.Aggregate;
import gangway.plan.node.PlanNode.ExchangeSource;
import gangway.plan.node.PlanNode.TopN;
import gangway.plan.node.PlanNodes;
import gangway.planner.cost.Costs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes each exchange whose producer and consumer both run on the same single worker, passes the others to an
 * {@link ExchangeRouter}, and numbers the stages.
 */
final class StageFuser {
    private final List<StageDraft> originalStages;
    private final List<StageDraft> fusedStages = new ArrayList<>();

    private final ExchangeRouter router;

    private StageFuser(List<StageDraft> originalStages, ExchangeRouter router) {
        this.router = router;
        this.originalStages = originalStages;
    }

    /** Returns the remaining stages in order of their new ids, which is a post-order of the tree. */
    static List<StageDraft> fuseStages(List<StageDraft> stages, ExchangeRouter router) {
        StageFuser fuser = new StageFuser(stages, router);
        stages.forEach(stage -> stage.readers.clear());
        StageDraft root = stages.getLast();
        fuser.addStage(root);
        root.streamGroups.add(new StreamGroup(root.workers, new int[] {Stage.COORDINATOR}, root.template.output()));
        for (StageDraft stage : fuser.fusedStages) {
            if (!stage.readers.isEmpty()) {
                stage.consumerId = stage.readers.getFirst().id;
            }
        }
        return fuser.fusedStages;
    }

    private void addStage(StageDraft stage) {
        stage.producers.clear();
        addMaterializedSource(stage.materializedSource, stage);
        stage.root = rewriteNode(stage.root, null, stage);
        numberStage(stage);
    }

    /** Adds {@code source} ahead of its first reader. */
    private void addMaterializedSource(@Nullable StageDraft source, StageDraft reader) {
        if (source == null) {
            return;
        }
        if (source.readers.isEmpty()) {
            addStage(source);
            source.streamGroups.add(new StreamGroup(source.workers, new int[0], source.template.output()));
        }
        source.readers.add(reader);
    }

    private void numberStage(StageDraft stage) {
        stage.id = fusedStages.size();
        stage.producers.forEach(producer -> producer.consumerId = stage.id);
        fusedStages.add(stage);
    }

    private PlanNode rewriteNode(PlanNode node, @Nullable PlanNode parent, StageDraft consumer) {
        if (!(node instanceof ExchangeSource source)) {
            return mergeSteps(PlanNodes.mapInputs(node, input -> rewriteNode(input, node, consumer)));
        }
        StageDraft producer = originalStages.get(source.sourceStageId());
        if (!canFuse(producer, consumer)) {
            addStage(producer);
            StageDraft forwarder = router.routeExchange(producer, consumer.workers, parent);
            if (forwarder != null) {
                forwarder.producers.add(producer);
                numberStage(forwarder);
                producer = forwarder;
            }
            consumer.producers.add(producer);
            return new ExchangeSource(producer.id, source.types());
        }
        addMaterializedSource(producer.materializedSource, consumer);
        consumer.work += producer.work;
        consumer.isSleeping |= producer.isSleeping;
        consumer.scansByTask.getFirst().addAll(producer.scansByTask.getFirst());
        return rewriteNode(producer.root, parent, consumer);
    }

    private static boolean canFuse(StageDraft producer, StageDraft consumer) {
        boolean losesThreads = consumer.isSerial
                && !producer.isSerial
                && Costs.chooseThreadCount(producer.work, Integer.MAX_VALUE) > 1;
        return consumer.workers.length == 1 && Arrays.equals(producer.workers, consumer.workers) && !losesThreads;
    }

    private static PlanNode skipDisjointStep(PlanNode node) {
        return node instanceof Aggregate aggregate && aggregate.step() == Aggregate.Step.DISJOINT
                ? aggregate.input()
                : node;
    }

    /** Merges the steps of an operator that no exchange separates any longer. */
    private static PlanNode mergeSteps(PlanNode node) {
        if (node instanceof Aggregate last
                && last.step() == Aggregate.Step.FINAL
                && skipDisjointStep(last.input()) instanceof Aggregate first
                && first.step() == Aggregate.Step.PARTIAL) {
            return new Aggregate(first.input(), Aggregate.Step.SINGLE, first.groupColumns(), first.calls());
        }
        if (node instanceof TopN last
                && last.input() instanceof TopN first
                && last.keys().equals(first.keys())) {
            return new TopN(first.input(), first.keys(), Math.min(first.rowCount(), last.rowCount()));
        }
        return node;
    }
}
