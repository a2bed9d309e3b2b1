package gangway.sql.syntax;

/** An {@code ORDER BY} item, with the default NULL placement applied. */
public record SortItem(SqlExpression expression, boolean isDescending, boolean isNullsFirst) {}
