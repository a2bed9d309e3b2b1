package gangway.sql.analysis;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.TypeCoercion;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.FunctionHeader;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.RelationResolver;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.bound.BoundExpression;
import gangway.sql.bound.BoundItem;
import gangway.sql.bound.BoundTrees;
import gangway.sql.bound.QueryTree;
import gangway.sql.syntax.Query;
import gangway.sql.syntax.SqlParser;
import gangway.sql.syntax.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Binds the query of a SQL function for one call. The names of a string body resolve now, and those of a {@code RETURN} body
 * through its dependencies. Its relations need the caller's privileges, so a stored text that calls the function depends only on its
 * signature and result.
 */
public final class FunctionBodyAnalyzer {
    private final AnalysisContext context;
    private final ViewDefinition function;
    private final FunctionHeader header;
    private final List<Field> parameters;
    private final List<Expression> arguments;
    private final boolean hasReturnBody;
    private final @Nullable List<String> pathSetting;
    private final Scope scope;

    /** The columns of the result. Those of {@code SETOF table} can become the past ones, followed by the absent ones. */
    private List<ColumnDefinition> columns;

    private @Nullable PastRead resultRead;
    private boolean returnsPastColumns;

    FunctionBodyAnalyzer(
            AnalysisContext context, Scope callerScope, ViewDefinition function, List<Expression> arguments) {
        this.context = context;
        this.function = function;
        this.arguments = arguments;
        columns = function.columns();
        header = requireNonNull(function.function());
        Namespace names =
                createParameters(function, Lists.transform(arguments, Expression::type), context.functionStack.size());
        parameters = names.fields();
        hasReturnBody = StoredFunctions.hasReturnBody(function);
        List<String> ownSetting = StoredFunctions.findPathSetting(function);
        pathSetting = ownSetting == null ? context.pathSetting : context.pathResolver.apply(ownSetting);
        scope = hasReturnBody
                ? callerScope.createFunctionRoot(names, function.searchPath(), function)
                : callerScope.createFunctionRoot(names, requireNonNullElse(pathSetting, context.searchPath), null);
    }

    /** {@code depth} is the number of functions around the call. */
    static Namespace createParameters(ViewDefinition function, List<DataType> types, int depth) {
        List<Field> fields = new ArrayList<>();
        for (FunctionHeader.Parameter parameter :
                requireNonNull(function.function()).parameters()) {
            fields.add(new Field(
                    parameter.name(),
                    new BoundExpression.FunctionArgument(depth, fields.size(), types.get(fields.size()))));
        }
        return Namespace.ofTable(
                null, FunctionHeader.removeParameterTypes(function.name()).name(), fields, Constant.TRUE, null);
    }

    /** Throws unless the defaults and the query of {@code function} are valid, with the given relations and search path. */
    public static void validateFunction(ViewDefinition function, RelationResolver relations, List<String> searchPath) {
        AnalysisContext context =
                new AnalysisContext(null, relations::findRelation, new ParameterCollector(List.of(), null));
        context.enableFunctions(relations, searchPath);
        FunctionHeader header = requireNonNull(function.function());
        List<Expression> arguments = header.parameters().stream()
                .map(parameter -> analyzeDefault(context, function, parameter))
                .toList();
        FunctionBodyAnalyzer body =
                new FunctionBodyAnalyzer(context, Scope.createRoot(searchPath, true), function, arguments);
        var _ = header.result() == FunctionHeader.Result.VALUE ? body.analyzeValue() : body.analyzeRows();
    }

    static Expression analyzeDefault(
            AnalysisContext context, ViewDefinition function, FunctionHeader.Parameter parameter) {
        // The recorder would take the positions of the default's text for those of the text that calls the function.
        AnalysisContext defaultContext = context.references.isRecording()
                ? new AnalysisContext(null, _ -> null, new ParameterCollector(List.of(), null))
                : context;
        return WriteAnalyzer.analyzeDefault(
                defaultContext,
                new ColumnDefinition(0, parameter.name(), parameter.type(), true).withDefault(parameter.defaultSql()),
                function.searchPath());
    }

    /** Returns the value of the query's first row, or NULL if it has none. */
    Expression analyzeValue() {
        ColumnDefinition column = function.columns().getFirst();
        if (context.references.isRecording()) {
            return new Constant(null, column.type());
        }
        return analyzeInFunction(() -> {
            AnalyzedQuery query = analyzeQuery();
            Expression value = convertResult(selectFirstValue(query), column);
            if (BoundTrees.containsNode(
                    value, node -> node instanceof BoundExpression.Sublink && BoundTrees.isVolatile(node))) {
                // A subquery that reads no argument would run once, and not for each call.
                throw SqlException.createUnsupported(
                        "a volatile call in a subquery or beside FROM, in a function that returns one value,");
            }
            Expression hasArguments =
                    Expressions.combineConjuncts(List.of(createNullCheck(), createArgumentUse(value)));
            return hasArguments.equals(Constant.TRUE)
                    ? value
                    : new Expression.Case(
                            List.of(new Expression.Case.Branch(hasArguments, value)),
                            new Constant(null, value.type()),
                            value.type());
        });
    }

    /** Returns the rows, with the declared columns. A function that returns one value has one row. */
    AnalyzedQuery analyzeRows() {
        if (context.references.isRecording() || header.result() == FunctionHeader.Result.VALUE) {
            List<Expression> values = context.references.isRecording()
                    ? Lists.transform(columns, column -> new Constant(null, column.type()))
                    : List.of(analyzeValue());
            return nameColumns(new QueryTree.ValuesList(List.of(List.copyOf(values))), values);
        }
        return analyzeInFunction(() -> {
            Scope blockScope = scope.createBlock(Clause.FROM);
            int convertedColumnCount = context.convertedColumnCount;
            AnalyzedQuery query = analyzeQuery(blockScope);
            // The rows of a past table keep their types, because a cast to the present ones could round them.
            boolean hasPastTypes = context.convertedColumnCount > convertedColumnCount
                    && StoredFunctions.findResultRelation(function, context.relations) != null;
            Expression argumentUse = createArgumentUse(createSublink(query.query(), query));
            // Only in the block of the volatile call can the condition make that call run for each outer row.
            Source source = new FromAnalyzer(context, blockScope)
                    .readQuery(
                            query.query() instanceof QueryTree.Select select && !argumentUse.equals(Constant.TRUE)
                                    ? new AnalyzedQuery(
                                            select.withWhere(
                                                    Expressions.combineConjuncts(List.of(select.where(), argumentUse))),
                                            query.fields())
                                    : query,
                            null);
            Expression condition = Expressions.combineConjuncts(List.of(createNullCheck(), argumentUse));
            List<Expression> values = Streams.zip(
                            Field.getValues(source.namespace().fields()).stream(),
                            columns.stream(),
                            (value, column) -> hasPastTypes ? value : convertResult(value, column))
                    .collect(Collectors.toCollection(ArrayList::new));
            if (resultRead != null && returnsPastColumns) {
                for (ColumnDefinition column : resultRead.listAbsentColumns()) {
                    values.add(new TableAnalyzer(context, blockScope).readAbsentColumn(resultRead, column));
                }
                columns = QueryNodes.concatenate(columns, resultRead.listAbsentColumns());
            }
            return nameColumns(
                    QueryTree.Select.of(blockScope.block().level, source.item(), condition, List.copyOf(values)),
                    values);
        });
    }

    /** Returns the past read of the table of {@code SETOF table}, if {@link #analyzeRows} has found one. */
    @Nullable
    PastRead getResultRead() {
        return resultRead;
    }

    boolean returnsPastColumns() {
        return returnsPastColumns;
    }

    private AnalyzedQuery nameColumns(QueryTree query, List<Expression> values) {
        return AnalyzedQuery.of(
                query,
                Streams.zip(columns.stream(), values.stream(), (column, value) -> new Field(column.name(), value))
                        .toList());
    }

    private <T> T analyzeInFunction(Supplier<T> analysis) {
        if (context.functionStack.contains(function.id())) {
            throw SqlException.createUnsupported("the recursive SQL function " + function.name());
        }
        context.limits.countText(function.querySql());
        context.functionStack.push(function.id());
        List<String> outerSetting = context.pathSetting;
        context.pathSetting = pathSetting;
        ViewDefinition outerFunction = context.stringFunction;
        context.stringFunction = hasReturnBody ? null : function;
        try {
            if (hasReturnBody && context.checkedFunctionIds.add(function.id())) {
                StoredLiterals.requireFixedValues(function, context);
            }
            return analysis.get();
        } catch (SqlException exception) {
            throw new SqlException(
                    exception.getError().withPosition(0).withContext("SQL function " + function.name()), exception);
        } finally {
            context.pathSetting = outerSetting;
            context.stringFunction = outerFunction;
            context.functionStack.pop();
        }
    }

    private AnalyzedQuery analyzeQuery() {
        return analyzeQuery(scope);
    }

    private AnalyzedQuery analyzeQuery(Scope outerScope) {
        if (SqlText.splitStatements(function.querySql()).size() != 1
                || !(SqlParser.parseStatement(function.querySql()) instanceof Query syntax)) {
            throw SqlException.createUnsupported("a function whose body is not one query");
        }
        int outerReadCount = context.pastReads.size();
        AnalyzedQuery query = new QueryAnalyzer(context).analyzeTypedQuery(syntax, outerScope);
        query.fields().forEach(field -> CompositeValue.rejectNode(field.value()));
        List<PastRead> reads = context.pastReads.subList(outerReadCount, context.pastReads.size());
        Relation resultRelation = StoredFunctions.findResultRelation(function, context.relations);
        resultRead = reads.stream()
                .filter(read -> read.present().equals(resultRelation))
                .findFirst()
                .map(read -> read.withReader(function))
                .orElse(null);
        if (resultRead != null && PastColumnOrder.hasPastColumns(context, resultRead, syntax, query.fields())) {
            returnsPastColumns = true;
            columns = StoredFunctions.deriveColumns(resultRead.past().definition());
        }
        if (query.fields().size() != columns.size()) {
            throw new SqlException(
                    SqlState.INVALID_FUNCTION_DEFINITION,
                    "the function's query returns %s columns, but %s are declared"
                            .formatted(query.fields().size(), columns.size()));
        }
        if (context.hasDroppedColumn) {
            BoundTrees.visitQuery(query.query(), DroppedColumn::rejectNode, _ -> {});
        }
        List<Field> fields = query.fields();
        if (header.result() == FunctionHeader.Result.TABLE && !hasReturnBody) {
            fields = PastColumnOrder.alignResult(context, function.withColumns(columns), syntax, fields, reads);
        }
        if (resultRelation == null) {
            StoredFunctions.requireUnchangedColumns(function, syntax, fields, context.readRelations);
        }
        // A caller depends only on the columns of the result.
        if (header.result() == FunctionHeader.Result.TABLE && resultRead == null) {
            reads.replaceAll(read -> read.withReader(function));
        } else {
            reads.clear();
        }
        return new AnalyzedQuery(query.query(), fields);
    }

    private Expression selectFirstValue(AnalyzedQuery query) {
        QueryTree tree = query.query();
        if (tree instanceof QueryTree.Select select && !hasSetReturningOrWindowCall(select)) {
            if (select.equals(QueryTree.Select.of(
                    select.level(),
                    new BoundItem.SingleRow(),
                    Constant.TRUE,
                    select.targets().subList(0, 1)))) {
                return Literals.resolveUnknown(select.targets().getFirst());
            }
            if (select.grouping() != null
                    && select.grouping().keys().isEmpty()
                    && select.grouping().sets().size() == 1) {
                return createSublink(tree, query);
            }
        }
        return createSublink(new QueryTree.Limit(tree, null, new Constant(1L, DataType.BIGINT), false), query);
    }

    private Expression createSublink(QueryTree rows, AnalyzedQuery query) {
        return new BoundExpression.ScalarSublink(
                context.createId(), rows, 0, query.fields().getFirst().value().type());
    }

    private static boolean hasSetReturningOrWindowCall(QueryTree.Select select) {
        return select.targets().stream()
                .anyMatch(target -> Expressions.containsNode(
                        target,
                        node -> node instanceof BoundExpression.SetReturningCall
                                || node instanceof BoundExpression.WindowCall));
    }

    private Expression createNullCheck() {
        return Expressions.combineConjuncts(parameters.stream()
                .filter(_ -> header.isStrict())
                .<Expression>map(parameter -> new Expression.Not(new Expression.IsNull(parameter.value())))
                .toList());
    }

    /**
     * Returns a true condition that reads each varying argument if {@code body} is volatile. A subquery that no longer read its outer
     * rows would run once, and give all of them one value.
     */
    private Expression createArgumentUse(Expression body) {
        if (arguments.stream().noneMatch(BoundTrees::readsRows) || !BoundTrees.isVolatile(body)) {
            return Constant.TRUE;
        }
        List<Expression> conditions = new ArrayList<>();
        Streams.forEachPair(parameters.stream(), arguments.stream(), (parameter, argument) -> {
            if (BoundTrees.readsRows(argument)) {
                Expression isNull = new Expression.IsNull(parameter.value());
                conditions.add(new Expression.Or(List.of(isNull, new Expression.Not(isNull))));
            }
        });
        return Expressions.combineConjuncts(conditions);
    }

    /** A value of the declared kind keeps its scale, with which the engine computes faster. */
    private static Expression convertResult(Expression value, ColumnDefinition column) {
        if (!TypeCoercion.canCoerce(value.type(), column.type(), CoercionContext.ASSIGNMENT)) {
            throw new SqlException(
                    SqlState.INVALID_FUNCTION_DEFINITION,
                    "return type mismatch in function declared to return %s: its query returns %s"
                            .formatted(column.type(), value.type()));
        }
        return TypeCoercion.removeModifiers(value.type()).equals(column.type())
                ? TypeCoercion.removeLimits(value)
                : TypeCoercion.coerce(value, column.type(), CoercionContext.ASSIGNMENT);
    }
}
