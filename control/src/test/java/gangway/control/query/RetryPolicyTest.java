package gangway.control.query;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.protocol.Outcome;
import gangway.control.state.TicketRegistry;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.plan.ResourceVector;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RetryPolicyTest {
    private static final FailureCause LOSS = new FailureCause.NodeLoss("a worker was lost", List.of());
    private static final SqlError CANCELLED = new SqlError(SqlState.QUERY_CANCELED, "cancelled");

    private final RetryPolicy policy = new RetryPolicy(
            QueryRequest.createSessionless("team", "user", "", null, "SELECT 1", /* isDetached= */ false), () -> true);

    @Test
    void repeatsAnAttemptOnlyUntilTheClientHasRows() {
        assertThat(policy.onAttemptEnded(LOSS)).isEqualTo(new RetryPolicy.Requeue(LOSS));

        assertThat(policy.tryPublishResult()).isTrue();

        assertThat(policy.onAttemptEnded(LOSS)).isEqualTo(new RetryPolicy.Fail(LOSS.error()));
    }

    @Test
    void cancellationOverridesASuccessThatCrossedIt() {
        policy.onAttemptStarted();

        assertThat(policy.onCancelled(CANCELLED)).isInstanceOf(RetryPolicy.StopAttempt.class);
        assertThat(policy.onAttemptEnded(null)).isEqualTo(new RetryPolicy.Fail(CANCELLED));
    }

    @Test
    void replacesALostTicketOnceAndWithholdsTheRowsOfItsAttempt() {
        policy.onAttemptStarted();

        assertThat(policy.onTicketEnded(LOSS.error())).isInstanceOf(RetryPolicy.StopAttempt.class);
        assertThat(policy.tryPublishResult()).isFalse();
        assertThat(policy.onAttemptEnded(null)).isEqualTo(new RetryPolicy.SubmitTicket());
        assertThat(policy.onTicketEnded(LOSS.error())).isEqualTo(new RetryPolicy.EndTicket(LOSS.error()));
    }

    @Test
    void countsNeitherConflictsNorEarlierGrantsOfADetachedStatement() {
        RetryPolicy adopted = new RetryPolicy(
                QueryRequest.createSessionless("team", "user", "", null, "UPDATE", /* isDetached= */ true), () -> true);
        FailureCause conflict = new FailureCause.WriteConflict(
                new SqlError(SqlState.SERIALIZATION_FAILURE, "could not serialize access due to a concurrent update"));
        int firstLossAttempt = 30;
        int lastAttempt = firstLossAttempt + TicketRegistry.MAX_ATTEMPT_COUNT - 1;
        for (int attempt = 10; attempt <= lastAttempt; attempt++) {
            adopted.onGranted(
                    new Grant(1, 1, attempt, 1, "team", 1, 1, ResourceVector.EMPTY, new long[0], false, 0, 0));
            FailureCause failure = attempt < firstLossAttempt ? conflict : LOSS;
            assertThat(adopted.onAttemptEnded(failure)).isEqualTo(new RetryPolicy.Requeue(failure));
            assertThat(adopted.createRetry(null, failure.error()) instanceof Outcome.Retry)
                    .isEqualTo(attempt < lastAttempt);
        }
    }

    @Test
    void countsAnUnusedGrantOnlyAgainstTheGrantLimit() {
        for (int attempt = 1; attempt <= TicketRegistry.MAX_GRANT_COUNT; attempt++) {
            policy.onGranted(new Grant(1, 1, attempt, 1, "team", 1, 1, ResourceVector.EMPTY, new long[0], false, 0, 0));

            assertThat(policy.returnUnusedGrant(null, LOSS.error()) instanceof Outcome.Retry)
                    .isEqualTo(attempt < TicketRegistry.MAX_GRANT_COUNT);
        }
    }
}
