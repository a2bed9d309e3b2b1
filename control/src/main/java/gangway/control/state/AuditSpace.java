package gangway.control.state;

import com.google.common.collect.Iterables;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.audit.Actor;
import gangway.control.audit.AuditRecord;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.StorageUsage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps one team's query history from filling the workers' disks. While they are short of space, the teams that have added most of it are
 * refused. Deleting their rows instead would let a team erase its history with a flood.
 */
public final class AuditSpace {
    /** A smaller history, or one below this fraction of all tables, is not the cause of a shortage. */
    private static final long MIN_STORED_BYTES = 1L << 30;

    private static final int STORED_SHARE_DIVISOR = 4;

    /** All counts are halved when their sum exceeds this, so that they describe the latest rows. */
    private static final long WINDOW_BYTES = 4L << 30;

    private static final int TEAM_SHARE_DIVISOR = 4;

    /** Workers repeat their reports while a shortage lasts. */
    private static final long SHORTAGE_DURATION_MILLIS = 10_000;

    /** The replicated fields. {@code shortageEndMillis} is a cluster time. */
    public record Snapshot(Map<String, Long> recentBytesByTeam, long shortageEndMillis) {}

    private final ApplyContext context;
    private final Map<String, Long> recentBytesByTeam;
    private long shortageEndMillis;

    AuditSpace(ApplyContext context, Snapshot snapshot) {
        this.context = context;
        recentBytesByTeam = new TreeMap<>(snapshot.recentBytesByTeam());
        shortageEndMillis = snapshot.shortageEndMillis();
    }

    /** Returns whether the history is large enough to be a cause of a shortage of space. */
    public static boolean isHistoryLarge(StorageUsage usage) {
        return usage.getByteCount(AuditSchema.TEAM)
                >= Math.max(MIN_STORED_BYTES, sumBytes(usage.bytesByOwner()) / STORED_SHARE_DIVISOR);
    }

    void recordShortage() {
        shortageEndMillis = context.clusterTimeMillis + SHORTAGE_DURATION_MILLIS;
    }

    void addStoredRecords(List<AuditRecord> records) {
        for (AuditRecord.StatementRecord statement : Iterables.filter(records, AuditRecord.StatementRecord.class)) {
            SqlError error = statement.end().error();
            long byteCount = statement.details().estimateBytes()
                    + (error == null ? 0 : error.message().length());
            recentBytesByTeam.merge(statement.getActor().team(), byteCount, Long::sum);
        }
        if (sumBytes(recentBytesByTeam) > WINDOW_BYTES) {
            recentBytesByTeam.replaceAll((_, byteCount) -> byteCount / 2);
            recentBytesByTeam.values().removeIf(byteCount -> byteCount == 0);
        }
    }

    /** An administrator is never refused, because its statement may be the repair. */
    boolean isRefused(Actor actor) {
        return context.clusterTimeMillis < shortageEndMillis
                && !actor.isPrivileged()
                && recentBytesByTeam.getOrDefault(actor.team(), 0L) > sumBytes(recentBytesByTeam) / TEAM_SHARE_DIVISOR;
    }

    static SqlError createRefusal(String team) {
        return new SqlError(
                        SqlState.DISK_FULL,
                        "a worker's disk is nearly full, and team \"%s\" has added more than a quarter of the latest query history"
                                .formatted(team))
                .withHint(
                        "An administrator can free disk space, or delete rows of gangway.stored_statements and vacuum it.");
    }

    Snapshot createSnapshot() {
        return new Snapshot(new TreeMap<>(recentBytesByTeam), shortageEndMillis);
    }

    private static long sumBytes(Map<String, Long> bytesByTeam) {
        return bytesByTeam.values().stream().mapToLong(Long::longValue).sum();
    }
}
