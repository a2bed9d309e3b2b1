package gangway.planner.analysis;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.FunctionKind;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.SpecialForms;
import gangway.expression.function.TypeCoercion;
import gangway.plan.catalog.Relation;
import gangway.planner.algebra.Definition;
import gangway.planner.algebra.OrderKey;
import gangway.planner.algebra.QueryNode;
import gangway.planner.algebra.QueryNodes;
import gangway.planner.analysis.FromAnalyzer.Source;
import gangway.planner.syntax.FromItem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Analyzes a function call in {@code FROM}. */
final class TableFunctionAnalyzer {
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
        List<Field> fields = IntStream.range(0, values.size())
                .mapToObj(index ->
                        new Field(index < resultCount ? columnName : "ordinality", columns.apply(values.get(index))))
                .toList();
        List<OrderKey> ordering =
                function.hasOrdinality() ? List.of(new OrderKey(fields.getLast().value(), false, false)) : List.of();
        return Source.ofQuery(
                context.allocator, new QueryResult(builder.getNode(), fields, ordering), null, name, function.alias());
    }

    /** Returns the results of the function, followed by the ordinality if it is requested. */
    private List<Expression> analyzeValues(String name, FromItem.TableFunction function, NodeBuilder builder) {
        ExpressionAnalyzer expressions = new ExpressionAnalyzer(context, scope);
        if (!FunctionRegistry.findKind(name).equals(Optional.of(FunctionKind.SET_RETURNING))) {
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
        argumentLists.forEach(list -> values.add(addCall.apply(FunctionRegistry.resolveFunction(name, list))));
        if (function.hasOrdinality()) {
            Expression ordinality = switch (name) {
                case "unnest" ->
                    SpecialForms.createCoalesce(arguments.stream()
                            .map(CallAnalyzer::createSubscripts)
                            .map(addCall)
                            .toList());
                case "string_to_table", "regexp_split_to_table" ->
                    addCall.apply(CallAnalyzer.createSubscripts(
                            FunctionRegistry.resolveFunction(name.replace("table", "array"), arguments)));
                case "generate_series" -> computeSeriesOrdinality(values.getFirst(), arguments);
                default -> throw SqlException.createUnsupported("WITH ORDINALITY for " + name);
            };
            values.add(TypeCoercion.coerce(ordinality, DataType.BIGINT, CoercionContext.EXPLICIT));
        }
        builder.addOperator(input -> new QueryNode.Generate(input, Definition.fromMap(calls)));
        return values;
    }

    private static Expression computeSeriesOrdinality(Expression value, List<Expression> arguments) {
        if (!TypeCoercion.canCoerce(value.type(), DataType.NUMERIC, CoercionContext.IMPLICIT)) {
            throw SqlException.createUnsupported("WITH ORDINALITY for a series of " + value.type());
        }
        Expression distance = FunctionRegistry.resolveOperator(
                "-", TypeCoercion.coerce(value, DataType.NUMERIC, CoercionContext.IMPLICIT), arguments.getFirst());
        Expression stepCount =
                arguments.size() == 3 ? FunctionRegistry.resolveOperator("/", distance, arguments.getLast()) : distance;
        return FunctionRegistry.resolveOperator("+", stepCount, Literals.createInteger(1));
    }
}
