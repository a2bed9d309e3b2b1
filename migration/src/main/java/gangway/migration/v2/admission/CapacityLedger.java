package gangway.migration.v2.admission;

import gangway.plan.ResourceVector;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Each worker's capacity, reserved and earmarked threads, live grants and fence. */
public final class CapacityLedger {
    private final ThreadCounts capacities = new ThreadCounts();
    /** Reserved and earmarked threads minus capacity. */
    private final ThreadCounts excessThreadsWithEarmark = new ThreadCounts();

    private final Map<Long, AdmissionRequest> requestsByGrantIndex = new LinkedHashMap<>();
    private long[] fences = new long[0];
    private ResourceVector earmark = ResourceVector.EMPTY;

    /** Sets the capacity of an existing worker or of the next new one. */
    public void setCapacity(int workerIndex, int threadCapacity) {
        if (workerIndex == fences.length) {
            fences = Arrays.copyOf(fences, workerIndex + 1);
        }
        int addedThreads = threadCapacity - capacities.get(workerIndex);
        capacities.add(workerIndex, addedThreads);
        excessThreadsWithEarmark.add(workerIndex, -addedThreads);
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

    public @Nullable AdmissionRequest findGrantHolder(long grantIndex) {
        return requestsByGrantIndex.get(grantIndex);
    }

    /** Replaces the threads that requests must leave free. */
    void setEarmark(ResourceVector vector) {
        excessThreadsWithEarmark.subtract(earmark);
        earmark = vector;
        excessThreadsWithEarmark.add(earmark);
    }

    boolean fitsCapacity(AdmissionRequest request) {
        return excessThreadsWithEarmark.findWorkerAbove(0, request.requireVector()) < 0;
    }

    void reserveThreads(AdmissionRequest request) {
        ResourceVector vector = request.requireVector();
        requestsByGrantIndex.put(request.grantIndex, request);
        excessThreadsWithEarmark.add(vector);
    }

    void releaseThreads(AdmissionRequest request) {
        ResourceVector vector = request.requireVector();
        requestsByGrantIndex.remove(request.grantIndex);
        excessThreadsWithEarmark.subtract(vector);
    }
}
