package gangway.control.protocol;

import gangway.columnar.SinceVersion;
import java.util.Set;

/**
 * The live workers that plans should avoid, as the leading manager sees them.
 *
 * @param unreachableWorkers workers that some other nodes can't reach
 * @param stoppingWorkers workers that finish their queries before a planned exit
 * @param stalledWorkers workers whose disks complete no sync
 * @param degradedWorkers workers whose machines have proved far slower than the others, whatever their load, or stall repeatedly
 * @param warmingWorkers workers that have not finished their warm-up
 */
public record ClusterHealth(
        Set<Integer> unreachableWorkers,
        Set<Integer> stoppingWorkers,
        Set<Integer> slowWorkers,
        Set<Integer> stalledWorkers,
        Set<Integer> degradedWorkers,
        @SinceVersion(2) Set<Integer> warmingWorkers) {
    public static final ClusterHealth HEALTHY =
            new ClusterHealth(Set.of(), Set.of(), Set.of(), Set.of(), Set.of(), Set.of());
}
