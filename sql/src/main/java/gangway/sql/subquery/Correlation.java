package gangway.sql.subquery;

import static gangway.sql.algebra.QueryNodes.concatenate;

import com.google.common.collect.Maps;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.Conjuncts;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.Aggregate;
import gangway.sql.algebra.QueryNode.Shared;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.algebra.Repeatability;
import gangway.sql.subquery.Decorrelator.Result;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The columns of an outer query that one subquery uses, and their domain. */
final class Correlation {
    private final ColumnAllocator allocator;
    private final BitSet outerIds;
    private final List<ColumnReference> outerColumns;
    private QueryNode outer;

    Correlation(ColumnAllocator allocator, QueryNode outer, QueryNode query) {
        BitSet ids = QueryNodes.getFreeIds(query);
        ids.and(QueryNodes.getOutputIds(outer));
        this.allocator = allocator;
        List<ColumnReference> usedColumns = QueryNodes.getOutputColumns(outer).stream()
                .filter(column -> ids.get(column.index()))
                .toList();
        // The query can tell equal values such as '1 month' and '30 days' apart, so a domain must keep both.
        List<Definition<Expression>> texts = usedColumns.stream()
                .filter(column -> Repeatability.hasDistinguishableEquals(column.type()))
                .map(column -> allocator.defineColumn(FunctionRegistry.resolveFunction("output_text", List.of(column))))
                .toList();
        texts.forEach(text -> ids.set(text.column().index()));
        this.outer = QueryNodes.addColumns(outer, texts);
        this.outerIds = ids;
        this.outerColumns = concatenate(usedColumns, Definition.getColumns(texts));
    }

    List<ColumnReference> getColumns() {
        return outerColumns;
    }

    /** Returns the outer query, which {@link #createDomain} may have made shared. */
    QueryNode getOuter() {
        return outer;
    }

    /** Returns {@code predicate} in the form {@code inner = outer}, or null if it has no such form. */
    @Nullable
    Comparison findKeyComparison(Expression predicate) {
        Comparison key = orientComparison(predicate);
        return key != null
                        && (key.operator() == ComparisonOperator.EQUAL
                                || key.operator() == ComparisonOperator.NOT_DISTINCT)
                ? key
                : null;
    }

    /** Returns {@code predicate} in the form {@code inner operator outer}, or null if it has no such form. */
    @Nullable
    Comparison orientComparison(Expression predicate) {
        if (usesOnlyOuter(predicate)
                || !(predicate instanceof Comparison(ComparisonOperator operator, Expression left, Expression right))) {
            return null;
        }
        Comparison key = usesOuter(left)
                ? new Comparison(operator.swapOperands(), right, left)
                : new Comparison(operator, left, right);
        return !usesOuter(key.left()) && usesOnlyOuter(key.right()) ? key : null;
    }

    Result createDomain() {
        QueryNode source = DomainSources.findSource(outer, outerIds);
        if (!Repeatability.isRepeatable(source)) {
            outer = new Shared(allocator.createSharedId(), outer);
            source = outer;
        }
        Map<ColumnReference, ColumnReference> bindings = createBindings();
        List<Definition<Expression>> keys =
                Definition.fromMap(new LinkedHashMap<Expression, ColumnReference>(bindings));
        return Result.ofBound(new Aggregate(source, keys, List.of()), bindings);
    }

    Map<ColumnReference, ColumnReference> createBindings() {
        return Maps.toMap(outerColumns, column -> allocator.createColumn(column.type()));
    }

    boolean isCorrelated(QueryNode tree) {
        return QueryNodes.getFreeIds(tree).intersects(outerIds);
    }

    boolean usesOuter(QueryNode node) {
        return QueryNodes.getUsedIds(node).intersects(outerIds);
    }

    boolean usesOuter(Expression expression) {
        return Expressions.getColumnIndexes(expression).intersects(outerIds);
    }

    boolean usesOnlyOuter(Expression expression) {
        return Conjuncts.usesOnly(expression, outerIds);
    }
}
