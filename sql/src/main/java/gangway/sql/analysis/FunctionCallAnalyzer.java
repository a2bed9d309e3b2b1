package gangway.sql.analysis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.ResolvedCall;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.FunctionHeader;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.bound.BoundExpression;
import gangway.sql.bound.BoundItem;
import gangway.sql.syntax.FromItem;
import gangway.sql.syntax.ObjectName;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.SqlExpression.FunctionCall;
import gangway.sql.syntax.SqlExpression.NamedArgument;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Chooses the overload for one call of a SQL function, and binds its arguments. */
final class FunctionCallAnalyzer {
    private final AnalysisContext context;
    private final Scope scope;
    private final FunctionCall call;
    private final List<ViewDefinition> overloads = new ArrayList<>();

    /** {@code arguments} has one element for each parameter. */
    private record Invocation(ViewDefinition function, List<Expression> arguments) {}

    FunctionCallAnalyzer(AnalysisContext context, Scope scope, FunctionCall call) {
        this.context = context;
        this.scope = scope;
        this.call = call;
        ObjectName name = call.name();
        for (String schema : name.getQualifier() == null ? scope.searchPath() : List.of(name.getQualifier())) {
            overloads.addAll(listOverloads(new QualifiedName(schema, name.getName())));
        }
    }

    /** A view or a bound {@code RETURN} body calls only the functions that it depends on. */
    private List<ViewDefinition> listOverloads(QualifiedName name) {
        ViewDefinition view = scope.view();
        if (view == null || (view.function() != null && view.function().binding() == null)) {
            return context.functions.apply(name);
        }
        return view.originalNames().stream()
                .filter(original ->
                        FunctionHeader.removeParameterTypes(original).equals(name))
                .map(original -> context.relations.apply(requireNonNull(view.findDependency(original))))
                .filter(ViewDefinition::isFunction)
                .map(ViewDefinition.class::cast)
                .toList();
    }

    boolean hasOverloads() {
        return !overloads.isEmpty();
    }

    boolean hasSetReturningOverload() {
        return overloads.stream().anyMatch(FunctionCallAnalyzer::returnsSet);
    }

    /** {@code writtenArguments} are the values of the call's arguments, without their names. */
    Expression analyzeValue(List<Expression> writtenArguments) {
        Invocation invocation = resolveOverload(writtenArguments);
        if (returnsSet(invocation.function())) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "the SQL function %s returns a set, so it can be called only in FROM".formatted(call.name()));
        }
        return bindValue(invocation);
    }

    Source analyzeRows(FromItem.TableFunction item) {
        CallAnalyzer.rejectAggregateClauses(call.name().toString(), call);
        if (item.hasOrdinality() || !item.columnTypes().isEmpty()) {
            throw SqlException.createUnsupported("WITH ORDINALITY or a column definition list for a SQL function");
        }
        Invocation invocation = resolveOverload(analyzeArguments());
        ViewDefinition function = invocation.function();
        int number = scope.block().createItemNumber();
        boolean returnsRelation = StoredFunctions.findResultRelation(function, context.relations) != null;
        boolean isScalar = function.columns().size() == 1 && !returnsRelation;
        FunctionBodyAnalyzer body = new FunctionBodyAnalyzer(context, scope, function, invocation.arguments());
        int firstReadIndex = context.pastReads.size();
        AnalyzedQuery rows = body.analyzeRows();
        PastColumnOrder.requireAlignedAliases(context, scope, item.alias(), rows.fields(), firstReadIndex);
        List<Field> fields = requireNonNull(function.function()).result() == FunctionHeader.Result.TABLE
                ? rows.fields()
                : List.of(new Field(
                        item.alias() == null
                                ? call.name().getName()
                                : item.alias().name(),
                        rows.fields().getFirst().value()));
        ViewDefinition view = scope.view();
        PastRead resultRead = body.getResultRead();
        if (resultRead != null) {
            context.pastReads.add(resultRead.withReader(view != null ? view : context.stringFunction));
        }
        if (returnsRelation && view != null && view.dependencies().contains(function.name())) {
            Map<Integer, Field> fieldsById = new HashMap<>();
            if (resultRead != null && body.returnsPastColumns()) {
                fieldsById.putAll(resultRead.mapPresentFields(context, fields));
            } else {
                Streams.forEachPair(
                        function.columns().stream().map(ColumnDefinition::id), fields.stream(), fieldsById::put);
            }
            fields = new TableAnalyzer(context, scope).restoreColumns(view, function, fieldsById);
        } else if (resultRead != null) {
            fields = resultRead
                    .withReader(context.stringFunction)
                    .convertFields(context, fields, body.returnsPastColumns());
        }
        Source source = Source.of(
                scope,
                number,
                new BoundItem.FunctionScan(number, invocation.arguments(), rows.query()),
                fields,
                null,
                call.name().getName(),
                item.alias());
        return new Source(
                source.item(),
                isScalar ? source.namespace().markScalar() : source.namespace().demoteHiddenFields());
    }

    List<Expression> analyzeArguments() {
        return new ExpressionAnalyzer(context, scope)
                .analyzeExpressions(Lists.transform(
                        call.arguments(),
                        argument -> argument instanceof NamedArgument named ? named.value() : argument));
    }

    private Expression bindValue(Invocation invocation) {
        return new BoundExpression.FunctionCall(
                invocation.function().id(),
                invocation.arguments(),
                new FunctionBodyAnalyzer(context, scope, invocation.function(), invocation.arguments()).analyzeValue());
    }

    /** Of the overloads with equal types for the written arguments, only those of the first schema count. */
    private Invocation resolveOverload(List<Expression> writtenArguments) {
        Map<ViewDefinition, List<DataType>> typesByOverload = new LinkedHashMap<>();
        for (ViewDefinition overload : overloads) {
            List<Integer> indexes = findParameterIndexes(overload);
            if (indexes != null) {
                List<DataType> types = indexes.stream()
                        .map(requireNonNull(overload.function()).getParameterTypes()::get)
                        .toList();
                if (typesByOverload.entrySet().stream()
                        .noneMatch(earlier -> earlier.getValue().equals(types)
                                && !earlier.getKey()
                                        .name()
                                        .schema()
                                        .equals(overload.name().schema()))) {
                    typesByOverload.put(overload, types);
                }
            }
        }
        ResolvedCall<ViewDefinition> resolved =
                FunctionRegistry.chooseOverload(call.name().toString(), typesByOverload, writtenArguments);
        ViewDefinition function = StoredFunctions.withCurrentColumns(resolved.function(), context.relations);
        List<FunctionHeader.Parameter> parameters =
                requireNonNull(function.function()).parameters();
        List<Integer> indexes = requireNonNull(findParameterIndexes(function));
        Expression[] arguments = new Expression[parameters.size()];
        for (int index = 0; index < arguments.length; index++) {
            arguments[index] = indexes.contains(index)
                    ? context.recordCoercions(resolved.arguments().get(indexes.indexOf(index)))
                    : FunctionBodyAnalyzer.analyzeDefault(context, function, parameters.get(index));
        }
        if (!scope.isInView()) {
            context.readRelations.add(function);
        }
        if (scope.view() != null) {
            context.references.recordFunctionUse(
                    new ReferenceRecorder.FunctionUse(scope.view(), call.name(), function));
        }
        return new Invocation(function, Arrays.asList(arguments));
    }

    /** Returns the index of the parameter for each written argument, or null if {@code overload} cannot take them. */
    private @Nullable List<Integer> findParameterIndexes(ViewDefinition overload) {
        List<FunctionHeader.Parameter> parameters =
                requireNonNull(overload.function()).parameters();
        List<Integer> indexes = new ArrayList<>();
        boolean hasNamedArgument = false;
        for (SqlExpression argument : call.arguments()) {
            if (hasNamedArgument && !(argument instanceof NamedArgument)) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "positional argument cannot follow named argument");
            }
            hasNamedArgument = argument instanceof NamedArgument;
            int index = argument instanceof NamedArgument named
                    ? Iterables.indexOf(parameters, parameter -> Objects.equals(parameter.name(), named.name()))
                    : indexes.size();
            if (index < 0 || index >= parameters.size() || indexes.contains(index)) {
                return null;
            }
            indexes.add(index);
        }
        for (int index = 0; index < parameters.size(); index++) {
            if (!indexes.contains(index) && parameters.get(index).defaultSql() == null) {
                return null;
            }
        }
        return indexes;
    }

    private static boolean returnsSet(ViewDefinition function) {
        return requireNonNull(function.function()).result() != FunctionHeader.Result.VALUE;
    }
}
