package gangway.benchmark.monthend;

/**
 * One query of the trace.
 *
 * @param startMillis when the client submits it, unless its previous query is still running
 */
public record TraceQuery(int client, String team, int startMillis, QueryTemplate template, String sql) {
    public boolean isOrdered() {
        return sql.contains("ORDER BY");
    }
}
