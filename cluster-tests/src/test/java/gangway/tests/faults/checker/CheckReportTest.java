package gangway.tests.faults.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import gangway.tests.faults.checker.Violation.Promise;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.history.Event;
import gangway.tests.faults.history.Event.BatchRead;
import gangway.tests.faults.history.Event.BatchRows;
import gangway.tests.faults.history.Event.BatchState;
import gangway.tests.faults.history.Event.BatchWrite;
import gangway.tests.faults.history.Event.CounterRead;
import gangway.tests.faults.history.Event.FairTicket;
import gangway.tests.faults.history.Event.Fault;
import gangway.tests.faults.history.Event.Increment;
import gangway.tests.faults.history.Event.LedgerRead;
import gangway.tests.faults.history.Event.PostingRead;
import gangway.tests.faults.history.Event.PostingRefresh;
import gangway.tests.faults.history.Event.PostingRows;
import gangway.tests.faults.history.Event.PostingSource;
import gangway.tests.faults.history.Event.PostingWrite;
import gangway.tests.faults.history.Event.Query;
import gangway.tests.faults.history.Event.Recovery;
import gangway.tests.faults.history.Event.Reservation;
import gangway.tests.faults.history.Event.Submission;
import gangway.tests.faults.history.Event.TicketOutcome;
import gangway.tests.faults.history.Event.WorkerRead;
import gangway.tests.faults.history.FaultKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Plants one violation at a time in a valid history, and expects a report of exactly that promise. */
class CheckReportTest {
    private static final String TEAM = "finance";
    private static final String HOLDER = Event.getHolderTeam("coordinator-0");
    private static final String WORKER = "worker-0";
    private static final BatchRows CONFIRMED_BATCH = new BatchRows(1, 12, 12, 1, 1, 0);
    private static final BatchRows UNCONFIRMED_BATCH = new BatchRows(2, 12, 12, 1, 1, 0);

    private final List<Event> events = new ArrayList<>(List.of(
            new Event.Limits(List.of(TEAM, HOLDER), 2, 4),
            new Fault(FaultKind.KILL, List.of("coordinator-0"), 1000, 13_000, ""),
            new Query(createSuccess(0), "REVENUE", ""),
            new Query(createCall(1000, "40001"), "REVENUE", ""),
            new Submission(createSuccess(100), "a", 10, 5),
            new TicketOutcome(createSuccess(200), 10, 5, "succeeded", 50),
            new Submission(createFairCall(100), "ana-1", 20, 1),
            new TicketOutcome(createFairCall(200), 20, 1, "succeeded", 63),
            new FairTicket(20, "ana", "normal", List.of("normal"), false),
            new Submission(createFairCall(110), "ben-1", 21, 2),
            new TicketOutcome(createFairCall(200), 21, 2, "succeeded", 61),
            new FairTicket(21, "ben", "normal", List.of("normal"), false),
            new Submission(createFairCall(120), "ana-2", 22, 3),
            new TicketOutcome(createFairCall(200), 22, 3, "succeeded", 60),
            new FairTicket(22, "ana", "urgent", List.of("urgent"), false),
            createLedgerRead(500, 1, HOLDER, 2),
            new Event.LimitChange(createSuccess(20_000), TEAM, 1),
            new Event.LimitChange(createSuccess(22_000), TEAM, 2),
            createLedgerRead(22_000, 4, TEAM, 2),
            new WorkerRead(createSuccess(500), 2, 0),
            createWrite(createSuccess(100), 1, BatchState.INSERTED),
            createWrite(createCall(1000, "08006"), 2, BatchState.INSERTED),
            createWrite(createCall(1000, "40001"), 3, BatchState.INSERTED),
            createRead(2000, CONFIRMED_BATCH),
            createRead(3000, CONFIRMED_BATCH, UNCONFIRMED_BATCH),
            new Increment(createSuccess(100)),
            new Increment(createCall(1000, "08007")),
            new CounterRead(createSuccess(3000), 12, 2, 2),
            new PostingWrite(createSuccess(100), 2),
            new PostingRefresh(createSuccess(200)),
            new PostingWrite(createCall(1000, "08006"), 3),
            createPostingRead(2000, PostingSource.CURRENT, 0, 2),
            createPostingRead(3000, PostingSource.CURRENT, 0, 3),
            createPostingRead(3000, PostingSource.PAST, 1500, 2),
            createPostingRead(3000, PostingSource.MATERIALIZED_VIEW, 0, 2),
            new Recovery(200_000, List.of())));
    private final List<AuditEntry> auditLog = new ArrayList<>(List.of(
            new AuditEntry("reserve", 9, 9, HOLDER, 2, 0),
            new AuditEntry("start", 0, 0, "", 0, 100),
            new AuditEntry("reserve", 1, 1, HOLDER, 2, 400),
            new AuditEntry("reserve", 2, 2, TEAM, 2, 400),
            new AuditEntry("release", 1, 1, HOLDER, 2, 11_000)));

    static Stream<Arguments> listPlantedEvents() {
        Call call = createSuccess(5000);
        return Stream.of(
                plantEvents("ledger over the limit", Promise.P1, createLedgerRead(5000, 2, TEAM, 3)),
                plantEvents("ledger over a lowered limit", Promise.P1, createLedgerRead(21_000, 4, TEAM, 2)),
                plantEvents("threads over the limit", Promise.P1, new WorkerRead(call, 3, 0)),
                plantEvents("wrong answer", Promise.P2, new Query(call, "REVENUE", "expected 2 rows, got 1")),
                plantEvents("no threads for a grant", Promise.P2, new WorkerRead(call, 2, 1)),
                plantEvents("internal error", Promise.P2, new Query(createCall(5000, "XX000"), "REVENUE", "")),
                plantEvents("error without a fault", Promise.P2, new Query(createCall(50_000, "40001"), "HOLD", "")),
                plantEvents(
                        "memory taken by another team",
                        Promise.P7,
                        new Query(createCall(5000, "53200"), "REVENUE", "")),
                plantEvents("lost ticket", Promise.P3, new TicketOutcome(call, 10, 5, "missing", -1)),
                plantEvents("changed sequence", Promise.P3, new TicketOutcome(call, 10, 6, "failed", -1)),
                plantEvents("second ticket of a request", Promise.P3, new Submission(call, "a", 11, 6)),
                plantEvents("reused ticket id", Promise.P3, new Submission(call, "b", 10, 5)),
                plantEvents("later request with a lower sequence", Promise.P3, new Submission(call, "b", 11, 4)),
                plantEvents(
                        "admission out of sequence",
                        Promise.P3,
                        new Submission(call, "b", 11, 6),
                        new TicketOutcome(call, 11, 6, "succeeded", 49)),
                plantEvents(
                        "admission out of a user's sequence",
                        Promise.P3,
                        new Submission(createFairCall(5000), "ana-3", 23, 4),
                        new TicketOutcome(createFairCall(5000), 23, 4, "succeeded", 62),
                        new FairTicket(23, "ana", "normal", List.of("normal"), false)),
                plantEvents(
                        "lost change of priority",
                        Promise.P3,
                        new FairTicket(23, "ana", "normal", List.of("urgent"), true)),
                plantEvents("late reclaim in the ledger", Promise.P4, createLedgerRead(11_001, 1, HOLDER, 2)),
                plantEvents(
                        "worker never reclaims another team's grant",
                        Promise.P4,
                        createLedgerRead(600, new Reservation(2, 2, "coordinator-0", TEAM, WORKER, 2))),
                plantEvents(
                        "late reclaim of a grant that no worker started",
                        Promise.P4,
                        createLedgerRead(900, 7, HOLDER, 2),
                        createLedgerRead(11_001, 7, HOLDER, 2)),
                plantEvents(
                        "grant with two owners",
                        Promise.P4,
                        createLedgerRead(600, new Reservation(1, 1, "coordinator-1", HOLDER, WORKER, 2))),
                plantEvents("ledger over capacity", Promise.P4, createLedgerRead(5000, 3, "admin", 5)),
                plantEvents(
                        "starved query",
                        Promise.P5,
                        new Query(new Call(TEAM, 0, 72_001, Call.SUCCESS, ""), "REVENUE", "")),
                plantEvents("lost write", Promise.P6, createRead(5000, UNCONFIRMED_BATCH)),
                plantEvents("write that was read and then lost", Promise.P6, createRead(5000, CONFIRMED_BATCH)),
                plantEvents("partial insert", Promise.P6, createRead(2000, new BatchRows(1, 6, 6, 1, 1, 0))),
                plantEvents("partial update", Promise.P6, createRead(2000, new BatchRows(1, 12, 12, 1, 2, 0))),
                plantEvents("corrupt value", Promise.P6, createRead(2000, new BatchRows(1, 12, 12, 1, 1, 1))),
                plantEvents("repeated insert", Promise.P6, createRead(2000, new BatchRows(1, 24, 12, 1, 1, 0))),
                plantEvents(
                        "visible failed write",
                        Promise.P6,
                        createRead(2000, CONFIRMED_BATCH, new BatchRows(3, 12, 12, 1, 1, 0))),
                plantEvents("lost delete", Promise.P6, createWrite(createSuccess(2500), 1, BatchState.DELETED)),
                plantEvents(
                        "lost increment",
                        Promise.P6,
                        new Increment(createSuccess(4000)),
                        new CounterRead(call, 12, 2, 2)),
                plantEvents("repeated increment", Promise.P6, new CounterRead(call, 12, 3, 3)),
                plantEvents("partial increment", Promise.P6, new CounterRead(createSuccess(2000), 12, 1, 2)),
                plantEvents("missing counter", Promise.P6, new CounterRead(call, 11, 2, 2)),
                plantEvents(
                        "wrong number of affected rows",
                        Promise.P6,
                        new BatchWrite(createSuccess(100), 1, BatchState.INSERTED, "batch", true, 11)),
                plantEvents(
                        "visible rolled-back write",
                        Promise.P6,
                        new BatchWrite(createSuccess(100), 4, BatchState.INSERTED, "transaction", false, 12),
                        createRead(2000, CONFIRMED_BATCH, new BatchRows(4, 12, 12, 1, 1, 0))),
                plantEvents(
                        "unreadable after recovery",
                        Promise.P6,
                        new Fault(FaultKind.KILL, List.of(WORKER), 190_000, 199_000, ""),
                        new BatchRead(createCall(200_000, "58030"), 0, List.of())),
                plantEvents(
                        "cached result from before a confirmed write",
                        Promise.P6,
                        createPostingRead(500, PostingSource.CURRENT, 0, 1)),
                plantEvents(
                        "cached result from before a write that was read",
                        Promise.P6,
                        createPostingRead(5000, PostingSource.CURRENT, 0, 2)),
                plantEvents(
                        "cached result of an uncommitted write",
                        Promise.P6,
                        createPostingRead(5000, PostingSource.CURRENT, 0, 1_000_000)),
                plantEvents(
                        "appended rows that the cache counts twice",
                        Promise.P6,
                        new PostingRead(call, PostingSource.CURRENT, 0, new PostingRows(1, 3, 48, 702))),
                plantEvents(
                        "past read without a confirmed write",
                        Promise.P6,
                        createPostingRead(5000, PostingSource.PAST, 500, 1)),
                plantEvents(
                        "past read with a later write", Promise.P6, createPostingRead(5000, PostingSource.PAST, 50, 2)),
                plantEvents(
                        "two answers for one past time",
                        Promise.P6,
                        createPostingRead(5000, PostingSource.PAST, 1500, 3)),
                plantEvents(
                        "later past time with an earlier version",
                        Promise.P6,
                        createPostingRead(5000, PostingSource.PAST, 1400, 3)),
                plantEvents("history that expires without a full disk", Promise.P2, createExpiredRead()),
                plantEvents(
                        "lost refresh",
                        Promise.P6,
                        new PostingRefresh(createSuccess(5000)),
                        createPostingRead(6000, PostingSource.MATERIALIZED_VIEW, 0, 2)),
                plantEvents(
                        "empty view during a refresh",
                        Promise.P6,
                        new PostingRead(call, PostingSource.MATERIALIZED_VIEW, 0, new PostingRows(0, 0, 0, 0))),
                plantEvents(
                        "conflict with a swap that did not wait",
                        Promise.P2,
                        createLayoutChange(47_011),
                        createSwapConflict()),
                plantEvents(
                        "missing audit log",
                        Promise.RECOVERY,
                        createLedgerRead(20_000, new Reservation(5, 5, "coordinator-1", TEAM, "worker-1", 1))),
                plantEvents("leftover ticket", Promise.RECOVERY, new Recovery(200_000, List.of("ticket 7 is queued"))),
                plantEvents(
                        "node exit",
                        Promise.RECOVERY,
                        new Fault(FaultKind.UNEXPECTED_EXIT, List.of(WORKER), 0, 1, "")));
    }

    @Test
    void acceptsAValidHistory() {
        assertThat(listViolatedPromises()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listPlantedEvents")
    void reportsAPlantedEvent(Promise promise, List<Event> plantedEvents) {
        events.addAll(0, plantedEvents);

        assertThat(listViolatedPromises()).containsOnly(promise);
    }

    @Test
    void acceptsErrorsWithADocumentedCause() {
        events.addAll(List.of(createLayoutChange(47_010), createSwapConflict(), createExpiredRead()));
        events.add(new Fault(FaultKind.FULL_DISK, List.of(WORKER), 20_000, 21_000, ""));

        assertThat(listViolatedPromises()).isEmpty();
    }

    @Test
    void reportsAHistoryThatChecksNothing() {
        events.removeIf(event -> event instanceof PostingRead read && read.source() == PostingSource.PAST);
        assertThat(listViolatedPromises()).containsOnly(Promise.P6);

        events.removeIf(event -> event instanceof WorkerRead);
        assertThat(listViolatedPromises()).containsOnly(Promise.P6, Promise.P1, Promise.RECOVERY);
    }

    @Test
    void reportsAnAuditLogOverTheCapacity() {
        auditLog.add(new AuditEntry("reserve", 3, 3, "admin", 3, 12_000));

        assertThat(listViolatedPromises()).containsOnly(Promise.P4);
    }

    @Test
    void reportsAnAuditLogOverTheLimit() {
        auditLog.add(new AuditEntry("reserve", 3, 3, TEAM, 1, 12_000));

        assertThat(listViolatedPromises()).containsOnly(Promise.P1);
    }

    @Test
    void reportsTwoGrantsOfOneTicketOnAWorker() {
        auditLog.add(new AuditEntry("reserve", 2, 3, TEAM, 2, 12_000));

        assertThat(listViolatedPromises()).containsOnly(Promise.P4);
    }

    @Test
    void reportsALateReclaimOnAWorker() {
        auditLog.set(auditLog.size() - 1, new AuditEntry("release", 1, 1, HOLDER, 2, 11_001));

        assertThat(listViolatedPromises()).containsOnly(Promise.P4);
    }

    @Test
    void acceptsANewGrantOfALostCoordinatorsTicket() {
        events.add(createLedgerRead(11_001, new Reservation(1, 8, "coordinator-0", HOLDER, WORKER, 2)));
        assertThat(listViolatedPromises()).isEmpty();
    }

    @Test
    void acceptsALateReleaseOnlyIfTheLedgerShowsAnotherOwner() {
        auditLog.set(2, new AuditEntry("reserve", 1, 8, HOLDER, 2, 400));
        auditLog.set(auditLog.size() - 1, new AuditEntry("release", 1, 8, HOLDER, 2, 30_000));
        assertThat(listViolatedPromises()).containsOnly(Promise.P4);

        events.add(createLedgerRead(11_001, new Reservation(1, 8, "coordinator-1", HOLDER, WORKER, 2)));
        assertThat(listViolatedPromises()).isEmpty();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "restarted by faults, 25000, 24000, true, false",
        "restarted without a fault, 25000, 24000, false, true",
        "grants exceed max_run_time, 35000, 34000, true, true",
        "waits between the grants, 25000, 6000, true, true",
        "not running at the timeout, 26000, 23000, true, true"
    })
    void acceptsAHolderTimeoutOnlyIfFaultsKeptRestartingIt(
            String scenario, long periodMillis, long runMillis, boolean hasFaults, boolean expectsViolation) {
        events.add(new Query(new Call(HOLDER, 15_000, 195_000, Call.CLIENT_TIMEOUT, scenario), "HOLD", ""));
        for (long startMillis = 15_000; startMillis < 195_000; startMillis += periodMillis) {
            long endMillis = startMillis + runMillis;
            auditLog.add(new AuditEntry("reserve", 20, startMillis, HOLDER, 2, startMillis));
            auditLog.add(new AuditEntry("release", 20, startMillis, HOLDER, 2, endMillis));
            if (hasFaults) {
                events.add(new Fault(FaultKind.KILL, List.of("worker-1"), endMillis - 1, endMillis + 1, ""));
            }
        }

        assertThat(listViolatedPromises().contains(Promise.P5)).isEqualTo(expectsViolation);
    }

    private List<Promise> listViolatedPromises() {
        return CheckReport.checkHistory(new History(events, Map.of(WORKER, auditLog))).listViolations().stream()
                .map(Violation::promise)
                .toList();
    }

    private static Arguments plantEvents(String name, Promise promise, Event... plantedEvents) {
        return argumentSet(name, promise, List.of(plantedEvents));
    }

    private static Call createFairCall(long startMillis) {
        return new Call("fair", startMillis, startMillis + 10, Call.SUCCESS, "");
    }

    private static Call createSuccess(long startMillis) {
        return createCall(startMillis, Call.SUCCESS);
    }

    private static Call createCall(long startMillis, String sqlState) {
        return new Call(TEAM, startMillis, startMillis + 10, sqlState, "");
    }

    private static BatchWrite createWrite(Call call, long batchId, BatchState state) {
        return new BatchWrite(call, batchId, state, "statement", true, 12);
    }

    private static BatchRead createRead(long startMillis, BatchRows... batches) {
        return new BatchRead(createSuccess(startMillis), 0, List.of(batches));
    }

    private static PostingRead createPostingRead(
            long startMillis, PostingSource source, long pastMillis, long version) {
        return new PostingRead(createSuccess(startMillis), source, pastMillis, PostingCheck.computeRows(version));
    }

    private static PostingRead createExpiredRead() {
        return new PostingRead(createCall(30_000, "72000"), PostingSource.PAST, 25_000, new PostingRows(0, 0, 0, 0));
    }

    private static Query createLayoutChange(long startMillis) {
        return new Query(new Call("admin", startMillis, 51_000, Call.SUCCESS, ""), "LAYOUT_CHANGE", "");
    }

    private static Query createSwapConflict() {
        return new Query(new Call(TEAM, 50_000, 50_010, "40001", "a change of the definition"), "CLAIM", "");
    }

    private static LedgerRead createLedgerRead(long startMillis, long ticketId, String team, int threads) {
        return createLedgerRead(
                startMillis,
                new Reservation(
                        ticketId,
                        ticketId,
                        team.equals(HOLDER) ? "coordinator-0" : "coordinator-1",
                        team,
                        WORKER,
                        threads));
    }

    private static LedgerRead createLedgerRead(long startMillis, Reservation reservation) {
        return new LedgerRead(createSuccess(startMillis), List.of(reservation));
    }
}
