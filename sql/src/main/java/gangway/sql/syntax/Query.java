package gangway.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query with its {@code WITH}, {@code ORDER BY} and row limit clauses.
 *
 * @param hasTies whether the limit is {@code FETCH ... WITH TIES}
 */
public record Query(
        List<CommonTable> commonTables,
        QueryBody body,
        List<SortItem> orderBy,
        @Nullable SqlExpression offset,
        @Nullable SqlExpression limit,
        boolean hasTies)
        implements Statement, QueryBody {

    /** A {@code WITH} item. {@code isRecursive} tells whether its clause has the keyword {@code RECURSIVE}. */
    public record CommonTable(String name, List<String> columnNames, Query query, boolean isRecursive, int position) {}
}
