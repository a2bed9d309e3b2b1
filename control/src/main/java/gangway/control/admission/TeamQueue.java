package gangway.control.admission;

import gangway.control.catalog.Team;
import gangway.control.catalog.TeamSettings;
import gangway.control.ticket.Priority;
import gangway.plan.ResourceVector;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One team's queue and its column of the ledger. */
final class TeamQueue {
    /** Lets the weights decide among teams without recent use. */
    private static final double HEAD_THREADS_FACTOR = 1.0 / 1024;

    /** This many threads keep a core busy, although each waits for its exchanges at times. */
    private static final int LONG_THREADS_PER_CORE = 2;

    private static final Comparator<AdmissionRequest> COST_ORDER = (left, right) -> left.isLong != right.isLong
            ? Boolean.compare(left.isLong, right.isLong)
            : Long.compare(left.sequence, right.sequence);

    final NavigableMap<Long, AdmissionRequest> requestsBySequence = new TreeMap<>();

    /** The queued requests that have a demand: short ones first. */
    final NavigableSet<AdmissionRequest> requestsByCost = new TreeSet<>(COST_ORDER);

    final ThreadCounts reservedThreads = new ThreadCounts();

    /** The part of {@link #reservedThreads} that is in the workers' floors. */
    final ThreadCounts floorThreads = new ThreadCounts();

    /** The part of {@link #reservedThreads} whose tickets are neither short nor express. */
    final ThreadCounts longThreads = new ThreadCounts();
    /** The part of {@link #reservedThreads} whose grants are an {@link ExpressAdmission}. */
    final ThreadCounts expressThreads = new ThreadCounts();
    /** The part of {@link #reservedThreads} whose grants overtook a head. */
    final ThreadCounts backfilledThreads = new ThreadCounts();

    /** Present while the team has the fair order. */
    @Nullable
    FairQueue fairQueue;

    /** Cache: the first of {@link #requestsBySequence} or the selection of {@link #fairQueue}, which every pass reads. */
    @Nullable
    AdmissionRequest head;

    /** The sums of {@link AdmissionRequest#workNanos}, for forecasts. */
    long queuedWorkNanos;

    long queuedShortWorkNanos;
    long grantedWorkNanos;
    final TeamPace pace = new TeamPace();

    /** Cache: the first of {@link #requestsByCost}. */
    private @Nullable AdmissionRequest cheapestRequest;

    /** The cores of the largest worker. */
    private int maxCoreCount;

    Team definition;
    long lastSequence;
    int grantCount;
    /** Changes whenever {@link #reservedThreads} or the limit does. */
    private long ledgerVersion;

    /** The exponential moving average of the reserved threads. */
    double averageThreads;

    /** The reserved threads at the end of the latest pass. */
    long threadsAfterPass;

    /** The team's key in the order of a pass: its recent use, with its head, over its weight. */
    double share;

    /** The key that precedes {@link #share}: the team's next ticket if that is favored as short, or {@code Long.MAX_VALUE}. */
    long preferredTicketId;

    TeamQueue(Team definition) {
        this.definition = definition;
    }

    /** Applies new settings. {@code ledger} has the team's grants, which count for its users if the order becomes fair. */
    void setDefinition(Team newDefinition, CapacityLedger ledger) {
        definition = newDefinition;
        maxCoreCount = ledger.getMaxCoreCount();
        ledgerVersion++;
        boolean isFair = definition.settings().queueOrder() == TeamSettings.QueueOrder.FAIR;
        if (isFair == (fairQueue != null)) {
            return;
        }
        fairQueue = isFair ? createFairQueue(ledger) : null;
        updateHead();
        for (AdmissionRequest request : requestsBySequence.values()) {
            if (!request.equals(head)) {
                request.headSinceMillis = AdmissionRequest.NOT_HEAD;
            }
        }
    }

    private FairQueue createFairQueue(CapacityLedger ledger) {
        FairQueue queue = new FairQueue(this);
        for (AdmissionRequest request : requestsBySequence.values()) {
            queue.addRequest(request);
            queue.updateShortRequests(request);
        }
        ledger.listGrantHolders().stream()
                .filter(holder -> holder.team.equals(this))
                .forEach(queue::addGrant);
        if (head != null && head.headSinceMillis != AdmissionRequest.NOT_HEAD) {
            queue.pinHead(head);
        }
        return queue;
    }

    /** Makes a grant count as one that was made in ticket order. */
    void resetGrant(AdmissionRequest holder) {
        updateThreads(holder, ThreadCounts::subtract);
        holder.isBackfilled = false;
        holder.isExpress = false;
        holder.isSized = true;
        updateThreads(holder, ThreadCounts::add);
    }

    /** Forgets the team's past use, and the ages, sizes and turns of its queued requests. */
    void resetQueue(CapacityLedger ledger) {
        for (AdmissionRequest request : requestsBySequence.values()) {
            request.headSinceMillis = AdmissionRequest.NOT_HEAD;
            request.setDemand(request.demand);
        }
        if (fairQueue != null) {
            fairQueue = createFairQueue(ledger);
        }
        updateHead();
        averageThreads = (double) reservedThreads.getTotal();
        finishPass();
    }

    int getThreadLimit() {
        return definition.settings().threadLimit();
    }

    /** Returns the least number of threads per worker that long tickets leave to short and express ones. */
    int getKeptThreads() {
        return getThreadLimit() / 4;
    }

    /**
     * Returns the most threads per worker that the team's long tickets may hold together. With the fair order, they leave up to a
     * second quarter of the limit, as far as they can fill the cores without it. See journal/close-order.md.
     */
    int getLongThreadLimit() {
        int maxThreadCount = getThreadLimit() - getKeptThreads();
        return fairQueue == null
                ? maxThreadCount
                : Math.clamp(
                        (long) LONG_THREADS_PER_CORE * maxCoreCount, maxThreadCount - getKeptThreads(), maxThreadCount);
    }

    void setMaxCoreCount(int coreCount) {
        maxCoreCount = coreCount;
        ledgerVersion++;
    }

    int getTicketCount() {
        return requestsBySequence.size() + grantCount;
    }

    boolean allowsOvertaking() {
        return definition.settings().queueOrder() != TeamSettings.QueueOrder.FIFO;
    }

    /** Returns whether {@link #getLongThreadLimit} applies to the request. */
    boolean isRestricted(AdmissionRequest request) {
        return allowsOvertaking() && request.isLong && !request.isExpress;
    }

    /**
     * The average corrects the threads held now by at most one grant. That suffices for shares of less than one query, and
     * does not punish a team for having used idle threads.
     */
    void updateShare(AdmissionRequest runnableHead) {
        long currentThreads = reservedThreads.getTotal();
        int headThreads = runnableHead.totalThreads;
        double threadCount = Math.clamp(averageThreads, (double) (currentThreads - headThreads), (double)
                        (currentThreads + headThreads))
                + HEAD_THREADS_FACTOR * headThreads;
        share = threadCount / definition.settings().weight();
    }

    void finishPass() {
        threadsAfterPass = reservedThreads.getTotal();
        // Arithmetic on subnormal numbers is slow.
        if (averageThreads < 1e-9) {
            averageThreads = 0;
        }
    }

    void indexByCost(AdmissionRequest request) {
        if (request.isQueued && request.demand != null && requestsByCost.add(request)) {
            addQueuedWork(request, request.workNanos);
            if (cheapestRequest == null || COST_ORDER.compare(request, cheapestRequest) < 0) {
                cheapestRequest = request;
            }
        }
        if (request.isQueued && fairQueue != null) {
            fairQueue.updateShortRequests(request);
        }
    }

    void removeFromCostIndex(AdmissionRequest request) {
        if (requestsByCost.remove(request)) {
            addQueuedWork(request, -request.workNanos);
            if (request.equals(cheapestRequest)) {
                cheapestRequest = requestsByCost.isEmpty() ? null : requestsByCost.first();
            }
        }
    }

    private void addQueuedWork(AdmissionRequest request, long workNanos) {
        queuedWorkNanos += workNanos;
        queuedShortWorkNanos += request.isLong ? 0 : workNanos;
    }

    /** Returns the queued request with the lowest sequence, or null. */
    @Nullable
    AdmissionRequest findOldestRequest() {
        return requestsBySequence.isEmpty()
                ? null
                : requestsBySequence.firstEntry().getValue();
    }

    /** Returns the first request, or null if there is none, it has no vector or the team is paused. */
    @Nullable
    AdmissionRequest getRunnableHead() {
        return head == null || head.vector == null || definition.isPaused() ? null : head;
    }

    @Nullable
    AdmissionRequest findFirstShortRequest() {
        return cheapestRequest == null || cheapestRequest.isLong ? null : cheapestRequest;
    }

    void addRequest(AdmissionRequest request) {
        requestsBySequence.put(request.sequence, request);
        if (fairQueue != null) {
            fairQueue.addRequest(request);
        }
        updateHead();
    }

    void removeRequest(AdmissionRequest request) {
        requestsBySequence.remove(request.sequence);
        removeFromCostIndex(request);
        if (fairQueue != null) {
            fairQueue.removeRequest(request);
        }
        updateHead();
    }

    void setPriority(AdmissionRequest request, Priority priority) {
        if (fairQueue != null) {
            fairQueue.moveRequest(request, priority);
        }
        request.priority = priority;
        updateHead();
    }

    boolean fitsLimit(AdmissionRequest request) {
        if (request.checkedLedgerVersion != ledgerVersion) {
            request.checkedLedgerVersion = ledgerVersion;
            request.fitsTeamLimit = findWorkerOverLimit(request) < 0;
        }
        return request.fitsTeamLimit;
    }

    /** Returns the first worker on which the request would exceed the team's limit, or -1. */
    int findWorkerOverLimit(AdmissionRequest request) {
        ResourceVector vector = request.requireVector();
        int workerIndex = reservedThreads.findWorkerAbove(getThreadLimit(), vector);
        return workerIndex < 0 && isRestricted(request)
                ? longThreads.findWorkerAbove(Math.max(getLongThreadLimit(), vector.getMaxThreads()), vector)
                : workerIndex;
    }

    void reserveThreads(AdmissionRequest request) {
        updateThreads(request, ThreadCounts::add);
        grantCount++;
        request.grantedAtClockMillis = pace.getClockMillis();
        grantedWorkNanos += request.workNanos;
        if (fairQueue != null) {
            fairQueue.addGrant(request);
            updateHead();
        }
    }

    void releaseThreads(AdmissionRequest request) {
        updateThreads(request, ThreadCounts::subtract);
        grantCount--;
        grantedWorkNanos -= request.workNanos;
        pace.recordRelease(request.workNanos, request.grantedAtClockMillis);
        if (fairQueue != null) {
            fairQueue.removeGrant(request);
            updateHead();
        }
    }

    private void updateThreads(AdmissionRequest request, BiConsumer<ThreadCounts, ResourceVector> update) {
        ResourceVector vector = request.requireVector();
        update.accept(reservedThreads, vector);
        if (request.isBackfilled) {
            update.accept(backfilledThreads, vector);
        }
        if (request.usesFloor) {
            update.accept(floorThreads, vector);
        }
        if (request.isLong) {
            update.accept(request.isExpress ? expressThreads : longThreads, vector);
        }
        ledgerVersion++;
    }

    void updateHead() {
        head = fairQueue == null ? findOldestRequest() : fairQueue.selectHead();
    }
}
