package gangway.tests.faults;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import gangway.tests.faults.injector.NodeProcess;
import gangway.tests.faults.injector.ProcessCluster;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A false lease expiry fails that coordinator's long query, which the checker reports as an error without a fault. */
@Command(name = "soak", description = "Runs the workload without faults, and checks that no resource grows.")
final class SoakCommand implements Callable<Integer> {
    private static final int SAMPLE_COUNT = 15;
    private static final int BASELINE_SAMPLE_COUNT = 10;
    private static final double MAX_GROWTH_FACTOR = 1.25;
    private static final long MAX_GROWTH_OFFSET = 16;

    @Mixin
    RunOptions options;

    @Option(names = "--minutes")
    int durationMinutes = 30;

    private final ListMultimap<String, Long> samplesByResource =
            MultimapBuilder.treeKeys().arrayListValues().build();

    @Override
    public Integer call() throws Exception {
        int exitStatus = CheckCommand.printReport(
                LocalRun.runAndCheck(options, 3, _ -> {}, (cluster, _) -> collectSamples(cluster)));
        for (String resource : samplesByResource.keySet()) {
            List<Long> samples = samplesByResource.get(resource);
            long baseline = Collections.max(samples.subList(0, BASELINE_SAMPLE_COUNT));
            boolean hasGrown = Collections.max(samples) > MAX_GROWTH_FACTOR * (double) baseline + MAX_GROWTH_OFFSET;
            System.out.printf("%s%s: %s%n", resource, hasGrown ? " HAS GROWN" : "", samples);
            exitStatus |= hasGrown ? 1 : 0;
        }
        return exitStatus;
    }

    /** Syncs remove tombstones and compactions empty a Raft log, so a single read could have any value up to the peak. */
    private static Map<String, Long> measurePeaks(ProcessCluster cluster, long endNanos) throws Exception {
        Map<String, Long> peaksByResource = new HashMap<>();
        do {
            peaksByResource.merge(
                    "peak tombstones",
                    Long.valueOf(cluster.awaitValue("SELECT sum(tombstone_count) FROM gangway.workers")),
                    Math::max);
            for (NodeProcess node : cluster.listNodes()) {
                peaksByResource.merge("peak Raft log KiB of " + node.getName(), node.measureRaftLogKib(), Math::max);
            }
            Thread.sleep(250);
        } while (System.nanoTime() < endNanos);
        return peaksByResource;
    }

    private void collectSamples(ProcessCluster cluster) throws Exception {
        long startNanos = System.nanoTime();
        for (int sample = 1; sample <= SAMPLE_COUNT; sample++) {
            long endNanos = startNanos + TimeUnit.MINUTES.toNanos(durationMinutes) * sample / SAMPLE_COUNT;
            measurePeaks(cluster, endNanos).forEach(samplesByResource::put);
            for (NodeProcess node : cluster.listNodes()) {
                node.measureResources()
                        .forEach((resource, value) -> samplesByResource.put(resource + " of " + node.getName(), value));
            }

            samplesByResource.put(
                    "segments", Long.valueOf(cluster.awaitValue("SELECT sum(segment_count) FROM gangway.shards")));
        }
    }
}
