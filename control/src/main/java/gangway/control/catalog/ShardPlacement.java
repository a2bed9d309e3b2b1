package gangway.control.catalog;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The replicas of one shard of a {@link PlacementGroup}. Retiring replicas are dropped once all others are complete. */
public record ShardPlacement(List<Assignment> assignments) {
    public ShardPlacement {
        boolean hasRetiringReplica = false;
        boolean isMoveComplete = true;
        for (Assignment assignment : assignments) {
            hasRetiringReplica |= assignment.isRetiring();
            isMoveComplete &= assignment.isRetiring() || assignment.isComplete();
        }
        assignments = hasRetiringReplica && isMoveComplete
                ? assignments.stream()
                        .filter(assignment -> !assignment.isRetiring())
                        .toList()
                : List.copyOf(assignments);
    }

    /** Returns the workers of the replicas that are not retiring. */
    public List<Integer> getAssignedWorkers() {
        List<Integer> workerIndexes = new ArrayList<>(assignments.size());
        for (Assignment assignment : assignments) {
            if (!assignment.isRetiring()) {
                workerIndexes.add(assignment.workerIndex());
            }
        }
        return workerIndexes;
    }

    public @Nullable Assignment findAssignment(int workerIndex) {
        for (Assignment assignment : assignments) {
            if (assignment.workerIndex() == workerIndex) {
                return assignment;
            }
        }
        return null;
    }

    /** Adds an empty replica for each new worker of {@code workerIndexes}, and retires the replicas of other workers. */
    ShardPlacement assignWorkers(List<Integer> workerIndexes, long catalogVersion) {
        Map<Integer, Assignment> remaining =
                new LinkedHashMap<>(Maps.uniqueIndex(assignments, Assignment::workerIndex));
        List<Assignment> newAssignments = new ArrayList<>();
        for (int workerIndex : workerIndexes) {
            Assignment old = remaining.remove(workerIndex);
            newAssignments.add(
                    old == null ? Assignment.createEmpty(workerIndex, catalogVersion) : old.withRetiring(false));
        }
        remaining.values().forEach(old -> newAssignments.add(old.withRetiring(true)));
        return new ShardPlacement(newAssignments);
    }

    ShardPlacement removeWorker(int workerIndex) {
        return new ShardPlacement(assignments.stream()
                .filter(assignment -> assignment.workerIndex() != workerIndex)
                .toList());
    }

    ShardPlacement mapAssignments(UnaryOperator<Assignment> function) {
        List<Assignment> mapped = new ArrayList<>(assignments);
        mapped.replaceAll(function);
        return new ShardPlacement(mapped);
    }
}
