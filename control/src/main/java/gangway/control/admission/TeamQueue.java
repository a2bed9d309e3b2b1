package gangway.control.admission;

import gangway.control.catalog.Team;
import gangway.plan.ResourceVector;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One team's queue and its column of the ledger. */
final class TeamQueue {
    final NavigableMap<Long, AdmissionRequest> requestsBySequence = new TreeMap<>();
    final ThreadCounts reservedThreads = new ThreadCounts();
    /** The part of {@link #reservedThreads} whose grants overtook a head. */
    final ThreadCounts backfilledThreads = new ThreadCounts();

    Team definition;
    long lastSequence;
    int grantCount;
    /** Changes whenever {@link #reservedThreads} or the limit does. */
    private long ledgerVersion;

    private double share;

    TeamQueue(Team definition) {
        this.definition = definition;
    }

    void setDefinition(Team newDefinition) {
        definition = newDefinition;
        onLedgerChanged();
    }

    int getThreadLimit() {
        return definition.settings().threadLimit();
    }

    double getShare() {
        return share;
    }

    /** Returns the first request, or null if there is none, it has no vector or the team is paused. */
    @Nullable
    AdmissionRequest getRunnableHead() {
        if (requestsBySequence.isEmpty() || definition.isPaused()) {
            return null;
        }
        AdmissionRequest head = requestsBySequence.firstEntry().getValue();
        return head.vector == null ? null : head;
    }

    boolean fitsLimit(AdmissionRequest request) {
        if (request.checkedLedgerVersion != ledgerVersion) {
            request.checkedLedgerVersion = ledgerVersion;
            request.fitsTeamLimit = findWorkerOverLimit(request.requireVector()) < 0;
        }
        return request.fitsTeamLimit;
    }

    /** Returns the first worker on which {@code vector} would exceed the team's limit, or -1. */
    int findWorkerOverLimit(ResourceVector vector) {
        for (ResourceVector.Run run : vector.runs()) {
            int maxReservedThreads = getThreadLimit() - run.threadCount();
            for (int workerIndex = run.firstWorker(); workerIndex < run.getEndWorker(); workerIndex++) {
                if (reservedThreads.get(workerIndex) > maxReservedThreads) {
                    return workerIndex;
                }
            }
        }
        return -1;
    }

    void reserveThreads(AdmissionRequest request) {
        reservedThreads.add(request.requireVector());
        if (request.isBackfilled) {
            backfilledThreads.add(request.requireVector());
        }
        grantCount++;
        onLedgerChanged();
    }

    void releaseThreads(AdmissionRequest request) {
        reservedThreads.subtract(request.requireVector());
        if (request.isBackfilled) {
            backfilledThreads.subtract(request.requireVector());
        }
        grantCount--;
        onLedgerChanged();
    }

    private void onLedgerChanged() {
        ledgerVersion++;
        share = reservedThreads.getTotal() / definition.settings().weight();
    }
}
