package gangway.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.engine.join.HashJoin;
import gangway.engine.key.KeyTable;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.TaskResources;
import gangway.engine.partition.PartitionedRows;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.Step;
import gangway.engine.vector.BatchGatherer;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The state of one {@link PlanNode.Recursion}. All drivers store the rows of the invariants, which are the largest
 * subtrees that do not depend on the iteration. Then one driver runs the iterations.
 */
final class RecursiveUnion {
    private final PlanNode.Recursion node;
    private final List<DataType> types;
    private final TaskResources resources;
    private final List<PlanNode> invariants = new ArrayList<>();
    private final IdentityHashMap<PlanNode, PartitionedRows> rowsByInvariant = new IdentityHashMap<>();
    private final IdentityHashMap<PlanNode, HashJoin> builtJoins = new IdentityHashMap<>();

    /** The results that each iteration materializes anew. */
    private final Set<Integer> iterationResultIds = new HashSet<>();

    private PartitionedRows workTable;

    RecursiveUnion(PlanNode.Recursion node, TaskResources resources) {
        this.node = node;
        this.resources = resources;
        types = node.getOutputTypes();
        workTable = createRows(types);
        collectInvariants(node, Set.of());
    }

    List<PlanNode> getInvariants() {
        return invariants;
    }

    boolean isInvariant(PlanNode subtree) {
        return rowsByInvariant.containsKey(subtree);
    }

    PartitionedRows getInvariantRows(PlanNode invariant) {
        return requireNonNull(rowsByInvariant.get(invariant));
    }

    PartitionedRows getWorkTable() {
        return workTable;
    }

    @Nullable
    HashJoin findBuiltJoin(PlanNode.Join joinNode) {
        return builtJoins.get(joinNode);
    }

    /** Keeps the hash table of {@code join} if later iterations can use it, and returns whether they can. */
    boolean retainJoin(PlanNode.Join joinNode, HashJoin join) {
        boolean isRetained = isInvariant(joinNode.build()) && join.isReusable();
        if (isRetained) {
            builtJoins.put(joinNode, join);
        }
        return isRetained;
    }

    /**
     * Iterates until no row is new or {@code consumer} needs no more.
     *
     * @param planner returns the steps that push the rows of the initial or recursive term to an operator
     */
    void emitRows(OperatorFactory consumer, Driver driver, BiFunction<PlanNode, OperatorFactory, List<Step>> planner) {
        rowsByInvariant.values().forEach(PartitionedRows::finishWriting);
        Pipeline output = new Pipeline(consumer, driver);
        MemoryReservation distinctMemory = resources.createReservation();
        UnaryOperator<Batch> rowFilter =
                node.isDistinct() ? createDuplicateFilter(distinctMemory) : UnaryOperator.identity();
        PlanNode term = node.initial();
        do {
            PartitionedRows newRows = createRows(types);
            for (Step step : planner.apply(term, _ -> new Collector(rowFilter, newRows.createWriter(), output))) {
                step.runAlone(driver);
            }
            newRows.finishWriting();
            workTable.releasePartition(0);
            workTable = newRows;
            term = node.step();
        } while (workTable.getRowCount() > 0 && output.needsInput());
        workTable.releasePartition(0);
        rowsByInvariant.values().forEach(rows -> rows.releasePartition(0));
        builtJoins.values().forEach(HashJoin::releaseTable);
        distinctMemory.release();
        output.finish();
    }

    /** Finds the invariants below {@code parent}, which is inside the recursions with the ids {@code outerIds}. */
    private void collectInvariants(PlanNode parent, Set<Integer> outerIds) {
        Set<Integer> ids = parent instanceof PlanNode.Recursion recursion
                ? Sets.union(outerIds, Set.of(recursion.id()))
                : outerIds;
        if (parent instanceof PlanNode.Materialize materialize) {
            iterationResultIds.add(materialize.resultId());
        }
        for (PlanNode input : PlanNodes.getInputs(parent)) {
            if (PlanNodes.findNodes(input, PlanNode.WorkTable.class).stream()
                            .anyMatch(table -> ids.contains(table.recursionId()))
                    || PlanNodes.findNodes(input, PlanNode.MaterializedScan.class).stream()
                            .anyMatch(scan -> iterationResultIds.contains(scan.resultId()))) {
                collectInvariants(input, ids);
            } else if (rowsByInvariant.putIfAbsent(input, createRows(input.getOutputTypes())) == null) {
                invariants.add(input);
            }
        }
    }

    private PartitionedRows createRows(List<DataType> columnTypes) {
        return new PartitionedRows(columnTypes, new int[0], 0, resources);
    }

    /** Returns a function that removes the rows that it has seen before. */
    private UnaryOperator<Batch> createDuplicateFilter(MemoryReservation memory) {
        KeyTable seenRows = new KeyTable(types);
        BatchGatherer gatherer = new BatchGatherer(types);
        int[] ids = new int[Batch.MAX_ROW_COUNT];
        int[] selection = new int[Batch.MAX_ROW_COUNT];
        return batch -> {
            int firstNewId = seenRows.getKeyCount();
            seenRows.insertKeys(batch.columns(), batch.rowCount(), ids);
            memory.resize(seenRows.getRetainedBytes());
            int newCount = 0;
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                if (ids[rowIndex] == firstNewId + newCount) {
                    selection[newCount++] = rowIndex;
                }
            }
            return gatherer.gatherRows(batch.columns(), selection, newCount);
        };
    }

    /** Passes the new rows of an iteration to the next work table and to the output, which stays open. */
    private record Collector(UnaryOperator<Batch> rowFilter, Operator writer, Operator output) implements Operator {
        @Override
        public void processBatch(Batch batch) {
            Batch newRows = rowFilter.apply(batch);
            if (newRows.rowCount() > 0) {
                writer.processBatch(newRows);
                output.processBatch(newRows);
            }
        }

        @Override
        public boolean needsInput() {
            return output.needsInput();
        }

        @Override
        public void finish() {
            writer.finish();
        }
    }
}
