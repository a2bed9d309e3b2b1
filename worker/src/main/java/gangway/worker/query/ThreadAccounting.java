package gangway.worker.query;

import gangway.control.ticket.WorkerGrant;
import gangway.rpc.query.WorkerStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts each team's reserved threads and permits in use, independently of the ledger. Thread-safe. */
public final class ThreadAccounting implements AutoCloseable {
    private static final class Counters {
        int reservedThreads;
        int runningThreads;
        int peakReservedThreads;
        int peakRunningThreads;
        long cpuNanos;
    }

    private final Map<String, Counters> countersByTeam = new HashMap<>();
    private final @Nullable AuditLog auditLog;

    public ThreadAccounting(@Nullable AuditLog auditLog) {
        this.auditLog = auditLog;
    }

    synchronized void recordReservation(WorkerGrant grant) {
        Counters counters = getCounters(grant);
        counters.reservedThreads += grant.threadCount();
        counters.peakReservedThreads = Math.max(counters.peakReservedThreads, counters.reservedThreads);
        appendAuditEvent("reserve", grant);
    }

    synchronized void recordRelease(WorkerGrant grant) {
        getCounters(grant).reservedThreads -= grant.threadCount();
        appendAuditEvent("release", grant);
    }

    synchronized void addRunningThreads(WorkerGrant grant, int threadCount) {
        Counters counters = getCounters(grant);
        counters.runningThreads += threadCount;
        counters.peakRunningThreads = Math.max(counters.peakRunningThreads, counters.runningThreads);
    }

    synchronized void addCpuTime(WorkerGrant grant, long cpuNanos) {
        getCounters(grant).cpuNanos += cpuNanos;
    }

    synchronized List<WorkerStatus.TeamThreads> listTeams() {
        List<WorkerStatus.TeamThreads> teams = new ArrayList<>();
        countersByTeam.forEach((team, counters) -> teams.add(new WorkerStatus.TeamThreads(
                team,
                counters.reservedThreads,
                counters.runningThreads,
                counters.peakReservedThreads,
                counters.peakRunningThreads,
                counters.cpuNanos)));
        return teams;
    }

    @Override
    public synchronized void close() throws IOException {
        if (auditLog != null) {
            auditLog.close();
        }
    }

    private Counters getCounters(WorkerGrant grant) {
        return countersByTeam.computeIfAbsent(grant.team(), _ -> new Counters());
    }

    private void appendAuditEvent(String event, WorkerGrant grant) {
        if (auditLog != null) {
            auditLog.appendEvent(event, grant.ticketId(), grant.grantIndex(), grant.team(), grant.threadCount());
        }
    }
}
