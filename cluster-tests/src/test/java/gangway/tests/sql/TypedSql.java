package gangway.tests.sql;

import java.util.List;
import java.util.stream.Collectors;

/** A column or expression that a generated query can use. */
record TypedSql(String sql, ValueType type) {
    static String joinSql(List<TypedSql> expressions) {
        return expressions.stream().map(TypedSql::sql).collect(Collectors.joining(", "));
    }
}
