package gangway.coordinator.audit;

import gangway.columnar.Values;
import gangway.control.audit.StatementDetails;
import gangway.coordinator.security.Identity;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What a {@link StatementRecorder} knows of one statement, or of one batch of inserts. */
final class RecordedStatement {
    final long key;
    final long savepointId;
    final long startedAtMillis = System.currentTimeMillis();
    final Set<String> tablesRead = new TreeSet<>();
    final Set<String> tablesWritten = new TreeSet<>();
    String sql;

    /** Whether the parser has accepted the text, and so has removed its secrets. */
    final boolean isParsed;

    /** Set once the statement has returned its result. */
    @Nullable
    Identity identity;

    /** Whether the history has the statement even if it uses no table, and its client waits until the managers have the end. */
    boolean isSensitive;

    /** Whether the commit or the rollback of its transaction decides the outcome. */
    boolean isTransactional;

    boolean hasTicket;
    boolean isInCommit;

    /** The rows of an insert that had no ticket when it returned. */
    @Nullable
    Long bufferedRowCount;

    /** Set once the client has been given all rows of the statement's ticket. */
    @Nullable
    Long resultRowCount;

    long statementCount = 1;

    /** The latest details that were sent, and whether the managers are known to have them. */
    @Nullable
    StatementDetails sentDetails;

    BooleanSupplier isDelivered = () -> false;

    RecordedStatement(long key, String sql, boolean isParsed, long savepointId) {
        this.key = key;
        this.sql = sql;
        this.isParsed = isParsed;
        this.savepointId = savepointId;
    }

    long estimateBytes() {
        return 512 + Values.estimateVariableBytes(sql);
    }

    boolean isExecuted() {
        return identity != null;
    }

    /** Returns whether the history has the statement if it does not fail. */
    boolean isRecorded() {
        return hasTicket
                || isSensitive
                || (isExecuted() && (isTransactional || !tablesRead.isEmpty() || !tablesWritten.isEmpty()));
    }
}
