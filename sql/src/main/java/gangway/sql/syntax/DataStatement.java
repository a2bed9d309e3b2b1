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
            @Nullable Query source,
            FromItem.@Nullable Alias alias,
            Overriding overriding,
            @Nullable OnConflict onConflict,
            List<QueryBody.SelectItem> returning)
            implements DataStatement {}

    /** The {@code OVERRIDING} clause, which decides between a given value and that of an identity column. */
    enum Overriding {
        NONE,
        SYSTEM_VALUE,
        USER_VALUE
    }

    /**
     * {@code ON CONFLICT}. It names a key by {@code columnNames} or {@code constraintName}, or by neither if it means all keys.
     *
     * @param assignments empty for {@code DO NOTHING}
     */
    record OnConflict(
            List<String> columnNames,
            @Nullable String constraintName,
            List<Assignment> assignments,
            @Nullable SqlExpression where,
            int position) {}

    record Update(
            List<Query.CommonTable> commonTables,
            FromItem.TableReference table,
            List<Assignment> assignments,
            List<FromItem> from,
            @Nullable SqlExpression where,
            List<QueryBody.SelectItem> returning)
            implements DataStatement {}

    /** {@code a = x}, or {@code (a, b) = (SELECT ...)}. */
    record Assignment(List<String> columnNames, SqlExpression value, int position) {}

    record Merge(
            List<Query.CommonTable> commonTables,
            FromItem.TableReference table,
            FromItem source,
            SqlExpression condition,
            List<MergeClause> clauses,
            List<QueryBody.SelectItem> returning)
            implements DataStatement {}

    record Delete(
            List<Query.CommonTable> commonTables,
            FromItem.TableReference table,
            List<FromItem> using,
            @Nullable SqlExpression where,
            List<QueryBody.SelectItem> returning)
            implements DataStatement {}

    /** {@code COPY ... FROM STDIN}. Options in the syntax without parentheses have their current names. */
    record CopyFrom(ObjectName table, List<String> columnNames, List<Option> options) implements DataStatement {}

    /** {@code COPY ... TO STDOUT}. The form that names a table has the equivalent query. */
    record CopyTo(NestedStatement query, List<Option> options) implements DataStatement {}

    /** {@code COPY ... FROM 's3://...'}. */
    record CopyFromObjects(ObjectName table, List<String> columnNames, String url, List<Option> options)
            implements DataStatement {}

    /** {@code COPY ... TO 's3://...'}. */
    record CopyToObjects(NestedStatement query, String url, List<Option> options) implements DataStatement {}

    /** {@code EXPLAIN}. The keywords {@code ANALYZE} and {@code VERBOSE} become options. */
    record Explain(NestedStatement target, List<Option> options) implements DataStatement {}
}
