package gangway.tests.faults.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** One line of a history. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
    /** The number of rows in each batch, and in the table {@code counters}. */
    int ROWS_PER_WRITE = 12;

    /** A version of {@code postings} that is a multiple of this number deletes all but this many versions. */
    int POSTING_DELETE_INTERVAL = 8;

    /** The team that exhausts shared resources on purpose. */
    String NOISY_TEAM = "noisy";

    /** An event that records a client's request. The other components are empty or zero if it failed. */
    sealed interface Request extends Event {
        Call call();
    }

    /** The {@code thread_limit} of every team that the workload creates, and the capacity of every worker. */
    record Limits(List<String> teams, int threadLimit, int workerCapacity) implements Event {}

    /** An {@code ALTER TEAM} that sets a limit of at most {@link Limits#threadLimit}. One client sends them all. */
    record LimitChange(Call call, String team, int threadLimit) implements Request {}

    /** A query with a known answer. {@code difference} is empty if the rows were the expected ones. */
    record Query(Call call, String name, String difference) implements Request {
        public static Query compareAnswers(Call call, String name, Object expected, Object actual) {
            boolean isWrong = call.hasSucceeded() && !expected.equals(actual);
            return new Query(call, name, isWrong ? "expected %s, got %s".formatted(expected, actual) : "");
        }
    }

    /** The states of a batch of rows, in the only order in which writes produce them. */
    enum BatchState {
        ABSENT,
        INSERTED,
        UPDATED,
        DELETED
    }

    /** A write that moves a batch to {@code state}. {@code commitRequested} is false if it ended before its commit. */
    record BatchWrite(Call call, long batchId, BatchState state, String method, boolean commitRequested, long rowCount)
            implements Request {}

    /** A read of all batches from {@code firstBatchId} on. */
    record BatchRead(Call call, long firstBatchId, List<BatchRows> batches) implements Request {}

    /** The visible rows of a batch. A row's version is 1 when inserted, and 2 when updated. {@code wrongNoteCount} counts the rows whose nullable text differs from the written value. */
    record BatchRows(
            long batchId, int rowCount, int distinctRowCount, int minVersion, int maxVersion, int wrongNoteCount) {}

    /** An update that adds 1 to every counter. Several clients send these at once. */
    record Increment(Call call) implements Request {}

    record CounterRead(Call call, int rowCount, long minValue, long maxValue) implements Request {}

    /** A request on the table {@code postings}. Each version adds {@link #ROWS_PER_WRITE} rows to it. */
    sealed interface PostingRequest extends Request {}

    /** A transaction that advances {@code postings} to {@code version}. It is repeated with its request id until it is confirmed. */
    record PostingWrite(Call call, long version) implements PostingRequest {}

    /** A refresh of the materialized view that copies {@code postings}. */
    record PostingRefresh(Call call) implements PostingRequest {}

    enum PostingSource {
        CURRENT,
        PAST,
        MATERIALIZED_VIEW
    }

    /** {@code pastMillis} is the time in {@code FOR SYSTEM_TIME AS OF}, or 0 unless the source is {@code PAST}. */
    record PostingRead(Call call, PostingSource source, long pastMillis, PostingRows rows) implements PostingRequest {}

    /** {@code checksum} is the sum of {@code version * line}. */
    record PostingRows(long minVersion, long maxVersion, long rowCount, long checksum) {}

    /** A {@code POST} of an HTTP query. */
    record Submission(Call call, String requestId, long ticketId, long sequence) implements Request {}

    /**
     * The last state that a client saw of an acknowledged ticket, which is {@code missing} after a 404. The call lasts
     * from the acknowledgment until then. {@code admissionIndex} is -1 if the ticket was never admitted.
     */
    record TicketOutcome(Call call, long ticketId, long sequence, String state, long admissionIndex)
            implements Request {}

    /**
     * The queue of a finished ticket in a team with the fair order.
     *
     * @param priority what the finished ticket shows
     * @param allowedPriorities those of the submission and of a change, as far as the replies to the change leave them possible
     * @param isMoved whether a change was sent, so that the ticket may have joined its queue after later ones had left it
     */
    record FairTicket(long ticketId, String userName, String priority, List<String> allowedPriorities, boolean isMoved)
            implements Event {}

    /** A read of the managers' ledger. */
    record LedgerRead(Call call, List<Reservation> reservations) implements Request {}

    record Reservation(long ticketId, long grantIndex, String coordinator, String team, String worker, int threads) {}

    /** A read of the maximum of the workers' own counters, over the workload's teams. */
    record WorkerRead(Call call, int peakRunningThreads, long violationCount) implements Request {}

    /**
     * The end of the run, after the faults and the clients have stopped. The final reads follow it.
     *
     * @param leftovers the tickets, reservations, dead nodes and unrepaired replicas that outlasted the timeout
     */
    record Recovery(long endMillis, List<String> leftovers) implements Event {}

    /** A fault, from just before its injection until the nodes were resumed, reconnected or listening again. */
    record Fault(FaultKind kind, List<String> nodes, long startMillis, long endMillis, String detail)
            implements Event {}

    /** Returns the team whose only client keeps a long query running through {@code coordinator}. */
    static String getHolderTeam(String coordinator) {
        return "holder_" + coordinator.replace('-', '_');
    }
}
