package gangway.coordinator.session;

import com.google.common.collect.Streams;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Values;
import gangway.coordinator.query.ResultColumn;
import gangway.coordinator.query.StatementResult;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values and, once it has started, its unread rows. A cursor is a named portal. */
public final class Portal {
    private final PreparedStatement statement;
    private final List<@Nullable Object> parameters;
    private final ValueFormats formats;
    private @Nullable List<ResultColumn> columns;
    private @Nullable StatementResult result;

    /** Not null if a Describe message may replace {@code columns} by those of {@code result}. */
    private @Nullable Consumer<List<ResultColumn>> onColumnChange;

    Portal(
            PreparedStatement statement,
            List<@Nullable Object> parameters,
            @Nullable List<ResultColumn> columns,
            ValueFormats formats) {
        this.statement = statement;
        this.parameters = parameters;
        this.columns = columns;
        this.formats = formats;
        if (columns != null) {
            formats.requireValueCount(columns.size());
        }
    }

    /** Creates a cursor over the rows of a query that has started. */
    Portal(PreparedStatement statement, StatementResult.Rows rows) {
        this(statement, List.of(), rows.columns(), ValueFormats.TEXT);
        result = rows;
    }

    /** A portal keeps its plan and its parameters, also after its statement has been closed. */
    long estimateRetainedBytes() {
        return PreparedStatements.estimateRetainedBytes(statement) + 2 * Values.estimateVariableBytes(parameters);
    }

    List<@Nullable Object> getParameters() {
        return parameters;
    }

    public PreparedStatement getStatement() {
        return statement;
    }

    /** Returns null if the statement returns no rows. */
    public @Nullable List<ResultColumn> getColumns() {
        return columns;
    }

    public ValueFormats getFormats() {
        return formats;
    }

    /** Starts a query whose client has not been told any columns, and returns those of its result. */
    List<ResultColumn> startUndescribedQuery(StatementDispatcher dispatcher) {
        result = dispatcher.executeStatement(statement, parameters);
        columns = ((StatementResult.Rows) result).columns();
        formats.requireValueCount(columns.size());
        return columns;
    }

    /**
     * Starts a query whose columns depend on its parameters, and returns them. If they differ from the statement's, the client must
     * describe this portal before it executes it, which calls {@code listener}.
     */
    List<ResultColumn> startPastQuery(StatementDispatcher dispatcher, Consumer<List<ResultColumn>> listener) {
        result = dispatcher.executeStatement(statement, parameters);
        onColumnChange = listener;
        return ((StatementResult.Rows) result).columns();
    }

    /** Returns the columns for a Describe message, or null if the statement returns no rows. */
    public @Nullable List<ResultColumn> describeResult() {
        if (onColumnChange != null
                && result instanceof StatementResult.Rows rows
                && !describesColumns(rows.columns())) {
            formats.requireValueCount(rows.columns().size());
            columns = rows.columns();
            onColumnChange.accept(rows.columns());
        }
        return columns;
    }

    /** Starts the statement on the first call. Later calls continue with the rows that remain. */
    StatementResult resumeExecution(StatementDispatcher dispatcher) {
        if (result == null) {
            result = dispatcher.executeStatement(statement, parameters);
        } else if (!(result instanceof StatementResult.Rows)) {
            throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal cannot be run again");
        }
        checkColumns(result);
        return result;
    }

    void checkColumns(StatementResult outcome) {
        if (outcome instanceof StatementResult.Rows rows && !describesColumns(rows.columns())) {
            throw new SqlException(PreparedStatement.RESULT_TYPE_CHANGED);
        }
    }

    /** Passes the result, if the portal has started, to the caller. The portal cannot run again. */
    public void releaseResult() {
        result = new StatementResult.Command("");
    }

    public boolean isStarted() {
        return result != null;
    }

    void awaitStoredRows() {
        if (result instanceof StatementResult.Rows rows) {
            rows.stream().awaitStoredRows();
        }
    }

    void close() {
        if (result != null) {
            result.close();
        }
    }

    private boolean describesColumns(List<ResultColumn> resultColumns) {
        return columns != null
                && columns.size() == resultColumns.size()
                && Streams.zip(columns.stream(), resultColumns.stream(), ResultColumn::hasSameDescription)
                        .allMatch(isSame -> isSame);
    }
}
