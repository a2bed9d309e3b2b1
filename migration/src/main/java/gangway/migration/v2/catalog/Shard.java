package gangway.migration.v2.catalog;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** The committed writes of a shard, in the order in which a scan reads them, and its replicas. */
public record Shard(List<Segment> segments, List<Replica> replicas) {
    public Shard {
        segments = List.copyOf(segments);
        boolean isMoveComplete = replicas.stream().allMatch(replica -> replica.isRetiring() || replica.isInSync());
        replicas = replicas.stream()
                .filter(replica -> !(isMoveComplete && replica.isRetiring()))
                .toList();
    }

    public long getRowCount() {
        long rowCount = 0;
        for (Segment segment : segments) {
            rowCount += segment.rowCount() - segment.deletedRowCount();
        }
        return rowCount;
    }

    /** Returns the workers of the replicas that are not retiring. */
    public List<Integer> getAssignedWorkers() {
        return replicas.stream()
                .filter(replica -> !replica.isRetiring())
                .map(Replica::workerIndex)
                .toList();
    }

    Set<Long> getWriteIdSet() {
        return segments.stream().map(Segment::writeId).collect(ImmutableSet.toImmutableSet());
    }

    /** Adds an empty replica for each new worker of {@code workerIndexes}, and retires the replicas of other workers. */
    Shard assignWorkers(List<Integer> workerIndexes, long catalogVersion) {
        Map<Integer, Replica> remaining = new LinkedHashMap<>(Maps.uniqueIndex(replicas, Replica::workerIndex));
        List<Replica> newReplicas = new ArrayList<>();
        Set<Long> writeIds = getWriteIdSet();
        for (int workerIndex : workerIndexes) {
            Replica old = remaining.remove(workerIndex);
            newReplicas.add(
                    old == null
                            ? new Replica(workerIndex, writeIds, false, catalogVersion)
                            : new Replica(workerIndex, old.missingWriteIds(), false, old.validFromVersion()));
        }
        remaining
                .values()
                .forEach(old -> newReplicas.add(
                        new Replica(old.workerIndex(), old.missingWriteIds(), true, old.validFromVersion())));
        return new Shard(segments, newReplicas);
    }

    Shard mapReplicas(UnaryOperator<Replica> function) {
        return new Shard(segments, replicas.stream().map(function).toList());
    }
}
