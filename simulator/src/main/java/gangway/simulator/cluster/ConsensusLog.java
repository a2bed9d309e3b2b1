package gangway.simulator.cluster;

import gangway.control.protocol.LogEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A model of Raft. An entry commits only while its proposer is the elected leader and reaches a majority. Followers lag,
 * and a deposed leader believes that it leads until it reaches its successor.
 */
final class ConsensusLog {
    private static final long STEP_MILLIS = 100;
    private static final long MIN_ELECTION_MILLIS = 300;
    private static final long MAX_ELECTION_MILLIS = 1_800;

    private final Simulation simulation;
    private final EventLoop loop;
    private final List<LogEntry> entries = new ArrayList<>();
    private @Nullable SimulatedManager leader;
    private long term;
    private long electionAtMillis;

    ConsensusLog(Simulation simulation) {
        this.simulation = simulation;
        loop = simulation.loop;
    }

    List<LogEntry> getEntries() {
        return entries;
    }

    @Nullable
    SimulatedManager getLeader() {
        return leader;
    }

    /** Commits {@code entry} and returns true, or drops it. */
    boolean tryCommitEntry(SimulatedManager proposer, long proposalTerm, LogEntry entry) {
        if (!proposer.equals(leader) || proposalTerm != term || !reachesMajority(proposer)) {
            return false;
        }
        entries.add(entry);
        simulation.traceEvent("log", entry);
        simulation.ledgerChecker.onEntryCommitted(entry);
        return true;
    }

    void onManagerCrashed(SimulatedManager manager) {
        if (manager.equals(leader)) {
            startElection();
        }
    }

    /** Runs elections and replication from now on. */
    void runStep() {
        if (leader != null && !reachesMajority(leader)) {
            startElection();
        }
        if (leader == null && loop.getNowMillis() >= electionAtMillis) {
            List<SimulatedManager> candidates =
                    simulation.managers.stream().filter(this::reachesMajority).toList();
            if (!candidates.isEmpty()) {
                leader = loop.drawElement(candidates);
                simulation.incrementCounter(Counter.ELECTIONS);
                leader.becomeLeader(++term);
            }
        }
        for (SimulatedManager manager : simulation.managers) {
            if (leader != null && !manager.equals(leader) && leader.canReach(manager)) {
                manager.followLeader();
            }
        }
        loop.scheduleTask(STEP_MILLIS, this::runStep);
    }

    private void startElection() {
        leader = null;
        electionAtMillis = loop.getNowMillis() + loop.random.nextLong(MIN_ELECTION_MILLIS, MAX_ELECTION_MILLIS);
    }

    private boolean reachesMajority(SimulatedManager manager) {
        int reachedCount = 0;
        for (SimulatedManager other : simulation.managers) {
            reachedCount += manager.canReach(other) ? 1 : 0;
        }
        return 2 * reachedCount > simulation.managers.size();
    }
}
