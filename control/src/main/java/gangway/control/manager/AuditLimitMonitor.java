package gangway.control.manager;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import gangway.control.audit.AuditSchema;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.ShardPlacement;
import gangway.control.catalog.Table;
import gangway.control.protocol.LogRecord;
import gangway.control.protocol.ManagerMessage;
import gangway.control.state.AuditSpace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Derives the limit of a team's query history from the disks of the workers that store it. The leader proposes it. */
final class AuditLimitMonitor {
    private static final long POLL_INTERVAL_MILLIS = 1_000;
    private static final long MIN_LIMIT_BYTES = 32 << 20;

    /** A team may have this fraction of a disk that has enough free space. The limit is then constant. */
    private static final int REGULAR_DIVISOR = 8;

    /** A team may add this fraction of a disk however full it is. */
    private static final int GUARANTEED_DIVISOR = 64;

    /** A team may add this fraction of a disk's free space. */
    private static final int FREE_SPACE_DIVISOR = 2;

    /** A change by less than this fraction is not worth a log entry. */
    private static final int TOLERANCE_DIVISOR = 16;

    /** What a team may add on one disk as it is, and on the same disk if it were empty. */
    private record DiskLimit(long currentBytes, long maxBytes) {}

    private final ManagerContext context;
    private final Map<String, ManagerMessage.DiskReport> reportsByWorker = new HashMap<>();
    private long nextPollAtMillis = Long.MIN_VALUE;

    AuditLimitMonitor(ManagerContext context) {
        this.context = context;
    }

    void onDiskReport(ManagerMessage.DiskReport report) {
        reportsByWorker.put(report.workerName(), report);
    }

    void pollLimit(long timeMillis) {
        if (timeMillis < nextPollAtMillis) {
            return;
        }
        nextPollAtMillis = timeMillis + POLL_INTERVAL_MILLIS;
        List<DiskLimit> limits = listDiskLimits(context.state.getCatalog());
        if (limits.isEmpty()) {
            return;
        }
        // Writes succeed without one replica, so a single full disk lowers no team's limit.
        long allowanceBytes = Math.max(
                MIN_LIMIT_BYTES,
                Math.min(
                        limits.getFirst().maxBytes(),
                        limits.get(Math.min(1, limits.size() - 1)).currentBytes()));
        long oldBytes = context.state.getAuditLimitBytes();
        // A lowered limit leaves every team its allowance, so that no team is refused for another's tables.
        long newBytes =
                Math.max(allowanceBytes, Math.min(oldBytes, context.state.getMaxAuditBytesOfTeam() + allowanceBytes));
        if (oldBytes == AuditSpace.NO_LIMIT || Math.abs(newBytes - oldBytes) > oldBytes / TOLERANCE_DIVISOR) {
            context.proposals.add(new LogRecord.SetAuditLimit(newBytes));
        }
    }

    /** Returns the limit for each worker that stores statements, lowest first, or none while only one of several has reported. */
    private List<DiskLimit> listDiskLimits(Catalog catalog) {
        Table table = AuditSchema.findStatements(catalog);
        if (table == null) {
            return List.of();
        }
        List<ShardPlacement> shards = catalog.getPlacement(table);
        Multiset<Integer> workerIndexes = HashMultiset.create();
        shards.forEach(shard -> workerIndexes.addAll(shard.getAssignedWorkers()));
        List<DiskLimit> limits = new ArrayList<>();
        for (Multiset.Entry<Integer> entry : workerIndexes.entrySet()) {
            ManagerMessage.DiskReport disk = reportsByWorker.get(catalog.getWorkerName(entry.getElement()));
            if (disk != null) {
                double storedFraction = (double) entry.getCount() / shards.size();
                long maxBytes = disk.totalBytes() / REGULAR_DIVISOR;
                long currentBytes = Math.min(
                        maxBytes,
                        Math.max(disk.totalBytes() / GUARANTEED_DIVISOR, disk.freeBytes() / FREE_SPACE_DIVISOR));
                limits.add(new DiskLimit((long) (currentBytes / storedFraction), (long) (maxBytes / storedFraction)));
            }
        }
        limits.sort(Comparator.comparingLong(DiskLimit::currentBytes));
        return limits.size() < Math.min(2, workerIndexes.elementSet().size()) ? List.of() : limits;
    }
}
