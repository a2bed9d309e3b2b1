package gangway.control.health;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import gangway.control.catalog.Worker;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The broken links at one instant. A node is a worker's index, or a negative number that stands for one coordinator. A lost rack
 * of a large cluster has tens of thousands, which a manager evaluates under its lock, so they are in arrays.
 */
final class LinkGraph {
    /** A single broken link may be congestion, so it suffices only when it has lasted this long. Two suffice after half of it. */
    static final long PERSISTENCE_MILLIS = 4_000;

    /** Packet loss silences a few links of many workers for a second or two. An outage silences many links of one. */
    private static final int REQUIRED_LINK_COUNT = 12;

    /** A host whose network is starved of CPU time still reaches most of its peers, but in a large cluster it misses dozens. */
    private static final int WORKERS_PER_REQUIRED_LINK = 8;

    private static final int NO_END = -1;

    /** The arrays by node are indexed by the node plus this count. */
    private final int coordinatorCount;

    private final int requiredWeight;

    /** The rank of each node's host by name. All coordinators count as one host, which is the first. */
    private final int[] hostRanks;

    private final int[] linkCounts;
    private final int[] lastEnds;

    // Link i has the end 2 * i at its reporter, and the end 2 * i + 1 at the worker that was reported.
    private final int[] nodesByEnd;
    private final int[] previousEndsOfNode;
    private final long[] durationsMillis;
    private int endCount;

    LinkGraph(List<Worker> workers, int coordinatorCount, int maxLinkCount) {
        this.coordinatorCount = coordinatorCount;
        requiredWeight = Math.max(
                Math.clamp(workers.size() / 2, 2, REQUIRED_LINK_COUNT), workers.size() / WORKERS_PER_REQUIRED_LINK);
        List<String> hosts = ImmutableSortedSet.copyOf(
                        Lists.transform(workers, worker -> worker.identity().host()))
                .asList();
        hostRanks = new int[coordinatorCount + workers.size()];
        for (Worker worker : workers) {
            hostRanks[coordinatorCount + worker.index()] =
                    1 + hosts.indexOf(worker.identity().host());
        }
        linkCounts = new int[hostRanks.length];
        lastEnds = new int[hostRanks.length];
        Arrays.fill(lastEnds, NO_END);
        nodesByEnd = new int[2 * maxLinkCount];
        previousEndsOfNode = new int[2 * maxLinkCount];
        durationsMillis = new long[maxLinkCount];
    }

    void addLink(int reporter, int workerIndex, long durationMillis) {
        durationsMillis[endCount / 2] = durationMillis;
        addEnd(coordinatorCount + reporter);
        addEnd(coordinatorCount + workerIndex);
    }

    /** Counts a silent link in {@link #countLinks}, but not toward a verdict. */
    void addSuspicion(int workerIndex) {
        linkCounts[coordinatorCount + workerIndex]++;
    }

    /** Returns the number of new links that suffices for a verdict. */
    int getRequiredWeight() {
        return requiredWeight;
    }

    int countLinks(int workerIndex) {
        return linkCounts[coordinatorCount + workerIndex];
    }

    /**
     * Returns few workers that explain the links: a greedy vertex cover. It stops at one worker more than {@code maxCount}. A
     * coordinator in the cover is not returned. It still explains its links, which would otherwise blame their other ends.
     */
    Set<Integer> findCover(int maxCount) {
        int[] weights = new int[hostRanks.length];
        int[] reportCounts = new int[hostRanks.length];
        for (int end = 0; end < endCount; end++) {
            weights[nodesByEnd[end]] += getWeight(end);
            reportCounts[nodesByEnd[end]] += end % 2;
        }
        boolean[] isExplained = new boolean[endCount / 2];
        Set<Integer> cover = new TreeSet<>();
        while (cover.size() <= maxCount) {
            int node = findHeaviestNode(weights, reportCounts);
            if (weights[node] < requiredWeight) {
                break;
            }
            int workerIndex = node - coordinatorCount;
            for (int end = lastEnds[node]; end != NO_END; end = previousEndsOfNode[end]) {
                if (!isExplained[end / 2]) {
                    isExplained[end / 2] = true;
                    weights[node] -= getWeight(end);
                    weights[nodesByEnd[end ^ 1]] -= getWeight(end ^ 1);
                }
            }
            if (workerIndex >= 0) {
                cover.add(workerIndex);
            }
        }
        return cover;
    }

    private void addEnd(int node) {
        nodesByEnd[endCount] = node;
        previousEndsOfNode[endCount] = lastEnds[node];
        lastEnds[node] = endCount++;
        linkCounts[node]++;
    }

    /** Ties go to the same host each time, so that a cut between two hosts blames only one. */
    private int findHeaviestNode(int[] weights, int[] reportCounts) {
        int heaviest = 0;
        for (int node = 1; node < weights.length; node++) {
            int order = Integer.compare(weights[node], weights[heaviest]);
            order = order != 0 ? order : Integer.compare(reportCounts[node], reportCounts[heaviest]);
            if (order > 0 || (order == 0 && hostRanks[node] >= hostRanks[heaviest])) {
                heaviest = node;
            }
        }
        return heaviest;
    }

    /** Only a coordinator suffers from its own link, and it avoids the worker by itself, so that link never suffices. */
    private int getWeight(int end) {
        long durationMillis = durationsMillis[end / 2];
        if (durationMillis >= PERSISTENCE_MILLIS && nodesByEnd[end ^ 1] >= coordinatorCount) {
            return requiredWeight;
        }
        return durationMillis >= PERSISTENCE_MILLIS / 2 ? Math.ceilDiv(requiredWeight, 2) : 1;
    }
}
