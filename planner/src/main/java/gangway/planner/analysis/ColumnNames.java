package gangway.planner.analysis;

import gangway.planner.syntax.Query;
import gangway.planner.syntax.QueryBody;
import gangway.planner.syntax.SqlExpression;
import gangway.planner.syntax.SqlExpression.ArraySubquery;
import gangway.planner.syntax.SqlExpression.ArrayValue;
import gangway.planner.syntax.SqlExpression.CaseExpression;
import gangway.planner.syntax.SqlExpression.Collate;
import gangway.planner.syntax.SqlExpression.ColumnName;
import gangway.planner.syntax.SqlExpression.Exists;
import gangway.planner.syntax.SqlExpression.FieldSelection;
import gangway.planner.syntax.SqlExpression.FunctionCall;
import gangway.planner.syntax.SqlExpression.QualifiedInterval;
import gangway.planner.syntax.SqlExpression.ScalarSubquery;
import gangway.planner.syntax.SqlExpression.Slice;
import gangway.planner.syntax.SqlExpression.Subscript;
import gangway.planner.syntax.SqlExpression.TypeCast;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's names for result columns that have no alias. */
final class ColumnNames {
    private static final String UNNAMED = "?column?";

    private final IdentityHashMap<Query, String> subqueryNames = new IdentityHashMap<>();

    void recordSubqueryName(Query subquery, String columnName) {
        subqueryNames.put(subquery, columnName);
    }

    /** Call it after the item is analyzed. */
    String deriveName(QueryBody.SelectItem item) {
        if (item.alias() != null) {
            return item.alias();
        }
        String name = findName(item.expression());
        return name != null ? name : getFallbackName(item.expression());
    }

    /** Returns a name that also survives an enclosing cast or {@code CASE}, or null. */
    private @Nullable String findName(SqlExpression expression) {
        return switch (expression) {
            case ColumnName column -> column.parts().getLast();
            case SqlExpression.Star star -> star.qualifier().getLast();
            case FunctionCall call -> call.name().getName();
            case FieldSelection selection -> selection.fieldName();
            case Subscript subscript -> findName(subscript.array());
            case TypeCast cast -> findName(cast.operand());
            case Collate collate -> findName(collate.operand());
            case CaseExpression choice -> choice.elseResult() == null ? null : findName(choice.elseResult());
            case ScalarSubquery subquery -> subqueryNames.get(subquery.query());
            case Slice slice -> findName(slice.array());
            case SqlExpression.RowValue _ -> "row";
            case Exists _ -> "exists";
            case ArraySubquery _, ArrayValue _ -> "array";
            default -> null;
        };
    }

    private static String getFallbackName(SqlExpression expression) {
        return switch (expression) {
            case TypeCast cast -> cast.type().name();
            case QualifiedInterval _ -> "interval";
            case CaseExpression _ -> "case";
            case Collate collate -> getFallbackName(collate.operand());
            case Subscript subscript -> getFallbackName(subscript.array());
            default -> UNNAMED;
        };
    }
}
