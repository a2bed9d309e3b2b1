package gangway.rpc.query;

import gangway.rpc.query.QueryMessage.StartQuery;
import java.util.List;

/**
 * Statements over synthetic tables, planned for a cluster of {@link #WORKER_COUNT} workers. A worker has no planner, so a
 * coordinator supplies them for its warm-up.
 */
public record WarmUpScript(List<Statement> statements) {
    /** If this environment variable is {@code false}, a coordinator neither warms up nor offers a warm-up to workers. */
    public static final String ENABLING_VARIABLE = "GANGWAY_WARM_UP";

    public static final boolean IS_ENABLED = !"false".equals(System.getenv(ENABLING_VARIABLE));

    /** The team of the statements. No real one has an empty name. */
    public static final String TEAM = "";

    public static final int WORKER_COUNT = 2;

    /** The thread capacity of each of those workers. */
    public static final int THREAD_COUNT = 16;

    /**
     * The start messages of one statement. The receiver replaces their grant index and peer addresses.
     *
     * @param readsRows false if the scans have no files, so that the statement exercises only the set-up of tasks
     */
    public record Statement(List<StartQuery> messages, boolean readsRows) {}

    /** Tells a worker that the sending coordinator answers the requests below. */
    public record Offer() {}

    /** Requests the statements that fill the tables. Their grant indexes must count from {@link #FIRST_WRITE_ID}. */
    public record WritesRequest() {
        public static final long FIRST_WRITE_ID = 2;
    }

    /** Requests the queries over the files of {@code writeReports}. */
    public record QueriesRequest(List<QueryReport> writeReports) {}
}
