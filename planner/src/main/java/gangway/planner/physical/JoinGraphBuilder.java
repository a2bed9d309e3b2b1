package gangway.planner.physical;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expressions;
import gangway.plan.node.JoinType;
import gangway.planner.physical.JoinGraph.Attachment;
import gangway.planner.relational.MarkJoin;
import gangway.planner.relational.RexBridge;
import gangway.planner.relational.TypeBridge;
import gangway.planner.rewrite.Predicates;
import gangway.planner.rewrite.Rels;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;

/**
 * Flattens adjacent joins, with the filters and projections between them, into one {@link JoinGraph}. While it does so,
 * expressions refer to <em>slots</em>, which number the fields of all inputs and the marks consecutively.
 */
final class JoinGraphBuilder {
    /** Inlining a projection can multiply the size of expressions, so a path through more of them ends the graph. */
    private static final int MAX_INLINED_PROJECTIONS = 3;

    private final RelPlanner planner;
    private final List<GraphInput> inputs = new ArrayList<>();
    private final Map<Integer, Attachment> attachments = new LinkedHashMap<>();
    private final List<Expression> predicates = new ArrayList<>();
    private int slotCount;
    private int joinCount;

    private record GraphInput(RelNode rel, int firstSlot) {}

    JoinGraphBuilder(RelPlanner planner) {
        this.planner = planner;
    }

    /** Returns whether {@code rel} is a join, possibly below filters and projections, that may be reordered. */
    static boolean isFlattenable(RelNode rel) {
        return Rels.isDeterministic(rel)
                && switch (rel) {
                    case LogicalJoin join -> join.getJoinType() != JoinRelType.FULL;
                    case MarkJoin _ -> true;
                    case LogicalFilter _, LogicalProject _ -> isFlattenable(rel.getInput(0));
                    default -> false;
                };
    }

    /** Plans the inputs below {@code root}, and returns a graph with one output for each of {@code fields}. */
    JoinGraph buildGraph(RelNode root, List<Integer> fields) {
        boolean isFixedJoin = (root instanceof LogicalJoin || root instanceof MarkJoin) && !isFlattenable(root);
        List<Expression> rootFields =
                isFixedJoin ? attachInput(root, addInput(root.getInput(0))) : flattenNode(root, 0);
        List<Expression> outputs = fields.stream().map(rootFields::get).toList();

        convertLeftJoins();
        BitSet usedSlots = RelPlanner.findFields(Iterables.concat(outputs, predicates));
        attachments.values().forEach(attachment -> usedSlots.or(RelPlanner.findFields(attachment.getExpressions())));
        Map<Integer, ColumnReference> columnsBySlot = new HashMap<>();
        List<Subplan> plans = planInputs(usedSlots, columnsBySlot);
        // The slots that belong to no input are marks.
        UnaryOperator<Expression> resolver = expression -> Predicates.substituteColumns(
                expression,
                slot -> columnsBySlot.computeIfAbsent(
                        slot, _ -> plans.getFirst().context().createColumn(DataType.BOOLEAN, 2)));
        attachments.replaceAll((_, attachment) -> attachment.mapExpressions(resolver));
        return new JoinGraph(
                plans,
                attachments,
                predicates.stream().map(resolver).toList(),
                outputs.stream().map(resolver).toList());
    }

    /** Makes a left join an inner join if a comparison of the graph rejects its padded rows, so that it can be reordered. */
    private void convertLeftJoins() {
        // The condition of a converted join can only reject rows of earlier attachments.
        for (int index : List.copyOf(attachments.keySet()).reversed()) {
            Attachment attachment = requireNonNull(attachments.get(index));
            if (attachment.type() == JoinType.LEFT
                    && predicates.stream().anyMatch(predicate -> rejectsPaddedRows(predicate, inputs.get(index)))) {
                attachments.remove(index);
                predicates.addAll(attachment.conjuncts());
            }
        }
    }

    private static boolean rejectsPaddedRows(Expression predicate, GraphInput input) {
        return predicate instanceof Comparison comparison
                && comparison.operator().isStrict()
                && Stream.of(comparison.left(), comparison.right())
                        .anyMatch(operand -> Locality.stripCasts(operand) instanceof ColumnReference slot
                                && slot.index() >= input.firstSlot
                                && slot.index() < input.firstSlot + Rels.getColumnCount(input.rel));
    }

    /** Plans the scans first, because their estimates decide whether they restrict the other inputs. */
    private List<Subplan> planInputs(BitSet usedSlots, Map<Integer, ColumnReference> columnsBySlot) {
        Stream<Expression> semiJoinConjuncts = attachments.values().stream()
                .filter(attachment -> attachment.type() == JoinType.SEMI)
                .flatMap(attachment -> attachment.conjuncts().stream());
        SemiJoinReducer reducer = new SemiJoinReducer(
                Stream.concat(predicates.stream(), semiJoinConjuncts).toList());
        Subplan[] plans = new Subplan[inputs.size()];
        for (boolean isScan : List.of(true, false)) {
            for (int index = 0; index < plans.length; index++) {
                GraphInput input = inputs.get(index);
                if (SemiJoinReducer.isRepeatable(input.rel) != isScan) {
                    continue;
                }
                BitSet fields = usedSlots.get(input.firstSlot, input.firstSlot + Rels.getColumnCount(input.rel));
                Attachment attachment = attachments.get(index);
                List<Expression> ownConjuncts =
                        attachment == null || attachment.type() == JoinType.FULL ? List.of() : attachment.conjuncts();
                PlannedRel planned = planner.planFields(
                        isScan ? input.rel : reducer.reduceInput(input.rel, input.firstSlot, ownConjuncts), fields);
                planned.columnsByField().forEach((field, column) -> columnsBySlot.put(input.firstSlot + field, column));
                plans[index] = planned.plan();
                if (isScan) {
                    reducer.addSource(input.rel, input.firstSlot, planned);
                }
            }
        }
        return List.of(plans);
    }

    /** Returns the value of each field of {@code rel}. */
    private List<Expression> flattenNode(RelNode rel, int inlinedCount) {
        boolean computesColumns = rel instanceof LogicalProject project
                && !project.getProjects().stream().allMatch(RexInputRef.class::isInstance);
        if (!isFlattenable(rel)
                || joinCount + 1 == JoinGraph.MAX_INPUT_COUNT
                || (computesColumns && inlinedCount == MAX_INLINED_PROJECTIONS)) {
            return addInput(rel);
        }
        if (rel instanceof LogicalProject project) {
            List<Expression> fields = flattenNode(project.getInput(), inlinedCount + (computesColumns ? 1 : 0));
            return substituteFields(Lists.transform(project.getProjects(), RexBridge::toExpression), fields);
        }
        if (rel instanceof LogicalFilter filter) {
            return addPredicates(filter.getCondition(), flattenNode(filter.getInput(), inlinedCount));
        }
        joinCount++;
        if (rel instanceof LogicalJoin join && join.getJoinType() == JoinRelType.INNER) {
            return addPredicates(
                    join.getCondition(),
                    concatenate(flattenNode(join.getLeft(), inlinedCount), flattenNode(join.getRight(), inlinedCount)));
        }
        if (rel instanceof LogicalJoin join && join.getJoinType() == JoinRelType.RIGHT) {
            List<Expression> rightFields = flattenNode(join.getRight(), inlinedCount);
            List<Expression> fields = concatenate(addInput(join.getLeft()), rightFields);
            attachLastInput(new Attachment(JoinType.LEFT, Rels.getConjuncts(join.getCondition()), null, null), fields);
            return fields;
        }
        return attachInput(rel, flattenNode(rel.getInput(0), inlinedCount));
    }

    /** Adds the right input of {@code rel} as an attached input. */
    private List<Expression> attachInput(RelNode rel, List<Expression> leftFields) {
        List<Expression> fields = concatenate(leftFields, addInput(rel.getInput(1)));
        if (rel instanceof LogicalJoin join) {
            attachLastInput(
                    new Attachment(
                            JoinType.valueOf(join.getJoinType().name()),
                            Rels.getConjuncts(join.getCondition()),
                            null,
                            null),
                    fields);
            return join.getJoinType().projectsRight() ? fields : leftFields;
        }
        MarkJoin join = (MarkJoin) rel;
        Comparison test = join.getMembershipTest();
        List<Expression> mark = List.of(new ColumnReference(slotCount++, DataType.BOOLEAN));
        attachLastInput(
                new Attachment(
                        test == null ? JoinType.MARK : JoinType.NULL_AWARE_MARK,
                        Expressions.splitConjuncts(join.getCondition()),
                        test == null ? null : KeyPair.coerceOperands(test.left(), test.right(), false),
                        new ColumnReference(fields.size(), DataType.BOOLEAN)),
                concatenate(fields, mark));
        return concatenate(leftFields, mark);
    }

    private void attachLastInput(Attachment attachment, List<Expression> fields) {
        attachments.put(
                inputs.size() - 1,
                attachment.mapExpressions(expression -> Predicates.substituteColumns(expression, fields::get)));
    }

    private List<Expression> addInput(RelNode rel) {
        inputs.add(new GraphInput(rel, slotCount));
        List<Expression> fields = new ArrayList<>();
        for (DataType type : TypeBridge.getColumnTypes(rel)) {
            fields.add(new ColumnReference(slotCount++, type));
        }
        return fields;
    }

    private List<Expression> addPredicates(RexNode condition, List<Expression> fields) {
        predicates.addAll(substituteFields(Rels.getConjuncts(condition), fields));
        return fields;
    }

    private static List<Expression> substituteFields(List<Expression> expressions, List<Expression> fields) {
        return expressions.stream()
                .map(expression -> Predicates.substituteColumns(expression, fields::get))
                .toList();
    }

    private static List<Expression> concatenate(List<Expression> first, List<Expression> second) {
        return ImmutableList.copyOf(Iterables.concat(first, second));
    }
}
