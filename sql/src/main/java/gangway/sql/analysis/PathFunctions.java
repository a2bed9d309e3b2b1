package gangway.sql.analysis;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Constant;
import gangway.expression.function.SpecialForms;
import gangway.expression.text.SqlQuoting;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.SqlExpression.Literal;
import java.util.ArrayList;
import java.util.List;

/** Applies a function's {@code SET search_path} to the built-in functions that would read the session's path when they run. */
final class PathFunctions {
    /** Their first argument names a relation or sequence. */
    private static final ImmutableSet<String> LOOKUP_FUNCTIONS =
            ImmutableSet.of("to_regclass", "pg_get_serial_sequence", "pg_get_viewdef", "nextval", "currval", "setval");

    private PathFunctions() {}

    /** Returns the {@code arguments} of the function {@code name}, with the schema in a literal that names a relation. */
    static List<SqlExpression> qualifyArguments(String name, List<SqlExpression> arguments, RegclassLiterals literals) {
        int index = switch (name) {
            case "has_table_privilege", "has_any_column_privilege" -> arguments.size() - 2;
            case "has_column_privilege" -> arguments.size() - 3;
            default -> LOOKUP_FUNCTIONS.contains(name) && !arguments.isEmpty() ? 0 : -1;
        };
        List<SqlExpression> results = new ArrayList<>(arguments);
        if (index >= 0 && arguments.get(index) instanceof Literal literal) {
            results.set(index, literals.applyPathSetting(literal));
        }
        return results;
    }

    /** Returns the value of {@code call}, a call of {@code name}, if it shows the search path, and otherwise {@code call}. */
    static Expression replaceCall(String name, Call call, List<String> path) {
        return switch (name) {
            case "current_schema" -> new Constant(Iterables.getFirst(path, null), call.type());
            case "current_schemas" -> {
                List<String> fullPath = path.contains(TableAnalyzer.SYSTEM_SCHEMA)
                        ? path
                        : QueryNodes.concatenate(List.of(TableAnalyzer.SYSTEM_SCHEMA), path);
                yield SpecialForms.createCase(
                        List.of(new Expression.Case.Branch(
                                call.arguments().getFirst(), new Constant(fullPath, call.type()))),
                        new Constant(path, call.type()));
            }
            case "current_setting" ->
                call.arguments().getFirst() instanceof Constant(String setting, DataType _)
                                && Ascii.equalsIgnoreCase(setting, "search_path")
                        ? new Constant(
                                String.join(", ", Lists.transform(path, SqlQuoting::quoteIdentifier)), call.type())
                        : call;
            default -> call;
        };
    }
}
