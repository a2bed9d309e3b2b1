package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.ticket.Grant;
import gangway.plan.DistributedPlan;
import gangway.plan.Stage;
import gangway.rpc.query.InboundStream;
import gangway.rpc.query.NodeTimer;
import gangway.rpc.query.OutboundStream;
import gangway.rpc.query.QueryFailure;
import gangway.rpc.query.QueryMessage.CancelQuery;
import gangway.rpc.query.QueryMessage.StartQuery;
import gangway.rpc.query.QueryProgress;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.SilenceDetector;
import gangway.rpc.query.StreamId;
import gangway.rpc.query.StreamMessage;
import gangway.rpc.query.StreamMessage.StreamClose;
import gangway.rpc.query.StreamMessage.StreamCredit;
import gangway.rpc.query.StreamMessage.StreamData;
import gangway.rpc.query.TaskReport;
import gangway.rpc.quota.ResourceOwner;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a plan under one grant. It ends when every worker has reported, or, after a failure, has had time to
 * confirm the cancellation. Thread-safe; no method blocks.
 */
final class Attempt {
    /** A result is withheld from the client up to this size, so that a failed attempt can still be repeated. */
    private static final long WITHHELD_RESULT_BYTES = 1 << 20;

    private static final int CONFIRMATION_TIMEOUT_TICKS = 2;
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMillis(400);

    /** Up to this cluster size, connections between all workers cost less than the extra hop of a relay. */
    private static final int MAX_FULL_MESH_WORKER_COUNT = 32;

    /** Receives an attempt's events under its lock. */
    interface Listener {
        /** The result has become too large to withhold. */
        void onLargeResult(Attempt attempt);

        void onAttemptEnded(Attempt attempt, Result result);
    }

    /** The end of an attempt. {@code failure} is null if it succeeded. */
    record Result(@Nullable QueryFailure failure, List<Integer> unconfirmedWorkers, List<QueryReport> reports) {}

    private final ExecutionServices services;
    private final Grant grant;
    private final DistributedPlan plan;
    private final Catalog catalog;
    private final ResultSpool spool;
    private final Listener listener;
    private final long startMillis = NodeTimer.readClockMillis();
    private final StreamRelay relay = new StreamRelay(this::sendToWorker);
    private final SilenceDetector silenceDetector;
    private final Map<Integer, InboundStream> resultStreams = new HashMap<>();
    private final Set<Integer> unconfirmedWorkers = new HashSet<>();
    private final Set<Integer> lostWorkers = new HashSet<>();
    private final List<QueryReport> reports = new ArrayList<>();
    private final List<StragglerDetector.Sample> samples = new ArrayList<>();
    private @Nullable InputSender inputSender;
    private @Nullable QueryFailure failure;
    private int ticksSinceFailure;
    private boolean isResultLarge;
    private boolean isEnded;

    Attempt(
            ExecutionServices services,
            Grant grant,
            DistributedPlan plan,
            Catalog catalog,
            ResultSpool spool,
            Listener listener) {
        this.services = services;
        this.grant = grant;
        this.plan = plan;
        this.catalog = catalog;
        this.listener = listener;
        this.spool = spool;
        silenceDetector = new SilenceDetector(plan.vector().getWorkerCount());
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

    /** Returns the spool, which the listener owns. */
    ResultSpool getSpool() {
        return spool;
    }

    /** Sends the start messages. If this throws, none was sent. */
    void start(QuerySpecification specification) {
        spool.setRevocationListener(error -> fail(QueryFailure.fromShortage(error)));
        InputBuffer input = specification.findInput();
        StartMessages startMessages = new StartMessages(specification, plan, catalog);
        if (plan.findWrite() == null && catalog.getLiveWorkers().length > MAX_FULL_MESH_WORKER_COUNT) {
            relay.addTinyExchanges(grant.grantIndex(), plan.stages());
        }
        List<StartQuery> messages = startMessages.createMessages(grant, services.workers(), relay);
        synchronized (this) {
            messages.forEach(message -> unconfirmedWorkers.add(message.grant().workerIndex()));
            Stage root = plan.getRootStage();
            for (int workerIndex : root.workers()) {
                StreamId id = new StreamId(grant.grantIndex(), root.id(), workerIndex, StreamId.COORDINATOR);
                resultStreams.put(
                        workerIndex, new InboundStream(id, startMessages.getResultWindowBytes(), this::sendToWorker));
            }
            if (input != null) {
                int workerIndex = requireNonNull(startMessages.findInputStage()).workers()[0];
                StreamId id =
                        new StreamId(grant.grantIndex(), StreamId.CLIENT_INPUT, StreamId.COORDINATOR, workerIndex);
                inputSender = InputSender.start(
                        input,
                        new OutboundStream(
                                id,
                                StartMessages.INPUT_WINDOW_BYTES,
                                services.spoolSpace().memory().openAccount(new ResourceOwner(grant.team(), _ -> {})),
                                this::sendToWorker),
                        this::fail);
            }
            services.attempts().put(grant.grantIndex(), this);
        }
        try {
            messages.forEach(message -> sendToWorker(message.grant().workerIndex(), message));
        } catch (RuntimeException exception) {
            fail(QueryFailure.fromThrowable(exception));
        }
    }

    /** Adds the counters of all started tasks to {@code profile}, except on workers that do not answer in time. */
    synchronized CompletableFuture<QueryProfile> fetchProgress(QueryProfile profile) {
        CompletableFuture<QueryProfile> sum = CompletableFuture.completedFuture(profile.addReports(reports));
        var request = new QueryProgress.ProgressRequest(grant.grantIndex());
        for (int workerIndex : List.copyOf(unconfirmedWorkers)) {
            sum = sum.thenCombine(
                    services.endpoint()
                            .request(getAddress(workerIndex), request, QueryProgress.class, PROGRESS_TIMEOUT)
                            .exceptionally(_ -> QueryProgress.EMPTY),
                    QueryProfile::addProgress);
        }
        return sum;
    }

    /** Cancels the workers' tasks. Only the first failure counts. */
    synchronized void fail(QueryFailure cause) {
        if (failure == null && !isEnded) {
            failure = cause;
            cause.suspectedWorkers().forEach(services.workers()::suspectWorker);
            for (int workerIndex : List.copyOf(unconfirmedWorkers)) {
                sendToWorker(workerIndex, new CancelQuery(grant.grantIndex(), workerIndex));
            }
        }
        endIfSettled();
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
        if (isEnded || !unconfirmedWorkers.remove(report.workerIndex())) {
            return;
        }
        reports.add(report);
        addSample(report);
        if (report.failure() != null) {
            fail(report.failure());
        } else if (relay.hasOpenStream(report.workerIndex())) {
            failLostWorkers(List.of(report.workerIndex()), "a stream message from worker \"%s\" was lost");
        } else if (report.resultTail() != null) {
            spoolData(report.resultTail());
        }
        endIfSettled();
    }

    void onKeepAlive(int workerIndex) {
        silenceDetector.recordKeepAlive(workerIndex);
    }

    synchronized void onConnectionLost(NodeAddress address) {
        failLostWorkers(
                unconfirmedWorkers.stream()
                        .filter(workerIndex -> getAddress(workerIndex).equals(address))
                        .toList(),
                "the connection to worker \"%s\" was lost");
    }

    synchronized void onWorkerLost(int workerIndex) {
        if (unconfirmedWorkers.contains(workerIndex)) {
            failLostWorkers(List.of(workerIndex), "worker \"%s\" has died or restarted");
        }
    }

    synchronized void onTick() {
        if (failure != null) {
            ticksSinceFailure++;
            endIfSettled();
        } else if (silenceDetector.advanceTick()) {
            unconfirmedWorkers.stream()
                    .filter(workerIndex -> services.endpoint().isInTlsHandshake(getAddress(workerIndex)))
                    .forEach(this::onKeepAlive);
            failLostWorkers(
                    silenceDetector.findSilentNodes(unconfirmedWorkers),
                    "worker \"%s\" sent no keep-alive for "
                            + silenceDetector.getTimeout().toSeconds() + " s");
        }
    }

    private void failLostWorkers(List<Integer> workerIndexes, String messageFormat) {
        if (!workerIndexes.isEmpty()) {
            lostWorkers.addAll(workerIndexes);
            workerIndexes.forEach(services.workers()::suspectWorker);
            fail(QueryFailure.fromLostNodes(
                    messageFormat.formatted(catalog.getWorkerName(workerIndexes.getFirst())), workerIndexes));
        }
    }

    private void addSample(QueryReport report) {
        long rowCount = 0;
        long runningNanos = 0;
        for (TaskReport task : report.tasks()) {
            for (Stage stage : plan.stages()) {
                if (stage.isSleeping() || stage.consumerStageId() == task.stageId()) {
                    return;
                }
            }
            rowCount += task.scannedRowCount() + task.outputRowCount();
            runningNanos += task.cpuNanos() / task.driverCount();
        }
        long nowMillis = NodeTimer.readClockMillis();
        samples.add(new StragglerDetector.Sample(report.workerIndex(), nowMillis - startMillis, rowCount));
        // Workers run short tasks first, so the delays of narrow queries say little about their load.
        if (plan.vector().getWorkerCount() >= StragglerDetector.MIN_SAMPLE_COUNT) {
            long delayNanos = Math.max(0, MILLISECONDS.toNanos(nowMillis - startMillis) - runningNanos);
            services.workers().getDelays().recordDelay(report.workerIndex(), delayNanos, nowMillis);
        }
    }

    private void spoolData(StreamData data) {
        if (failure != null || isEnded) {
            return;
        }
        InboundStream stream = requireNonNull(resultStreams.get(data.streamId().producerIndex()));
        try {
            stream.verifyData(data);
        } catch (SqlException exception) {
            fail(QueryFailure.fromThrowable(exception));
            return;
        }
        var _ = spool.appendPages(data.pages(), data.rowCount()).whenComplete((_, exception) -> {
            if (exception == null) {
                stream.returnCredit(data.countBytes());
            } else {
                fail(QueryFailure.fromThrowable(exception));
            }
        });
        if (!isResultLarge && spool.getByteCount() > WITHHELD_RESULT_BYTES) {
            isResultLarge = true;
            listener.onLargeResult(this);
        }
    }

    private void endIfSettled() {
        if (isEnded
                || (!lostWorkers.containsAll(unconfirmedWorkers) && ticksSinceFailure < CONFIRMATION_TIMEOUT_TICKS)) {
            return;
        }
        isEnded = true;
        services.attempts().remove(grant.grantIndex());
        if (inputSender != null) {
            inputSender.stop();
        }
        if (failure == null) {
            failure = CompletenessCheck.findViolation(plan, reports, resultStreams.values());
            services.workers().getStragglerDetector().recordAttempt(samples, startMillis, NodeTimer.readClockMillis());
        }
        listener.onAttemptEnded(this, new Result(failure, List.copyOf(unconfirmedWorkers), reports));
    }

    private void sendToWorker(int workerIndex, Object message) {
        services.endpoint().send(getAddress(workerIndex), message);
    }

    private NodeAddress getAddress(int workerIndex) {
        return services.workers().getAddress(catalog.getWorker(workerIndex));
    }
}
