package gangway.planner.rewrite;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import gangway.columnar.DataType;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.InList;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.TypeCoercion;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.Predicates;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.Filter;
import gangway.sql.algebra.QueryNode.Join;
import gangway.sql.algebra.QueryNode.Rows;
import gangway.sql.algebra.QueryNodes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Turns a long list of rows, as in {@code (a, b) IN ((1, 2), (3, 4))}, into a semi join, whose time does not grow with the list. Any list of rows also gets one list for each column. */
final class RowLists {
    /** A shorter list costs less as comparisons than as a join. */
    private static final int MIN_ROW_COUNT = 8;

    private RowLists() {}

    static QueryNode convertToJoins(QueryNode original, ColumnAllocator allocator) {
        QueryNode node =
                QueryNodes.mapNode(original, input -> convertToJoins(input, allocator), UnaryOperator.identity());
        if (!(node instanceof Filter filter)) {
            return node;
        }
        List<Expression> conjuncts = new ArrayList<>();
        List<Function<QueryNode, QueryNode>> joins = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter.condition())) {
            List<Map<Expression, Expression>> rows = parseRows(conjunct);
            if (rows.isEmpty()) {
                conjuncts.add(conjunct);
                continue;
            }
            List<ColumnReference> columns = new ArrayList<>();
            List<Expression> equalities = new ArrayList<>();
            List<List<Expression>> values =
                    rows.stream().<List<Expression>>map(_ -> new ArrayList<>()).toList();
            for (Expression key : rows.getFirst().keySet()) {
                List<Expression> members =
                        rows.stream().map(row -> requireNonNull(row.get(key))).toList();
                DataType type = members.stream()
                        .map(Expression::type)
                        .distinct()
                        .reduce(TypeCoercion::getKeyType)
                        .orElseThrow();
                Streams.forEachPair(
                        values.stream(),
                        members.stream(),
                        (row, member) -> row.add(TypeCoercion.coerce(member, type, CoercionContext.IMPLICIT)));
                columns.add(allocator.createColumn(type));
                equalities.add(new Comparison(ComparisonOperator.EQUAL, key, columns.getLast()));
                // The list of each column selects shards and blocks.
                conjuncts.add(new InList(key, members));
            }
            if (rows.size() < MIN_ROW_COUNT) {
                conjuncts.add(conjunct);
            } else {
                joins.add(input -> new Join(Join.Kind.SEMI, input, new Rows(columns, values), new And(equalities)));
            }
        }
        return joins.stream()
                .reduce(Function.identity(), Function::andThen)
                .apply(QueryNodes.addFilter(filter.input(), conjuncts));
    }

    /** Returns the values that each disjunct requires, or no rows unless all only equate the same columns with invariant values. */
    private static List<Map<Expression, Expression>> parseRows(Expression conjunct) {
        if (!(conjunct instanceof Or(List<Expression> disjuncts)) || disjuncts.size() < 2) {
            return List.of();
        }
        List<Map<Expression, Expression>> rows = new ArrayList<>();
        for (Expression disjunct : disjuncts) {
            Map<Expression, Expression> row = new LinkedHashMap<>();
            rows.add(row);
            for (Expression term : Expressions.splitConjuncts(disjunct)) {
                if (!(term instanceof Comparison(ComparisonOperator operator, Expression key, Expression value))
                        || Predicates.findComparedColumn(term) == null
                        || operator != ComparisonOperator.EQUAL
                        || !Predicates.isInvariant(value)
                        || row.put(key, value) != null) {
                    return List.of();
                }
            }
            if (row.size() < 2 || !row.keySet().equals(rows.getFirst().keySet())) {
                return List.of();
            }
        }
        return rows;
    }
}
