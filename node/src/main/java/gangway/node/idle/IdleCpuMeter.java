package gangway.node.idle;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures how idle the CPUs in this process's affinity mask are. The JDK's load figures ignore that mask. Not thread-safe. */
final class IdleCpuMeter {
    private static final Pattern AFFINITY_LINE = Pattern.compile("Cpus_allowed:\\s*(\\S+)");
    private static final Pattern CPU_LINE = Pattern.compile("cpu(\\d+) (\\d+) (\\d+) (\\d+) (\\d+) (\\d+)");

    /** The groups of {@link #CPU_LINE} are the CPU's index, and its user, nice, system, idle and iowait ticks. */
    private static final int FIRST_IDLE_GROUP = 5;

    private static final int NICE_GROUP = 3;

    private final Path procDirectory;
    private final boolean countsNiceAsIdle;
    private final BigInteger affinityMask;
    private long lastIdleTicks;
    private long lastTotalTicks;

    IdleCpuMeter(Path procDirectory, boolean countsNiceAsIdle) throws IOException {
        this.countsNiceAsIdle = countsNiceAsIdle;
        this.procDirectory = procDirectory;
        String mask = AFFINITY_LINE
                .matcher(Files.readString(procDirectory.resolve("self/status")))
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
        affinityMask = new BigInteger(mask.replace(",", ""), 16);
        var _ = measureIdleFraction();
    }

    /** Returns the idle share of the CPU time since the previous call. */
    double measureIdleFraction() throws IOException {
        long idleTicks = 0;
        long totalTicks = 0;
        Matcher line = CPU_LINE.matcher(Files.readString(procDirectory.resolve("stat")));
        while (line.find()) {
            if (affinityMask.testBit(Integer.parseInt(line.group(1)))) {
                for (int group = 2; group <= line.groupCount(); group++) {
                    long ticks = Long.parseLong(line.group(group));
                    totalTicks += ticks;
                    idleTicks += group >= FIRST_IDLE_GROUP || (countsNiceAsIdle && group == NICE_GROUP) ? ticks : 0;
                }
            }
        }
        double fraction = (double) (idleTicks - lastIdleTicks) / (double) Math.max(1, totalTicks - lastTotalTicks);
        lastIdleTicks = idleTicks;
        lastTotalTicks = totalTicks;
        return fraction;
    }
}
