package gangway.sql.analysis;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A named column of a table or query. {@code *} omits one that {@code isHidden}. */
record Field(String name, Expression value, boolean isHidden) {
    Field(String name, Expression value) {
        this(name, value, false);
    }

    static List<Expression> getValues(List<Field> fields) {
        return fields.stream().map(Field::value).toList();
    }

    static List<Field> mapValues(List<Field> fields, UnaryOperator<Expression> mapper) {
        return fields.stream()
                .map(field -> new Field(field.name, mapper.apply(field.value)))
                .toList();
    }

    static List<Field> replaceValues(List<Field> fields, List<? extends Expression> values) {
        return IntStream.range(0, fields.size())
                .mapToObj(index -> new Field(fields.get(index).name, values.get(index)))
                .toList();
    }

    static List<Field> selectVisible(List<Field> fields) {
        return fields.stream().filter(field -> !field.isHidden).toList();
    }

    static List<Field> selectByName(List<Field> fields, String name) {
        return fields.stream().filter(field -> field.name.equals(name)).toList();
    }

    /** Gives the leading fields the {@code names} of a column alias list. */
    static List<Field> renameFields(List<Field> fields, List<String> names, String tableName) {
        if (names.size() > fields.size()) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "table \"%s\" has %s columns available but %s columns specified"
                            .formatted(tableName, fields.size(), names.size()));
        }
        return IntStream.range(0, fields.size())
                .mapToObj(index ->
                        index < names.size() ? new Field(names.get(index), fields.get(index).value) : fields.get(index))
                .toList();
    }
}
