package gangway.simulator.cluster;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;

/** Delivers messages to whichever boot has the address on arrival. It loses, delays, duplicates and reorders them. */
final class Network {
    private static final long MAX_DELAY_MILLIS = 12_000;
    private static final int START_FAULT_BIAS = 3;

    private final Simulation simulation;
    private final EventLoop loop;
    private final Map<String, SimulatedNode> nodesByAddress = new HashMap<>();
    private double lossRate;
    private double delayRate;
    private double duplicationRate;

    Network(Simulation simulation) {
        this.simulation = simulation;
        loop = simulation.loop;
    }

    void addNode(SimulatedNode node) {
        nodesByAddress.put(node.name, node);
    }

    SimulatedNode getNode(String address) {
        return requireNonNull(nodesByAddress.get(address), address);
    }

    void setFaultsEnabled(boolean isEnabled) {
        lossRate = isEnabled ? simulation.scenario.getRate(Fault.MESSAGE_LOSS) : 0;
        delayRate = isEnabled ? simulation.scenario.getRate(Fault.MESSAGE_DELAY) : 0;
        duplicationRate = isEnabled ? simulation.scenario.getRate(Fault.MESSAGE_DUPLICATION) : 0;
    }

    void sendMessage(SimulatedNode sender, String address, Object message) {
        SimulatedNode receiver = getNode(address);
        if (sender.unreachableNodes.contains(receiver) || loop.drawBoolean(lossRate)) {
            return;
        }
        Runnable delivery = () -> receiver.runTask(() -> {
            simulation.traceEvent(receiver.name, message);
            receiver.onMessage(sender, message);
        });
        // A late start is what fences and tombstones defend against, so starts are delayed and duplicated more often.
        int bias = message instanceof TaskMessage.Start ? START_FAULT_BIAS : 1;
        loop.scheduleTask(loop.drawBoolean(bias * delayRate) ? loop.drawDuration(MAX_DELAY_MILLIS) : 1, delivery);
        if (loop.drawBoolean(bias * duplicationRate)) {
            loop.scheduleTask(loop.drawDuration(MAX_DELAY_MILLIS), delivery);
        }
    }
}
