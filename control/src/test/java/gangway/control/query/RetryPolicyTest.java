package gangway.control.query;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.ErrorKind;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.Outcome;
import gangway.control.state.TicketRegistry;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.plan.ResourceVector;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RetryPolicyTest {
    private static final FailureCause LOSS = new FailureCause.NodeLoss("a worker was lost", List.of());
    private static final WorkerIdentity IDENTITY = new WorkerIdentity("worker", 1, "address", "host", 1, 1);
    private static final SqlError CANCELLED = new SqlError(SqlState.QUERY_CANCELED, "cancelled");

    private final Set<Integer> deadWorkers = new HashSet<>();
    private final long[] registrationIndexes = new long[40];
    private int grantCount;
    private long grantIntervalMillis = 1_000;
    private final RetryPolicy policy = new RetryPolicy(
            QueryRequest.createSessionless("team", "user", "", null, "SELECT 1", /* isDetached= */ false),
            () -> true,
            this::getWorker);

    /** The stall began 10 s before its verdict, which comes {@code verdictSeconds} after the attempt's start. */
    @ParameterizedTest
    @CsvSource({"11, 12", "40, 41", "100, 120"})
    void repeatsAWriteOnceItsStallHasLastedAQuarterOfItsTime(int verdictSeconds, int expectedSeconds) {
        StallPolicy stalls = new StallPolicy(policy);
        int seconds = 1;

        while (stalls.onCheck(seconds >= verdictSeconds ? StallPolicy.Stall.WRITER : null) == null) {
            seconds++;
        }

        assertThat(seconds).isEqualTo(expectedSeconds);
    }

    @Test
    void repeatsAnAttemptOnlyUntilTheClientHasRows() {
        assertThat(policy.onAttemptEnded(LOSS)).isEqualTo(new RetryPolicy.Requeue(LOSS));

        assertThat(policy.tryPublishResult()).isTrue();

        assertThat(policy.onAttemptEnded(LOSS)).isEqualTo(new RetryPolicy.Fail(LOSS.error()));
    }

    @Test
    void reportsAllFailedDisksAlthoughTheLastAttemptRanOnOneOfThem() {
        SqlError undurable = new SqlError(SqlState.SERIALIZATION_FAILURE, "the disks of two workers failed")
                .withKind(ErrorKind.UNDURABLE_WRITE);
        FailureCause diskFault = new FailureCause.DiskFault(new SqlError(SqlState.DISK_FULL, "one disk is full"), 1);
        for (int attempt = 1; attempt <= TicketRegistry.MAX_ATTEMPT_COUNT; attempt++) {
            startAttempt();
            assertThat(policy.onAttemptEnded(attempt % 2 == 0 ? diskFault : new FailureCause.WriteConflict(undurable)))
                    .isInstanceOf(RetryPolicy.Requeue.class);
        }

        assertThat(policy.createRetry(null, diskFault.error())).isEqualTo(new Outcome.Failed(undurable));
    }

    @Test
    void cancellationOverridesASuccessThatCrossedIt() {
        startAttempt();

        assertThat(policy.onCancelled(CANCELLED)).isInstanceOf(RetryPolicy.StopAttempt.class);
        assertThat(policy.onAttemptEnded(null)).isEqualTo(new RetryPolicy.Fail(CANCELLED));
    }

    @Test
    void replacesALostTicketSevenTimesAndWithholdsTheRowsOfItsAttempt() {
        startAttempt();

        assertThat(policy.onTicketEnded(LOSS.error())).isInstanceOf(RetryPolicy.StopAttempt.class);
        assertThat(policy.tryPublishResult()).isFalse();
        assertThat(policy.onAttemptEnded(null)).isEqualTo(new RetryPolicy.SubmitTicket());
        for (int ticketCount = 2; ticketCount < 8; ticketCount++) {
            assertThat(policy.onTicketEnded(LOSS.error())).isEqualTo(new RetryPolicy.SubmitTicket());
        }
        assertThat(policy.onTicketEnded(LOSS.error())).isEqualTo(new RetryPolicy.EndTicket(LOSS.error()));
    }

    @Test
    void countsNeitherConflictsNorEarlierGrantsOfADetachedStatement() {
        RetryPolicy adopted = new RetryPolicy(
                QueryRequest.createSessionless("team", "user", "", null, "UPDATE", /* isDetached= */ true),
                () -> true,
                this::getWorker);
        FailureCause conflict = new FailureCause.WriteConflict(
                new SqlError(SqlState.SERIALIZATION_FAILURE, "a concurrent update").withKind(ErrorKind.WRITE_CONFLICT));
        int firstLossAttempt = 30;
        int lastAttempt = firstLossAttempt + TicketRegistry.MAX_ATTEMPT_COUNT - 1;
        for (int attempt = 10; attempt <= lastAttempt; attempt++) {
            adopted.onGranted(
                    new Grant(1, 1, attempt, 1, "team", 1, 1, ResourceVector.EMPTY, new long[0], false, 0, 0, 0));
            FailureCause failure = attempt < firstLossAttempt ? conflict : LOSS;
            assertThat(adopted.onAttemptEnded(failure)).isEqualTo(new RetryPolicy.Requeue(failure));
            assertThat(adopted.createRetry(null, failure.error()) instanceof Outcome.Retry)
                    .isEqualTo(attempt < lastAttempt);
        }
    }

    @Test
    void countsAnUnusedGrantOnlyAgainstTheGrantLimit() {
        for (int attempt = 1; attempt <= TicketRegistry.MAX_GRANT_COUNT; attempt++) {
            policy.onGranted(
                    new Grant(1, 1, attempt, 1, "team", 1, 1, ResourceVector.EMPTY, new long[0], false, 0, 0, 0));

            assertThat(policy.returnUnusedGrant(Demand.fromVector(ResourceVector.EMPTY)) instanceof Outcome.Retry)
                    .isEqualTo(attempt < TicketRegistry.MAX_GRANT_COUNT);
        }
    }

    @Test
    void countsLossesThatAllWorkersSurviveOnlyAgainstTheGrantLimit() {
        assertThat(countAttemptsUntilFailure(() -> {})).isEqualTo(TicketRegistry.MAX_GRANT_COUNT);
    }

    @Test
    void outlastsFalseDeathsAfterTheLossOfAMachine() {
        assertThat(countAttemptsUntilFailure(() -> {
                    deadWorkers.clear();
                    deadWorkers.addAll(List.of(0, 1, 2, 3, 4 + grantCount % 30));
                }))
                .isEqualTo(TicketRegistry.MAX_GRANT_COUNT);
    }

    @Test
    void endsAStatementThatKillsAWorkerInEachAttempt() {
        assertThat(countAttemptsUntilFailure(() -> deadWorkers.add(grantCount)))
                .isEqualTo(TicketRegistry.MAX_ATTEMPT_COUNT);
    }

    @Test
    void endsAStatementThatKillsTheSameWorkerAfterEachRestart() {
        assertThat(countAttemptsUntilFailure(() -> registrationIndexes[0] = 2L * grantCount + 1))
                .isEqualTo(TicketRegistry.MAX_ATTEMPT_COUNT);
    }

    @Test
    void countsTheLossesOfALastingFault() {
        grantIntervalMillis = TransientLosses.MAX_DURATION_MILLIS / 4;

        assertThat(countAttemptsUntilFailure(() -> {})).isEqualTo(5 + TicketRegistry.MAX_ATTEMPT_COUNT);
    }

    private int countAttemptsUntilFailure(Runnable fault) {
        do {
            startAttempt();
            fault.run();
            assertThat(policy.onAttemptEnded(LOSS)).isEqualTo(new RetryPolicy.Requeue(LOSS));
        } while (policy.createRetry(null, LOSS.error()) instanceof Outcome.Retry);
        return grantCount;
    }

    /** Starts an attempt on all live workers. Grant indexes are even. */
    private void startAttempt() {
        grantCount++;
        ResourceVector vector = ResourceVector.of(IntStream.range(0, registrationIndexes.length)
                .map(workerIndex -> deadWorkers.contains(workerIndex) ? 0 : 1)
                .toArray());
        Grant grant = new Grant(
                2L * grantCount,
                1,
                grantCount,
                1,
                "team",
                1,
                1,
                vector,
                new long[0],
                false,
                grantCount * grantIntervalMillis,
                0,
                0);
        policy.onGranted(grant);
        policy.onAttemptStarted(grant);
    }

    private Worker getWorker(int index) {
        return new Worker(
                index, IDENTITY, registrationIndexes[index], !deadWorkers.contains(index), Worker.Membership.ACTIVE);
    }
}
