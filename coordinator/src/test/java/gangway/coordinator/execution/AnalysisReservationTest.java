package gangway.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.SqlState;
import gangway.node.quota.SharedResource;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class AnalysisReservationTest {
    private static final long STATEMENT_BYTES = 1 << 20;
    private static final long CAPACITY_BYTES = 16 * STATEMENT_BYTES;

    private final SharedResource memory = new SharedResource(
            new SharedResource.Limits("analyses", SqlState.OUT_OF_MEMORY, CAPACITY_BYTES, CAPACITY_BYTES, ""));
    private final Set<String> overcommittedTeams = new HashSet<>();

    @Test
    void teamGetsItsShareWhileAnotherHoldsTheMemory() {
        assertThat(reserveUntilRefused("sleeper")).isEqualTo(15);

        assertThat(reserveUntilRefused("loader")).isEqualTo(8);
    }

    @Test
    void allTeamsStayWithinTwiceTheCapacity() {
        for (int index = 0; index < 50; index++) {
            var _ = reserveUntilRefused("team" + index);
        }

        assertThat(memory.getReservedBytes()).isBetween(CAPACITY_BYTES, 2 * CAPACITY_BYTES);
    }

    /** Returns the number of granted statements of {@code team} that got memory. */
    private int reserveUntilRefused(String team) {
        for (int count = 0; ; count++) {
            AnalysisReservation reservation = new AnalysisReservation(memory, overcommittedTeams, team);
            if (!reservation.tryReserveForQueue(STATEMENT_BYTES) && !reservation.tryReserveForGrant()) {
                return count;
            }
        }
    }
}
