package gangway.engine;

import static java.util.Objects.requireNonNull;

import gangway.engine.pipeline.OperatorMeter;
import gangway.plan.OperatorStatistics;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** The {@link OperatorMeter} of each node of a task's plan. Thread-safe. */
final class TaskMeters {
    private final List<PlanNode> nodes;
    private final IdentityHashMap<PlanNode, OperatorMeter> metersByNode = new IdentityHashMap<>();

    TaskMeters(PlanNode root) {
        nodes = PlanNodes.findNodes(root, PlanNode.class);
        for (PlanNode node : nodes) {
            metersByNode.put(node, new OperatorMeter(node));
        }
    }

    /** Returns the meter of {@code node}, or {@code fallback} if the engine derived the node from another. */
    OperatorMeter getMeter(PlanNode node, OperatorMeter fallback) {
        return metersByNode.getOrDefault(node, fallback);
    }

    OperatorMeter getRootMeter() {
        return requireNonNull(metersByNode.get(nodes.getFirst()));
    }

    List<OperatorStatistics> getStatistics() {
        List<OperatorStatistics> statistics = new ArrayList<>(nodes.size());
        for (PlanNode node : nodes) {
            OperatorMeter meter = requireNonNull(metersByNode.get(node));
            statistics.add(new OperatorStatistics(meter.getRowCount(), meter.getRunningNanos()));
        }
        return statistics;
    }
}
