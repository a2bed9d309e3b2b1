package gangway.sql.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The part of a query that produces rows. */
public sealed interface QueryBody permits Query, QueryBody.Select, QueryBody.ValuesList, QueryBody.SetOperation {
    /** A {@code SELECT}. {@code isDistinct} is false for {@code DISTINCT ON}. */
    record Select(
            boolean isDistinct,
            List<SqlExpression> distinctOn,
            List<SelectItem> items,
            List<FromItem> from,
            @Nullable SqlExpression where,
            List<GroupingElement> groupBy,
            boolean isGroupByDistinct,
            @Nullable SqlExpression having,
            Map<String, WindowSpecification> windows,
            @Nullable SqlExpression qualify)
            implements QueryBody {}

    record ValuesList(List<List<SqlExpression>> rows) implements QueryBody {}

    /** A set operation. Only a union has more than two inputs. */
    record SetOperation(SetOperator operator, boolean isAll, List<QueryBody> inputs) implements QueryBody {}

    enum SetOperator {
        UNION,
        INTERSECT,
        EXCEPT
    }

    /** {@code position} is that of the item's last token. */
    record SelectItem(SqlExpression expression, @Nullable String alias, int position) {}
}
