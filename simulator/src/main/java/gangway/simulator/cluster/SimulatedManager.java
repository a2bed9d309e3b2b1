package gangway.simulator.cluster;

import gangway.control.health.PeerEvidence;
import gangway.control.manager.ManagerController;
import gangway.control.manager.OutboundMessage;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.ManagerMessage;
import gangway.control.state.ClusterSnapshot;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Hosts a {@link ManagerController}. It restarts from its latest snapshot, or from an empty disk. */
final class SimulatedManager extends SimulatedNode {
    private static final Pattern HEARTBEAT_SILENCE = Pattern.compile("no heartbeat for (\\d+) ms");

    private ManagerController controller;
    private int appliedCount;
    private @Nullable ClusterSnapshot snapshot;
    private int snapshotEntryCount;
    /** The term in which this manager believes that it leads, or 0. */
    private long leaderTerm;

    private boolean hasEntryInFlight;

    SimulatedManager(Simulation simulation, String name) {
        super(simulation, name);
        controller = new ManagerController(name, this::onWarning, Runnable::run);
    }

    private void onWarning(String warning) {
        simulation.traceEvent(name, warning);
        Matcher silence = HEARTBEAT_SILENCE.matcher(warning);
        if (silence.find() && Long.parseLong(silence.group(1)) >= PeerEvidence.MAX_TIMEOUT_MILLIS) {
            simulation.incrementCounter(Counter.DELAYED_DEATH_VERDICTS);
        }
    }

    @Override
    void onStart() {
        controller = new ManagerController(name, this::onWarning, Runnable::run);
        if (!simulation.isUpgrade) {
            controller.foundAtNewestVersion();
        }
        appliedCount = 0;
        leaderTerm = 0;
        hasEntryInFlight = false;
        if (snapshot != null && loop.drawBoolean(0.8)) {
            controller.restoreSnapshot(snapshot);
            appliedCount = snapshotEntryCount;
            simulation.incrementCounter(Counter.SNAPSHOT_RESTORES);
        }
    }

    @Override
    void onCrash() {
        simulation.log.onManagerCrashed(this);
    }

    @Override
    void onTick() {
        controller.onTick(readClockMillis());
        proposeEntry();
    }

    @Override
    void onMessage(SimulatedNode sender, Object message) {
        sendMessages(controller.onMessage(sender.name, (ManagerMessage) message, readClockMillis()));
        proposeEntry();
    }

    void onConnectionLost(String address) {
        runTask(() -> controller.onConnectionLost(address, readClockMillis()));
    }

    void becomeLeader(long term) {
        followLeader();
        leaderTerm = term;
        simulation.traceEvent(name, "leads");
        sendMessages(controller.onLeadershipGained(term, readClockMillis()));
    }

    void followLeader() {
        if (leaderTerm != 0) {
            leaderTerm = 0;
            controller.onLeadershipLost();
        }
        applyEntries();
    }

    private void proposeEntry() {
        LogEntry entry = hasEntryInFlight ? null : controller.pollEntry(readClockMillis(), 1 + loop.getNowMillis());
        if (entry == null) {
            return;
        }
        hasEntryInFlight = true;
        long proposalTerm = leaderTerm;
        scheduleTask(loop.random.nextInt(1, 8), () -> {
            boolean isCommitted = simulation.log.tryCommitEntry(this, proposalTerm, entry);
            // The delay lets a crash or pause fall between a commit and its replies.
            scheduleTask(loop.random.nextInt(4), () -> {
                hasEntryInFlight = false;
                if (isCommitted) {
                    applyEntries();
                }
                proposeEntry();
            });
        });
    }

    private void applyEntries() {
        List<LogEntry> entries = simulation.log.getEntries();
        while (appliedCount < entries.size()) {
            sendMessages(controller.applyEntry(entries.get(appliedCount), readClockMillis()));
            simulation.ledgerChecker.checkReplica(name, appliedCount++, controller.getState());
            if (loop.drawBoolean(0.02)) {
                snapshot = controller.createSnapshot();
                snapshotEntryCount = appliedCount;
            }
        }
    }

    private void sendMessages(List<OutboundMessage> messages) {
        for (OutboundMessage outbound : messages) {
            simulation.network.sendMessage(this, outbound.address(), outbound.message());
        }
    }
}
