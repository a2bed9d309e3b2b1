package gangway.planner.analysis;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.function.FunctionKind;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.SpecialForms;
import gangway.plan.catalog.Relation;
import gangway.planner.algebra.Definition;
import gangway.planner.algebra.OrderKey;
import gangway.planner.algebra.QueryNode;
import gangway.planner.algebra.QueryNodes;
import gangway.planner.analysis.FromAnalyzer.Source;
import gangway.planner.syntax.FromItem;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Analyzes a function call in {@code FROM}. */
final class TableFunctionAnalyzer {
    private static final Pattern JSON_ELEMENTS = Pattern.compile("jsonb?_array_elements(_text)?");

    /** These have two result columns, each of which is a function of its own. */
    private static final Pattern JSON_MEMBERS = Pattern.compile("(?<type>jsonb?)_each(?<suffix>_text|)");

    private final AnalysisContext context;
    private final Scope scope;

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
        NodeBuilder builder = new NodeBuilder(context, QueryNodes.createSingleRow());
        List<Expression> values = analyzeValues(name, function, builder);
        UnaryOperator<Expression> columns = builder.computeColumns(values);
        int resultCount = values.size() - (function.hasOrdinality() ? 1 : 0);
        String columnName =
                function.alias() != null && resultCount == 1 ? function.alias().name() : name;
        List<String> columnNames = JSON_MEMBERS.matcher(name).matches()
                ? List.of("key", "value")
                : Collections.nCopies(resultCount, JSON_ELEMENTS.matcher(name).matches() ? "value" : columnName);
        List<Field> fields = IntStream.range(0, values.size())
                .mapToObj(index -> new Field(
                        index < resultCount ? columnNames.get(index) : "ordinality", columns.apply(values.get(index))))
                .toList();
        List<OrderKey> ordering =
                function.hasOrdinality() ? List.of(new OrderKey(fields.getLast().value(), false, false)) : List.of();
        return Source.ofQuery(
                context.allocator, new QueryResult(builder.getNode(), fields, ordering), null, name, function.alias());
    }

    /** Returns the results of the function, followed by the ordinality if it is requested. */
    private List<Expression> analyzeValues(String name, FromItem.TableFunction function, NodeBuilder builder) {
        ExpressionAnalyzer expressions = new ExpressionAnalyzer(context, scope);
        Matcher members = JSON_MEMBERS.matcher(name);
        List<String> names = members.matches()
                ? List.of(
                        members.replaceFirst("${type}_object_keys"),
                        members.replaceFirst("${type}_object_values${suffix}"))
                : List.of(name);
        if (!FunctionRegistry.findKind(names.getFirst()).equals(Optional.of(FunctionKind.SET_RETURNING))) {
            Expression value = Literals.resolveUnknown(expressions.analyzeExpression(function.call()));
            return function.hasOrdinality() ? List.of(value, new Constant(1L, DataType.BIGINT)) : List.of(value);
        }
        List<Expression> arguments = builder.prepareExpressions(
                expressions.analyzeExpressions(function.call().arguments()).stream()
                        .map(context::shareIfVolatile)
                        .toList());
        List<List<Expression>> argumentLists =
                name.equals("unnest") && arguments.size() > 1 ? Lists.partition(arguments, 1) : List.of(arguments);
        Map<Expression, ColumnReference> calls = new LinkedHashMap<>();
        UnaryOperator<Expression> addCall =
                call -> calls.computeIfAbsent(call, _ -> context.allocator.createColumn(call.type()));
        List<Expression> values = new ArrayList<>();
        for (String columnFunction : names) {
            argumentLists.forEach(
                    list -> values.add(addCall.apply(FunctionRegistry.resolveFunction(columnFunction, list))));
        }
        if (function.hasOrdinality()) {
            values.add(SpecialForms.createCoalesce(argumentLists.stream()
                    .map(list -> addCall.apply(FunctionRegistry.resolveOrdinality(names.getFirst(), list)))
                    .toList()));
        }
        builder.addOperator(input -> new QueryNode.Generate(input, Definition.fromMap(calls)));
        return values;
    }
}
