package gangway.sql.analysis;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.function.CoercionContext;
import gangway.expression.function.TypeCoercion;
import gangway.expression.kernel.Casts;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.FunctionHeader;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.ViewDefinition;
import gangway.sql.syntax.Query;
import gangway.sql.syntax.QueryBody;
import gangway.sql.syntax.SqlExpression;
import gangway.sql.syntax.SqlParser;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Interprets the stored definition of a SQL function, which before cluster version 2 has no {@link FunctionHeader.Binding}. */
public final class StoredFunctions {
    private StoredFunctions() {}

    /** Without a binding, a string body with {@code SET search_path} and the form {@code SELECT expression} is stored in the same way. */
    public static boolean hasReturnBody(ViewDefinition function) {
        FunctionHeader header = requireNonNull(function.function());
        if (header.binding() != null) {
            return header.binding().hasReturnBody();
        }
        if (header.usesCallerPath() || !function.querySql().startsWith(FunctionHeader.RETURN_PREFIX)) {
            return false;
        }
        try {
            SqlExpression _ =
                    SqlParser.parseExpression(function.querySql().substring(FunctionHeader.RETURN_PREFIX.length()));
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    /** Returns the schemas of the function's {@code SET search_path}, or null if it keeps the path of its caller. */
    public static @Nullable List<String> findPathSetting(ViewDefinition function) {
        FunctionHeader header = requireNonNull(function.function());
        if (header.binding() != null) {
            return header.binding().pathSetting();
        }
        return header.usesCallerPath() ? null : function.searchPath();
    }

    /** Returns the relation of {@code RETURNS SETOF relation}, or null if the function has no dependency on one. */
    public static @Nullable Relation findResultRelation(
            ViewDefinition function, Function<QualifiedName, @Nullable Relation> relations) {
        FunctionHeader.Binding binding = requireNonNull(function.function()).binding();
        QualifiedName name = binding == null || binding.resultRelation() == null
                ? null
                : function.findDependency(binding.resultRelation());
        return name == null ? null : relations.apply(name);
    }

    /** Returns {@code function} with the columns that its result relation has now, if it has one. */
    public static ViewDefinition withCurrentColumns(
            ViewDefinition function, Function<QualifiedName, @Nullable Relation> relations) {
        Relation relation = findResultRelation(function, relations);
        return relation == null ? function : function.withColumns(deriveColumns(relation));
    }

    /** Returns the columns of {@code SETOF relation}. They have the ids of the relation's, by which a view finds them. */
    public static List<ColumnDefinition> deriveColumns(Relation relation) {
        return relation.columns().stream()
                .filter(column -> !relation.isSystemColumn(column) && !column.isInterim())
                .map(column -> new ColumnDefinition(
                        column.id(), column.name(), TypeCoercion.removeModifiers(column.type()), true))
                .toList();
    }

    /**
     * Throws 55000 if {@code function} seems to return the columns that a table once had. Without a dependency, {@code SETOF table} is
     * stored as {@code TABLE (...)}. The evidence is a query that only lists columns, of which one has moved or would be rounded.
     */
    static void requireUnchangedColumns(ViewDefinition function, Query query, List<Field> fields) {
        FunctionHeader header = requireNonNull(function.function());
        if (header.result() != FunctionHeader.Result.TABLE
                || (header.binding() != null && header.binding().resultRelation() == null)
                || !(query.body() instanceof QueryBody.Select select)) {
            return;
        }
        List<SqlExpression> items = Lists.transform(select.items(), QueryBody.SelectItem::expression);
        boolean hasOnlyStars = items.stream().allMatch(SqlExpression.Star.class::isInstance);
        boolean listsColumns = hasOnlyStars || items.stream().allMatch(SqlExpression.ColumnName.class::isInstance);
        for (int index = 0; listsColumns && index < fields.size(); index++) {
            Field field = fields.get(index);
            ColumnDefinition column = function.columns().get(index);
            if (field.name().equals(column.name())
                    ? losesPrecision(field.value().type(), column.type())
                    : hasOnlyStars && function.findColumnIndex(field.name()) >= 0) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "column \"%s\" of the function's query no longer has the position or type that the function declares"
                                .formatted(field.name()),
                        "Recreate the function with CREATE OR REPLACE FUNCTION.");
            }
        }
    }

    private static boolean losesPrecision(DataType source, DataType target) {
        return !TypeCoercion.canCoerce(source, target, CoercionContext.IMPLICIT)
                && !Casts.isString(target.kind())
                && source.kind() != TypeKind.BIGINT
                && source.kind() != TypeKind.INTEGER;
    }
}
