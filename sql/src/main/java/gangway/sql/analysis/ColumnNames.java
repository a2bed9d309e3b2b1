package gangway.sql.analysis;

import gangway.sql.syntax.Query;
import gangway.sql.syntax.QueryBody;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.SqlExpression.ArraySubquery;
import gangway.sql.syntax.SqlExpression.ArrayValue;
import gangway.sql.syntax.SqlExpression.CaseExpression;
import gangway.sql.syntax.SqlExpression.Collate;
import gangway.sql.syntax.SqlExpression.ColumnName;
import gangway.sql.syntax.SqlExpression.Exists;
import gangway.sql.syntax.SqlExpression.FieldSelection;
import gangway.sql.syntax.SqlExpression.FunctionCall;
import gangway.sql.syntax.SqlExpression.QualifiedInterval;
import gangway.sql.syntax.SqlExpression.ScalarSubquery;
import gangway.sql.syntax.SqlExpression.Slice;
import gangway.sql.syntax.SqlExpression.Subscript;
import gangway.sql.syntax.SqlExpression.TypeCast;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's names for result columns that have no alias. */
final class ColumnNames {
    private static final String UNNAMED = "?column?";

    private final IdentityHashMap<Query, String> subqueryNames = new IdentityHashMap<>();

    void recordSubqueryName(Query subquery, String columnName) {
        subqueryNames.put(subquery, columnName);
    }

    /**
     * Call it after the item is analyzed.
     *
     * @param isStoredView whether a qualified interval cast hides its operand's name, as the views from before 0.5.0 expect.
     *     {@link StoredTexts} adds an alias wherever that changes the name.
     */
    String deriveName(QueryBody.SelectItem item, boolean isStoredView) {
        if (item.alias() != null) {
            return item.alias();
        }
        String name = findName(item.expression(), isStoredView);
        return name != null ? name : getFallbackName(item.expression());
    }

    /** Returns a name that also survives an enclosing cast or {@code CASE}, or null. */
    private @Nullable String findName(SqlExpression expression, boolean isStoredView) {
        return switch (expression) {
            case ColumnName column -> column.parts().getLast();
            case SqlExpression.Star star -> star.qualifier().getLast();
            case FunctionCall call -> call.name().getName();
            case FieldSelection selection -> selection.fieldName();
            case Subscript subscript -> findName(subscript.array(), isStoredView);
            case TypeCast cast -> findName(cast.operand(), isStoredView);
            case QualifiedInterval cast -> isStoredView ? null : findName(cast.operand(), isStoredView);
            case Collate collate -> findName(collate.operand(), isStoredView);
            case CaseExpression choice ->
                choice.elseResult() == null ? null : findName(choice.elseResult(), isStoredView);
            case ScalarSubquery subquery -> subqueryNames.get(subquery.query());
            case Slice slice -> findName(slice.array(), isStoredView);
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
