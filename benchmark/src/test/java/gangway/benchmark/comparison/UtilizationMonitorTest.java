package gangway.benchmark.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import java.util.List;
import org.junit.jupiter.api.Test;

class UtilizationMonitorTest {
    @Test
    void ignoresIntervalsInWhichTheQueueWasEmpty() {
        List<LinuxProcesses.CpuTimes> samples = List.of(
                new LinuxProcesses.CpuTimes(0, 0, 0),
                new LinuxProcesses.CpuTimes(100, 1, 3),
                new LinuxProcesses.CpuTimes(200, 4, 4),
                new LinuxProcesses.CpuTimes(300, 4, 8));

        assertThat(UtilizationMonitor.computeBusyPercent(samples, ImmutableRangeSet.of(Range.closedOpen(50L, 250L))))
                .isEqualTo(75);
    }
}
