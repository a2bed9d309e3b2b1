package gangway.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of {@code FROM}. */
public sealed interface FromItem {
    /** {@code version} is null unless the reference reads the past. */
    record TableReference(
            ObjectName name,
            @Nullable Alias alias,
            @Nullable Version version) implements FromItem {
        public TableReference(ObjectName name, @Nullable Alias alias) {
            this(name, alias, null);
        }
    }

    /** The clause that selects a past version of a table. */
    sealed interface Version {}

    /** {@code FOR SYSTEM_TIME AS OF time}. */
    record AsOf(SqlExpression time) implements Version {}

    /** {@code FOR SNAPSHOT name}. */
    record AsOfSnapshot(String name) implements Version {}

    /** {@code table TABLESAMPLE method (percentage)}. Both methods select each row independently. */
    record SampledTable(TableReference table, SqlExpression percentage) implements FromItem {}

    record DerivedTable(
            Query query, boolean isLateral, @Nullable Alias alias) implements FromItem {}

    /** A function call, which may always refer to the items on its left. A column definition list gives {@code columnTypes}. */
    record TableFunction(
            SqlExpression.FunctionCall call,
            boolean hasOrdinality,
            @Nullable Alias alias,
            List<TypeName> columnTypes) implements FromItem {}

    /** A join. A cross join is an inner join with no condition. */
    record JoinedTable(
            JoinKind kind,
            FromItem left,
            FromItem right,
            @Nullable SqlExpression condition,
            List<String> usingColumns,
            boolean isNatural)
            implements FromItem {}

    /** A parenthesized join with an alias, which hides the names inside it. */
    record AliasedJoin(FromItem join, Alias alias) implements FromItem {}

    enum JoinKind {
        INNER,
        LEFT,
        RIGHT,
        FULL
    }

    record Alias(String name, List<String> columnNames) {}
}
