package gangway.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement other than a query that reads or writes rows. An empty {@code columnNames} means all columns. */
public sealed interface DataStatement extends Statement {
    /** An {@code INSERT}. {@code source} is null for {@code DEFAULT VALUES}. */
    record Insert(
            List<Query.CommonTable> commonTables,
            ObjectName table,
            List<String> columnNames,
            @Nullable Query source) implements DataStatement {}

    record Update(
            List<Query.CommonTable> commonTables,
            FromItem.TableReference table,
            List<Assignment> assignments,
            List<FromItem> from,
            @Nullable SqlExpression where)
            implements DataStatement {}

    /** {@code a = x}, or {@code (a, b) = (SELECT ...)}. */
    record Assignment(List<String> columnNames, SqlExpression value, int position) {}

    record Merge(
            List<Query.CommonTable> commonTables,
            FromItem.TableReference table,
            FromItem source,
            SqlExpression condition,
            List<MergeClause> clauses)
            implements DataStatement {}

    record Delete(
            List<Query.CommonTable> commonTables,
            FromItem.TableReference table,
            List<FromItem> using,
            @Nullable SqlExpression where)
            implements DataStatement {}

    /** {@code COPY ... FROM STDIN}. Options in the syntax without parentheses have their current names. */
    record CopyFrom(ObjectName table, List<String> columnNames, List<Option> options) implements DataStatement {}

    /** {@code COPY ... TO STDOUT}. The form that names a table has the equivalent query. */
    record CopyTo(NestedStatement query, List<Option> options) implements DataStatement {}

    /** {@code EXPLAIN}. The keywords {@code ANALYZE} and {@code VERBOSE} become options. */
    record Explain(NestedStatement target, List<Option> options) implements DataStatement {}
}
