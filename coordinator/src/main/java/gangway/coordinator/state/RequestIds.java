package gangway.coordinator.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import gangway.columnar.ClusterVersion;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.protocol.Command;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.RequestKey;
import gangway.control.ticket.RequestRecord;
import gangway.control.ticket.StatementDigest;
import gangway.coordinator.security.Identity;
import gangway.plan.catalog.QualifiedName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A session's {@code gangway.request_id}, and the ids of its current transaction. The transaction is a repeat if one of
 * them has been committed. It then changes nothing, and its writes and schema changes get their recorded tags.
 *
 * <p>An id can be set at any point of a transaction, so every transaction logs its statements.
 */
public final class RequestIds {
    /** Bounds the record of a transaction whose writes have ever new texts. */
    private static final int MAX_TYPED_STATEMENT_COUNT = 100;

    private static final int MAX_UNCOUNTED_ID_COUNT = 100;
    private static final long MAX_BYTES_PER_ID = 640;

    /** A read whose result a statement with the same id would get. {@code isJoined} says that this one did. */
    private record RetainedRead(QueryRequest request, long ticketId, boolean isJoined) {}

    private final SessionState session;
    private final SessionMemory.Allocation idAllocation;
    private final StatementLog log = new StatementLog();
    private final SequencedSet<String> transactionIds = new LinkedHashSet<>();
    private final Set<String> checkedIds = new HashSet<>();
    private final List<RetainedRead> retainedReads = new ArrayList<>();
    private final SortedMap<Long, Long> statementCountsBySavepointId = new TreeMap<>();
    private final Map<Long, int[]> parameterOidsByStatement = new TreeMap<>();

    private final Multiset<String> effects = HashMultiset.create();

    /** An id that was set outside a transaction block, and that no transaction has used yet; empty if there is none. */
    private String pendingId;

    private StatementLog.@Nullable Original original;
    private @Nullable String checkedSearchPath;
    private boolean hasReusedSnapshot;
    private boolean hasSkippedAnalyze;
    private boolean hasUnprotectedEffect;
    private boolean hasReturnedOwnValue;

    RequestIds(SessionState session, String startupId) {
        this.session = session;
        idAllocation = session.getMemory().openAllocation();
        pendingId = startupId;
    }

    /** Returns the latest id that is still in effect, or the empty string. */
    public String getLatestId() {
        return pendingId.isEmpty() && !transactionIds.isEmpty() ? transactionIds.getLast() : pendingId;
    }

    void setId(String id) {
        if (hasUnprotectedEffect && !id.isEmpty()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "gangway.request_id cannot follow setval in a transaction, because a repeat would call it again",
                    "Set the id first.");
        }
        idAllocation.resize(MAX_BYTES_PER_ID * Math.max(0, transactionIds.size() - MAX_UNCOUNTED_ID_COUNT));
        pendingId = id;
        if (session.getTransaction().getStatus() != TransactionStatus.IDLE || !log.isEmpty()) {
            attachPendingId();
        }
    }

    /**
     * Gives the pending id to the current transaction, and returns whether there was one. The statements that drivers send
     * by themselves, which have no ticket and change nothing, leave it pending.
     */
    public boolean attachPendingId() {
        if (pendingId.isEmpty()) {
            return false;
        }
        transactionIds.add(pendingId);
        pendingId = "";
        return true;
    }

    /** Returns whether the transaction is a repeat. It asks the managers once for each id, until {@link #invalidateChecks}. */
    public boolean isRepeat() {
        attachPendingId();
        for (String id : transactionIds) {
            if (original == null && checkedIds.add(id)) {
                RequestRecord request = fetchRecord(id);
                original = request == null ? null : StatementLog.Original.fromRequest(request);
            }
        }
        return original != null;
    }

    /** Like {@link #isRepeat}, for the middle of a statement, where the transaction can't become a repeat. */
    boolean hasCommittedId() {
        attachPendingId();
        return original != null
                || (!session.isDetached() && Iterables.any(transactionIds, id -> fetchRecord(id) != null));
    }

    /**
     * Returns the record with which {@code effect}, which commits outside the transaction, does so only once for all runs of the
     * transaction. Returns null if it has no id. A detached statement may run again without one, and keeps its start time then.
     */
    @Nullable
    RequestRecord createEffectRecord(String effect) {
        SessionState.StatementStart statement = session.getLatestStatement();
        List<String> ids = transactionIds.isEmpty() && session.isDetached()
                ? List.of(Long.toString(statement.timeMicros()))
                : List.copyOf(transactionIds);
        if (ids.isEmpty()) {
            hasUnprotectedEffect = true;
            return null;
        }
        int earlierCount = effects.add(effect, 1);
        // No client's id contains a NUL character.
        return new RequestRecord(
                session.getLatestIdentity().team(),
                ids.stream()
                        .map(id -> createKey("%s\0%s %s".formatted(id, effect, earlierCount)))
                        .toList(),
                List.of());
    }

    /** Follows a query that has returned {@code currval} or {@code lastval}. If a write took that value, the original has another. */
    public void recordReturnedValue() {
        hasReturnedOwnValue |= original == null && !log.isEmpty();
    }

    /** Returns whether {@link #isRepeat} has returned true. */
    public boolean isKnownRepeat() {
        return original != null;
    }

    /**
     * Returns whether an id may have a commit that {@link #isRepeat} has not found: one that a concurrent transaction has
     * made since, or one of an id that {@code set_config} has set after a write.
     */
    public boolean mayBecomeRepeat() {
        return original == null && (!checkedIds.isEmpty() || (hasStatements() && !transactionIds.isEmpty()));
    }

    /** Asks for the ids that the transaction already has, so that a snapshot taken next includes any commit found. */
    void checkAttachedIds() {
        if (!transactionIds.isEmpty()) {
            var _ = isRepeat();
        }
    }

    /** Precedes each use of a snapshot but the first. All its reads must agree, so none may get an earlier result. */
    void recordSnapshotReuse() {
        hasReusedSnapshot = true;
        forgetRetainedReads();
    }

    public boolean allowsRetainedRead() {
        return !isRepeat() && !hasReusedSnapshot;
    }

    public void recordRetainedRead(QueryRequest request, long ticketId, boolean isJoined) {
        retainedReads.add(new RetainedRead(request, ticketId, isJoined));
    }

    /**
     * Precedes each write, which may rely on its transaction's reads, and each use of a snapshot, which must agree with
     * them. A retry then runs those reads again, and a transaction that has already got an earlier result fails with 40001.
     */
    public void forgetRetainedReads() {
        for (RetainedRead read : retainedReads) {
            session.getServices()
                    .getControlPlane()
                    .sendCommand(new Command.ForgetResult(read.request(), read.ticketId()));
        }
        retainedReads.removeIf(read -> !read.isJoined());
        if (!retainedReads.isEmpty()) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the transaction cannot continue, because its read got the earlier result of ticket %s"
                            .formatted(retainedReads.getFirst().ticketId()),
                    "Retry the transaction, whose read will then run again.");
        }
    }

    /** Returns whether the transaction has run or skipped a write or a schema change, or has skipped an {@code ANALYZE}. */
    public boolean hasStatements() {
        return !log.isEmpty() || hasSkippedAnalyze;
    }

    /** An {@code ANALYZE} commits statistics, and with them the ids, but is not in the log that a repeat must match. */
    public void recordSkippedAnalyze() {
        hasSkippedAnalyze = true;
    }

    /** The time zone is not hashed, because drivers take it from their host, and a retry may run on another. */
    public long hashStatement(String sql, List<@Nullable Object> parameterValues) {
        Settings settings = session.getSettings();
        long hash = StatementDigest.hashStatement(
                session.resolveTeam(), List.of(settings.getValue(Setting.SEARCH_PATH)), sql, parameterValues);
        return StatementDigest.addSnapshot(hash, settings.getValue(Setting.SNAPSHOT));
    }

    /**
     * Throws if a temporary relation that a repeat does not create or remove has the name of a permanent one, because the
     * client's later statements would then read or change the wrong one.
     */
    public void checkSkippedTemporaryNames() {
        checkSkippedTemporaryNames(session.getSettings());
    }

    private void checkSkippedTemporaryNames(Settings settings) {
        RequestRecord recorded = requireNonNull(original).request();
        String searchPath = settings.getValue(Setting.SEARCH_PATH);
        if (searchPath.equals(checkedSearchPath)
                || (recorded.temporaryNames().isEmpty()
                        && recorded.removedTemporaryNames().isEmpty())) {
            return;
        }
        session.synchronizeCatalog();
        CatalogView view = session.createCatalogView(session.getTransaction().getCatalog(), settings);
        for (String name : Iterables.concat(recorded.temporaryNames(), recorded.removedTemporaryNames())) {
            boolean exists = view.findRelation(new QualifiedName(view.getTemporarySchema(), name)) != null;
            if (!(exists ? recorded.removedTemporaryNames() : recorded.temporaryNames()).contains(name)) {
                continue;
            }
            for (String schema : view.getSearchPath()) {
                QualifiedName permanentName = new QualifiedName(schema, name);
                if (!CatalogView.isTemporarySchema(schema) && view.findRelation(permanentName) != null) {
                    throw new SqlException(createAlreadyCommittedError()
                            .getError()
                            .withDetail("A repeat does not %s the temporary relation \"%s\", which hides %s."
                                    .formatted(exists ? "remove" : "create", name, permanentName)));
                }
            }
        }
        checkedSearchPath = searchPath;
    }

    /** Logs the parameters of a statement that has run or was skipped. */
    public void recordParameterKinds(List<DataType> types, List<@Nullable Object> values) {
        log.addParameterKinds(types, values);
    }

    public void recordParameterTypes(String sql, List<DataType> declaredTypes, List<DataType> types) {
        if (!types.isEmpty() && parameterOidsByStatement.size() < MAX_TYPED_STATEMENT_COUNT) {
            parameterOidsByStatement.computeIfAbsent(
                    hashDeclaration(sql, declaredTypes),
                    _ -> types.stream().mapToInt(DataType::getOid).toArray());
        }
    }

    /** Returns the OIDs of the parameter types that {@code sql} had in a repeat's original, or none if they are unknown. */
    public int[] getOriginalParameterOids(String sql, List<DataType> declaredTypes) {
        return requireNonNull(original)
                .request()
                .parameterOidsByStatement()
                .getOrDefault(hashDeclaration(sql, declaredTypes), new int[0]);
    }

    /** Drivers declare types by each execution's values, so one text can have several lists of types. */
    private long hashDeclaration(String sql, List<DataType> declaredTypes) {
        return hashStatement(sql, new ArrayList<>(Lists.transform(declaredTypes, DataType::getOid)));
    }

    /** Logs a statement that has run. Throws if the transaction is a repeat and differs from its original. */
    public void recordStatement(String sql, long statementHash, String tag) {
        log.addStatement(sql, statementHash, tag);
        statementCountsBySavepointId.merge(session.getTransaction().getSavepointId(), 1L, Long::sum);
        if (original != null && !log.mayBePrefixOf(original)) {
            throw createAlreadyCommittedError();
        }
    }

    /** Logs which statements a rollback to the savepoint with {@code savepointId} has undone, if any. */
    public void recordRollback(long savepointId) {
        SortedMap<Long, Long> undoneCounts = statementCountsBySavepointId.tailMap(savepointId);
        long undoneCount =
                undoneCounts.values().stream().mapToLong(Long::longValue).sum();
        undoneCounts.clear();
        if (undoneCount > 0) {
            log.addStatement("ROLLBACK", undoneCount, "ROLLBACK");
        }
    }

    /** Returns the recorded tag of a repeat's next statement, which starts with {@code tagPrefix}, or else throws. */
    public String skipStatement(String sql, long statementHash, String tagPrefix) {
        String tag = log.findNextTag(sql, requireNonNull(original));
        recordStatement(sql, statementHash, requireNonNullElse(tag, ""));
        if (tag == null || !tag.startsWith(tagPrefix)) {
            throw createAlreadyCommittedError();
        }
        return tag;
    }

    /** Throws unless the repeat had all statements of its original, and only its ids. */
    public void requireCompleteRepeat() {
        // Changes without a statement come from a function, and can't be compared.
        if (!hasStatements()
                || hasReturnedOwnValue
                || !log.hasSameStatements(requireNonNull(original))
                || !hasOnlyIdsOf(original)) {
            throw createAlreadyCommittedError();
        }
        checkSkippedTemporaryNames(session.getSettings().withoutLocalValues());
    }

    private boolean hasOnlyIdsOf(StatementLog.Original recorded) {
        StatementSummary summary = recorded.summary();
        if (summary == null) {
            return new HashSet<>(recorded.request().keys()).containsAll(listKeys());
        }
        if (transactionIds.size() == 1 || summary.idDigest() == hashIds()) {
            return true;
        }
        return summary.idDigest() != 0
                && Iterables.all(transactionIds, id -> {
                    RequestRecord request = fetchRecord(id);
                    return request != null
                            && Arrays.equals(
                                    request.summary(), recorded.request().summary());
                });
    }

    /** Returns 0 for a single id. */
    private long hashIds() {
        return transactionIds.size() == 1
                ? 0
                : StatementDigest.hashStatement("", List.copyOf(transactionIds), "", List.of());
    }

    /** Makes {@link #isRepeat} ask again. */
    public void invalidateChecks() {
        checkedIds.clear();
    }

    /** Returns what the commit must check and record, or null if the transaction has no id. */
    public @Nullable RequestRecord createRecord() {
        attachPendingId();
        boolean hasSummary = ClusterVersion.isActive(2);
        return transactionIds.isEmpty()
                ? null
                : new RequestRecord(
                        session.getLatestIdentity().team(),
                        listKeys(),
                        hasSummary ? List.of() : log.listRuns(),
                        new TreeMap<>(parameterOidsByStatement),
                        hasSummary ? 0 : log.getParameterKindDigest(),
                        session.getTransaction().listTemporaryNames(),
                        session.getTransaction().listRemovedNames(session.getTemporarySchema()),
                        hasSummary ? log.createSummary(hashIds()).encodeSummary() : null);
    }

    public void clearStatements() {
        log.clear();
        effects.clear();
        parameterOidsByStatement.clear();
        statementCountsBySavepointId.clear();
    }

    public void startNextTransaction() {
        clearStatements();
        transactionIds.clear();
        idAllocation.resize(0);
        checkedIds.clear();
        original = null;
        checkedSearchPath = null;
        hasReusedSnapshot = false;
        hasSkippedAnalyze = false;
        hasUnprotectedEffect = false;
        hasReturnedOwnValue = false;
        retainedReads.clear();
    }

    private @Nullable RequestRecord fetchRecord(String id) {
        return session.getCancellation()
                .awaitFuture(session.getServices()
                        .getControlPlane()
                        .readState(
                                new ReadRequest.GetCommittedRequest(createKey(id)), ReadResult.CommittedRequest.class))
                .request();
    }

    private SqlException createAlreadyCommittedError() {
        RequestKey key =
                Iterables.find(listKeys(), requireNonNull(original).request().keys()::contains);
        return new SqlException(key.createAlreadyCommittedError());
    }

    private List<RequestKey> listKeys() {
        return transactionIds.stream().map(this::createKey).toList();
    }

    private RequestKey createKey(String id) {
        Identity identity = session.getLatestIdentity();
        return new RequestKey(identity.userName(), identity.userId(), id);
    }
}
