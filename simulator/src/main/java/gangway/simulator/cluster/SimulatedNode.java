package gangway.simulator.cluster;

import gangway.control.protocol.Timeouts;
import java.util.ArrayList;
import java.util.List;

/** A process with its own clock, which can crash, restart and pause. */
abstract class SimulatedNode {
    /** The name is also the address. */
    final String name;

    final Simulation simulation;
    final EventLoop loop;
    /** The nodes that this node's messages do not reach, once per active partition. */
    final List<SimulatedNode> unreachableNodes = new ArrayList<>();

    private final double clockRate;
    private long clockOffsetMillis;
    private int bootCount;
    private boolean isUp;
    private long pausedUntilMillis;

    SimulatedNode(Simulation simulation, String name) {
        this.simulation = simulation;
        this.name = name;
        loop = simulation.loop;
        clockRate = simulation.scenario.faults().contains(Fault.CLOCK_SKEW) ? loop.random.nextDouble(0.6, 1.6) : 1;
    }

    abstract void onStart();

    abstract void onTick();

    abstract void onMessage(SimulatedNode sender, Object message);

    abstract void onCrash();

    final void startProcess() {
        if (!isUp) {
            isUp = true;
            bootCount++;
            pausedUntilMillis = 0;
            clockOffsetMillis = loop.random.nextLong(-1_000_000_000, 1_000_000_000);
            simulation.traceEvent(name, "starts");
            onStart();
            scheduleTask(loop.random.nextLong(Timeouts.TICK_INTERVAL_MILLIS), this::runTick);
        }
    }

    final void crashProcess() {
        if (isUp) {
            isUp = false;
            simulation.traceEvent(name, "crashes");
            onCrash();
        }
    }

    final void pauseProcess(long durationMillis) {
        simulation.traceEvent(name, "pauses for " + durationMillis + " ms");
        pausedUntilMillis = Math.max(pausedUntilMillis, loop.getNowMillis() + durationMillis);
    }

    final boolean isUp() {
        return isUp;
    }

    final boolean isRunning() {
        return isUp && pausedUntilMillis <= loop.getNowMillis();
    }

    final boolean canReach(SimulatedNode other) {
        return isRunning()
                && other.isRunning()
                && !unreachableNodes.contains(other)
                && !other.unreachableNodes.contains(this);
    }

    final long readClockMillis() {
        return clockOffsetMillis + (long) (loop.getNowMillis() * clockRate);
    }

    /** Runs {@code action} in the current boot. A pause defers it, and a crash drops it. */
    final void scheduleTask(long delayMillis, Runnable action) {
        int scheduledBoot = bootCount;
        loop.scheduleTask(delayMillis, () -> {
            if (bootCount == scheduledBoot) {
                runTask(action);
            }
        });
    }

    /** Runs {@code action} now or, in an arbitrary order with the other deferred tasks, after the current pause. */
    final void runTask(Runnable action) {
        if (isRunning()) {
            action.run();
        } else if (isUp) {
            scheduleTask(pausedUntilMillis - loop.getNowMillis() + loop.random.nextInt(3), action);
        }
    }

    private void runTick() {
        onTick();
        scheduleTask(Timeouts.TICK_INTERVAL_MILLIS, this::runTick);
    }
}
