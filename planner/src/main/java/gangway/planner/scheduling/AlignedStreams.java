package gangway.planner.scheduling;

import com.google.common.collect.Sets;
import gangway.plan.Partitioning;
import gangway.plan.StreamGroup;
import gangway.plan.catalog.HotKeyMap;
import gangway.planner.template.RowOrigin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Connects an exchange whose producer has a {@link RowOrigin}, and whose consumer has the same partitions. A task sends only
 * to the consumers of its own partitions, and of those to which its hot keys go.
 */
final class AlignedStreams {
    private AlignedStreams() {}

    /** Returns one group for each task of {@code producer}, or none if the exchange is not aligned. */
    static List<StreamGroup> createGroups(StageDraft producer, int[] consumers) {
        RowOrigin origin = producer.template.origin();
        int[] consumerByPartition = producer.consumerWorkerMap;
        if (origin == null || producer.workers.length == 1 || consumerByPartition.length != origin.shardCount()) {
            return List.of();
        }
        Partitioning output = producer.template.output().withWorkerMap(consumerByPartition);
        HotKeyMap targetMap = output instanceof Partitioning.Spread spread ? spread.hotKeys() : HotKeyMap.EMPTY;
        BitSet[] consumersByTask = new BitSet[producer.workers.length];
        Arrays.setAll(consumersByTask, _ -> new BitSet());
        for (int partition = 0; partition < origin.shardCount(); partition++) {
            connectPartitions(producer, List.of(partition), List.of(partition), consumersByTask);
        }
        for (long keyHash : Sets.union(
                origin.hotKeys().shardsByKeyHash().keySet(),
                targetMap.shardsByKeyHash().keySet())) {
            connectPartitions(
                    producer,
                    origin.hotKeys().listShards(keyHash, origin.shardCount()),
                    targetMap.listShards(keyHash, origin.shardCount()),
                    consumersByTask);
        }
        connectIdleTasks(consumersByTask, consumers);
        List<StreamGroup> groups = new ArrayList<>();
        for (int taskIndex = 0; taskIndex < consumersByTask.length; taskIndex++) {
            groups.add(new StreamGroup(
                    new int[] {producer.workers[taskIndex]},
                    consumersByTask[taskIndex].stream().toArray(),
                    output));
        }
        return groups;
    }

    private static void connectPartitions(
            StageDraft producer, List<Integer> sources, List<Integer> targets, BitSet[] consumersByTask) {
        BitSet targetWorkers = WorkerAssigner.toBitSet(targets.stream()
                .mapToInt(partition -> producer.consumerWorkerMap[partition])
                .toArray());
        for (int partition : sources) {
            int worker = producer.workerByPartition[partition];
            if (worker != Partitioning.NO_WORKER) {
                consumersByTask[Arrays.binarySearch(producer.workers, worker)].or(targetWorkers);
            }
        }
    }

    /** Each task on either side needs at least one stream, even if pruning has left it no rows to send or receive. */
    private static void connectIdleTasks(BitSet[] consumersByTask, int[] consumers) {
        BitSet idleConsumers = WorkerAssigner.toBitSet(consumers);
        for (int taskIndex = 0; taskIndex < consumersByTask.length; taskIndex++) {
            if (consumersByTask[taskIndex].isEmpty()) {
                consumersByTask[taskIndex].set(consumers[taskIndex % consumers.length]);
            }
            idleConsumers.andNot(consumersByTask[taskIndex]);
        }
        idleConsumers.stream().forEach(consumer -> consumersByTask[consumer % consumersByTask.length].set(consumer));
    }
}
