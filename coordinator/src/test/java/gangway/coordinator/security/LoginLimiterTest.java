package gangway.coordinator.security;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class LoginLimiterTest {
    private static final InetAddress ADDRESS = InetAddress.ofLiteral("127.0.0.1");

    private long nowNanos;
    private final LoginLimiter limiter = new LoginLimiter(new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void locksOutOnlyOneUserAtOneAddressForTheLockoutDuration() {
        for (int index = 0; index < LoginLimiter.MAX_FAILURE_COUNT; index++) {
            limiter.checkAttempt("ana", ADDRESS, true);
            assertThatThrownBy(() -> limiter.checkAttempt("ana", ADDRESS, false))
                    .hasMessageContaining("password authentication failed");
        }
        nowNanos = LoginLimiter.LOCKOUT_DURATION.toNanos() - 1;

        assertThatThrownBy(() -> limiter.checkAttempt("ana", ADDRESS, true)).hasMessageContaining("10 logins");
        assertThatThrownBy(() -> limiter.checkAttempt("ana", ADDRESS, false)).hasMessageContaining("10 logins");
        limiter.checkAttempt("sam", ADDRESS, true);
        limiter.checkAttempt("ana", InetAddress.ofLiteral("127.0.0.2"), true);

        nowNanos++;
        limiter.checkAttempt("ana", ADDRESS, true);
    }
}
