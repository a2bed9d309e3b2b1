package gangway.benchmark.monthend;

import com.google.common.base.CharMatcher;

/**
 * One query of the trace.
 *
 * @param startMillis when the client submits it, unless its previous query is still running
 */
public record TraceQuery(
        int client, String team, int startMillis, WidthClass widthClass, String templateName, String sql) {
    public TraceQuery withSender(int newClient, String newTeam, int newStartMillis) {
        return new TraceQuery(newClient, newTeam, newStartMillis, widthClass, templateName, sql);
    }

    /** Returns whether an {@code ORDER BY} is outside all parentheses. */
    public boolean isOrdered() {
        int index = sql.lastIndexOf("ORDER BY");
        return index >= 0
                && CharMatcher.is('(').countIn(sql.substring(index))
                        == CharMatcher.is(')').countIn(sql.substring(index));
    }
}
