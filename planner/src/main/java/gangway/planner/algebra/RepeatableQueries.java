package gangway.planner.algebra;

import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.planner.algebra.QueryNode.Aggregate;
import gangway.planner.algebra.QueryNode.Sort;
import gangway.planner.algebra.QueryNode.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Makes a query give the same rows in each of its evaluations. A plan is a tree, so a query that is used twice runs
 * twice, and a limit or {@code row_number} could otherwise choose differently among tied rows each time.
 */
public final class RepeatableQueries {
    private final BitSet usedIds = new BitSet();

    private RepeatableQueries() {}

    /** Extends each order that affects the result by all columns that {@code tree} or {@code outputs} use. */
    public static QueryNode breakTies(QueryNode tree, List<? extends Expression> outputs) {
        RepeatableQueries rewriter = new RepeatableQueries();
        outputs.forEach(output -> rewriter.usedIds.or(Expressions.getColumnIndexes(output)));
        QueryNodes.listNodes(tree).forEach(node -> rewriter.usedIds.or(QueryNodes.getUsedIds(node)));
        return rewriter.rewriteNode(tree);
    }

    private QueryNode rewriteNode(QueryNode original) {
        QueryNode node = QueryNodes.mapNode(original, this::rewriteNode, UnaryOperator.identity());
        return switch (node) {
            case Sort sort
            when sort.isLimited() ->
                new Sort(sort.input(), extendOrder(sort.keys(), sort.input()), sort.offset(), sort.limit());
            case Window window -> rewriteWindow(window);
            case Aggregate aggregate ->
                new Aggregate(
                        aggregate.input(),
                        aggregate.keys(),
                        Definition.mapValues(aggregate.aggregates(), RepeatableQueries::orderArguments));
            default -> node;
        };
    }

    /** Orders the input of an aggregate whose result depends on it, as the rounding of a floating-point sum does. */
    private static AggregateComputation orderArguments(AggregateComputation call) {
        boolean dependsOnOrder = switch (call.function()) {
            case STRING_AGG, ARRAY_AGG, ANY_VALUE -> true;
            case MIN, MAX, MODE, PERCENTILE_CONT, PERCENTILE_DISC -> false;
            default -> call.type().getRepresentation() == TypeKind.Representation.DOUBLE;
        };
        if (!dependsOnOrder) {
            return call;
        }
        List<OrderKey> keys = appendKeys(call.orderBy(), call.arguments());
        return new AggregateComputation(
                call.function(), call.arguments(), call.isDistinct(), call.filter(), keys, call.type());
    }

    private QueryNode rewriteWindow(Window window) {
        QueryNode result = window.input();
        for (boolean usesPeers : List.of(true, false)) {
            List<Definition<WindowComputation>> functions = window.functions().stream()
                    .filter(function -> function.value().usesPeers() == usesPeers)
                    .toList();
            if (!functions.isEmpty()) {
                result = new Window(
                        result,
                        window.partitionBy(),
                        usesPeers ? window.orderBy() : extendOrder(window.orderBy(), window.input()),
                        functions);
            }
        }
        return result;
    }

    private List<OrderKey> extendOrder(List<OrderKey> keys, QueryNode input) {
        return appendKeys(
                keys,
                QueryNodes.getOutputColumns(input).stream()
                        .filter(column -> usedIds.get(column.index()))
                        .toList());
    }

    private static List<OrderKey> appendKeys(List<OrderKey> keys, List<? extends Expression> values) {
        List<OrderKey> extended = new ArrayList<>(keys);
        for (Expression value : values) {
            if (extended.stream().noneMatch(key -> key.expression().equals(value))) {
                extended.add(new OrderKey(value, false, false));
            }
        }
        return extended;
    }
}
