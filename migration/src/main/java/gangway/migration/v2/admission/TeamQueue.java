package gangway.migration.v2.admission;

import gangway.migration.v2.catalog.Team;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One team's queue and its column of the ledger. */
final class TeamQueue {
    final NavigableMap<Long, AdmissionRequest> requestsBySequence = new TreeMap<>();
    final ThreadCounts reservedThreads = new ThreadCounts();
    /** The part of {@link #reservedThreads} whose grants overtook a head. */
    final ThreadCounts backfilledThreads = new ThreadCounts();

    /** Cache: the first of {@link #requestsBySequence}, which every pass reads. */
    @Nullable
    AdmissionRequest head;

    Team definition;
    long lastSequence;
    int grantCount;

    TeamQueue(Team definition) {
        this.definition = definition;
    }

    void setDefinition(Team newDefinition) {
        definition = newDefinition;
    }

    int getThreadLimit() {
        return definition.settings().threadLimit();
    }

    double getShare() {
        return reservedThreads.getTotal() / definition.settings().weight();
    }

    /** Returns the first request, or null if there is none, it has no vector or the team is paused. */
    @Nullable
    AdmissionRequest getRunnableHead() {
        return head == null || head.vector == null || definition.isPaused() ? null : head;
    }

    void addRequest(AdmissionRequest request) {
        requestsBySequence.put(request.sequence, request);
        updateHead();
    }

    void removeRequest(AdmissionRequest request) {
        requestsBySequence.remove(request.sequence);
        updateHead();
    }

    boolean fitsLimit(AdmissionRequest request) {
        return reservedThreads.findWorkerAbove(getThreadLimit(), request.requireVector()) < 0;
    }

    void reserveThreads(AdmissionRequest request) {
        reservedThreads.add(request.requireVector());
        if (request.isBackfilled) {
            backfilledThreads.add(request.requireVector());
        }
        grantCount++;
    }

    void releaseThreads(AdmissionRequest request) {
        reservedThreads.subtract(request.requireVector());
        if (request.isBackfilled) {
            backfilledThreads.subtract(request.requireVector());
        }
        grantCount--;
    }

    private void updateHead() {
        head = requestsBySequence.isEmpty()
                ? null
                : requestsBySequence.firstEntry().getValue();
    }
}
