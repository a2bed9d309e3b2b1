package gangway.sql.bound;

import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expressions;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.bound.BoundExpression.AggregateCall;
import gangway.sql.bound.BoundExpression.Column;
import gangway.sql.bound.BoundExpression.GroupKey;
import gangway.sql.bound.BoundExpression.GroupingCall;
import gangway.sql.bound.BoundExpression.InputKey;
import gangway.sql.bound.BoundExpression.SetReturningCall;
import gangway.sql.bound.BoundExpression.Sublink;
import gangway.sql.bound.BoundExpression.WindowCall;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Traversal and rewriting of bound trees. Nothing here but {@link #isVolatile} enters a view, whose levels are its own. */
public final class BoundTrees {
    private final UnaryOperator<Expression> mapper;
    private final Consumer<BoundItem> itemVisitor;
    private final IntUnaryOperator levelMapper;

    private BoundTrees(
            UnaryOperator<Expression> mapper, Consumer<BoundItem> itemVisitor, IntUnaryOperator levelMapper) {
        this.levelMapper = levelMapper;
        this.mapper = mapper;
        this.itemVisitor = itemVisitor;
    }

    /** Applies {@code mapper} to the root of each expression of {@code query}, and of its inputs, derived tables and {@code WITH} items. */
    public static QueryTree mapExpressions(QueryTree query, UnaryOperator<Expression> mapper) {
        return new BoundTrees(mapper, _ -> {}, IntUnaryOperator.identity()).mapQuery(query);
    }

    /** Returns the least level of a block of {@code query}, or {@link Integer#MAX_VALUE} if it has only {@code VALUES}. */
    public static int findOutermostLevel(QueryTree query) {
        return switch (query) {
            case QueryTree.Select select -> select.level();
            case QueryTree.With with -> with.level();
            case QueryTree.Limit limit -> findOutermostLevel(limit.query());
            case QueryTree.SetOperation operation ->
                operation.inputs().stream()
                        .mapToInt(input -> findOutermostLevel(input.query()))
                        .min()
                        .orElseThrow();
            case QueryTree.Recursion recursion ->
                findOutermostLevel(recursion.step().query());
            case QueryTree.ValuesList _ -> Integer.MAX_VALUE;
        };
    }

    /** Applies {@code rewriter} to every node, also within subqueries, children first. */
    public static Expression rewriteBottomUp(Expression expression, UnaryOperator<Expression> rewriter) {
        return Expressions.rewriteBottomUp(
                expression,
                node -> rewriter.apply(
                        node instanceof Sublink sublink
                                ? sublink.withQuery(
                                        sublink.id(),
                                        mapExpressions(sublink.query(), inner -> rewriteBottomUp(inner, rewriter)))
                                : node));
    }

    /** Applies {@code levelMapper} to the level of each block in {@code expression}, and of each reference to a block. */
    public static Expression mapLevels(Expression expression, IntUnaryOperator levelMapper) {
        return Expressions.rewriteBottomUp(expression, node -> switch (node) {
            case Column column ->
                new Column(levelMapper.applyAsInt(column.level()), column.item(), column.index(), column.type());
            case GroupKey key -> new GroupKey(levelMapper.applyAsInt(key.level()), key.index(), key.type());
            case InputKey key -> new InputKey(levelMapper.applyAsInt(key.level()), key.index(), key.type());
            case AggregateCall call -> new AggregateCall(levelMapper.applyAsInt(call.level()), call.computation());
            case GroupingCall call -> new GroupingCall(levelMapper.applyAsInt(call.level()), call.keys());
            case Sublink sublink ->
                sublink.withQuery(
                        sublink.id(),
                        new BoundTrees(inner -> mapLevels(inner, levelMapper), _ -> {}, levelMapper)
                                .mapQuery(sublink.query()));
            default -> node;
        });
    }

    /** Passes every node of {@code query} to {@code nodeVisitor} and every item to {@code itemVisitor}, also within subqueries. */
    public static void visitQuery(QueryTree query, Consumer<Expression> nodeVisitor, Consumer<BoundItem> itemVisitor) {
        QueryTree _ = new BoundTrees(
                        expression -> {
                            visitExpression(expression, nodeVisitor, itemVisitor);
                            return expression;
                        },
                        itemVisitor,
                        IntUnaryOperator.identity())
                .mapQuery(query);
    }

    /** Like {@link #visitQuery}, for an expression. */
    public static void visitExpression(
            Expression expression, Consumer<Expression> nodeVisitor, Consumer<BoundItem> itemVisitor) {
        Expressions.visitNodes(expression, node -> {
            nodeVisitor.accept(node);
            if (node instanceof Sublink sublink) {
                visitQuery(sublink.query(), nodeVisitor, itemVisitor);
            }
        });
    }

    /** Returns whether a node of {@code expression} or of its subqueries satisfies {@code predicate}. */
    public static boolean containsNode(Expression expression, Predicate<Expression> predicate) {
        AtomicBoolean isFound = new AtomicBoolean();
        visitExpression(expression, node -> isFound.setPlain(isFound.getPlain() || predicate.test(node)), _ -> {});
        return isFound.getPlain();
    }

    /** Returns whether {@code expression}, one of its subqueries or one of their views calls a volatile function. */
    public static boolean isVolatile(Expression expression) {
        AtomicBoolean isFound = new AtomicBoolean();
        Consumer<Expression> nodeVisitor =
                node -> isFound.setPlain(isFound.getPlain() || (node instanceof Call call && call.id() != Call.NO_ID));
        visitExpression(expression, nodeVisitor, item -> visitView(item, nodeVisitor));
        return isFound.getPlain();
    }

    /** Returns whether {@code expression} has a column, a subquery, or a call that an operator computes. */
    public static boolean readsRows(Expression expression) {
        return Expressions.containsNode(
                expression,
                node -> node instanceof Column
                        || node instanceof BoundExpression.FunctionArgument
                        || node instanceof Sublink
                        || node instanceof AggregateCall
                        || node instanceof GroupingCall
                        || node instanceof WindowCall
                        || node instanceof SetReturningCall);
    }

    private static void visitView(BoundItem item, Consumer<Expression> nodeVisitor) {
        if (item instanceof BoundItem.View view) {
            visitQuery(view.rows().query(), nodeVisitor, inner -> visitView(inner, nodeVisitor));
        }
    }

    private QueryTree mapQuery(QueryTree query) {
        return switch (query) {
            case QueryTree.Select select ->
                new QueryTree.Select(
                        levelMapper.applyAsInt(select.level()),
                        mapItem(select.from()),
                        mapper.apply(select.where()),
                        select.grouping() == null
                                ? null
                                : new QueryTree.Grouping(
                                        mapList(select.grouping().keys()),
                                        select.grouping().sets()),
                        mapper.apply(select.having()),
                        mapper.apply(select.qualify()),
                        mapList(select.windowKeys()),
                        mapList(select.targets()),
                        select.resultCount(),
                        select.orderBy(),
                        select.isDistinct(),
                        select.distinctOn());
            case QueryTree.ValuesList values ->
                new QueryTree.ValuesList(
                        values.rows().stream().map(this::mapList).toList(), values.isOrdered());
            case QueryTree.SetOperation operation ->
                new QueryTree.SetOperation(
                        operation.operator(),
                        operation.isAll(),
                        operation.inputs().stream().map(this::mapInput).toList());
            case QueryTree.Recursion recursion ->
                new QueryTree.Recursion(
                        levelMapper.applyAsInt(recursion.level()),
                        recursion.tableIndex(),
                        mapInput(recursion.initial()),
                        mapInput(recursion.step()),
                        recursion.isDistinct());
            case QueryTree.With with ->
                new QueryTree.With(
                        levelMapper.applyAsInt(with.level()),
                        with.tables().stream()
                                .map(table -> new QueryTree.CommonTable(table.name(), mapQuery(table.query())))
                                .toList(),
                        mapQuery(with.body()));
            case QueryTree.Limit limit ->
                new QueryTree.Limit(
                        mapQuery(limit.query()),
                        QueryNodes.mapOptional(limit.offset(), mapper),
                        QueryNodes.mapOptional(limit.limit(), mapper),
                        limit.hasTies());
        };
    }

    private QueryTree.Input mapInput(QueryTree.Input input) {
        return new QueryTree.Input(mapQuery(input.query()), mapList(input.values()));
    }

    private BoundItem mapItem(BoundItem item) {
        itemVisitor.accept(item);
        return switch (item) {
            case BoundItem.SingleRow _, BoundItem.Table _, BoundItem.View _ -> item;
            case BoundItem.CommonTableScan scan ->
                new BoundItem.CommonTableScan(scan.number(), levelMapper.applyAsInt(scan.level()), scan.tableIndex());
            case BoundItem.WorkTableScan scan ->
                new BoundItem.WorkTableScan(
                        scan.number(), levelMapper.applyAsInt(scan.level()), scan.tableIndex(), scan.types());
            case BoundItem.Derived derived -> new BoundItem.Derived(derived.number(), mapQuery(derived.query()));
            case BoundItem.TableFunction function ->
                new BoundItem.TableFunction(
                        function.number(),
                        mapList(function.arguments()),
                        mapList(function.columns()),
                        function.hasOrdinality());
            case BoundItem.FunctionScan scan ->
                new BoundItem.FunctionScan(scan.number(), mapList(scan.arguments()), mapQuery(scan.query()));
            case BoundItem.Join join ->
                new BoundItem.Join(
                        join.kind(), mapItem(join.left()), mapItem(join.right()), mapper.apply(join.condition()));
            case BoundItem.Sampled sampled ->
                new BoundItem.Sampled(mapItem(sampled.input()), mapper.apply(sampled.condition()));
            case BoundItem.Extended extended ->
                new BoundItem.Extended(extended.number(), mapItem(extended.input()), mapList(extended.columns()));
        };
    }

    private List<Expression> mapList(List<Expression> expressions) {
        return expressions.stream().map(mapper).toList();
    }
}
