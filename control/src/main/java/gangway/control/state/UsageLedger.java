package gangway.control.state;

import com.google.common.primitives.Longs;
import gangway.control.ticket.TeamUsage;
import gangway.control.ticket.TicketState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Accumulates each team's {@link TeamUsage}. It is replicated, so the counters survive failover and restarts. */
final class UsageLedger {
    private static final class Counters {
        long succeededCount;
        long failedCount;
        long cancelledCount;
        long waitMillis;
        final long[] waitBucketCounts;
        long cpuMillis;
        long reservedThreadMillis;

        Counters(TeamUsage usage) {
            succeededCount = usage.succeededCount();
            failedCount = usage.failedCount();
            cancelledCount = usage.cancelledCount();
            waitMillis = usage.waitMillis();
            waitBucketCounts = Longs.toArray(usage.waitBucketCounts());
            cpuMillis = usage.cpuMillis();
            reservedThreadMillis = usage.reservedThreadMillis();
        }

        TeamUsage toUsage() {
            return new TeamUsage(
                    succeededCount,
                    failedCount,
                    cancelledCount,
                    waitMillis,
                    List.copyOf(Longs.asList(waitBucketCounts)),
                    cpuMillis,
                    reservedThreadMillis);
        }
    }

    private final Map<String, Counters> countersByTeam = new HashMap<>();

    UsageLedger(Map<String, TeamUsage> snapshot) {
        snapshot.forEach((team, usage) -> countersByTeam.put(team, new Counters(usage)));
    }

    void recordAdmission(String team, long waitMillis) {
        int bucketIndex = 0;
        while (bucketIndex < TeamUsage.WAIT_BOUNDS_MILLIS.size()
                && waitMillis > TeamUsage.WAIT_BOUNDS_MILLIS.get(bucketIndex)) {
            bucketIndex++;
        }
        Counters counters = getCounters(team);
        counters.waitBucketCounts[bucketIndex]++;
        counters.waitMillis += waitMillis;
    }

    void recordGrantEnd(String team, long cpuMillis, long reservedThreadMillis) {
        Counters counters = getCounters(team);
        counters.cpuMillis += cpuMillis;
        counters.reservedThreadMillis += reservedThreadMillis;
    }

    /** Has no effect if the team has been dropped since its grant ended. */
    void addCpuTime(String team, long cpuMillis) {
        Counters counters = countersByTeam.get(team);
        if (counters != null) {
            counters.cpuMillis += cpuMillis;
        }
    }

    void recordFinish(String team, TicketState state) {
        Counters counters = getCounters(team);
        switch (state) {
            case SUCCEEDED -> counters.succeededCount++;
            case FAILED -> counters.failedCount++;
            case CANCELLED -> counters.cancelledCount++;
            case QUEUED, RUNNING -> throw new IllegalArgumentException("state must be final, got " + state);
        }
    }

    /** Removes the usage of dropped teams, so that a new team of the same name starts from zero. */
    void retainTeams(Set<String> teams) {
        countersByTeam.keySet().retainAll(teams);
    }

    void removeTeam(String team) {
        countersByTeam.remove(team);
    }

    TeamUsage getUsage(String team) {
        Counters counters = countersByTeam.get(team);
        return counters == null ? TeamUsage.ZERO : counters.toUsage();
    }

    Map<String, TeamUsage> createSnapshot() {
        Map<String, TeamUsage> snapshot = new TreeMap<>();
        countersByTeam.forEach((team, counters) -> snapshot.put(team, counters.toUsage()));
        return snapshot;
    }

    private Counters getCounters(String team) {
        return countersByTeam.computeIfAbsent(team, _ -> new Counters(TeamUsage.ZERO));
    }
}
