package gangway.tests.faults.history;

/** One request of a client and its outcome. Times are milliseconds since the epoch on the clients' machine. */
public record Call(String team, long startMillis, long endMillis, String sqlState, String message) {
    public static final String SUCCESS = "00000";
    /** The client closed the connection because the server had not answered. */
    public static final String CLIENT_TIMEOUT = "08T00";

    public boolean hasSucceeded() {
        return sqlState.equals(SUCCESS);
    }

    /** Returns whether the request succeeded, or ended with an error that leaves its outcome unknown. */
    public boolean mayHaveCommitted() {
        return hasSucceeded() || sqlState.startsWith("08") || sqlState.equals("57P01");
    }
}
