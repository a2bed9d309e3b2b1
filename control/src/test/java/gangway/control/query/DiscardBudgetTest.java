package gangway.control.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DiscardBudgetTest {
    private final DiscardBudget budget = new DiscardBudget();

    @Test
    void discardsEveryAttemptOfOneFaultButNotTheirRetries() {
        assertThat(budget.tryDiscard(0, 3_000)).isTrue();
        assertThat(budget.tryDiscard(3_100, 4_200)).isTrue();
        assertThat(budget.tryDiscard(1_000, 5_000)).isTrue();

        assertThat(budget.tryDiscard(4_300, 20_900)).isFalse();
        assertThat(budget.tryDiscard(4_300, 21_000)).isTrue();
    }

    @Test
    void allowsAnotherWaveWithinMinutesOfDiscardingALongQuery() {
        assertThat(budget.tryDiscard(0, 3_600_000)).isTrue();

        assertThat(budget.tryDiscard(3_719_000, 3_719_900)).isFalse();
        assertThat(budget.tryDiscard(3_719_000, 3_720_000)).isTrue();
    }

    /** Each of 20 clients repeats a query of 30 s. A verdict asks to discard all running attempts. */
    @ParameterizedTest
    @ValueSource(ints = {200, 2_000, 10_000, 25_000})
    void keepsMostWorkUnderEndlessFalseVerdicts(int meanVerdictIntervalMillis) {
        Random random = new Random(meanVerdictIntervalMillis);
        long durationMillis = 3_600_000;
        long[] startMillisByClient = random.longs(20, -30_000, 0).toArray();
        long discardedMillis = 0;
        for (long nowMillis = 0; nowMillis < durationMillis; nowMillis += 100) {
            boolean hasVerdict = random.nextInt(meanVerdictIntervalMillis) < 100;
            for (int client = 0; client < startMillisByClient.length; client++) {
                long ageMillis = nowMillis - startMillisByClient[client];
                if (ageMillis >= 30_000) {
                    startMillisByClient[client] = nowMillis;
                } else if (hasVerdict && budget.tryDiscard(startMillisByClient[client], nowMillis)) {
                    discardedMillis += ageMillis;
                    startMillisByClient[client] = nowMillis;
                }
            }
        }

        assertThat(discardedMillis).isPositive().isLessThan(durationMillis * startMillisByClient.length / 3);
    }
}
