package gangway.control.admission;

import static java.util.Objects.requireNonNull;

import gangway.plan.ResourceVector;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Each worker's capacity, reserved and earmarked threads, live grants and fence. */
public final class CapacityLedger {
    private static final double PREFERRED_SHORT_FRACTION = 0.5;

    /** With this many reserved threads for each core, a further thread only waits. See journal/close-order.md. */
    private static final int SATURATING_THREADS_PER_CORE = 16;

    private final ThreadCounts coreCounts = new ThreadCounts();
    private final ThreadCounts capacities = new ThreadCounts();
    /** Reserved threads minus capacity, so a worker with free threads has a negative count. */
    private final ThreadCounts excessThreads = new ThreadCounts();
    /** Like {@link #excessThreads} for the threads outside the floor, plus {@link #earmark}. */
    private final ThreadCounts excessThreadsWithEarmark = new ThreadCounts();

    /** Above zero on the workers whose space priority a grant holds. */
    private final ThreadCounts priorityThreads = new ThreadCounts();

    final FloorLedger floor = new FloorLedger();
    private final GrantTable grants = new GrantTable();
    private final Map<Long, AdmissionRequest> requestsByGrantIndex = new LinkedHashMap<>();
    private int maxCoreCount;
    private int teamCount;
    private long shortThreadCount;
    private long reservedThreadCount;
    private long[] fences = new long[0];
    private ResourceVector earmark = ResourceVector.EMPTY;
    private boolean isSpacePriorityEarmarked;

    /** Sets the capacity of an existing worker or of the next new one. */
    public void setCapacity(int workerIndex, int threadCapacity) {
        if (workerIndex == fences.length) {
            fences = Arrays.copyOf(fences, workerIndex + 1);
        }
        int addedThreads = threadCapacity - capacities.get(workerIndex);
        capacities.add(workerIndex, addedThreads);
        excessThreads.add(workerIndex, -addedThreads);
        int previousFloorSize = floor.getSize(workerIndex);
        floor.updateSize(workerIndex, threadCapacity, teamCount);
        excessThreadsWithEarmark.add(workerIndex, floor.getSize(workerIndex) - previousFloorSize - addedThreads);
    }

    /** Sets the cores of a worker that has a capacity. A ledger without any is never saturated. */
    void setCoreCount(int workerIndex, int coreCount) {
        coreCounts.add(workerIndex, coreCount - coreCounts.get(workerIndex));
        maxCoreCount = coreCounts.getMaximum();
    }

    int getMaxCoreCount() {
        return maxCoreCount;
    }

    boolean isSaturated() {
        return coreCounts.getTotal() > 0 && reservedThreadCount >= SATURATING_THREADS_PER_CORE * coreCounts.getTotal();
    }

    /** Returns whether {@code threadCount} threads on each worker fill the cores of the mean one. */
    boolean fillsCores(int threadCount) {
        return (long) threadCount * fences.length >= coreCounts.getTotal();
    }

    void setTeamCount(int newTeamCount) {
        teamCount = newTeamCount;
        for (int workerIndex = 0; workerIndex < fences.length; workerIndex++) {
            setCapacity(workerIndex, getCapacity(workerIndex));
        }
    }

    public long getFence(int workerIndex) {
        return fences[workerIndex];
    }

    public void raiseFence(int workerIndex, long stateIndex) {
        fences[workerIndex] = stateIndex;
    }

    /** Returns the fence of each worker of {@code vector}, in ascending worker order. */
    public long[] getFences(ResourceVector vector) {
        long[] selectedFences = new long[vector.getWorkerCount()];
        int position = 0;
        for (ResourceVector.Run run : vector.runs()) {
            System.arraycopy(fences, run.firstWorker(), selectedFences, position, run.workerCount());
            position += run.workerCount();
        }
        return selectedFences;
    }

    /** Returns the indexes of the worker's live grants, in ascending order. */
    public long[] listGrantIndexes(int workerIndex) {
        return grants.listGrantIndexes(workerIndex);
    }

    public @Nullable AdmissionRequest findGrantHolder(long grantIndex) {
        return requestsByGrantIndex.get(grantIndex);
    }

    public int getGrantCount() {
        return requestsByGrantIndex.size();
    }

    public List<AdmissionRequest> listGrantHolders() {
        return List.copyOf(requestsByGrantIndex.values());
    }

    int getCapacity(int workerIndex) {
        return capacities.get(workerIndex);
    }

    int getReservedThreads(int workerIndex) {
        return capacities.get(workerIndex) + excessThreads.get(workerIndex);
    }

    /** Returns the ticket of the worker's oldest grant that {@code filter} accepts, or 0. */
    long findOldestHolder(int workerIndex, Predicate<AdmissionRequest> filter) {
        AdmissionRequest holder = findGrantHolder(grants.findFirstGrant(
                workerIndex, grantIndex -> filter.test(requireNonNull(findGrantHolder(grantIndex)))));
        return holder == null ? 0 : holder.ticketId;
    }

    /** Returns whether short requests hold less than half of all reserved threads. */
    boolean prefersShortRequests() {
        return shortThreadCount < PREFERRED_SHORT_FRACTION * reservedThreadCount;
    }

    /** Replaces the threads that requests must leave free. */
    void setEarmark(@Nullable AdmissionRequest holder) {
        excessThreadsWithEarmark.subtract(earmark);
        earmark = holder == null ? ResourceVector.EMPTY : holder.requireVector();
        isSpacePriorityEarmarked = holder != null && holder.needsSpacePriority;
        excessThreadsWithEarmark.add(earmark);
    }

    /** Returns whether the request fits on each of its workers beside the earmark. */
    boolean fitsCapacity(AdmissionRequest request) {
        if (request.blockingWorker >= 0
                && excessThreadsWithEarmark.get(request.blockingWorker) + request.blockedThreadCount > 0) {
            return false;
        }
        ResourceVector vector = request.requireVector();
        request.blockingWorker = findFullWorkerWithEarmark(vector);
        request.blockedThreadCount = vector.getThreads(request.blockingWorker);
        return request.blockingWorker < 0
                && !(request.needsSpacePriority && (isSpacePriorityEarmarked || findPrioritizedWorker(vector) >= 0));
    }

    /** Returns the first worker of {@code vector} whose space priority a grant holds, or -1. */
    int findPrioritizedWorker(ResourceVector vector) {
        return Arrays.stream(vector.getWorkers())
                .filter(workerIndex -> priorityThreads.get(workerIndex) > 0)
                .findFirst()
                .orElse(-1);
    }

    /** Returns the first worker that lacks the free threads for {@code vector}, including the floor, or -1. */
    int findFullWorker(ResourceVector vector) {
        return excessThreads.findWorkerAbove(0, vector);
    }

    /** Returns the first worker that lacks the free threads for {@code vector} outside the floor, or -1. */
    int findFullWorkerOutsideFloor(ResourceVector vector) {
        excessThreadsWithEarmark.subtract(earmark);
        int workerIndex = findFullWorkerWithEarmark(vector);
        excessThreadsWithEarmark.add(earmark);
        return workerIndex;
    }

    /** Returns the first worker that lacks the free threads for {@code vector} and the earmark together, or -1. */
    int findFullWorkerWithEarmark(ResourceVector vector) {
        return excessThreadsWithEarmark.findWorkerAbove(0, vector);
    }

    void reserveThreads(AdmissionRequest request) {
        ResourceVector vector = request.requireVector();
        requestsByGrantIndex.put(request.grantIndex, request);
        grants.addGrant(request.grantIndex, vector);
        excessThreads.add(vector);
        reservedThreadCount += request.totalThreads;
        shortThreadCount += request.isLong ? 0 : request.totalThreads;
        if (request.usesFloor) {
            floor.reserveThreads(vector);
        } else {
            excessThreadsWithEarmark.add(vector);
        }
        if (request.needsSpacePriority) {
            priorityThreads.add(vector);
        }
    }

    void releaseThreads(AdmissionRequest request) {
        ResourceVector vector = request.requireVector();
        requestsByGrantIndex.remove(request.grantIndex);
        grants.removeGrant(request.grantIndex, vector);
        excessThreads.subtract(vector);
        reservedThreadCount -= request.totalThreads;
        shortThreadCount -= request.isLong ? 0 : request.totalThreads;
        if (request.usesFloor) {
            floor.releaseThreads(vector);
        } else {
            excessThreadsWithEarmark.subtract(vector);
        }
        if (request.needsSpacePriority) {
            priorityThreads.subtract(vector);
        }
    }
}
