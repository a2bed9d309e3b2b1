package gangway.control.ticket;

import static java.nio.charset.StandardCharsets.UTF_8;

import gangway.columnar.DataType;
import gangway.columnar.Values;
import gangway.control.audit.StatementDetails;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything that any coordinator needs to plan and run a statement.
 *
 * @param backendPid the process id of the client's connection, or 0 if there is none
 * @param requestId the client's idempotency key, unique per user
 * @param parameterValues boxed SQL values
 * @param settings the session settings that differ from their defaults
 * @param isWrite whether each grant opens a write intent, so that the ticket succeeds only by a commit
 * @param isDetached whether the statement needs no client connection, as with HTTP
 * @param deletedTableId the table from which the statement deletes or updates rows, or in which it checks keys, or 0
 * @param needsSession whether only the client's coordinator can run the statement, because it may see uncommitted changes
 *     or temporary tables, because its literals would get other values, or because it is too large to be stored
 * @param isPrivileged whether the statement has an administrator's privileges
 * @param transactionTimeMicros the statement's {@code now()}, or 0 before its first analysis
 * @param statementTimeMicros likewise, its {@code statement_timestamp()}
 * @param contextHash covers what else decides the result of a connection's read with a request id; otherwise 0
 * @param writtenTableId the table that the statement's first plan writes, whose layout changes wait for it, or 0
 * @param details what the query history records, or null if it does not record the ticket
 */
public record QueryRequest(
        String team,
        String userName,
        String applicationName,
        int backendPid,
        @Nullable String requestId,
        String sql,
        List<DataType> parameterTypes,
        List<@Nullable Object> parameterValues,
        Map<String, String> settings,
        boolean isWrite,
        boolean isDetached,
        long deletedTableId,
        boolean needsSession,
        long userId,
        boolean isPrivileged,
        long transactionTimeMicros,
        long statementTimeMicros,
        long contextHash,
        long writtenTableId,
        @Nullable StatementDetails details) {
    private static final int VALUE_BYTES = 16;

    /** Creates the request of a statement without a session, and so without parameters or settings. */
    public static QueryRequest createSessionless(
            String team,
            String userName,
            String applicationName,
            @Nullable String requestId,
            String sql,
            boolean isDetached) {
        return createSessionless(team, userName, applicationName, requestId, sql, Map.of(), isDetached);
    }

    /** Creates the request of a statement without a session, with the given {@code settings}. */
    public static QueryRequest createSessionless(
            String team,
            String userName,
            String applicationName,
            @Nullable String requestId,
            String sql,
            Map<String, String> settings,
            boolean isDetached) {
        return new QueryRequest(
                team,
                userName,
                applicationName,
                0,
                requestId,
                sql,
                List.of(),
                List.of(),
                settings,
                false,
                isDetached,
                0,
                false,
                0,
                false,
                0,
                0,
                0,
                0,
                null);
    }

    public QueryRequest withUser(long newUserId, boolean newIsPrivileged) {
        return copyWith(isWrite, isDetached, deletedTableId, newUserId, newIsPrivileged, writtenTableId);
    }

    public QueryRequest withDeletedTableId(long tableId) {
        return copyWith(isWrite, isDetached, tableId, userId, isPrivileged, writtenTableId);
    }

    public QueryRequest withWrittenTableId(long tableId) {
        return copyWith(isWrite, isDetached, deletedTableId, userId, isPrivileged, tableId);
    }

    public QueryRequest withWrite(boolean isWrite) {
        return copyWith(isWrite, isDetached, deletedTableId, userId, isPrivileged, writtenTableId);
    }

    public QueryRequest toDetached() {
        return copyWith(isWrite, true, deletedTableId, userId, isPrivileged, writtenTableId);
    }

    public QueryRequest withTimes(long newTransactionTimeMicros, long newStatementTimeMicros) {
        return new QueryRequest(
                team,
                userName,
                applicationName,
                backendPid,
                requestId,
                sql,
                parameterTypes,
                parameterValues,
                settings,
                isWrite,
                isDetached,
                deletedTableId,
                needsSession,
                userId,
                isPrivileged,
                newTransactionTimeMicros,
                newStatementTimeMicros,
                contextHash,
                writtenTableId,
                details);
    }

    private QueryRequest copyWith(
            boolean isWrite,
            boolean isDetached,
            long deletedTableId,
            long userId,
            boolean isPrivileged,
            long writtenTableId) {
        return new QueryRequest(
                team,
                userName,
                applicationName,
                backendPid,
                requestId,
                sql,
                parameterTypes,
                parameterValues,
                settings,
                isWrite,
                isDetached,
                deletedTableId,
                needsSession,
                userId,
                isPrivileged,
                transactionTimeMicros,
                statementTimeMicros,
                contextHash,
                writtenTableId,
                details);
    }

    /** The request does not repeat its own text within {@code newDetails}. */
    public QueryRequest withDetails(@Nullable StatementDetails newDetails) {
        return new QueryRequest(
                team,
                userName,
                applicationName,
                backendPid,
                requestId,
                sql,
                parameterTypes,
                parameterValues,
                settings,
                isWrite,
                isDetached,
                deletedTableId,
                needsSession,
                userId,
                isPrivileged,
                transactionTimeMicros,
                statementTimeMicros,
                contextHash,
                writtenTableId,
                newDetails != null && newDetails.sql().equals(sql) ? newDetails.withSql("") : newDetails);
    }

    /** Returns the statement as its client sent it, if the query history records it. */
    public String getDisplayedSql() {
        return details == null || details.sql().isEmpty() ? sql : details.sql();
    }

    public @Nullable RequestKey findRequestKey() {
        return requestId == null ? null : new RequestKey(userName, userId, requestId);
    }

    public long hashStatement() {
        long hash = StatementDigest.hashStatement(
                team,
                List.of(settings.getOrDefault("search_path", ""), settings.getOrDefault("TimeZone", "")),
                sql,
                parameterValues);
        hash = StatementDigest.addSnapshot(hash, settings.getOrDefault("gangway.snapshot", ""));
        return contextHash == 0 ? hash : StatementDigest.combineHashes(hash, contextHash);
    }

    /** Returns the approximate size of the statement, its parameters and its settings. */
    public long estimateBytes() {
        return countUtf8Bytes(sql)
                + (details == null ? 0 : details.estimateBytes())
                + estimateBytes(parameterValues)
                + estimateBytes(settings.keySet())
                + estimateBytes(settings.values());
    }

    private static long estimateBytes(Collection<? extends @Nullable Object> values) {
        long byteCount = 0;
        for (Object value : values) {
            byteCount += VALUE_BYTES
                    + switch (value) {
                        case String text -> countUtf8Bytes(text);
                        case List<?> elements -> estimateBytes(elements);
                        case null, default -> Values.estimateVariableBytes(value);
                    };
        }
        return byteCount;
    }

    private static long countUtf8Bytes(String text) {
        return text.getBytes(UTF_8).length;
    }
}
