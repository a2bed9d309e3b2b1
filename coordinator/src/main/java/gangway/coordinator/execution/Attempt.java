package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.health.LinkTracker;
import gangway.control.health.WorkerHealth;
import gangway.control.protocol.WorkerLoad;
import gangway.control.query.AttemptTracker;
import gangway.control.query.FailureCause;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.coordinator.cluster.WorkerDirectory;
import gangway.coordinator.result.ResultSpool;
import gangway.expression.EvaluationContext;
import gangway.node.NodeTimer;
import gangway.node.quota.ResourceOwner;
import gangway.plan.DistributedPlan;
import gangway.plan.Stage;
import gangway.rpc.query.KeepAlive;
import gangway.rpc.query.QueryMessage.CancelQuery;
import gangway.rpc.query.QueryMessage.StartQuery;
import gangway.rpc.query.QueryProgress;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.TaskReport;
import gangway.rpc.stream.InboundStream;
import gangway.rpc.stream.OutboundStream;
import gangway.rpc.stream.StreamId;
import gangway.rpc.stream.StreamMessage;
import gangway.rpc.stream.StreamMessage.StreamClose;
import gangway.rpc.stream.StreamMessage.StreamCredit;
import gangway.rpc.stream.StreamMessage.StreamData;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a plan under one grant. It performs the I/O of an {@link AttemptTracker}. Thread-safe; no method blocks.
 */
final class Attempt {
    /** A result is withheld from the client up to this size, so that a failed attempt can still be repeated. */
    private static final long WITHHELD_RESULT_BYTES = 1 << 20;

    private static final Duration PROGRESS_TIMEOUT = Duration.ofMillis(400);

    /** Up to this cluster size, connections between all workers cost less than the extra hop of a relay. */
    private static final int MAX_FULL_MESH_WORKER_COUNT = 32;

    /** Receives an attempt's events under its lock. */
    interface Listener {
        /** The result has become too large to withhold. */
        void onLargeResult(Attempt attempt);

        /** The listener must call {@link #startRun} again. */
        void onSplitFinished(Attempt attempt);

        void onAttemptEnded(Attempt attempt, Result result);
    }

    /** The end of an attempt. {@code failure} is null if it succeeded. */
    record Result(@Nullable FailureCause failure, List<Integer> unconfirmedWorkers, List<QueryReport> reports) {}

    private final ExecutionServices services;
    private final QueryRequest request;
    private final Grant grant;
    private final boolean followsNodeLoss;
    private final DistributedPlan plan;
    private final Catalog catalog;
    private final ResultSpool spool;
    private final Listener listener;
    private final long startMillis = NodeTimer.readClockMillis();
    private final StreamRelay relay = new StreamRelay(this::sendToWorker);
    private final AttemptTracker tracker;
    private final Map<Integer, InboundStream> resultStreams = new HashMap<>();

    /** The workers that the plan had to use although they were unreachable. */
    private final Set<Integer> initiallyUnreachableWorkers;

    private final Set<Integer> initiallyDegradedWorkers;
    private final List<QueryReport> reports = new ArrayList<>();
    private final List<WorkerHealth.Sample> samples = new ArrayList<>();
    private @Nullable InputSender inputSender;
    private volatile @Nullable WritePlanner writePlanner;

    /** Null between two splits. */
    private @Nullable SplitRun run;

    private long runStartNanos;
    private int firstReportIndexOfRun;
    private boolean isFailureRecorded;
    private boolean isResultLarge;
    private boolean isEnded;

    Attempt(
            ExecutionServices services,
            QueryRequest request,
            Grant grant,
            boolean followsNodeLoss,
            DistributedPlan plan,
            Catalog catalog,
            ResultSpool spool,
            Listener listener) {
        this.services = services;
        this.request = request;
        this.grant = grant;
        this.followsNodeLoss = followsNodeLoss;
        this.plan = plan;
        this.catalog = catalog;
        this.listener = listener;
        this.spool = spool;
        initiallyUnreachableWorkers = services.workers().getHealth().getUnreachableWorkers();
        initiallyDegradedWorkers = services.workers().getHealth().getDegradedWorkers();
        tracker = new AttemptTracker(grant, catalog::getWorkerName, this::sendCancel);
    }

    QueryRequest getRequest() {
        return request;
    }

    Grant getGrant() {
        return grant;
    }

    DistributedPlan getPlan() {
        return plan;
    }

    Catalog getCatalog() {
        return catalog;
    }

    /** Returns the context that reserves sequence values for the workers. */
    EvaluationContext getSequenceContext() {
        return requireNonNull(writePlanner, "the plan has no expressions of a statement")
                .getContext();
    }

    /** Returns the spool, which the listener owns. */
    ResultSpool getSpool() {
        return spool;
    }

    /** Sends the start messages, unless the attempt has failed. If this throws, none was sent. */
    void startRun(QuerySpecification specification, SplitRun next) {
        next.spool().setRevocationListener(error -> fail(new FailureCause.SpaceShortage(error)));
        writePlanner = specification.findWritePlanner();
        int splitIndex = tracker.getNextSplitIndex();
        StartMessages startMessages = new StartMessages(
                specification,
                next.plan(),
                next.readCatalog(),
                next.input() != null,
                next.recording(),
                services.workers().getHealth().getDegradedWorkers());
        if (next.plan().equals(plan)
                && splitIndex == 0
                && plan.findWrite() == null
                && catalog.getLiveWorkers().length > MAX_FULL_MESH_WORKER_COUNT
                && !services.workers().hasFullMesh()) {
            relay.addTinyExchanges(grant.grantIndex(), plan.stages());
        }
        List<StartQuery> messages = startMessages.createMessages(
                grant, followsNodeLoss, splitIndex, next.isLast(), this::getAddress, relay::isRelayed);
        synchronized (this) {
            if (tracker.getFailure() != null) {
                return;
            }
            run = next;
            runStartNanos = System.nanoTime();
            firstReportIndexOfRun = reports.size();
            tracker.startSplit(
                    Lists.transform(messages, message -> message.grant().workerIndex()), next.isLast());
            openStreams(next, splitIndex, startMessages);
            services.attempts().put(grant.grantIndex(), this);
        }
        try {
            messages.forEach(message -> sendToWorker(message.grant().workerIndex(), message));
        } catch (RuntimeException | Error exception) {
            fail(FailureCause.fromThrowable(exception));
        }
    }

    /** Adds the counters of all started tasks to {@code profile}, except on workers that do not answer in time. */
    synchronized CompletableFuture<QueryProfile> fetchProgress(QueryProfile profile) {
        CompletableFuture<QueryProfile> sum = CompletableFuture.completedFuture(profile.addReports(reports));
        var request = new QueryProgress.ProgressRequest(grant.grantIndex());
        for (int workerIndex : tracker.listUnconfirmedWorkers()) {
            sum = sum.thenCombine(
                    services.endpoint()
                            .request(getAddress(workerIndex), request, QueryProgress.class, PROGRESS_TIMEOUT)
                            .exceptionally(_ -> QueryProgress.EMPTY),
                    QueryProfile::addProgress);
        }
        return sum;
    }

    /** Cancels the workers' tasks. Only the first failure counts. */
    synchronized void fail(FailureCause cause) {
        tracker.fail(cause);
        performTransition();
    }

    synchronized void onStreamMessage(StreamMessage message) {
        if (relay.isRelayed(message.streamId().exchangeId())) {
            relay.forwardMessage(message);
            return;
        }
        switch (message) {
            case StreamData data -> spoolData(data);
            case StreamCredit credit -> requireNonNull(inputSender).getStream().addCredit(credit.byteCount());
            case StreamClose _ -> requireNonNull(inputSender).getStream().close();
        }
    }

    synchronized void onReport(QueryReport report) {
        if (!isEnded
                && tracker.onReport(
                        report.workerIndex(), report.splitIndex(), report.isConfirmation(), findCause(report))) {
            SplitRun.OutputRecording recording = run == null ? null : run.recording();
            reports.add(recording == null ? report : recording.extractOutputs(report));
            recordDelay(report);
            addSample(report);
            if (report.failure() == null && relay.hasOpenStream(report.workerIndex())) {
                tracker.fail(new FailureCause.NodeLoss(
                        "a stream message from worker \"%s\" was lost"
                                .formatted(catalog.getWorkerName(report.workerIndex())),
                        List.of(report.workerIndex())));
            } else if (report.resultTail() != null) {
                spoolData(report.resultTail());
            }
        }
        performTransition();
    }

    synchronized void onKeepAlive(KeepAlive keepAlive) {
        tracker.onKeepAlive(keepAlive.workerIndex());
        for (int peerIndex : keepAlive.brokenPeersByGrant().getOrDefault(grant.grantIndex(), List.of())) {
            if (isRepeatable()
                    && !services.controlPlane()
                            .getCatalog()
                            .getWorker(peerIndex)
                            .isAlive()) {
                tracker.onAwaitedPeerDead(peerIndex);
            }
            failIfUnreachable(peerIndex);
            failIfUnreachable(keepAlive.workerIndex());
        }
        performTransition();
    }

    synchronized void onWorkerFinished(int workerIndex, int splitIndex) {
        tracker.onWorkerFinished(workerIndex, splitIndex);
    }

    /** A degraded worker delays the attempt. A retry helps only if its plan can avoid that worker. */
    synchronized void onDelayed(int workerIndex) {
        if (isRepeatable()
                && services.workers().getHealth().getDegradedWorkers().contains(workerIndex)
                && !initiallyDegradedWorkers.contains(workerIndex)) {
            tracker.onDelayed(workerIndex, this::tryDiscard);
            performTransition();
        }
    }

    synchronized void onConnectionLost(NodeAddress address) {
        tracker.onWorkersLost(
                workerIndex -> getAddress(workerIndex).equals(address), "the connection to worker \"%s\" was lost");
        performTransition();
    }

    synchronized void onWorkerLost(int lostIndex) {
        tracker.onWorkersLost(workerIndex -> workerIndex == lostIndex, "worker \"%s\" has died or restarted");
        performTransition();
    }

    synchronized void onTick() {
        WorkerDirectory workers = services.workers();
        Set<Integer> brokenLinks = workers.findBrokenLinks(tracker.getLinkTimeout());
        for (int workerIndex : tracker.listUnconfirmedWorkers()) {
            workers.watchLink(workerIndex);
            if (brokenLinks.contains(workerIndex)) {
                failIfUnreachable(workerIndex);
            } else if (services.endpoint().isInTlsHandshake(getAddress(workerIndex))) {
                tracker.onKeepAlive(workerIndex);
            }
        }
        tracker.onTick();
        tracker.pollInquiries()
                .forEach(workerIndex -> sendToWorker(workerIndex, KeepAlive.createInquiry(grant.grantIndex())));
        if (tracker.getFailure() != null) {
            // Their confirmations can't arrive, so the release fences them without a wait.
            Duration timeout = Comparators.min(tracker.getLinkTimeout(), LinkTracker.MAX_TIMEOUT);
            tracker.onWorkersLost(workers.findBrokenLinks(timeout)::contains, "worker \"%s\" is unreachable");
        }
        performTransition();
    }

    /** The worker is an end of a broken link on which this attempt waits. A retry helps only if its plan avoids the worker. */
    private void failIfUnreachable(int workerIndex) {
        if (isRepeatable()
                && services.workers().getHealth().getUnreachableWorkers().contains(workerIndex)
                && !initiallyUnreachableWorkers.contains(workerIndex)) {
            tracker.onLinkBroken(workerIndex, this::tryDiscard);
        }
    }

    private boolean tryDiscard() {
        return services.workers().getHealth().getDiscardBudget().tryDiscard(startMillis, NodeTimer.readClockMillis());
    }

    private boolean isRepeatable() {
        return !isResultLarge && (inputSender == null || inputSender.isRepeatable());
    }

    private void openStreams(SplitRun next, int splitIndex, StartMessages startMessages) {
        resultStreams.clear();
        Stage root = next.plan().getRootStage();
        for (int workerIndex : root.workers()) {
            StreamId id = new StreamId(grant.grantIndex(), splitIndex, root.id(), workerIndex, StreamId.COORDINATOR);
            resultStreams.put(
                    workerIndex, new InboundStream(id, startMessages.getResultWindowBytes(), this::sendToWorker));
        }
        if (next.input() != null) {
            int workerIndex = requireNonNull(startMessages.findInputStage()).workers()[0];
            StreamId id = new StreamId(
                    grant.grantIndex(), splitIndex, StreamId.CLIENT_INPUT, StreamId.COORDINATOR, workerIndex);
            inputSender = InputSender.start(
                    next.input(),
                    new OutboundStream(
                            id,
                            StartMessages.INPUT_WINDOW_BYTES,
                            services.spoolSpace().memory().openAccount(new ResourceOwner(grant.team(), _ -> {})),
                            this::sendToWorker),
                    this::fail);
        }
    }

    /** An unreachable worker loses its connections through no fault of its peers, and they may be the only other replicas. */
    private @Nullable FailureCause findCause(QueryReport report) {
        return report.failure() instanceof FailureCause.NodeLoss loss
                        && services.workers()
                                .getHealth()
                                .getUnreachableWorkers()
                                .contains(report.workerIndex())
                ? new FailureCause.NodeLoss(loss.error(), List.of())
                : report.failure();
    }

    private void recordDelay(QueryReport report) {
        if (report.failure() == null) {
            long transitNanos = Math.max(0, System.nanoTime() - runStartNanos - report.elapsedNanos());
            services.workers()
                    .getHealth()
                    .recordReport(
                            new WorkerLoad(report.workerIndex(), 0, report.backlogNanos(), report.slowdown()),
                            transitNanos,
                            NodeTimer.readClockMillis());
        }
    }

    private void addSample(QueryReport report) {
        BitSet consumerIds = new BitSet();
        for (Stage stage : plan.stages()) {
            if (stage.isSleeping()) {
                return;
            }
            if (stage.consumerStageId() >= 0) {
                consumerIds.set(stage.consumerStageId());
            }
        }
        long rowCount = 0;
        for (TaskReport task : report.tasks()) {
            if (consumerIds.get(task.stageId())) {
                return;
            }
            rowCount += task.scannedRowCount() + task.outputRowCount();
        }
        samples.add(new WorkerHealth.Sample(report.workerIndex(), NodeTimer.readClockMillis() - startMillis, rowCount));
    }

    private void spoolData(StreamData data) {
        if (tracker.getFailure() != null || run == null) {
            return;
        }
        ResultSpool target = run.spool();
        InboundStream stream = requireNonNull(resultStreams.get(data.streamId().producerIndex()));
        try {
            stream.verifyData(data);
        } catch (SqlException exception) {
            fail(FailureCause.fromThrowable(exception));
            return;
        }
        var _ = target.appendPages(data.pages(), data.rowCount()).whenComplete((_, exception) -> {
            if (exception == null) {
                stream.returnCredit(data.countBytes());
            } else {
                fail(FailureCause.fromThrowable(exception));
            }
        });
        // The rows of a write are withheld until it has succeeded.
        if (!isResultLarge && plan.findWrite() == null && spool.getByteCount() > WITHHELD_RESULT_BYTES) {
            isResultLarge = true;
            listener.onLargeResult(this);
        }
    }

    /** Acts on the tracker's state after any event. */
    private void performTransition() {
        if (isEnded) {
            return;
        }
        if (run != null && tracker.getFailure() == null && tracker.getState() != AttemptTracker.State.RUNNING) {
            FailureCause violation = CompletenessCheck.findViolation(
                    run.plan(), reports.subList(firstReportIndexOfRun, reports.size()), resultStreams.values());
            run = null;
            if (violation != null) {
                tracker.fail(violation);
            } else if (tracker.getState() == AttemptTracker.State.SPLIT_FINISHED) {
                listener.onSplitFinished(this);
            }
        }
        FailureCause failure = tracker.getFailure();
        if (failure != null && !isFailureRecorded) {
            isFailureRecorded = true;
            services.workers().recordFailure(failure);
        }
        if (tracker.getState() == AttemptTracker.State.ENDED) {
            endAttempt(failure);
        }
    }

    private void endAttempt(@Nullable FailureCause failure) {
        isEnded = true;
        services.attempts().remove(grant.grantIndex());
        if (inputSender != null) {
            inputSender.stop();
        }
        List<Integer> unconfirmedWorkers = tracker.listUnconfirmedWorkers();
        if (failure == null && tracker.getNextSplitIndex() == 1) {
            services.workers().getHealth().recordSuccess(samples, startMillis, NodeTimer.readClockMillis());
            TaskCosts.recordStages(plan, reports, services.workers().getHealth());
        } else if (failure instanceof FailureCause.NodeLoss) {
            // Several workers often fail together, and the cause names only the first.
            services.workers().recordFailure(new FailureCause.NodeLoss(failure.error(), tracker.listLostWorkers()));
        }
        listener.onAttemptEnded(this, new Result(failure, unconfirmedWorkers, reports));
    }

    private void sendCancel(int workerIndex) {
        sendToWorker(workerIndex, new CancelQuery(grant.grantIndex(), workerIndex));
    }

    private void sendToWorker(int workerIndex, Object message) {
        services.endpoint().send(getAddress(workerIndex), message);
    }

    private NodeAddress getAddress(int workerIndex) {
        return services.workers().getAddress(catalog.getWorker(workerIndex));
    }
}
