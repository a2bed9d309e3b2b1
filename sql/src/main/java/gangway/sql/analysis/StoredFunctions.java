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
import java.util.Collection;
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

    /** Returns the expressions of all select lists that produce the rows of {@code body}. */
    static List<SqlExpression> listItems(QueryBody body) {
        return switch (body) {
            case Query query -> listItems(query.body());
            case QueryBody.SetOperation operation ->
                operation.inputs().stream()
                        .flatMap(input -> listItems(input).stream())
                        .toList();
            case QueryBody.Select select -> Lists.transform(select.items(), QueryBody.SelectItem::expression);
            case QueryBody.ValuesList _ -> List.of();
        };
    }

    /**
     * Throws 55000 if {@code function} seems to return the columns that a table once had. Without a dependency, {@code SETOF table} is
     * stored as {@code TABLE (...)}. The evidence is a column of that table which has moved, has been replaced or would be rounded.
     *
     * @param readRelations includes the tables that {@code query} reads
     */
    static void requireUnchangedColumns(
            ViewDefinition function, Query query, List<Field> fields, Collection<Relation> readRelations) {
        FunctionHeader header = requireNonNull(function.function());
        if (header.result() != FunctionHeader.Result.TABLE
                || (header.binding() != null && header.binding().resultRelation() == null)) {
            return;
        }
        List<SqlExpression> items = listItems(query);
        List<String> names = Lists.transform(function.columns(), ColumnDefinition::name);
        boolean hasOnlyStars = !items.isEmpty() && items.stream().allMatch(SqlExpression.Star.class::isInstance);
        boolean hasStar = items.stream().anyMatch(SqlExpression.Star.class::isInstance);
        boolean listsColumns = hasOnlyStars
                || (query.body() instanceof QueryBody.Select
                        && items.stream().allMatch(SqlExpression.ColumnName.class::isInstance));
        boolean hasDeclaredName = fields.stream().map(Field::name).anyMatch(names::contains);
        for (int index = 0; index < fields.size(); index++) {
            Field field = fields.get(index);
            ColumnDefinition column = function.columns().get(index);
            boolean hasSameName = field.name().equals(column.name());
            boolean isRounded = losesPrecision(field.value().type(), column.type())
                    && ((listsColumns && hasSameName) || isConverted(column, names, readRelations));
            boolean isMoved = !hasSameName
                    && ((hasOnlyStars && names.contains(field.name()))
                            || (hasStar && hasDeclaredName && hasLaterId(field.name(), fields, readRelations)));
            if (isRounded || isMoved) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "column \"%s\" of the function's query no longer has the position or type that the function declares"
                                .formatted(field.name()),
                        "Recreate the function with CREATE OR REPLACE FUNCTION.");
            }
        }
    }

    /** Returns whether a relation with the columns {@code names} has converted {@code column} to more precision. */
    private static boolean isConverted(ColumnDefinition column, List<String> names, Collection<Relation> relations) {
        return relations.stream()
                .filter(relation -> Lists.transform(relation.columns(), ColumnDefinition::name)
                        .equals(names))
                .filter(relation -> hasLaterId(column.name(), relation))
                .anyMatch(relation -> losesPrecision(
                        relation.columns().get(names.indexOf(column.name())).type(), column.type()));
    }

    /** Returns whether {@code fields} are all columns of a relation in which {@code name} has a later id. */
    private static boolean hasLaterId(String name, List<Field> fields, Collection<Relation> relations) {
        return relations.stream()
                .filter(relation -> Lists.transform(relation.columns(), ColumnDefinition::name)
                        .equals(Lists.transform(fields, Field::name)))
                .anyMatch(relation -> hasLaterId(name, relation));
    }

    /** Column ids start as indexes, so only a drop or a conversion gives a column an id above its index. */
    private static boolean hasLaterId(String name, Relation relation) {
        int index = relation.findColumnIndex(name);
        return relation.columns().get(index).id() > index;
    }

    private static boolean losesPrecision(DataType source, DataType target) {
        return !TypeCoercion.canCoerce(source, target, CoercionContext.IMPLICIT)
                && !Casts.isString(target.kind())
                && source.kind() != TypeKind.BIGINT
                && source.kind() != TypeKind.INTEGER;
    }
}
