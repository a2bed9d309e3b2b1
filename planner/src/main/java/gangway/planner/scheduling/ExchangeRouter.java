package gangway.planner.scheduling;

import com.google.common.collect.Multimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.primitives.Ints;
import gangway.plan.Partitioning;
import gangway.plan.StreamGroup;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.Aggregate;
import gangway.plan.node.PlanNode.ExchangeSource;
import gangway.plan.node.PlanNode.Limit;
import gangway.plan.node.PlanNode.TopN;
import gangway.planner.cost.Costs;
import gangway.planner.template.StageTemplate;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Connects the tasks of an exchange, directly or in two steps through a forwarding stage. A row of data then travels
 * along its producer's row of the {@link WorkerGrid}, and from there along its consumer's column.
 */
final class ExchangeRouter {
    /** A single producer would take longer for more streams than a forwarding stage does. */
    private static final int MAX_DIRECT_WIDTH = 256;

    /** From this many producers on, forwarders can discard most of the rows on their way to a top-N. */
    private static final int MIN_MERGE_TREE_WIDTH = 32;

    /** The direct streams of many wider exchanges would in time connect all pairs of workers. */
    private static final int MAX_DIRECT_WIDTH_WITHOUT_MESH = 64;

    private final WorkerGrid grid;

    ExchangeRouter(WorkerGrid grid) {
        this.grid = grid;
    }

    /**
     * Sets the stream groups of {@code producer}, which has its final id.
     *
     * @param reader the node whose input is the exchange, or null if the exchange is the root of its stage
     * @return the forwarding stage, or null if the streams are direct
     */
    @Nullable
    StageDraft routeExchange(StageDraft producer, int[] consumers, @Nullable PlanNode reader) {
        int[] producers = producer.workers;
        List<StreamGroup> alignedGroups = AlignedStreams.createGroups(producer, consumers);
        long alignedStreamCount = alignedGroups.stream()
                .mapToLong(group -> group.consumers().length)
                .sum();
        if (!alignedGroups.isEmpty() && alignedStreamCount <= (long) MAX_DIRECT_WIDTH_WITHOUT_MESH * producers.length) {
            producer.streamGroups.addAll(alignedGroups);
            return null;
        }
        double transferWork = Costs.estimateTransfer(producer.template.rowCount(), producer.template.rowBytes());
        double copyWork = 2 * transferWork
                + Costs.estimateNetworkWork(producer.template.rowCount() * producer.template.rowBytes());
        boolean isRequired = requiresForwarding(producers.length, consumers.length)
                || (reader instanceof TopN
                        && consumers.length == 1
                        && producers.length >= MIN_MERGE_TREE_WIDTH
                        && transferWork > Costs.MAX_COMBINED_WORK);
        if (isRequired || Costs.estimateForwardingRatio(copyWork, producers.length, consumers.length, 1, 1) < 1) {
            List<int[]> rows = grid.groupByRow(producers);
            List<int[]> columns = grid.groupByColumn(consumers);
            if (isRequired
                    || Costs.estimateForwardingRatio(
                                    copyWork, producers.length, consumers.length, rows.size(), columns.size())
                            < 1) {
                StageDraft forwarder = new StageDraft(new StageTemplate(
                        createForwardingRoot(producer, reader, consumers.length == 1),
                        producer.template.output(),
                        false,
                        2 * transferWork,
                        producer.template.rowCount(),
                        producer.template.rowBytes()));
                // One thread keeps the order of a single producer's rows, such as those of a COPY.
                forwarder.isSerial = producers.length == 1;
                connectSteps(producer, forwarder, rows, columns);
                return forwarder;
            }
        }
        producer.streamGroups.add(new StreamGroup(
                producers, consumers, producer.template.output().withWorkerMap(producer.consumerWorkerMap)));
        return null;
    }

    /** Returns whether direct streams are ruled out, whatever they cost. */
    private boolean requiresForwarding(int producerCount, int consumerCount) {
        if (grid.getWorkerCount() > Costs.MAX_FULL_MESH_WORKER_COUNT) {
            return Math.max(producerCount, consumerCount) > MAX_DIRECT_WIDTH_WITHOUT_MESH;
        }
        return (producerCount == 1 && consumerCount > MAX_DIRECT_WIDTH)
                || (consumerCount == 1 && producerCount > Costs.MAX_DIRECT_GATHER_WIDTH);
    }

    private void connectSteps(StageDraft producer, StageDraft forwarder, List<int[]> rows, List<int[]> columns) {
        int[][] forwardersByRow = grid.findIntersections(rows, columns);
        Multimap<Integer, Integer> forwardersByColumn = TreeMultimap.create();
        for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
            int[] forwarders = forwardersByRow[rowIndex];
            int[] forwarderByColumn = new int[grid.getColumn(columns.getLast()[0]) + 1];
            for (int worker : forwarders) {
                forwarderByColumn[grid.getColumn(worker)] = worker;
                forwardersByColumn.put(grid.getColumn(worker), worker);
            }
            Arrays.sort(forwarders);
            producer.streamGroups.add(new StreamGroup(
                    rows.get(rowIndex),
                    forwarders,
                    mapConsumers(producer, consumer -> forwarderByColumn[grid.getColumn(consumer)])));
        }
        for (int[] consumers : columns) {
            int column = grid.getColumn(consumers[0]);
            // Only rows with hot keys arrive outside the column of their partition, and any consumer accepts those.
            Partitioning partitioning = mapConsumers(
                    producer,
                    consumer -> grid.getColumn(consumer) == column
                            ? consumer
                            : consumers[grid.getRow(consumer) % consumers.length]);
            forwarder.streamGroups.add(
                    new StreamGroup(Ints.toArray(forwardersByColumn.get(column)), consumers, partitioning));
        }
        forwarder.assignWorkers(new int[0], WorkerAssigner.toBitSet(Ints.concat(forwardersByRow)));
    }

    private static Partitioning mapConsumers(StageDraft producer, IntUnaryOperator mapper) {
        int[] workerMap = producer.consumerWorkerMap.clone();
        for (int partition = 0; partition < workerMap.length; partition++) {
            if (workerMap[partition] != Partitioning.NO_WORKER) {
                workerMap[partition] = mapper.applyAsInt(workerMap[partition]);
            }
        }
        return producer.template.output().withWorkerMap(workerMap);
    }

    /** Lets the forwarding tasks reduce their rows where {@code reader} allows it, which makes a gather a merge tree. */
    private static PlanNode createForwardingRoot(StageDraft producer, @Nullable PlanNode reader, boolean isGather) {
        PlanNode source = new ExchangeSource(producer.id, producer.root.getOutputTypes());
        return switch (reader) {
            case Aggregate aggregate
            when aggregate.step() == Aggregate.Step.FINAL ->
                new Aggregate(source, Aggregate.Step.INTERMEDIATE, aggregate.groupColumns(), aggregate.calls());
            case TopN topN when isGather -> new TopN(source, topN.keys(), topN.rowCount());
            case Limit limit when isGather && limit.offset() == 0 -> new Limit(source, 0, limit.rowCount());
            case null, default -> source;
        };
    }
}
