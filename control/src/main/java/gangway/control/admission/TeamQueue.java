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

    /** Cache: the first of {@link #requestsBySequence}, which every pass reads. */
    @Nullable
    AdmissionRequest head;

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
        if (request.checkedLedgerVersion != ledgerVersion) {
            request.checkedLedgerVersion = ledgerVersion;
            request.fitsTeamLimit = findWorkerOverLimit(request.requireVector()) < 0;
        }
        return request.fitsTeamLimit;
    }

    /** Returns the first worker on which {@code vector} would exceed the team's limit, or -1. */
    int findWorkerOverLimit(ResourceVector vector) {
        return reservedThreads.findWorkerAbove(getThreadLimit(), vector);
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

    private void updateHead() {
        head = requestsBySequence.isEmpty()
                ? null
                : requestsBySequence.firstEntry().getValue();
    }

    private void onLedgerChanged() {
        ledgerVersion++;
        share = reservedThreads.getTotal() / definition.settings().weight();
    }
}
