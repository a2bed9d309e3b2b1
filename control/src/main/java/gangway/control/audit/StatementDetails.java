package gangway.control.audit;

import com.google.common.collect.Iterables;
import gangway.columnar.Values;
import java.util.List;

/**
 * What a coordinator knows of a statement before its end.
 *
 * @param key a random number that all tickets and reports of the statement have
 * @param sql the text as it was sent, without secrets. Within a {@code QueryRequest}, empty if it equals the request's.
 * @param tablesRead qualified names, including those of views and of what they read
 */
public record StatementDetails(
        long key,
        Actor actor,
        String applicationName,
        int backendPid,
        long startedAtMillis,
        String sql,
        List<String> tablesRead,
        List<String> tablesWritten) {
    public StatementDetails withSql(String newSql) {
        return new StatementDetails(
                key, actor, applicationName, backendPid, startedAtMillis, newSql, tablesRead, tablesWritten);
    }

    public StatementDetails withTables(List<String> newTablesRead, List<String> newTablesWritten) {
        return new StatementDetails(
                key, actor, applicationName, backendPid, startedAtMillis, sql, newTablesRead, newTablesWritten);
    }

    public long estimateBytes() {
        long byteCount = 128 + Values.estimateVariableBytes(sql) + applicationName.length();
        for (String name : Iterables.concat(tablesRead, tablesWritten)) {
            byteCount += 16 + name.length();
        }
        return byteCount;
    }
}
