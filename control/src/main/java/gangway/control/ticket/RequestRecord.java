package gangway.control.ticket;

import java.util.List;

/** The request ids of a transaction, and what is needed to recognize and answer its repeat. */
public record RequestRecord(String team, List<RequestKey> keys, List<StatementRun> statements) {
    /**
     * Consecutive writes or schema changes that have the same command tag.
     *
     * @param endIndex the number of statements from the start of the transaction to the end of the run
     * @param digest covers those statements
     */
    public record StatementRun(String tag, long endIndex, long digest) {}
}
