package gangway.control.ticket;

import gangway.columnar.SinceVersion;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The request ids of a transaction, and what is needed to recognize and answer its repeat.
 *
 * @param parameterOidsByStatement the parameter types of each write, by the hash of its text. A repeat can't infer them if
 *     the write's table is gone.
 * @param parameterKindDigest distinguishes parameters of different kinds with one representation; 0 if it is unknown
 * @param temporaryNames the names that the transaction gave to temporary relations, which a repeat does not create
 * @param removedTemporaryNames the names of the earlier temporary relations that it dropped or renamed
 * @param summary if not null, replaces {@code statements} and {@code parameterKindDigest}, in a few bytes that only coordinators
 *     decode. The managers then return the record with only the key that was asked for.
 */
public record RequestRecord(
        String team,
        List<RequestKey> keys,
        List<StatementRun> statements,
        Map<Long, int[]> parameterOidsByStatement,
        long parameterKindDigest,
        List<String> temporaryNames,
        List<String> removedTemporaryNames,
        @SinceVersion(2) byte @Nullable [] summary) {
    public RequestRecord(String team, List<RequestKey> keys, List<StatementRun> statements) {
        this(team, keys, statements, Map.of(), 0, List.of(), List.of(), null);
    }

    /**
     * Consecutive writes or schema changes that have the same command tag.
     *
     * @param endIndex the number of statements from the start of the transaction to the end of the run
     * @param digest covers those statements
     */
    public record StatementRun(String tag, long endIndex, long digest) {}

    /** Returns the record of a detached write. Its one run has no tag, because its ticket is the answer to a repeat. */
    public static RequestRecord createDetached(String team, RequestKey key, long statementHash) {
        return new RequestRecord(team, List.of(key), List.of(new StatementRun("", 1, statementHash)));
    }

    /** Returns the {@code statementHash} of {@link #createDetached}, or 0 for any other record. */
    public long findDetachedHash() {
        return !statements.isEmpty() && statements.getFirst().tag().isEmpty()
                ? statements.getFirst().digest()
                : 0;
    }
}
