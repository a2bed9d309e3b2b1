package gangway.sql.algebra;

import gangway.expression.Expression.ColumnReference;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** A new column and the computation of its value. */
public record Definition<T>(ColumnReference column, T value) {
    public static <T> List<Definition<T>> fromMap(Map<T, ColumnReference> columnsByValue) {
        return columnsByValue.entrySet().stream()
                .map(entry -> new Definition<T>(entry.getValue(), entry.getKey()))
                .toList();
    }

    public static List<ColumnReference> getColumns(List<? extends Definition<?>> definitions) {
        return definitions.stream().map(Definition::column).toList();
    }

    public static <T> List<Definition<T>> mapValues(List<Definition<T>> definitions, UnaryOperator<T> mapper) {
        return definitions.stream()
                .map(definition -> new Definition<T>(definition.column(), mapper.apply(definition.value())))
                .toList();
    }
}
