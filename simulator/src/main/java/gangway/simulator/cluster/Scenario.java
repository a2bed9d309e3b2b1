package gangway.simulator.cluster;

import gangway.control.state.CoordinatorRegistry;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The parameters of one run. Clusters and limits are tiny, so that nearly every grant contends with another.
 *
 * @param rackCount worker i starts in rack i modulo this number; 0 if the workers start without racks
 * @param hasStorage whether queries read and write a table
 * @param changesLayout whether that table also gets updates and layout changes
 * @param faultDurationMillis how long faults and new queries arrive
 * @param messageFaultRate the probability of each enabled kind of message fault
 */
record Scenario(
        int managerCount,
        int coordinatorCount,
        int workerCount,
        int rackCount,
        int teamCount,
        int threadCapacity,
        boolean hasStorage,
        boolean changesLayout,
        long faultDurationMillis,
        long maxOutageMillis,
        double messageFaultRate,
        Set<Fault> faults) {
    static final int MAX_RACK_COUNT = 3;

    static Scenario drawScenario(EventLoop loop, boolean changesLayout) {
        boolean isTimely = loop.drawBoolean(0.15);
        Set<Fault> faults = EnumSet.noneOf(Fault.class);
        for (Fault fault : Fault.values()) {
            if (isTimely ? fault.preservesTimeBounds && loop.drawBoolean(0.8) : loop.drawBoolean(0.5)) {
                faults.add(fault);
            }
        }
        // Rare long outages outlast the replacement of a worker, and the retention of a coordinator's channel.
        long maxOutageMillis = loop.drawBoolean(0.0005)
                ? 2 * CoordinatorRegistry.RETENTION_MILLIS
                : loop.drawBoolean(0.03) ? 120_000 : 13_000;
        boolean hasStorage = loop.drawBoolean(0.3) || changesLayout;
        boolean hasRacks = hasStorage && loop.drawBoolean(0.6);
        if (!hasRacks) {
            faults.removeAll(EnumSet.of(Fault.RACK_LOSS, Fault.RACK_CHANGE));
        } else if (faults.contains(Fault.RACK_CHANGE) || maxOutageMillis > 13_000) {
            // Either can leave a shard in one rack, whose disks no promise covers.
            faults.remove(Fault.RACK_LOSS);
        }
        int minRackCount = faults.contains(Fault.RACK_CHANGE) ? 0 : 2;
        return new Scenario(
                isTimely ? 3 : loop.drawElement(List.of(1, 3, 3, 3, 5)),
                loop.random.nextInt(1, 4),
                hasRacks ? loop.random.nextInt(3, 8) : loop.random.nextInt(1, 6),
                hasRacks ? loop.random.nextInt(minRackCount, MAX_RACK_COUNT + 1) : 0,
                loop.random.nextInt(1, 4),
                loop.random.nextInt(2, 7),
                hasStorage,
                changesLayout,
                loop.random.nextLong(3_000, 20_000) * (changesLayout ? 2 : 1),
                maxOutageMillis,
                loop.random.nextDouble(0.01, 0.25),
                faults);
    }

    boolean isTimely() {
        return managerCount > 1 && faults.stream().allMatch(fault -> fault.preservesTimeBounds);
    }

    double getRate(Fault messageFault) {
        return faults.contains(messageFault) ? messageFaultRate : 0;
    }
}
