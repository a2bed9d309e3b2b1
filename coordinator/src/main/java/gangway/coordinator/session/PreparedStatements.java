package gangway.coordinator.session;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.query.AnalyzedQuery;
import gangway.coordinator.query.ResultColumn;
import gangway.coordinator.state.SessionMemory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A session's prepared statements, shared by the protocol and by {@code PREPARE}. The unnamed one is replaceable. */
public final class PreparedStatements {
    private static final int MAX_STATEMENT_COUNT = 10_000;

    private static final int STATEMENT_OVERHEAD_BYTES = 1024;

    /** A shorter unnamed statement is not counted, so that a team without memory can still free some. */
    private static final int MAX_UNCOUNTED_SQL_LENGTH = 4096;

    /** Above this size, the analysis of the unnamed statement is not kept between transactions. */
    private static final int MAX_IDLE_ANALYSIS_SQL_LENGTH = 64 << 10;

    /** {@code statement} is null while only its {@code columns} and its text, in {@code preparer}, are kept. */
    private record Entry(
            @Nullable PreparedStatement statement,
            @Nullable List<ResultColumn> columns,
            SessionMemory.Allocation allocation,
            Function<SessionMemory.Allocation, PreparedStatement> preparer) {}

    private final Map<String, Entry> statementsByName = new HashMap<>();

    /** Whether the unnamed statement has been neither described nor bound, so that its columns may still change. */
    private boolean isUnnamedUndescribed;

    /** Adds the statement that {@code preparer} returns. It may use the statement's allocation while it parses. */
    void addStatement(
            String name, SessionMemory memory, Function<SessionMemory.Allocation, PreparedStatement> preparer) {
        if (!name.isEmpty() && statementsByName.containsKey(name)) {
            throw new SqlException(
                    SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement \"%s\" already exists".formatted(name));
        }
        if (!name.isEmpty() && statementsByName.size() >= MAX_STATEMENT_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a session can have at most %s prepared statements".formatted(MAX_STATEMENT_COUNT));
        }
        SessionMemory.Allocation allocation = memory.openAllocation();
        try {
            PreparedStatement statement = preparer.apply(allocation);
            if (!name.isEmpty() || statement.sql().length() > MAX_UNCOUNTED_SQL_LENGTH) {
                allocation.resize(estimateRetainedBytes(statement) + memory.getStatementBytes());
            }
            statementsByName.put(name, new Entry(statement, statement.columns(), allocation, preparer));
            isUnnamedUndescribed |= name.isEmpty();
        } catch (RuntimeException | Error failure) {
            allocation.close();
            throw failure;
        }
    }

    /** A statement holds its text and its cache key. Its analysis is charged to the statement that caused it. */
    static long estimateRetainedBytes(PreparedStatement statement) {
        AnalyzedQuery query = statement.query();
        boolean isShared = statement.syntax() == null
                && query != null
                && (query.prepared().isCacheHit() || query.literalRows() != null);
        return STATEMENT_OVERHEAD_BYTES
                + 3L * statement.sql().length()
                + Math.max(0, statement.sentSql().length() - statement.sql().length())
                + (isShared ? 0 : ParsedStatement.estimateAnalysisBytes(statement.sql()));
    }

    public PreparedStatement getStatement(String name) {
        Entry entry = statementsByName.get(name);
        if (entry == null) {
            throw new SqlException(
                    SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"%s\" does not exist".formatted(name));
        }
        PreparedStatement statement = entry.statement();
        if (statement == null) {
            statement = entry.preparer().apply(entry.allocation()).withColumns(entry.columns());
            statementsByName.put(name, new Entry(statement, entry.columns(), entry.allocation(), entry.preparer()));
        }
        return statement;
    }

    /** Fixes the columns of the statement {@code name}. Returns whether it is the unnamed one, and they were not yet fixed. */
    boolean markDescribed(String name) {
        boolean isFirstDescription = name.isEmpty() && isUnnamedUndescribed;
        isUnnamedUndescribed &= !name.isEmpty();
        return isFirstDescription;
    }

    void replaceColumns(String name, @Nullable List<ResultColumn> columns) {
        PreparedStatement statement = getStatement(name).withColumns(columns);
        statementsByName.computeIfPresent(
                name, (_, entry) -> new Entry(statement, columns, entry.allocation(), entry.preparer()));
    }

    /** Does nothing if the statement {@code name} has been closed, or no longer has the text {@code sql}. */
    void replaceColumnsIfCurrent(String name, String sql, List<ResultColumn> columns) {
        if (statementsByName.containsKey(name) && getStatement(name).sql().equals(sql)) {
            replaceColumns(name, columns);
        }
    }

    /** Frees the analysis of a large unnamed statement, which drivers never close and rarely use again. */
    void discardUnnamedAnalysis() {
        Entry entry = statementsByName.get("");
        if (entry != null
                && entry.statement() != null
                && entry.statement().sql().length() > MAX_IDLE_ANALYSIS_SQL_LENGTH) {
            entry.allocation().resize(2L * entry.statement().sql().length());
            statementsByName.put("", new Entry(null, entry.columns(), entry.allocation(), entry.preparer()));
        }
    }

    public void removeStatement(String name) {
        Entry entry = statementsByName.remove(name);
        if (entry != null) {
            entry.allocation().close();
        }
    }

    void removeAll() {
        statementsByName.values().forEach(entry -> entry.allocation().close());
        statementsByName.clear();
    }
}
