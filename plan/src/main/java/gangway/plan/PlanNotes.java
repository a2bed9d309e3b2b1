package gangway.plan;

import java.util.List;

/** Text that {@code EXPLAIN} adds to a plan, such as the measurements of {@code EXPLAIN ANALYZE}. */
@FunctionalInterface
public interface PlanNotes {
    List<String> describeStage(int stageId);

    /** Returns the end of the line of a node. {@code nodeIndex} counts the nodes of the stage, parents first. */
    default String describeOperator(int stageId, int nodeIndex) {
        return "";
    }
}
