package gangway.sql.analysis;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.FunctionKind;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.SpecialForms;
import gangway.expression.function.TypeCoercion;
import gangway.expression.kernel.Casts;
import gangway.plan.catalog.Relation;
import gangway.sql.bound.BoundExpression.ResultColumn;
import gangway.sql.bound.BoundExpression.SetReturningCall;
import gangway.sql.bound.BoundItem;
import gangway.sql.syntax.FromItem;
import gangway.sql.syntax.SqlExpression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Binds a function call in {@code FROM}. */
final class TableFunctionAnalyzer {
    private static final Pattern JSON_ELEMENTS = Pattern.compile("jsonb?_array_elements(_text)?");

    /** These have two result columns, each of which is a function of its own. */
    private static final Pattern JSON_MEMBERS = Pattern.compile("(?<type>jsonb?)_each(?<suffix>_text|)");

    private static final String OPTIONS_FUNCTION = "pg_options_to_table";

    private static final Pattern JSON_RECORDS = Pattern.compile("(?<type>jsonb?)_to_record(?<set>set|)");

    private final AnalysisContext context;
    private final Scope scope;

    /** As in {@link BoundItem.TableFunction}. */
    private final List<Expression> sharedArguments = new ArrayList<>();

    TableFunctionAnalyzer(AnalysisContext context, Scope scope) {
        this.context = context;
        this.scope = scope;
    }

    Source analyzeFunction(FromItem.TableFunction function) {
        String name = CallAnalyzer.getFunctionName(function.call());
        TableAnalyzer tables = new TableAnalyzer(context, scope);
        Relation table = function.call().arguments().isEmpty() && !function.hasOrdinality()
                ? tables.findFunctionTable(name)
                : null;
        if (table != null) {
            return tables.readRelation(table, function.alias());
        }
        if (FunctionRegistry.findKind(name).isEmpty()
                && !JSON_MEMBERS.matcher(name).matches()
                && !JSON_RECORDS.matcher(name).matches()) {
            FunctionCallAnalyzer functions = new FunctionCallAnalyzer(context, scope, function.call());
            if (functions.hasSetReturningOverload()) {
                return functions.analyzeRows(function);
            }
        }

        List<Expression> values =
                JSON_RECORDS.matcher(name).matches() || !function.columnTypes().isEmpty()
                        ? analyzeRecordFields(name, function)
                        : analyzeValues(name, function);
        values.forEach(context::recordCoercions);
        int resultCount = values.size() - (function.hasOrdinality() ? 1 : 0);
        String columnName =
                function.alias() != null && resultCount == 1 ? function.alias().name() : name;
        List<String> columnNames = JSON_MEMBERS.matcher(name).matches()
                ? List.of("key", "value")
                : name.equals(OPTIONS_FUNCTION)
                        ? List.of("option_name", "option_value")
                        : Collections.nCopies(
                                resultCount, JSON_ELEMENTS.matcher(name).matches() ? "value" : columnName);
        List<Field> fields = IntStream.range(0, values.size())
                .mapToObj(index -> new Field(
                        index < resultCount ? columnNames.get(index) : "ordinality",
                        new ResultColumn(index, values.get(index).type())))
                .toList();
        int number = scope.block().createItemNumber();
        Source source = Source.of(
                scope,
                number,
                new BoundItem.TableFunction(number, sharedArguments, values, function.hasOrdinality()),
                fields,
                null,
                name,
                function.alias());
        return fields.size() == 1 && function.columnTypes().isEmpty()
                ? new Source(source.item(), source.namespace().markScalar())
                : source;
    }

    /** Returns the columns of {@code json_to_record} and its variants, which the column definition list declares. */
    private List<Expression> analyzeRecordFields(String name, FromItem.TableFunction function) {
        Matcher record = JSON_RECORDS.matcher(name);
        if (!record.matches() || function.columnTypes().isEmpty() || function.hasOrdinality()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "a column definition list is required for, and only allowed for, functions returning \"record\"");
        }
        String objectFunction = record.group("type") + (record.group("set").isEmpty() ? "" : "_array_elements");
        SqlExpression.FunctionCall call = SqlExpression.FunctionCall.of(
                objectFunction, function.call().arguments(), function.call().position());
        Expression value = analyzeValues(objectFunction, new FromItem.TableFunction(call, false, null, List.of()))
                .getFirst();
        Expression object = value instanceof SetReturningCall ? value : shareArgument(value);
        return Streams.zip(
                        Objects.requireNonNull(function.alias()).columnNames().stream(),
                        function.columnTypes().stream().map(TypeNames::resolveType),
                        (key, type) -> extractRecordField(object, key, type))
                .toList();
    }

    private static Expression extractRecordField(Expression object, String key, DataType type) {
        if (type.kind() == TypeKind.ARRAY) {
            throw SqlException.createUnsupported("an array column in a record from JSON");
        }
        boolean isJson = type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB;
        Expression text = FunctionRegistry.resolveFunction(
                "json_record_field",
                List.of(
                        TypeCoercion.coerce(object, DataType.of(TypeKind.JSON), CoercionContext.EXPLICIT),
                        new Constant(key, DataType.TEXT),
                        new Constant(isJson, DataType.BOOLEAN)));
        return TypeCoercion.coerce(
                text, type, Casts.isString(type.kind()) ? CoercionContext.ASSIGNMENT : CoercionContext.EXPLICIT);
    }

    /** Returns the results of the function, followed by the ordinality if it is requested. */
    private List<Expression> analyzeValues(String name, FromItem.TableFunction function) {
        ExpressionAnalyzer expressions = new ExpressionAnalyzer(context, scope);
        Matcher members = JSON_MEMBERS.matcher(name);
        List<String> names = members.matches()
                ? List.of(
                        members.replaceFirst("${type}_object_keys"),
                        members.replaceFirst("${type}_object_values${suffix}"))
                : name.equals(OPTIONS_FUNCTION) ? List.of("pg_option_names", "pg_option_values") : List.of(name);
        if (!FunctionRegistry.findKind(names.getFirst()).equals(Optional.of(FunctionKind.SET_RETURNING))) {
            Expression value = Literals.resolveUnknown(expressions.analyzeExpression(function.call()));
            return function.hasOrdinality() ? List.of(value, new Constant(1L, DataType.BIGINT)) : List.of(value);
        }
        List<Expression> arguments = expressions
                .analyzeExpressions(function.call().arguments())
                .stream()
                .map(this::shareArgument)
                .toList();
        List<List<Expression>> argumentLists =
                name.equals("unnest") && arguments.size() > 1 ? Lists.partition(arguments, 1) : List.of(arguments);

        List<Expression> values = new ArrayList<>();
        for (String columnFunction : names) {
            argumentLists.forEach(
                    list -> values.add(new SetReturningCall(FunctionRegistry.resolveFunction(columnFunction, list))));
        }
        if (function.hasOrdinality()) {
            values.add(SpecialForms.createCoalesce(argumentLists.stream()
                    .map(list -> (Expression)
                            new SetReturningCall(FunctionRegistry.resolveOrdinality(names.getFirst(), list)))
                    .toList()));
        }
        return values;
    }

    /** A literal stays in the calls, which decide its type. */
    private Expression shareArgument(Expression argument) {
        if (argument instanceof Constant || argument instanceof Expression.Parameter) {
            return argument;
        }
        sharedArguments.add(argument);
        return new ResultColumn(sharedArguments.size() - 1, argument.type());
    }
}
