package gangway.sql.analysis;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.SpecialForms;
import gangway.expression.text.SqlQuoting;
import gangway.plan.catalog.QualifiedName;
import gangway.sql.algebra.QueryNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies a function's {@code SET search_path} to the built-in functions that would read the session's path when they run. */
final class PathFunctions {
    /** Matches the name of a relation or sequence that has no schema, and is not an oid. */
    private static final String UNQUALIFIED_NAME = "^\\s*(\"([^\"]|\"\")*\"|[^.\"0-9\\s][^.\"]*)\\s*$";

    private PathFunctions() {}

    /** Returns what {@code value}, a call of {@code name}, means under {@code path}, which is null outside a setting. */
    static Expression replaceCall(String name, Expression value, @Nullable List<String> path) {
        if (path == null || !(value instanceof Call call)) {
            return value;
        }
        return switch (name) {
            case "current_schema" -> new Constant(Iterables.getFirst(path, null), call.type());
            case "current_schemas" ->
                SpecialForms.createCase(
                        List.of(new Expression.Case.Branch(
                                call.arguments().getFirst(), new Constant(addSystemSchema(path), call.type()))),
                        new Constant(path, call.type()));
            case "current_setting" ->
                call.arguments().getFirst() instanceof Constant(String setting, DataType _)
                                && Ascii.equalsIgnoreCase(setting, "search_path")
                        ? new Constant(
                                String.join(", ", Lists.transform(path, SqlQuoting::quoteIdentifier)), call.type())
                        : call;
            case "regclassin",
                    "to_regclass",
                    "pg_get_serial_sequence",
                    "pg_get_viewdef",
                    "pg_relation_size",
                    "pg_table_size",
                    "pg_total_relation_size",
                    "nextval",
                    "currval",
                    "setval" -> qualifyArgument(call, 0, path);
            case "has_table_privilege", "has_any_column_privilege" ->
                qualifyArgument(call, call.arguments().size() - 2, path);
            case "has_column_privilege" ->
                qualifyArgument(call, call.arguments().size() - 3, path);
            default -> call;
        };
    }

    /** Returns whether {@code value}, a call of {@code name}, has a sequence name without a schema, as release 0.6.0 stored it. */
    static boolean hasUnqualifiedSequence(String name, Expression value) {
        return Set.of("nextval", "currval", "setval").contains(name)
                && value instanceof Call call
                && call.arguments().getFirst() instanceof Constant(String sequenceName, DataType _)
                && sequenceName.matches(UNQUALIFIED_NAME);
    }

    /** Prefixes the argument at {@code index} with the first schema of {@code path} that has its relation or sequence. */
    private static Expression qualifyArgument(Call call, int index, List<String> path) {
        Expression name = call.arguments().get(index);
        if (name.type().kind() != TypeKind.TEXT) {
            return call;
        }
        List<Expression.Case.Branch> branches = new ArrayList<>();
        branches.add(new Expression.Case.Branch(
                FunctionRegistry.resolveOperator("!~", name, new Constant(UNQUALIFIED_NAME, DataType.TEXT)), name));
        // The stored path has no position for the temporary schema. As the last one, it hides nothing.
        for (String schema : QueryNodes.concatenate(addSystemSchema(path), List.of(QualifiedName.TEMPORARY_SCHEMA))) {
            Expression candidate = addSchema(schema, name);
            branches.add(new Expression.Case.Branch(
                    new Expression.Not(
                            new Expression.IsNull(FunctionRegistry.resolveFunction("to_regclass", List.of(candidate)))),
                    candidate));
        }
        List<Expression> arguments = new ArrayList<>(call.arguments());
        arguments.set(
                index,
                SpecialForms.createCase(
                        branches, addSchema(Iterables.getFirst(path, TableAnalyzer.SYSTEM_SCHEMA), name)));
        return Expressions.withChildren(call, arguments);
    }

    private static Expression addSchema(String schema, Expression name) {
        return FunctionRegistry.resolveOperator(
                "||", new Constant(SqlQuoting.quoteIdentifier(schema) + ".", DataType.TEXT), name);
    }

    private static List<String> addSystemSchema(List<String> path) {
        return path.contains(TableAnalyzer.SYSTEM_SCHEMA)
                ? path
                : QueryNodes.concatenate(List.of(TableAnalyzer.SYSTEM_SCHEMA), path);
    }
}
