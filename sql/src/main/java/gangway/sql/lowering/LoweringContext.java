package gangway.sql.lowering;

import static java.util.Objects.requireNonNull;

import gangway.expression.Expression;
import gangway.expression.Expression.Let;
import gangway.expression.Expression.Variable;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.bound.SizeLimits;
import gangway.sql.subquery.Decorrelation;
import gangway.sql.subquery.Subquery;
import gangway.sql.verification.CallPlacements;
import gangway.sql.verification.SettingAccesses;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The mutable state of the lowering of one statement. */
final class LoweringContext {
    final ColumnAllocator allocator = new ColumnAllocator();

    final SizeLimits limits;

    /** By the id of each of their result columns. */
    final Map<Integer, Subquery> subqueries = new HashMap<>();

    final Map<Expression, Lowering.StoredColumn> storedColumns = new HashMap<>();
    final Demands demands = new Demands(this);
    final CommonTables commonTables = new CommonTables(this);
    final FunctionInliner functions = new FunctionInliner(this);
    final CallPlacements placements = new CallPlacements();
    final SettingAccesses settings = new SettingAccesses();

    /** The number of {@code CASE} expressions that enclose the expression being lowered. */
    int caseDepth;

    private int variableCount;

    LoweringContext(SizeLimits limits) {
        this.limits = limits;
    }

    /** Lowers one query within the limits on size. */
    LoweredQuery countQuery(Supplier<LoweredQuery> lowering) {
        return limits.countQuery(() -> {
            LoweredQuery result = lowering.get();
            limits.setColumnCount(allocator.getIdCount());
            return result;
        });
    }

    /** {@code query} must read no outer column. */
    LoweredQuery decorrelateQuery(LoweredQuery query) {
        return countQuery(() -> new LoweredQuery(
                Decorrelation.decorrelateTree(query.node(), allocator), query.columns(), query.ordering()));
    }

    /** Returns the result of {@code body} for an expression that has the value of {@code operand} in each use. */
    Expression bindOperand(Expression operand, UnaryOperator<Expression> body) {
        limits.countRepetition(List.of(operand));
        if (!FunctionRegistry.isVolatile(operand)) {
            return body.apply(operand);
        }
        Variable variable = new Variable(variableCount++, operand.type());
        Expression result = body.apply(variable);
        // The guard of a subquery is computed before the expression, and cannot read a variable.
        return containsSubquery(result) ? body.apply(shareValue(operand)) : new Let(variable.id(), operand, result);
    }

    /** Returns an expression that several operators or expressions can use in a row, with the same value. */
    Expression shareIfVolatile(Expression value) {
        limits.countRepetition(List.of(value));
        return FunctionRegistry.isVolatile(value) ? shareValue(value) : value;
    }

    /** Returns a new column that holds the volatile {@code value}, and is computed where it is first used. */
    private Expression shareValue(Expression value) {
        Definition<Expression> definition = allocator.defineColumn(value);
        addSharedValue(definition);
        allocator.addVolatileOperand(definition.column());
        return definition.column();
    }

    void addSharedValue(Definition<Expression> definition) {
        subqueries.put(definition.column().index(), new Subquery.SharedValue(definition));
    }

    /** Returns the columns that must be available where the subquery with the result {@code resultId} is joined. */
    BitSet getFreeIds(int resultId) {
        BitSet ids = requireNonNull(subqueries.get(resultId)).getFreeIds();
        ids.or(demands.getRequiredIds(resultId));
        return ids;
    }

    /** Returns the columns on which a column depends, directly or through subqueries. */
    BitSet findUsedIds(int columnId) {
        BitSet ids = new BitSet();
        collectUsedIds(columnId, ids);
        return ids;
    }

    private void collectUsedIds(int columnId, BitSet ids) {
        boolean isNew = !ids.get(columnId);
        ids.set(columnId);
        if (isNew && subqueries.containsKey(columnId)) {
            getFreeIds(columnId).stream().forEach(id -> collectUsedIds(id, ids));
        }
    }

    BitSet findUsedIds(Iterable<Expression> values) {
        BitSet ids = new BitSet();
        QueryNodes.getColumnIds(values).stream().forEach(id -> collectUsedIds(id, ids));
        return ids;
    }

    /** Returns {@code values}, and the expressions of the shared values and subqueries that they use. */
    List<Expression> listParts(List<Expression> values) {
        return QueryNodes.concatenate(values, listParts(findUsedIds(values)));
    }

    /** Returns the expressions of the shared values and subqueries among {@code columnIds}. */
    List<Expression> listParts(BitSet columnIds) {
        return columnIds.stream()
                .mapToObj(id -> switch (subqueries.get(id)) {
                    case null -> QueryNodes.createSingleRow();
                    case Subquery.SingleRow row -> row.query();
                    case Subquery.AnyRow any -> new QueryNode.Filter(any.query(), any.test());
                    case Subquery.SharedValue shared ->
                        new QueryNode.Extend(QueryNodes.createSingleRow(), List.of(shared.definition()));
                })
                .flatMap(query -> QueryNodes.listNodes(query).stream())
                .flatMap(node -> QueryNodes.getExpressions(node).stream())
                .toList();
    }

    boolean containsSubquery(Expression expression) {
        return !subqueries.isEmpty()
                && Expressions.getColumnIndexes(expression).stream().anyMatch(subqueries::containsKey);
    }
}
