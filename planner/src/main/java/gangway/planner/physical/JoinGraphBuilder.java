package gangway.planner.physical;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expressions;
import gangway.plan.node.JoinType;
import gangway.planner.physical.JoinGraph.Attachment;
import gangway.sql.algebra.Nullability;
import gangway.sql.algebra.Predicates;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.Extend;
import gangway.sql.algebra.QueryNode.Filter;
import gangway.sql.algebra.QueryNode.Join;
import gangway.sql.algebra.QueryNode.Mark;
import gangway.sql.algebra.QueryNodes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Flattens adjacent joins, with the filters and projections between them, into one {@link JoinGraph}. While it does so,
 * expressions refer to <em>slots</em>, which number the fields of all inputs and the marks consecutively.
 */
final class JoinGraphBuilder {
    /** Inlining a projection can multiply the size of expressions, so a path through more of them ends the graph. */
    static final int MAX_INLINED_PROJECTIONS = 3;

    private final RelPlanner planner;
    private final List<GraphInput> inputs = new ArrayList<>();
    private final Map<Integer, Attachment> attachments = new LinkedHashMap<>();
    private final List<Expression> predicates = new ArrayList<>();
    private int slotCount;
    private int joinCount;

    /** An input, whose {@code fields} have consecutive slots. */
    record GraphInput(int index, QueryNode node, List<ColumnReference> fields, int firstSlot) {
        List<ColumnReference> selectFields(BitSet slots) {
            return getSlots().stream()
                    .filter(slots::get)
                    .mapToObj(this::getField)
                    .toList();
        }

        BitSet getSlots() {
            BitSet slots = new BitSet();
            slots.set(firstSlot, firstSlot + fields.size());
            return slots;
        }

        ColumnReference getField(int slot) {
            return fields.get(slot - firstSlot);
        }
    }

    JoinGraphBuilder(RelPlanner planner) {
        this.planner = planner;
    }

    /** Returns whether {@code node} is a join, possibly below filters and projections, that may be reordered. */
    static boolean isFlattenable(QueryNode node) {
        return QueryNodes.isDeterministic(node)
                && switch (node) {
                    case Join join -> join.kind() != Join.Kind.FULL;
                    case Mark _ -> true;
                    case Filter _, Extend _ ->
                        isFlattenable(QueryNodes.getInputs(node).getFirst());
                    default -> false;
                };
    }

    /** Plans the inputs below {@code root}, and returns a graph with one output for each of {@code expressions}. */
    JoinGraph buildGraph(QueryNode root, List<? extends Expression> expressions) {
        boolean isFixedJoin = (root instanceof Join || root instanceof Mark) && !isFlattenable(root);
        List<Expression> outputs = substituteFields(
                expressions,
                isFixedJoin
                        ? attachInput(root, addInput(QueryNodes.getInputs(root).getFirst()), 0)
                        : flattenNode(root, 0));
        convertLeftJoins();
        BitSet usedSlots = QueryNodes.getColumnIds(Iterables.concat(outputs, predicates));
        attachments.values().forEach(attachment -> usedSlots.or(QueryNodes.getColumnIds(attachment.getExpressions())));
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
                    && Nullability.rejectsNulls(
                            new And(predicates), inputs.get(index).getSlots())) {
                attachments.remove(index);
                predicates.addAll(attachment.conjuncts());
            }
        }
    }

    /** Plans the inputs in order. Any scan, and any earlier input, may restrict an input to its keys. */
    private List<Subplan> planInputs(BitSet usedSlots, Map<Integer, ColumnReference> columnsBySlot) {
        PlanContext context = planner.getContext();
        Stream<Expression> semiJoinConjuncts = attachments.values().stream()
                .filter(attachment -> attachment.type() == JoinType.SEMI)
                .flatMap(attachment -> attachment.conjuncts().stream());
        SemiJoinReducer reducer = new SemiJoinReducer(
                context, Stream.concat(predicates.stream(), semiJoinConjuncts).toList(), this::getOwnConjuncts);
        boolean isReducible = inputs.size() > 1
                && !planner.isRecursiveTerm()
                && !(attachments.isEmpty()
                        && inputs.stream().map(GraphInput::node).allMatch(ScanEstimate::isFilteredScan));
        if (isReducible) {
            reducer.addScans(inputs);
        }
        List<Subplan> plans = new ArrayList<>();
        Map<Integer, QueryNode> storedInputs = new HashMap<>();
        for (GraphInput input : inputs) {
            Attachment attachment = attachments.get(input.index);
            QueryNode node = reducer.reduceInput(input, attachment == null ? JoinType.INNER : attachment.type());
            List<ColumnReference> fields = input.selectFields(usedSlots);
            Subplan plan = planner.planExpressions(node, fields);
            plans.add(plan);
            if (isReducible
                    && (attachment == null || attachment.type() == JoinType.SEMI)
                    && !ScanEstimate.isFilteredScan(input.node)
                    && !KeySource.holdsKeys(input.node)) {
                reducer.addPlannedInput(
                        input,
                        PlannedRel.of(plan, fields),
                        () -> storedInputs.computeIfAbsent(
                                input.index, _ -> context.getSharedQueries().sharePlan(node, fields, plan)));
            }
        }
        for (GraphInput input : inputs) {
            QueryNode reference = storedInputs.get(input.index);
            if (reference != null) {
                plans.set(input.index, planner.planExpressions(reference, input.selectFields(usedSlots)));
            }
            Streams.forEachPair(
                    input.getSlots().stream().filter(usedSlots::get).boxed(),
                    plans.get(input.index).columns().stream(),
                    columnsBySlot::put);
        }
        return plans;
    }

    /** Returns the conjuncts, besides the graph's, without which a row of {@code input} has no effect on the result. */
    private List<Expression> getOwnConjuncts(GraphInput input) {
        Attachment attachment = attachments.get(input.index);
        return attachment == null || attachment.type() == JoinType.FULL ? List.of() : attachment.conjuncts();
    }

    /** Returns the value of each field of {@code node}. */
    private Map<Integer, Expression> flattenNode(QueryNode node, int inlinedCount) {
        boolean computesColumns = node instanceof Extend
                && !QueryNodes.getExpressions(node).stream()
                        .allMatch(value -> Expressions.getChildren(value).isEmpty());
        if (!isFlattenable(node)
                || joinCount + 1 == JoinGraph.MAX_INPUT_COUNT
                || (computesColumns && inlinedCount == MAX_INLINED_PROJECTIONS)) {
            return addInput(node);
        }
        joinCount += node instanceof QueryNode.Unary ? 0 : 1;
        int firstIndex = inputs.size();
        Map<Integer, Expression> fields =
                flattenNode(QueryNodes.getInputs(node).getFirst(), inlinedCount + (computesColumns ? 1 : 0));
        switch (node) {
            case Extend extend ->
                extend.definitions()
                        .forEach(definition ->
                                fields.put(definition.column().index(), substituteFields(definition.value(), fields)));
            case Filter filter -> addPredicates(filter.condition(), fields);
            case Join join
            when join.kind() == Join.Kind.INNER -> {
                fields.putAll(flattenNode(join.right(), inlinedCount));
                addPredicates(join.condition(), fields);
            }
            default -> {
                return attachInput(node, fields, firstIndex);
            }
        }
        return fields;
    }

    /** Adds the right input of {@code node} as an attached input, and returns the fields of {@code node}. Its left side has the inputs from {@code firstIndex} on. */
    private Map<Integer, Expression> attachInput(QueryNode node, Map<Integer, Expression> leftFields, int firstIndex) {
        long leftInputs = (1L << inputs.size()) - (1L << firstIndex);
        Map<Integer, Expression> fields = new HashMap<>(leftFields);
        fields.putAll(addInput(QueryNodes.getInputs(node).getLast()));
        Attachment attachment;
        if (node instanceof Mark mark) {
            ColumnReference slot = new ColumnReference(slotCount++, DataType.BOOLEAN);
            fields.put(mark.mark().index(), slot);
            leftFields.put(mark.mark().index(), slot);
            KeyPair test = mark.membershipTest() instanceof Comparison comparison
                    ? KeyPair.coerceOperands(comparison.left(), comparison.right(), false)
                    : null;
            attachment = new Attachment(
                    test == null ? JoinType.MARK : JoinType.NULL_AWARE_MARK,
                    Expressions.splitConjuncts(mark.condition()),
                    test,
                    mark.mark(),
                    0);
        } else {
            Join join = (Join) node;
            attachment = new Attachment(
                    JoinType.valueOf(join.kind().name()), Expressions.splitConjuncts(join.condition()), null, null, 0);
        }
        attachments.put(
                inputs.size() - 1,
                delayIfFailing(
                        attachment.mapExpressions(expression -> substituteFields(expression, fields)), leftInputs));
        return node instanceof Mark || attachment.type() == JoinType.SEMI || attachment.type() == JoinType.ANTI
                ? leftFields
                : fields;
    }

    /**
     * A mark or left join can stand for a subquery of the select list. If it divides by or parses a left value, it must not see the
     * rows that the joins among {@code leftInputs} remove.
     */
    private Attachment delayIfFailing(Attachment attachment, long leftInputs) {
        BitSet rightSlots = inputs.getLast().getSlots();
        boolean canFail = attachment.type() != JoinType.SEMI
                && attachment.type() != JoinType.ANTI
                && attachment.getExpressions().stream()
                        .anyMatch(expression -> Expressions.containsNode(
                                expression,
                                node -> !Expressions.getColumnIndexes(node).intersects(rightSlots)
                                        && Predicates.dividesOrParses(node)));
        return canFail
                ? new Attachment(
                        attachment.type(),
                        attachment.conjuncts(),
                        attachment.inComparison(),
                        attachment.mark(),
                        leftInputs)
                : attachment;
    }

    private Map<Integer, Expression> addInput(QueryNode node) {
        inputs.add(new GraphInput(inputs.size(), node, QueryNodes.getOutputColumns(node), slotCount));
        Map<Integer, Expression> fields = new HashMap<>();
        for (ColumnReference field : inputs.getLast().fields) {
            fields.put(field.index(), new ColumnReference(slotCount++, field.type()));
        }
        return fields;
    }

    private void addPredicates(Expression condition, Map<Integer, Expression> fields) {
        predicates.addAll(Expressions.splitConjuncts(substituteFields(condition, fields)));
    }

    private static List<Expression> substituteFields(
            List<? extends Expression> expressions, Map<Integer, Expression> fields) {
        return expressions.stream()
                .map(expression -> substituteFields(expression, fields))
                .toList();
    }

    private static Expression substituteFields(Expression expression, Map<Integer, Expression> fields) {
        return Predicates.substituteColumns(expression, field -> requireNonNull(fields.get(field)));
    }
}
