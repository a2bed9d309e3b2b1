package gangway.sql.algebra;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.Coalesce;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expressions;
import gangway.expression.WindowFunction;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.TypeCoercion;
import gangway.sql.algebra.QueryNode.Aggregate;
import gangway.sql.algebra.QueryNode.Expand;
import gangway.sql.algebra.QueryNode.Extend;
import gangway.sql.algebra.QueryNode.Rows;
import gangway.sql.algebra.QueryNode.Union;
import gangway.sql.algebra.QueryNode.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Restores PostgreSQL's per-value scale of numerics wherever a statement can observe it.
 *
 * <p>Analysis pads the alternatives of {@code coalesce(amount, 0)}, a {@code CASE} or a {@code UNION} to one scale, so
 * that they run on longs. This pass gives each such column an unpadded counterpart of type bare numeric, and uses that in
 * results, casts and calls that depend on the scale. Comparisons, keys, rounding and sums keep the padded form.
 * {@code RelConverter} later omits whichever form is unused.
 */
public final class NumericScales {
    /** These pad their operands only to align them, and the result has the greater scale in PostgreSQL too. */
    private static final Set<String> ALIGNING_OPERATORS = Set.of("+", "-", "%");

    private static final Set<String> ROUNDING_FUNCTIONS = Set.of("round", "trunc", "ceil", "floor", "sign");

    private final ColumnAllocator allocator;
    private final Map<ColumnReference, ColumnReference> unpaddedColumns = new HashMap<>();

    public NumericScales(ColumnAllocator allocator) {
        this.allocator = allocator;
    }

    public QueryNode rewriteNode(QueryNode original) {
        QueryNode withInputs = QueryNodes.mapNode(original, this::rewriteNode, UnaryOperator.identity());
        QueryNode node = QueryNodes.mapNode(withInputs, UnaryOperator.identity(), this::rewriteExpression);
        if (QueryNodes.getExpressions(node).stream()
                .anyMatch(value -> value.type().hasFixedScale() && FunctionRegistry.isVolatile(value))) {
            return node; // The two forms of a volatile value could differ.
        }
        return switch (node) {
            case Extend extend ->
                new Extend(extend.input(), addCounterparts(extend.definitions(), this::removePadding));
            case Rows rows -> addCounterparts(rows.columns(), rows.rows(), Rows::new);
            case Union union ->
                addCounterparts(
                        union.columns(), union.rows(), (columns, rows) -> new Union(union.inputs(), columns, rows));
            case Expand expand ->
                addCounterparts(
                        expand.columns(), expand.rows(), (columns, rows) -> new Expand(expand.input(), columns, rows));
            case Aggregate aggregate -> rewriteAggregate(aggregate);
            case Window window ->
                new Window(
                        window.input(),
                        window.partitionBy(),
                        window.orderBy(),
                        addCounterparts(window.functions(), this::removeWindowPadding));
            default -> node;
        };
    }

    /** Rewrites a result column of the tree that {@link #rewriteNode} returned. */
    public Expression rewriteOutput(Expression output) {
        return removePadding(rewriteExpression(output));
    }

    private Expression rewriteExpression(Expression expression) {
        return Expressions.rewriteBottomUp(expression, node -> switch (node) {
            case Cast cast when observesScale(cast.type()) -> Expressions.mapChildren(cast, this::removePadding);
            case Call call
            when !call.type().hasFixedScale() && !call.getName().equals("/") ->
                Expressions.mapChildren(call, this::removePadding);
            default -> node;
        });
    }

    private static boolean observesScale(DataType castTarget) {
        return castTarget.equals(DataType.NUMERIC) || castTarget.getRepresentation() == TypeKind.Representation.TEXT;
    }

    /** Returns the bare numeric that {@code value} is in PostgreSQL, or {@code value} itself if it is never padded. */
    private Expression removePadding(Expression value) {
        if (!value.type().hasFixedScale()) {
            return value;
        }
        return switch (value) {
            case ColumnReference column -> unpaddedColumns.getOrDefault(column, column);
            case Cast cast when isPadding(cast) -> castToBareNumeric(removePadding(cast.operand()));
            case Coalesce coalesce ->
                rebuildUnpadded(value, coalesce.operands(), operands -> new Coalesce(operands, DataType.NUMERIC));
            case Case choice -> removeCasePadding(choice);
            case Call call when !ROUNDING_FUNCTIONS.contains(call.getName()) -> removeCallPadding(call);
            default -> value;
        };
    }

    private Expression removeCasePadding(Case choice) {
        List<Expression> results = QueryNodes.concatenate(
                Lists.transform(choice.branches(), Case.Branch::result), List.of(choice.otherwise()));
        return rebuildUnpadded(
                choice,
                results,
                unpadded -> new Case(
                        Streams.zip(
                                        choice.branches().stream().map(Case.Branch::condition),
                                        unpadded.stream(),
                                        Case.Branch::new)
                                .toList(),
                        unpadded.getLast(),
                        DataType.NUMERIC));
    }

    private Expression removeCallPadding(Call call) {
        boolean alignsOperands = ALIGNING_OPERATORS.contains(call.getName());
        List<Expression> operands = call.arguments().stream()
                .map(operand ->
                        alignsOperands && operand instanceof Cast cast && isPadding(cast) ? cast.operand() : operand)
                .toList();
        return rebuildUnpadded(call, operands, unpadded -> new Call(call.signature(), unpadded, DataType.NUMERIC));
    }

    /** Applies {@code constructor} to {@code operands} as bare numerics if one is padded, and else returns {@code value}. */
    private <T> T rebuildUnpadded(T value, List<Expression> operands, Function<List<Expression>, T> constructor) {
        List<Expression> unpadded = operands.stream().map(this::removePadding).toList();
        return unpadded.equals(operands)
                ? value
                : constructor.apply(
                        unpadded.stream().map(NumericScales::castToBareNumeric).toList());
    }

    private static boolean isPadding(Cast cast) {
        return !cast.isExplicit()
                && cast.type().precision() == DataType.UNSPECIFIED
                && cast.type().scale() > Math.max(cast.operand().type().scale(), 0);
    }

    private static Expression castToBareNumeric(Expression value) {
        return TypeCoercion.coerce(value, DataType.NUMERIC, CoercionContext.IMPLICIT);
    }

    private QueryNode rewriteAggregate(Aggregate aggregate) {
        List<Definition<AggregateComputation>> calls =
                addCounterparts(aggregate.aggregates(), this::removeAggregatePadding);
        for (Definition<Expression> key : aggregate.keys()) {
            Expression unpadded = removePadding(key.value());
            if (!unpadded.equals(key.value())) {
                calls.add(new Definition<>(
                        getCounterpart(key.column()),
                        AggregateComputation.of(AggregateFunction.ANY_VALUE, DataType.NUMERIC, unpadded)));
            }
        }
        return new Aggregate(aggregate.input(), aggregate.keys(), calls);
    }

    private AggregateComputation removeAggregatePadding(AggregateComputation call) {
        return call.function() != AggregateFunction.ANY_VALUE
                ? call
                : rebuildUnpadded(
                        call,
                        call.arguments(),
                        arguments -> new AggregateComputation(
                                call.function(), arguments, false, call.filter(), call.orderBy(), DataType.NUMERIC));
    }

    /** Covers {@code lag} and the other functions that return one of their arguments. */
    private WindowComputation removeWindowPadding(WindowComputation call) {
        if (!(call.function() instanceof WindowFunction) || !call.type().hasFixedScale()) {
            return call;
        }
        return rebuildUnpadded(
                call,
                call.arguments(),
                unpadded -> new WindowComputation(
                        call.function(),
                        Streams.zip(
                                        call.arguments().stream(),
                                        unpadded.stream(),
                                        (original, bare) -> original.type().hasFixedScale() ? bare : original)
                                .toList(),
                        call.filter(),
                        call.frame(),
                        DataType.NUMERIC));
    }

    private <T> List<Definition<T>> addCounterparts(List<Definition<T>> definitions, UnaryOperator<T> paddingRemover) {
        List<Definition<T>> extended = new ArrayList<>(definitions);
        for (Definition<T> definition : definitions) {
            T unpadded = paddingRemover.apply(definition.value());
            if (!unpadded.equals(definition.value())) {
                extended.add(new Definition<>(getCounterpart(definition.column()), unpadded));
            }
        }
        return extended;
    }

    private QueryNode addCounterparts(
            List<ColumnReference> columns,
            List<List<Expression>> rows,
            BiFunction<List<ColumnReference>, List<List<Expression>>, QueryNode> constructor) {
        List<ColumnReference> extendedColumns = new ArrayList<>(columns);
        List<List<Expression>> extendedRows =
                rows.stream().<List<Expression>>map(ArrayList::new).toList();
        for (int index = 0; index < columns.size(); index++) {
            int columnIndex = index;
            List<Expression> values =
                    rebuildUnpadded(List.of(), Lists.transform(rows, row -> row.get(columnIndex)), Function.identity());
            if (!values.isEmpty()) {
                extendedColumns.add(getCounterpart(columns.get(index)));
                Streams.forEachPair(extendedRows.stream(), values.stream(), List::add);
            }
        }
        return constructor.apply(extendedColumns, extendedRows);
    }

    private ColumnReference getCounterpart(ColumnReference column) {
        return unpaddedColumns.computeIfAbsent(column, _ -> allocator.createColumn(DataType.NUMERIC));
    }
}
