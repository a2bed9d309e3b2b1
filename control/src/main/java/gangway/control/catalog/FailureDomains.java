package gangway.control.catalog;

import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Counts the hosts and racks of workers. The host of a worker without a rack counts as a rack of its own, so a cluster
 * without racks behaves as if it had only hosts.
 */
public final class FailureDomains {
    private FailureDomains() {}

    /** Returns the number of racks in which each shard should have a replica, or 0 if no active worker names a rack. */
    public static int getExpectedRackCount(Collection<Worker> workers) {
        Collection<Worker> activeWorkers =
                workers.stream().filter(Worker::isActive).toList();
        return hasNamedRack(activeWorkers) ? countRacks(activeWorkers, InitialPlacement.REPLICA_COUNT) : 0;
    }

    /** Returns the number of racks of {@code workers}, or {@code maxCount} if there are more. */
    public static int countRacks(Iterable<Worker> workers, int maxCount) {
        return countDistinct(workers, FailureDomains::getRack, maxCount);
    }

    static int countNamedRacks(Iterable<Worker> workers, int maxCount) {
        return countRacks(Iterables.filter(workers, worker -> worker.identity().rack() != null), maxCount);
    }

    static int countHosts(Iterable<Worker> workers, int maxCount) {
        return countDistinct(workers, FailureDomains::getHost, maxCount);
    }

    /** Returns the number of racks plus the number of hosts of one shard's {@code replicas}. Placement maximizes it. */
    static int computeDiversity(Iterable<Worker> replicas) {
        return countRacks(replicas, Integer.MAX_VALUE) + countHosts(replicas, Integer.MAX_VALUE);
    }

    /** Returns how many of the host and, if {@code countsRack}, the rack of {@code worker} none of {@code peers} has. */
    static int countNewDomains(List<Worker> peers, Worker worker, boolean countsRack) {
        boolean isNewRack = countsRack;
        boolean isNewHost = true;
        for (Worker peer : peers) {
            isNewRack &= !getRack(peer).equals(getRack(worker));
            isNewHost &= !getHost(peer).equals(getHost(worker));
        }
        return (isNewRack ? 1 : 0) + (isNewHost ? 1 : 0);
    }

    static boolean hasNamedRack(Collection<Worker> workers) {
        return countNamedRacks(workers, 1) > 0;
    }

    static String getRack(Worker worker) {
        String rack = worker.identity().rack();
        return rack == null ? getHost(worker) : rack;
    }

    static String getHost(Worker worker) {
        return worker.identity().host();
    }

    private static int countDistinct(Iterable<Worker> workers, Function<Worker, String> getDomain, int maxCount) {
        Set<String> domains = new HashSet<>();
        for (Worker worker : workers) {
            if (domains.add(getDomain.apply(worker)) && domains.size() == maxCount) {
                break;
            }
        }
        return domains.size();
    }
}
