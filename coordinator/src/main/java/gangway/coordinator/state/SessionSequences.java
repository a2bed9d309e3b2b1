package gangway.coordinator.state;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import gangway.columnar.ErrorKind;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Privilege;
import gangway.control.catalog.Table;
import gangway.control.ticket.RequestKey;
import gangway.control.ticket.RequestRecord;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.plan.catalog.ColumnSequence;
import gangway.plan.catalog.TableDefinition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A session's use of sequences. Their values are not part of its transaction, except those of a sequence that the transaction has
 * created or restarted, which no other session sees yet. Thread-safe while the session waits for its statement.
 */
public final class SessionSequences {
    private record SequenceKey(long tableId, int sequenceId) {}

    private final SessionState session;

    /** The last values of the transaction's own sequences, by the change that began them, so that a savepoint undoes both. */
    private final IdentityHashMap<CatalogChange, Map<SequenceKey, Long>> uncommittedValues = new IdentityHashMap<>();

    private final Map<SequenceKey, Long> currentValues = new HashMap<>();
    private @Nullable Long latestValue;

    /** The committed {@code nextColumnId}, which a restart raises, of each table before the transaction called {@code nextval} on it. */
    private final Map<Long, Integer> nextColumnIdsByTableId = new HashMap<>();

    private @Nullable SequenceKey latestKey;

    /** The values that one transaction has taken since the calls of {@code setval} with {@code effectKeys}, while no other took any. */
    private record ExclusiveRange(Set<RequestKey> effectKeys, long lastValue) {}

    private Map<SequenceKey, ExclusiveRange> ranges = new HashMap<>();

    /** The ranges of the latest transaction that had any, if it has certainly not committed. Its retry may take them again. */
    private Map<SequenceKey, ExclusiveRange> abandonedRanges = new HashMap<>();

    /** The sequences that are past the value of a {@code setval} that the transaction has skipped. */
    private final Set<SequenceKey> staleKeys = new HashSet<>();

    private long setCount;
    private long readCount;

    SessionSequences(SessionState session) {
        this.session = session;
    }

    /** Returns the next {@code count} values of a sequence of {@code table}, as the transaction sees it. */
    public long[] reserveValues(Table table, ColumnSequence sequence, int count) {
        SequenceKey key = new SequenceKey(table.getId(), sequence.id());
        requireCurrent(key, sequence);
        long[] values = LongStream.iterate(reserveRange(table, sequence, count), value -> value + sequence.increment())
                .limit(count)
                .toArray();
        synchronized (this) {
            latestValue = values[count - 1];
            latestKey = key;
            currentValues.put(key, latestValue);
            ranges.computeIfPresent(
                    key,
                    (_, range) -> range.lastValue() + sequence.increment() == values[0]
                            ? new ExclusiveRange(range.effectKeys(), values[count - 1])
                            : null);
        }
        return values;
    }

    private synchronized void requireCurrent(SequenceKey key, ColumnSequence sequence) {
        if (staleKeys.contains(key) && findUncommittedValues(key) == null) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "an earlier run of this request id has called setval on sequence \"%s\", and the values that were taken since may be in use"
                            .formatted(sequence.name()),
                    "If that run has ended without a commit, and no row needs those values, use a new request id.");
        }
    }

    /** Precedes {@code nextval}, whose value the transaction must not store after a concurrent restart of the sequence. */
    public synchronized void guardTable(long tableId) {
        TableDefinition table = getControlPlane().getCatalog().findTable(tableId);
        if (table != null) {
            nextColumnIdsByTableId.putIfAbsent(tableId, table.nextColumnId());
        }
    }

    /** Precedes the commit of changes. A restart that the replica lacks followed the table's write, and conflicts with that. */
    private void checkGuardedTables() {
        nextColumnIdsByTableId.forEach((tableId, nextColumnId) -> {
            TableDefinition table = getControlPlane().getCatalog().findTable(tableId);
            if (table != null && table.nextColumnId() != nextColumnId) {
                throw new SqlException(new SqlError(
                                SqlState.SERIALIZATION_FAILURE,
                                "a concurrent transaction has altered table %s or restarted its sequence since nextval"
                                        .formatted(table.name()))
                        .withKind(ErrorKind.WRITE_CONFLICT));
            }
        });
    }

    /** Discards the values up to {@code lastValue}, if any remain. Unlike {@link #setValue}, it never repeats another session's values. */
    public void skipValues(Table table, ColumnSequence sequence, long lastValue) {
        long count = Math.floorDiv(
                LongMath.saturatedSubtract(lastValue, reserveRange(table, sequence, 1)), sequence.increment());
        if (count > 0) {
            long _ = reserveRange(table, sequence, count);
        }
    }

    /** Returns the first of {@code count} values. */
    private long reserveRange(Table table, ColumnSequence sequence, long count) {
        Long firstValue = reserveUncommittedValues(table, sequence, count);
        return firstValue != null
                ? firstValue
                : awaitCommit(getControlPlane().getSequences().reserveValues(table.getId(), sequence, count));
    }

    private synchronized @Nullable Long reserveUncommittedValues(Table table, ColumnSequence sequence, long count) {
        SequenceKey key = new SequenceKey(table.getId(), sequence.id());
        Map<SequenceKey, Long> values = findUncommittedValues(key);
        if (values == null) {
            return null;
        }
        Long lastValue = values.getOrDefault(
                key, table.attributes().lastValuesBySequenceId().get(sequence.id()));
        values.put(key, sequence.advanceValue(lastValue, count));
        return sequence.advanceValue(lastValue, 1);
    }

    /** Runs {@code setval}. Unless {@code isUsed}, {@code value} is the next value, and not the last. */
    public void setValue(Table table, ColumnSequence sequence, long value, boolean isUsed) {
        SequenceKey key = new SequenceKey(table.getId(), sequence.id());
        long lastValue = isUsed ? value : sequence.advanceValue(value, -1);
        Map<SequenceKey, Long> values = findUncommittedValues(key);
        if (values == null) {
            commitValue(table, sequence, lastValue);
        }
        synchronized (this) {
            setCount++;
            if (values != null) {
                values.put(key, lastValue);
            }
            if (isUsed) {
                currentValues.put(key, value);
                if (key.equals(latestKey)) {
                    latestValue = value;
                }
            }
        }
    }

    /** Commits at once. A later run of a request id does not call it again if that could repeat the values that others took since. */
    private void commitValue(Table table, ColumnSequence sequence, long lastValue) {
        RequestIds requestIds = session.getRequestIds();
        if (requestIds.hasCommittedId()) {
            return;
        }
        SequenceKey key = new SequenceKey(table.getId(), sequence.id());
        RequestRecord effect =
                requestIds.createEffectRecord("setval %s %s %s".formatted(table.getId(), sequence.id(), lastValue));
        Long previousValue = findCommittedValue(key);
        boolean isSet = true;
        try {
            session.getTransaction()
                    .commitSeparately(createChange(key, lastValue), table.getId(), Privilege.UPDATE, effect);
        } catch (SqlException exception) {
            if (exception.getState() != SqlState.UNIQUE_VIOLATION || effect == null) {
                throw exception;
            }
            session.synchronizeCatalog();
            previousValue = findCommittedValue(key);
            isSet = tryRepeatValue(key, sequence, effect, previousValue, lastValue);
        }
        synchronized (this) {
            ExclusiveRange range = ranges.remove(key);
            if (!isSet) {
                staleKeys.add(key);
            } else if (effect != null) {
                staleKeys.remove(key);
                Set<RequestKey> effectKeys = new HashSet<>(effect.keys());
                if (range != null && Objects.equals(previousValue, range.lastValue())) {
                    effectKeys.addAll(range.effectKeys());
                }
                ranges.put(key, new ExclusiveRange(effectKeys, lastValue));
            }
        }
    }

    /** Follows an earlier run's {@code effect}. Returns whether the sequence has been moved from {@code previousValue} to {@code lastValue}. */
    private boolean tryRepeatValue(
            SequenceKey key,
            ColumnSequence sequence,
            RequestRecord effect,
            @Nullable Long previousValue,
            long lastValue) {
        long position = previousValue == null ? sequence.advanceValue(sequence.start(), -1) : previousValue;
        if (position == lastValue) {
            return true;
        }
        ExclusiveRange abandoned;
        synchronized (this) {
            abandoned = abandonedRanges.remove(key);
        }
        boolean isForward = Long.compare(lastValue, position) == Long.signum(sequence.increment());
        if (!isForward
                && (abandoned == null
                        || abandoned.lastValue() != position
                        || !abandoned.effectKeys().containsAll(effect.keys()))) {
            return false;
        }
        try {
            session.getTransaction()
                    .commitSeparately(
                            new CatalogChange.AlterRelationAttributes(
                                    key.tableId(),
                                    new AttributeChange.AdvanceSequence(key.sequenceId(), previousValue, lastValue)),
                            key.tableId(),
                            Privilege.UPDATE,
                            null);
            return true;
        } catch (SqlException exception) {
            if (exception.getState() != SqlState.SERIALIZATION_FAILURE) {
                throw exception;
            }
            session.synchronizeCatalog();
            if (Objects.equals(findCommittedValue(key), previousValue)) {
                throw exception;
            }
            if (isForward) {
                skipValues(getControlPlane().getCatalog().getTable(key.tableId()), sequence, lastValue);
            }
            return false;
        }
    }

    private @Nullable Long findCommittedValue(SequenceKey key) {
        Table table = getControlPlane().getCatalog().tables().get(key.tableId());
        return table == null
                ? null
                : table.attributes().lastValuesBySequenceId().get(key.sequenceId());
    }

    /** Follows a commit that has or may have succeeded, whose rows have the values that the transaction took. */
    synchronized void retainValues() {
        ranges.clear();
    }

    /** Returns the number of calls of {@code setval}. */
    public synchronized long getSetCount() {
        return setCount;
    }

    /** Returns the number of calls of {@code currval} and {@code lastval}. */
    public synchronized long getReadCount() {
        return readCount;
    }

    /** Makes {@code currval} and {@code lastval} undefined. */
    public synchronized void forgetValues() {
        currentValues.clear();
        latestValue = null;
        latestKey = null;
    }

    /** Follows the commit, the rollback or the restart of a transaction. */
    public synchronized void endTransaction() {
        uncommittedValues.clear();
        nextColumnIdsByTableId.clear();
        staleKeys.clear();
        if (!ranges.isEmpty()) {
            abandonedRanges = ranges;
            ranges = new HashMap<>();
        }
    }

    /** Follows a rollback to a savepoint. */
    public synchronized void forgetUndoneValues() {
        if (!uncommittedValues.isEmpty()) {
            Set<CatalogChange> changes = Sets.newIdentityHashSet();
            changes.addAll(session.getTransaction().listChanges());
            uncommittedValues.keySet().retainAll(changes);
        }
    }

    /** Makes {@code nextValue} the next value, as part of the transaction. Each unfinished write of the table then conflicts. */
    public void restartSequence(long tableId, ColumnSequence sequence, long nextValue) {
        TableDefinition table =
                session.getTransaction().getCatalog().getTable(tableId).definition();
        session.getTransaction().addChange(new CatalogChange.AlterTable(table.applySequenceRestart()));
        session.getTransaction()
                .addChange(createChange(new SequenceKey(tableId, sequence.id()), sequence.advanceValue(nextValue, -1)));
    }

    /** Returns the value of {@code currval}. */
    public synchronized long getCurrentValue(long tableId, ColumnSequence sequence) {
        readCount++;
        return requireDefined(
                currentValues.get(new SequenceKey(tableId, sequence.id())),
                "currval of sequence \"%s\"".formatted(sequence.name()));
    }

    /** Returns the value of {@code lastval}. */
    public synchronized long getLatestValue() {
        readCount++;
        return requireDefined(latestValue, "lastval");
    }

    /** Adds the last values of the transaction's own sequences to it, before its commit. */
    synchronized void addUncommittedValues() {
        if (session.getTransaction().hasChanges()) {
            checkGuardedTables();
        }
        Map<SequenceKey, Long> lastValues = new LinkedHashMap<>();
        for (Map<SequenceKey, Long> values : List.copyOf(uncommittedValues.values())) {
            values.keySet().forEach(key -> {
                Map<SequenceKey, Long> latest = findUncommittedValues(key);
                Long value = latest == null ? null : latest.get(key);
                if (value != null) {
                    lastValues.put(key, value);
                }
            });
        }
        lastValues.forEach((key, value) -> {
            if (session.getTransaction().getCatalog().findTable(key.tableId()) != null) {
                session.getTransaction().addChange(createChange(key, value));
            }
        });
    }

    /** Returns null for a sequence that other sessions share. */
    private synchronized @Nullable Map<SequenceKey, Long> findUncommittedValues(SequenceKey key) {
        for (CatalogChange change : session.getTransaction().listChanges().reversed()) {
            boolean beginsSequence = switch (change) {
                case CatalogChange.CreateTable create -> create.definition().id() == key.tableId();
                case CatalogChange.UndropTable undrop ->
                    undrop.creation().definition().id() == key.tableId();
                case CatalogChange.AlterRelationAttributes(long tableId, AttributeChange.SetSequenceValue set) ->
                    key.equals(new SequenceKey(tableId, set.sequenceId()));
                default -> false;
            };
            if (beginsSequence) {
                return uncommittedValues.computeIfAbsent(change, _ -> new HashMap<>());
            }
        }
        return null;
    }

    /** Several threads may wait, and the statement's ticket must remain the target of a cancellation. */
    private <T> T awaitCommit(CompletableFuture<T> commit) {
        while (Blocking.awaitFuture(
                commit.handle((_, _) -> false).completeOnTimeout(true, 100, TimeUnit.MILLISECONDS))) {
            session.getCancellation().throwIfCanceled();
        }
        return Blocking.awaitFuture(commit);
    }

    private ControlPlane getControlPlane() {
        return session.getServices().getControlPlane();
    }

    private static CatalogChange createChange(SequenceKey key, long lastValue) {
        return new CatalogChange.AlterRelationAttributes(
                key.tableId(), new AttributeChange.SetSequenceValue(key.sequenceId(), lastValue));
    }

    private long requireDefined(@Nullable Long value, String description) {
        if (value == null) {
            SqlError error = new SqlError(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, description + " is not yet defined in this session");
            throw new SqlException(
                    session.getRequestIds().isKnownRepeat()
                            ? error.withDetail(
                                            "The request id has already committed, so this transaction has skipped its writes.")
                                    .withHint("Read the row by its other columns.")
                            : error);
        }
        return value;
    }
}
