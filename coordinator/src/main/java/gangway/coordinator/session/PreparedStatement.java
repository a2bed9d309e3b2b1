package gangway.coordinator.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import gangway.columnar.ErrorKind;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.coordinator.query.AnalyzedQuery;
import gangway.coordinator.query.ResultColumn;
import gangway.plan.catalog.VirtualTableDefinition;
import gangway.sql.syntax.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement that can be executed any number of times. The empty statement has neither syntax nor query.
 *
 * @param syntax null for a query or write, which only the planner parses, and only when its cache misses
 * @param query the analysis of that query or write, or of the one nested in {@code syntax}
 * @param declaredTypes the parameter types that the client gave, which {@code parameterTypes} completes
 * @param columns null if the statement returns no rows
 * @param sentSql see {@link ParsedStatement#sentSql}
 */
public record PreparedStatement(
        String sql,
        @Nullable Statement syntax,
        @Nullable AnalyzedQuery query,
        List<DataType> declaredTypes,
        List<DataType> parameterTypes,
        @Nullable List<ResultColumn> columns,
        String sentSql) {
    PreparedStatement(
            String sql,
            @Nullable Statement syntax,
            @Nullable AnalyzedQuery query,
            List<DataType> declaredTypes,
            List<DataType> parameterTypes,
            @Nullable List<ResultColumn> columns) {
        this(sql, syntax, query, declaredTypes, parameterTypes, columns, sql);
    }

    /** The error of a statement whose result columns differ from those that its client was given. */
    static final SqlError RESULT_TYPE_CHANGED = new SqlError(
                    SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
            .withKind(ErrorKind.RESULT_TYPE_CHANGED);

    static final PreparedStatement EMPTY = new PreparedStatement("", null, null, List.of(), List.of(), null);

    PreparedStatement withColumns(@Nullable List<ResultColumn> newColumns) {
        return new PreparedStatement(sql, syntax, query, declaredTypes, parameterTypes, newColumns, sentSql);
    }

    boolean hasTimeParameter() {
        return readsStoredRelations() && requireQuery().prepared().hasTimeParameter();
    }

    PreparedStatement withSentSql(String newSentSql) {
        return new PreparedStatement(sql, syntax, query, declaredTypes, parameterTypes, columns, newSentSql);
    }

    AnalyzedQuery requireQuery() {
        return requireNonNull(query, "query");
    }

    public boolean isWrite() {
        return syntax != null
                ? WriteRecorder.isWrite(syntax)
                : query != null && query.prepared().findWriteTarget() != null;
    }

    /** Returns whether this is a query whose rows depend on when it starts. */
    boolean readsStoredRelations() {
        return syntax == null
                && query != null
                && !isWrite()
                && !Iterables.all(query.prepared().getReadRelations(), VirtualTableDefinition.class::isInstance);
    }
}
