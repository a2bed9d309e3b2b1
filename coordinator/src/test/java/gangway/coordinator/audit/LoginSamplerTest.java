package gangway.coordinator.audit;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.audit.Actor;
import gangway.control.audit.Login;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class LoginSamplerTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private final LoginSampler sampler = new LoginSampler();

    private static Login createLogin(String team, String userName, long timeMillis, @Nullable String sqlState) {
        return new Login(
                new Actor(team, userName, 0, team.isEmpty(), "127.0.0.1"), timeMillis, "password", sqlState, 1);
    }

    @Test
    void floodOfUnknownNamesAddsFewRowsAndHidesNoOtherLogin() {
        List<Login> rows = new ArrayList<>();
        for (long timeMillis = 1; timeMillis <= DAY_MILLIS; timeMillis += 100) {
            sampler.addLogin(createLogin("", "guess" + timeMillis, timeMillis, "28P01"), false);
            rows.addAll(sampler.drainLogins(timeMillis));
        }
        assertThat(sampler.addLogin(createLogin("finance", "ana", DAY_MILLIS, "28P01"), false))
                .isTrue();
        rows.addAll(sampler.drainLogins(2 * DAY_MILLIS));

        assertThat(rows).hasSizeLessThan(LoginSampler.BURST_ROW_COUNT + 3 * 24 * 60 + 3);
        assertThat(rows.stream().mapToLong(Login::attemptCount).sum()).isEqualTo(DAY_MILLIS / 100 + 1);
        assertThat(rows)
                .filteredOn(row -> row.attemptCount() > 1)
                .allMatch(row -> row.actor().userName().isEmpty());
    }

    @Test
    void httpClientGetsOneRowPerInterval() {
        assertThat(sampler.addLogin(createLogin("finance", "ana", 1, null), true))
                .isTrue();
        assertThat(sampler.addLogin(createLogin("finance", "ana", 2, null), true))
                .isFalse();
        assertThat(sampler.addLogin(createLogin("finance", "ana", 3, "28P01"), true))
                .isTrue();
        assertThat(sampler.addLogin(
                        createLogin("finance", "ana", 1 + LoginSampler.REQUEST_INTERVAL_MILLIS, null), true))
                .isTrue();
    }
}
