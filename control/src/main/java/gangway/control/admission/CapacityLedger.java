package gangway.control.admission;

import gangway.control.protocol.ReadResult;
import gangway.plan.ResourceVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Each worker's capacity, reserved threads, live grants and fence. */
public final class CapacityLedger {
    private static final class WorkerGrants {
        /** Ascending, because grants are added in index order. */
        long[] grantIndexes = new long[4];

        int grantCount;
        long fence;

        void addGrant(long grantIndex) {
            if (grantCount == grantIndexes.length) {
                grantIndexes = Arrays.copyOf(grantIndexes, 2 * grantCount);
            }
            grantIndexes[grantCount++] = grantIndex;
        }

        void removeGrant(long grantIndex) {
            int position = Arrays.binarySearch(grantIndexes, 0, grantCount, grantIndex);
            grantCount--;
            System.arraycopy(grantIndexes, position + 1, grantIndexes, position, grantCount - position);
        }
    }

    private final ThreadCounts capacities = new ThreadCounts();
    private final ThreadCounts reservedThreads = new ThreadCounts();
    private final List<WorkerGrants> workers = new ArrayList<>();
    private final Map<Long, AdmissionRequest> requestsByGrantIndex = new LinkedHashMap<>();

    /** Sets the capacity of an existing worker or of the next new one. */
    public void setCapacity(int workerIndex, int threadCapacity) {
        if (workerIndex == workers.size()) {
            workers.add(new WorkerGrants());
        }
        capacities.set(workerIndex, threadCapacity);
    }

    public long getFence(int workerIndex) {
        return workers.get(workerIndex).fence;
    }

    public void raiseFence(int workerIndex, long stateIndex) {
        workers.get(workerIndex).fence = stateIndex;
    }

    /** Returns the fence of each worker of {@code vector}, in ascending worker order. */
    public long[] getFences(ResourceVector vector) {
        long[] fences = new long[vector.getWorkerCount()];
        int position = 0;
        for (ResourceVector.Run run : vector.runs()) {
            for (int workerIndex = run.firstWorker(); workerIndex < run.getEndWorker(); workerIndex++) {
                fences[position++] = getFence(workerIndex);
            }
        }
        return fences;
    }

    /** Returns the indexes of the worker's live grants, in ascending order. */
    public long[] listGrantIndexes(int workerIndex) {
        WorkerGrants worker = workers.get(workerIndex);
        return Arrays.copyOf(worker.grantIndexes, worker.grantCount);
    }

    public @Nullable AdmissionRequest findGrantHolder(long grantIndex) {
        return requestsByGrantIndex.get(grantIndex);
    }

    public List<ReadResult.Reservation> listReservations() {
        return requestsByGrantIndex.values().stream()
                .map(holder -> new ReadResult.Reservation(
                        holder.ticketId, holder.grantIndex, holder.team.definition.name(), holder.requireVector()))
                .toList();
    }

    int getCapacity(int workerIndex) {
        return capacities.get(workerIndex);
    }

    int getFreeThreads(int workerIndex) {
        return capacities.get(workerIndex) - reservedThreads.get(workerIndex);
    }

    /** Returns whether the request fits on each of its workers, with {@code earmarkedThreads} left free. */
    boolean fitsCapacity(AdmissionRequest request, ThreadCounts earmarkedThreads) {
        int cachedWorker = request.blockingWorker;
        if (cachedWorker >= 0
                && request.blockedThreadCount + earmarkedThreads.get(cachedWorker) > getFreeThreads(cachedWorker)) {
            return false;
        }
        ResourceVector vector = request.requireVector();
        request.blockingWorker = findFullWorker(vector, earmarkedThreads);
        request.blockedThreadCount = vector.getThreads(request.blockingWorker);
        return request.blockingWorker < 0;
    }

    /** Returns the first worker that lacks the capacity for {@code vector} beside {@code earmarkedThreads}, or -1. */
    int findFullWorker(ResourceVector vector, ThreadCounts earmarkedThreads) {
        for (ResourceVector.Run run : vector.runs()) {
            for (int workerIndex = run.firstWorker(); workerIndex < run.getEndWorker(); workerIndex++) {
                if (run.threadCount() + earmarkedThreads.get(workerIndex) > getFreeThreads(workerIndex)) {
                    return workerIndex;
                }
            }
        }
        return -1;
    }

    void reserveThreads(AdmissionRequest request) {
        requestsByGrantIndex.put(request.grantIndex, request);
        reservedThreads.add(request.requireVector());
        for (ResourceVector.Run run : request.requireVector().runs()) {
            for (int workerIndex = run.firstWorker(); workerIndex < run.getEndWorker(); workerIndex++) {
                workers.get(workerIndex).addGrant(request.grantIndex);
            }
        }
    }

    void releaseThreads(AdmissionRequest request) {
        requestsByGrantIndex.remove(request.grantIndex);
        reservedThreads.subtract(request.requireVector());
        for (ResourceVector.Run run : request.requireVector().runs()) {
            for (int workerIndex = run.firstWorker(); workerIndex < run.getEndWorker(); workerIndex++) {
                workers.get(workerIndex).removeGrant(request.grantIndex);
            }
        }
    }
}
