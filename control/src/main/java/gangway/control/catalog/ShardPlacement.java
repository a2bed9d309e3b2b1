package gangway.control.catalog;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one shard of a {@link PlacementGroup}. Retiring replicas are dropped once all others are complete.
 *
 * <p>A distributed shard with more than three assigned workers is in a <i>staged move</i>. Its first three are the origin, and its
 * last three the target. The origin stays until the writes that began before the move have ended, so that they can commit.
 */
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

    /** Returns the assigned workers that a distributed shard has after its staged move, if it is in one. */
    List<Integer> getTargetWorkers() {
        List<Integer> assigned = getAssignedWorkers();
        return assigned.subList(Math.max(0, assigned.size() - InitialPlacement.REPLICA_COUNT), assigned.size());
    }

    /** Returns the replicas whose racks and hosts a commit to {@code table} needs: all except those that a staged move has added. */
    List<Assignment> listRequiredReplicas(Table table) {
        if (assignments.size() <= InitialPlacement.REPLICA_COUNT
                || table.definition().isReplicated()) {
            return assignments;
        }
        List<Integer> assigned = getAssignedWorkers();
        return assignments.stream()
                .filter(replica -> assigned.indexOf(replica.workerIndex()) < InitialPlacement.REPLICA_COUNT)
                .toList();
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
