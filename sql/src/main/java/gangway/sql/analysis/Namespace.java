package gangway.sql.analysis;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.syntax.FromItem;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that some {@code FROM} items make visible.
 *
 * @param fields the columns that can be named without a table, in the order of {@code *}
 */
record Namespace(List<Table> tables, List<Field> fields) {
    static final Namespace EMPTY = new Namespace(List.of(), List.of());

    /**
     * A table name or alias.
     *
     * @param schema null for an alias
     * @param rowFields the fields of a whole-row reference, which in a view follow later changes of the table
     * @param rowMarker a column that is NULL only where an outer join found no row of the table
     * @param isScalar whether it is a function with one result column, which its name alone also refers to
     */
    record Table(
            @Nullable String schema,
            String name,
            List<Field> fields,
            List<Field> rowFields,
            Expression rowMarker,
            boolean isScalar) {
        Table(@Nullable String schema, String name, List<Field> fields, Expression rowMarker, boolean isScalar) {
            this(schema, name, fields, fields, rowMarker, isScalar);
        }

        boolean matchesQualifier(List<String> qualifier) {
            return name.equals(qualifier.getLast())
                    && (qualifier.size() == 1
                            || qualifier.get(qualifier.size() - 2).equals(schema));
        }

        private boolean conflictsWith(Table other) {
            return name.equals(other.name) && (schema == null || other.schema == null || schema.equals(other.schema));
        }
    }

    /** Returns the names of one item, which is called {@code name} unless it has an alias. */
    static Namespace ofTable(
            @Nullable String schema,
            String name,
            List<Field> fields,
            Expression rowMarker,
            FromItem.@Nullable Alias alias) {
        Table table = alias == null
                ? new Table(schema, name, fields, rowMarker, false)
                : new Table(
                        null,
                        alias.name(),
                        Field.renameFields(fields, alias.columnNames(), alias.name()),
                        rowMarker,
                        false);
        return new Namespace(table.name.isEmpty() ? List.of() : List.of(table), table.fields);
    }

    Namespace markScalar() {
        Table table = tables.getFirst();
        return new Namespace(List.of(new Table(table.schema, table.name, table.fields, table.rowMarker, true)), fields);
    }

    Namespace withRowFields(List<Field> rowFields) {
        Table table = tables.getFirst();
        return new Namespace(
                List.of(new Table(table.schema, table.name, table.fields, rowFields, table.rowMarker, false)), fields);
    }

    /** A hidden field then needs its table's name unless no other column has its name, so it changes no reference or natural join. */
    Namespace demoteHiddenFields() {
        return new Namespace(tables, Field.selectVisible(fields));
    }

    List<Field> selectHiddenFields(String name) {
        return tables.stream()
                .flatMap(table -> Field.selectByName(table.fields, name).stream())
                .filter(Field::isHidden)
                .toList();
    }

    Namespace combineWith(Namespace other) {
        for (Table table : other.tables) {
            if (tables.stream().anyMatch(table::conflictsWith)) {
                throw new SqlException(
                        SqlState.DUPLICATE_ALIAS, "table name \"" + table.name + "\" specified more than once");
            }
        }
        return appendNames(other);
    }

    /** Like {@link #combineWith}, but accepts a repeated table name, which the alias of an enclosing join may still hide. */
    Namespace appendNames(Namespace other) {
        return new Namespace(
                QueryNodes.concatenate(tables, other.tables), QueryNodes.concatenate(fields, other.fields));
    }

    /** Returns the qualified name of {@code column}, or null if it is not visible here. */
    @Nullable
    String findColumnName(Expression column) {
        Stream<Field> qualified = tables.stream()
                .flatMap(table -> Stream.concat(table.fields.stream(), Stream.of(new Field("*", table.rowMarker)))
                        .map(field -> new Field(table.name + "." + field.name(), field.value())));
        return Stream.concat(qualified, fields.stream())
                .filter(field -> field.value().equals(column))
                .map(Field::name)
                .findFirst()
                .orElse(null);
    }
}
