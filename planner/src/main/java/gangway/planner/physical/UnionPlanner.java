package gangway.planner.physical;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.plan.node.PlanNode.UnionAll;
import gangway.planner.cost.Cardinality;
import gangway.planner.cost.ColumnEstimate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Plans {@code UNION ALL}. The largest input stays where it is, and so does each input that can share its stage. */
final class UnionPlanner {
    private UnionPlanner() {}

    /**
     * Like {@link #planUnion}, but moves no rows, so that the caller can reduce them first. Returns one plan for each set of inputs
     * that share a stage. All have the same columns.
     */
    static List<Subplan> planParts(List<Subplan> inputs) {
        List<ColumnReference> columns = createColumns(inputs);
        List<List<Subplan>> groups = new ArrayList<>();
        for (Subplan input : inputs) {
            groups.stream()
                    .filter(group ->
                            group.stream().allMatch(member -> canShareStage(member.locality(), input.locality())))
                    .findFirst()
                    .ifPresentOrElse(group -> group.add(input), () -> groups.add(Lists.newArrayList(input)));
        }
        return groups.stream().map(group -> planUnion(group, columns)).toList();
    }

    private static boolean canShareStage(Locality first, Locality second) {
        return first.canShareStage(second) || !(first.isPartitioned() || second.isPartitioned());
    }

    /** Concatenates {@code inputs}, which have the same column types and at least one column. */
    static Subplan planUnion(List<Subplan> inputs) {
        return inputs.size() == 1 ? inputs.getFirst() : planUnion(inputs, createColumns(inputs));
    }

    /** Like the other overload, with {@code columns} as the result's. */
    static Subplan planUnion(List<Subplan> inputs, List<ColumnReference> columns) {
        Locality locality = Collections.max(
                        inputs,
                        Comparator.comparing((Subplan input) -> input.locality().kind())
                                .thenComparingDouble(Subplan::rowCount))
                .locality();
        List<Subplan> branches = new ArrayList<>();
        for (Subplan input : inputs) {
            boolean staysInPlace = !locality.isPartitioned() || locality.canShareStage(input.locality());
            branches.add(staysInPlace ? input : input.repartitionRows(input.columns()));
            locality = locality.shareStage(branches.getLast().locality());
        }
        double rowCount = branches.stream().mapToDouble(Subplan::rowCount).sum();

        return new Subplan(
                inputs.getFirst().context(),
                branches.size() == 1
                        ? branches.getFirst().node()
                        : new UnionAll(branches.stream().map(Subplan::node).toList()),
                columns,
                locality.withKeys(findCommonKeys(branches, columns)),
                Cardinality.clampRowCount(rowCount),
                branches.stream().mapToDouble(Subplan::work).sum());
    }

    private static List<ColumnReference> createColumns(List<Subplan> branches) {
        return IntStream.range(0, branches.getFirst().columns().size())
                .mapToObj(position -> createColumn(branches, position))
                .toList();
    }

    /** The branches are taken to draw from the same values, except that each may contribute its own constant. */
    private static ColumnReference createColumn(List<Subplan> branches, int position) {
        PlanContext context = branches.getFirst().context();
        DataType type = branches.getFirst().columns().get(position).type();
        ColumnEstimate widest = branches.stream()
                .map(branch -> context.estimateValues(branch.columns().get(position)))
                .max(Comparator.comparingDouble(ColumnEstimate::distinctCount))
                .orElseThrow();
        return widest.distinctCount() < branches.size()
                ? context.createColumn(type, branches.size())
                : context.createColumn(type, widest);
    }

    /** Returns the partitioning key of the union, which has one if all branches have theirs at the same positions. */
    private static List<Set<Expression>> findCommonKeys(List<Subplan> branches, List<ColumnReference> columns) {
        int keyCount = branches.getFirst().locality().keys().size();
        if (branches.stream().anyMatch(branch -> branch.locality().keys().size() != keyCount)) {
            return List.of();
        }
        List<Set<Expression>> keys = new ArrayList<>();
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            Set<Expression> equalKeys = new HashSet<>(columns);
            for (Subplan branch : branches) {
                for (int position = 0; position < columns.size(); position++) {
                    if (!branch.locality()
                            .keys()
                            .get(keyIndex)
                            .contains(branch.columns().get(position))) {
                        equalKeys.remove(columns.get(position));
                    }
                }
            }
            keys.add(equalKeys);
        }
        return keys.stream().anyMatch(Set::isEmpty) ? List.of() : keys;
    }
}
