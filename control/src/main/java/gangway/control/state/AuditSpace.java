package gangway.control.state;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.audit.Actor;
import gangway.control.audit.AuditRecord;
import gangway.control.catalog.CatalogChange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts each team's stored query history, and refuses the teams that exceed the limit. Deleting their rows instead would let a team
 * erase its history with a flood. See journal/query-history-limit.md.
 */
public final class AuditSpace {
    /** The limit until the leader knows the disks that store the history. */
    public static final long NO_LIMIT = Long.MAX_VALUE;

    /**
     * The replicated fields.
     *
     * @param rowCount the number of rows that {@code bytesByTeam} describes, including those of administrators
     */
    public record Snapshot(Map<String, Long> bytesByTeam, long rowCount, long limitBytes) {
        static final Snapshot EMPTY = new Snapshot(Map.of(), 0, NO_LIMIT);
    }

    private final Map<String, Long> bytesByTeam;
    private long rowCount;
    private long limitBytes;

    AuditSpace(Snapshot snapshot) {
        bytesByTeam = new TreeMap<>(snapshot.bytesByTeam());
        rowCount = snapshot.rowCount();
        limitBytes = snapshot.limitBytes();
    }

    long getByteCount(String team) {
        return bytesByTeam.getOrDefault(team, 0L);
    }

    long getMaxByteCount() {
        return bytesByTeam.values().stream().mapToLong(Long::longValue).max().orElse(0);
    }

    long getRowCount() {
        return rowCount;
    }

    long getLimitBytes() {
        return limitBytes;
    }

    void setLimitBytes(long newLimitBytes) {
        limitBytes = newLimitBytes;
    }

    void addStoredRecords(List<AuditRecord> records) {
        for (AuditRecord.StatementRecord statement : Iterables.filter(records, AuditRecord.StatementRecord.class)) {
            if (!statement.isReplacement()) {
                rowCount++;
                if (!statement.getActor().isPrivileged()) {
                    bytesByTeam.merge(statement.getActor().team(), statement.estimateStoredBytes(), Long::sum);
                }
            }
        }
    }

    void replaceCounts(CatalogChange.SetAuditCounts counts) {
        bytesByTeam.clear();
        bytesByTeam.putAll(counts.bytesByTeam());
        rowCount = counts.rowCount();
    }

    /** An administrator is never refused, because its statement may be the repair. */
    boolean isRefused(Actor actor) {
        return !actor.isPrivileged() && getByteCount(actor.team()) > limitBytes;
    }

    SqlError createRefusal(String team) {
        return new SqlError(
                        SqlState.DISK_FULL,
                        "team \"%s\" has %s bytes of query history, but the workers' disks allow a team %s bytes"
                                .formatted(team, getByteCount(team), limitBytes))
                .withHint(
                        "An administrator can delete the team's rows of gangway.stored_statements, or add disk space.");
    }

    Snapshot createSnapshot() {
        return new Snapshot(new TreeMap<>(bytesByTeam), rowCount, limitBytes);
    }
}
