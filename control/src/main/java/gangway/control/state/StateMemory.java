package gangway.control.state;

import static gangway.control.catalog.StateSizes.COPY_COUNT;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogUsage;
import gangway.control.catalog.HistoryExpiry;
import gangway.control.catalog.StateSizes;
import gangway.control.protocol.Command;
import gangway.control.protocol.StateLimits;
import gangway.plan.catalog.QualifiedName;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the replicated state within its {@link StateLimits}, which the leader sets from cluster version 2 on. The <i>durable</i> part,
 * which is the catalog and the request ids, grows by commits, and this class refuses them. The <i>transient</i> parts have limits of
 * their own, which this class lowers to what is free.
 */
public final class StateMemory {
    /** A team may hold this many times what is free. The largest is thus refused first, and leaves room for the others. */
    private static final int TEAM_FACTOR = 4;

    /** Before that, from this factor on, it loses the history that no snapshot holds. */
    private static final int HISTORY_FACTOR = 3;

    private static final int RESERVE_DIVISOR = 16;
    private static final long MAX_RESERVE_BYTES = 96 << 20;

    /** Ended epochs keep their statistics while the durable part is below this fraction of the limit. */
    private static final int PAST_STATISTICS_DIVISOR = 4;

    private final ReplicatedCatalog catalogs;
    private final TicketRegistry tickets;
    private StateLimits limits;

    StateMemory(ReplicatedCatalog catalogs, TicketRegistry tickets, StateLimits limits) {
        this.catalogs = catalogs;
        this.tickets = tickets;
        this.limits = limits;
    }

    public StateLimits getLimits() {
        return limits;
    }

    void setLimits(StateLimits newLimits) {
        limits = newLimits;
    }

    public long getCatalogBytes() {
        return catalogs.usage.getByteCount();
    }

    public long getDurableBytes() {
        return getCatalogBytes() + COPY_COUNT * tickets.requests.getCommittedBytes();
    }

    /** Returns the team's share of {@link #getDurableBytes}. */
    public long getTeamBytes(String team) {
        return catalogs.usage.getByteCount(team) + COPY_COUNT * tickets.requests.getCommittedBytes(team);
    }

    public long getTransientBytes() {
        return tickets.getMeasuredBytes()
                + tickets.requests.getFinishedBytes()
                + COPY_COUNT * (tickets.audit.outbox.getTotalBytes() + catalogs.getWriteHistoryBytes());
    }

    /** Runs before each entry, so the limits of the transient parts are a function of a state that a snapshot can have. */
    void limitTransientParts() {
        long freeBytes = limits.stateBytes() - getDurableBytes() - getTransientBytes();
        tickets.setMaxMeasuredBytes(computePartLimit(tickets.getMeasuredBytes(), freeBytes));
        tickets.requests.limitFinishedBytes(computePartLimit(tickets.requests.getFinishedBytes(), freeBytes) / 2);
        AuditOutbox outbox = tickets.audit.outbox;
        outbox.setAvailableBytes(computePartLimit(COPY_COUNT * outbox.getTotalBytes(), freeBytes) / COPY_COUNT);
        catalogs.setAvailableWriteHistoryBytes(
                computePartLimit(COPY_COUNT * catalogs.getWriteHistoryBytes(), freeBytes) / COPY_COUNT);
        tickets.history.setAvailableTextBytes(computeReserveBytes(limits.stateBytes()) / COPY_COUNT);
    }

    /** Throws SQLSTATE 54000 unless the state has room for {@code commit}, which makes {@code change} to the catalog. */
    void checkCommit(Command.CommitTransaction commit, CatalogUsage.Change change) {
        long requestBytes = StateSizes.measureValue(commit.request());
        CommitPurpose purpose = CommitPurpose.classifyCommit(commit);
        if (purpose == CommitPurpose.CLEANUP || change.getByteCount() + requestBytes <= 0) {
            return;
        }
        long freeBytes = computeFreeBytes(limits, getTransientBytes() + requestBytes, change.getByteCount())
                + (purpose == CommitPurpose.PREPARATION ? computeReserveBytes(getLowerLimitBytes(limits)) : 0);
        Map<String, Long> addedBytesByTeam = new TreeMap<>(change.getBytesByTeam());
        if (commit.request() != null) {
            addedBytesByTeam.merge(commit.request().team(), requestBytes, Long::sum);
        }
        boolean limitsTeams = !isRestoreOfPresentTables(change);
        addedBytesByTeam.forEach((team, addedBytes) -> {
            long teamBytes = getTeamBytes(team) + addedBytes;
            if (limitsTeams && addedBytes > 0 && teamBytes > TEAM_FACTOR * freeBytes) {
                throw createRefusal(
                        "team \"%s\" would hold %s bytes of the cluster's metadata, but a team may hold only %s times the %s bytes that would be free"
                                .formatted(team, teamBytes, TEAM_FACTOR, Math.max(0, freeBytes)));
            }
        });
        if (freeBytes < 0) {
            throw createRefusal("the cluster's metadata would exceed its limit by %s bytes".formatted(-freeBytes));
        }
    }

    /**
     * Returns whether the commit stages or publishes tables of a backup, and no copies of snapshots. The shares of their teams depend on
     * the order in which the source grew, so only the total is limited. A temporary schema owns such a staged table. The staged copies
     * have another owner, which is limited like a team.
     */
    private boolean isRestoreOfPresentTables(CatalogUsage.Change change) {
        Catalog catalog = catalogs.getCatalog();
        List<String> stagingOwners = change.getBytesByTeam().keySet().stream()
                .filter(owner -> owner.startsWith(QualifiedName.TEMPORARY_SCHEMA)
                        && !catalog.teams().containsKey(owner))
                .toList();
        return !stagingOwners.isEmpty() && stagingOwners.stream().allMatch(catalog::hasSchema);
    }

    /** Returns what the history must give up. {@code ownLimits} are the leader's, and apply until the upgrade is finalized. */
    public HistoryExpiry.MemoryShortage findShortage(StateLimits ownLimits) {
        boolean isEnforced = !limits.equals(StateLimits.NONE);
        StateLimits effectiveLimits = isEnforced ? limits : ownLimits;
        // The loss of history is permanent, so the transient parts never cause it.
        long freeBytes = computeFreeBytes(effectiveLimits, 0, 0);
        Map<String, Long> excessBytesByTeam = new TreeMap<>();
        long durableBytes = getDurableBytes();
        for (String team : catalogs.usage.getBytesByTeam().keySet()) {
            long teamBytes = getTeamBytes(team);
            long excessBytes = (teamBytes - HISTORY_FACTOR * freeBytes) / (HISTORY_FACTOR + 1);
            // A state may be above its limit because of an upgrade or one node's small heap, which must not erase all
            // history.
            // Without refusals, however, nothing else stops a team that fills it.
            if (excessBytes > 0 && (freeBytes >= 0 || (!isEnforced && teamBytes > durableBytes / 2))) {
                excessBytesByTeam.put(team, excessBytes);
            }
        }
        return new HistoryExpiry.MemoryShortage(
                isEnforced && durableBytes > getLowerLimitBytes(limits) / PAST_STATISTICS_DIVISOR, excessBytesByTeam);
    }

    /** Returns by how much the durable part could still grow beside {@code otherBytes}, after the catalog has grown. */
    private long computeFreeBytes(StateLimits maxima, long otherBytes, long addedCatalogBytes) {
        long transientBytes = Math.max(otherBytes, 2 * computeReserveBytes(maxima.stateBytes()));
        return Math.min(
                        maxima.stateBytes() - transientBytes - getDurableBytes(),
                        maxima.catalogBytes() - getCatalogBytes())
                - addedCatalogBytes;
    }

    /** A part leaves a quarter of what it could take to the commits and the other parts. */
    private long computePartLimit(long usedBytes, long freeBytes) {
        return Math.max(computeReserveBytes(limits.stateBytes()), (usedBytes + freeBytes) / 4 * 3);
    }

    /**
     * Returns what each transient part, and {@link CommitPurpose#PREPARATION}, can have in a full state. The durable part leaves twice
     * that much free.
     */
    private static long computeReserveBytes(long limitBytes) {
        return Math.min(MAX_RESERVE_BYTES, limitBytes / RESERVE_DIVISOR);
    }

    private static long getLowerLimitBytes(StateLimits maxima) {
        return Math.min(maxima.stateBytes(), maxima.catalogBytes());
    }

    private SqlException createRefusal(String message) {
        return new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                message,
                ("Drop snapshots, views, functions or tables, or use fewer request ids. An administrator can increase the"
                                + " heaps: the managers hold %s of %s bytes, and the coordinators %s of %s.")
                        .formatted(
                                getDurableBytes() + getTransientBytes(),
                                limits.stateBytes(),
                                getCatalogBytes(),
                                limits.catalogBytes()));
    }
}
