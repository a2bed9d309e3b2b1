package gangway.control.state;

import static java.util.Objects.requireNonNullElse;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.audit.Actor;
import gangway.control.audit.AuditRecord;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.StateSizes;
import gangway.control.protocol.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * The history records that no table has yet, oldest first. A record's position is the number of records before it. The commit that
 * stores records also removes them here, so each is stored exactly once.
 */
public final class AuditOutbox {
    static final long MAX_TEAM_BYTES = 32 << 20;

    private static final long MAX_OVERFLOW_BYTES = MAX_TEAM_BYTES * 3 / 2;

    /** A team's limit is at most half of what is free of this, so that a few teams at their limits leave room for the others. */
    static final long MAX_SHARED_BYTES = 128 << 20;

    static final long GUARANTEED_TEAM_BYTES = 512 << 10;

    /** The guarantee falls to this if the managers' heaps cannot hold it for all teams. */
    private static final long MIN_TEAM_BYTES = 32 << 10;

    static final long PAGE_BYTES = 8 << 20;

    /** Administrators have a limit of their own, so that no team can exclude them from a repair. No team name has this character. */
    private static final String ADMINISTRATORS = "\0";

    /** The replicated fields. */
    public record Snapshot(long firstPosition, List<AuditRecord> records) {}

    private final Deque<AuditRecord> records = new ArrayDeque<>();
    private final Map<String, Long> bytesByTeam = new HashMap<>();
    private long totalBytes;

    /** Omits what a team has above {@link #MAX_OVERFLOW_BYTES}, as after the end of a long queue, which {@link TicketMemory} bounds. */
    private long sharedBytes;

    /** What the records' texts need beyond their estimates, which count one byte for any character. */
    private long textOverheadBytes;

    private long firstPosition;
    private long availableBytes = Long.MAX_VALUE;

    AuditOutbox(Snapshot snapshot) {
        firstPosition = snapshot.firstPosition();
        snapshot.records().forEach(this::addRecord);
    }

    void addRecord(AuditRecord auditRecord) {
        records.add(auditRecord);
        addBytes(auditRecord.getActor(), auditRecord.estimateBytes());
        textOverheadBytes += measureTextOverhead(auditRecord);
    }

    private static long measureTextOverhead(AuditRecord auditRecord) {
        if (!(auditRecord instanceof AuditRecord.StatementRecord statement)) {
            return 0;
        }
        String sql = statement.details().sql();
        return StateSizes.measureValue(sql) / StateSizes.COPY_COUNT - sql.length();
    }

    /** Counts {@code byteCount}, which may be negative, toward the limit of {@code actor}. */
    void addBytes(Actor actor, long byteCount) {
        totalBytes += byteCount;
        bytesByTeam.compute(getAccount(actor), (_, previous) -> {
            long previousBytes = requireNonNullElse(previous, 0L);
            long sum = previousBytes + byteCount;
            sharedBytes += Math.min(sum, MAX_OVERFLOW_BYTES) - Math.min(previousBytes, MAX_OVERFLOW_BYTES);
            return sum == 0 ? null : sum;
        });
    }

    /** Returns the size of one copy of the outbox in a manager's heap. */
    long getTotalBytes() {
        return totalBytes + textOverheadBytes;
    }

    /** Lowers the limits while the managers' heaps have less than {@link #MAX_SHARED_BYTES} free. */
    void setAvailableBytes(long byteCount) {
        availableBytes = byteCount;
    }

    long getByteCount(String team) {
        return bytesByTeam.getOrDefault(team, 0L);
    }

    /** Returns whether the new work of {@code actor} must be refused. */
    boolean isFull(Actor actor) {
        return getByteCount(getAccount(actor)) > getLimit(actor);
    }

    /** Returns whether even a record that cannot be refused, such as that of a failed statement, has no room. */
    boolean isOverflowing(Actor actor) {
        return getByteCount(getAccount(actor)) > getLimit(actor) * 3 / 2;
    }

    private static String getAccount(Actor actor) {
        return actor.isPrivileged() ? ADMINISTRATORS : actor.team();
    }

    private long getLimit(Actor actor) {
        long usableBytes = availableBytes - textOverheadBytes;
        long guaranteedBytes =
                Math.clamp(usableBytes / 2 / Math.max(1, bytesByTeam.size()), MIN_TEAM_BYTES, GUARANTEED_TEAM_BYTES);
        return actor.isPrivileged()
                ? Math.clamp(usableBytes / 2, GUARANTEED_TEAM_BYTES, MAX_TEAM_BYTES)
                : Math.clamp(
                        (Math.min(MAX_SHARED_BYTES, usableBytes) - sharedBytes) / 2, guaranteedBytes, MAX_TEAM_BYTES);
    }

    SqlError createFullError(Actor actor) {
        String subject = actor.isPrivileged() ? "administrators have" : "team \"%s\" has".formatted(actor.team());
        return new SqlError(
                        SqlState.INSUFFICIENT_RESOURCES,
                        "%s %s bytes of query history that are not yet stored, but the limit is %s"
                                .formatted(subject, getByteCount(getAccount(actor)), getLimit(actor)))
                .withHint("Retry later. An administrator finds the cause in the tickets of team %s."
                        .formatted(AuditSchema.TEAM));
    }

    long getEndPosition() {
        return firstPosition + records.size();
    }

    /** Returns the oldest records if {@code includesRecords}, and otherwise only the positions. */
    ReadResult.AuditRecords readPage(boolean includesRecords, long countedRowCount) {
        List<AuditRecord> page = new ArrayList<>();
        long byteCount = 0;
        for (Iterator<AuditRecord> iterator = records.iterator();
                includesRecords && iterator.hasNext() && byteCount < PAGE_BYTES; ) {
            page.add(iterator.next());
            byteCount += page.getLast().estimateBytes();
        }
        return new ReadResult.AuditRecords(
                firstPosition, getEndPosition(), totalBytes, page, includesRecords, countedRowCount);
    }

    /** Throws 40001 unless {@code removal} names the oldest records. */
    void checkRemoval(CatalogChange.RemoveAuditRecords removal) {
        if (removal.firstPosition() != firstPosition || removal.recordCount() > records.size()) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the history records from position %s have already been stored".formatted(removal.firstPosition()));
        }
    }

    /** Returns the removed records. */
    List<AuditRecord> removeRecords(int recordCount) {
        List<AuditRecord> removedRecords = new ArrayList<>();
        for (int index = 0; index < recordCount; index++) {
            AuditRecord removed = records.remove();
            addBytes(removed.getActor(), -removed.estimateBytes());
            textOverheadBytes -= measureTextOverhead(removed);
            removedRecords.add(removed);
        }
        firstPosition += recordCount;
        return removedRecords;
    }

    Snapshot createSnapshot() {
        return new Snapshot(firstPosition, List.copyOf(records));
    }
}
