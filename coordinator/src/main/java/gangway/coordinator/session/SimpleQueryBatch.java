package gangway.coordinator.session;

import com.google.common.hash.Hashing;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.state.RequestIds;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.TransactionStatus;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/**
 * Extends a request id over an autocommit batch that the JDBC driver sends as Query messages, each of which is a transaction. Each later
 * write gets ids that are derived from the first one's.
 *
 * <p>Only pipelining tells a batch from unrelated writes, and a paused client is not pipelined. So the next few writes get an id in any
 * case, and one that may or may not be a repeat is refused.
 */
public final class SimpleQueryBatch {
    /** This many consecutive messages that are not pipelined end a batch. */
    private static final int MAX_UNPIPELINED_COUNT = 8;

    private final SessionState session;
    private final RequestIds requestIds;
    private final boolean isJdbcClient;

    /** The id of the batch's first write; empty outside a batch. */
    private String batchId = "";

    private long writeIndex;
    private int unpipelinedCount;
    private boolean isPipelined;

    SimpleQueryBatch(SessionState session, Map<String, String> startupParameters) {
        this.session = session;
        requestIds = session.getRequestIds();
        // No option of the JDBC driver changes these, unlike its application_name.
        isJdbcClient = "ISO".equals(startupParameters.get("DateStyle")) && startupParameters.containsKey("TimeZone");
    }

    public boolean isOpen() {
        return !batchId.isEmpty();
    }

    /** {@code isNextPipelined} says whether the client has sent its next message without waiting for the current reply. */
    public void recordReply(boolean isNextPipelined) {
        isPipelined = isNextPipelined;
        unpipelinedCount = isNextPipelined ? 0 : unpipelinedCount + 1;
        if (unpipelinedCount >= MAX_UNPIPELINED_COUNT) {
            batchId = "";
        }
    }

    /** Precedes the execution of {@code statement}, one of the {@code statements} of the Query message {@code sql}. */
    void startStatement(String sql, List<ParsedStatement> statements, ParsedStatement statement) {
        if (!isJdbcClient
                || requestIds.hasStatements()
                || (!isOpen() && requestIds.getLatestId().isEmpty())) {
            return;
        }
        if (session.getTransaction().getStatus() != TransactionStatus.IDLE) {
            batchId = "";
        } else if (!isWrite(statement)) {
            batchId = isPipelined ? batchId : "";
        } else if (!requestIds.getLatestId().isEmpty()) {
            batchId = requestIds.getLatestId();
            writeIndex = 0;
            unpipelinedCount = 0;
        } else if (isOpen() && statements.stream().allMatch(SimpleQueryBatch::isWrite)) {
            // Another statement could set an id, and a repeat under that id would lack the derived ones.
            attachDerivedIds(sql);
        }
    }

    private static boolean isWrite(ParsedStatement statement) {
        return WriteRecorder.isWrite(statement.resolveSyntax());
    }

    private void attachDerivedIds(String sql) {
        String indexedId = "%s (statement %s)".formatted(batchId, ++writeIndex + 1);
        requestIds.attachId(indexedId + " " + Hashing.murmur3_128().hashString(sql, StandardCharsets.UTF_8));
        if (isPipelined) {
            // With this id, a repeat that has another text gets 23505.
            requestIds.attachId(indexedId);
        } else if (requestIds.isRepeat()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "this statement has already followed request id \"%s\" once, and may be a part of its batch or a new write"
                            .formatted(batchId),
                    "It was not run again. Give each write its own id, or call setAutoCommit(false).");
        }
    }
}
