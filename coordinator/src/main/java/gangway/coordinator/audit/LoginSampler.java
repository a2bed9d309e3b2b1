package gangway.coordinator.audit;

import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.control.audit.Actor;
import gangway.control.audit.Login;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Bounds the rows that logins add to the history, and keeps their count exact. Each user has a budget of rows for successes and one
 * for failures, and all unknown names share one. The attempts beyond a budget become one row a minute. Thread-safe.
 */
final class LoginSampler {
    static final int BURST_ROW_COUNT = 200;
    static final long MILLIS_PER_ROW = 30_000;
    static final long SUMMARY_INTERVAL_MILLIS = 60_000;
    static final long REQUEST_INTERVAL_MILLIS = 600_000;
    private static final int MAX_CLIENT_COUNT = 100_000;

    /** {@code userName} is empty for all unknown names. */
    private record BudgetKey(String userName, boolean hasSucceeded) {}

    /** For each budget, the time at which it is whole again. */
    private final Cache<BudgetKey, Long> refillTimes =
            CacheBuilder.newBuilder().maximumSize(MAX_CLIENT_COUNT).build();

    /** The time of the latest row of each client that authenticates every request. */
    private final Cache<Actor, Long> requestTimes =
            CacheBuilder.newBuilder().maximumSize(MAX_CLIENT_COUNT).build();

    private final Map<BudgetKey, Login> summaries = new LinkedHashMap<>();
    private final List<Login> rows = new ArrayList<>();

    /** Returns whether {@code login} gets a row of its own. */
    @CanIgnoreReturnValue
    synchronized boolean addLogin(Login login, boolean authenticatesEachRequest) {
        long nowMillis = login.timeMillis();
        boolean hasSucceeded = login.sqlState() == null;
        if (authenticatesEachRequest && hasSucceeded) {
            Long previousMillis = requestTimes.getIfPresent(login.actor());
            if (previousMillis != null && Math.abs(nowMillis - previousMillis) < REQUEST_INTERVAL_MILLIS) {
                return false;
            }
            requestTimes.put(login.actor(), nowMillis);
        }
        BudgetKey key = new BudgetKey(
                login.actor().team().isEmpty() ? "" : login.actor().userName(), hasSucceeded);
        long refillMillis = Math.max(nowMillis, requireNonNullElse(refillTimes.getIfPresent(key), 0L)) + MILLIS_PER_ROW;
        if (refillMillis - nowMillis > BURST_ROW_COUNT * MILLIS_PER_ROW) {
            summaries.merge(key, login, LoginSampler::mergeLogins);
            return false;
        }
        refillTimes.put(key, refillMillis);
        rows.add(login);
        return true;
    }

    /** Removes and returns the single rows, and the summaries whose interval has ended. */
    synchronized List<Login> drainLogins(long nowMillis) {
        List<Login> due = new ArrayList<>(rows);
        rows.clear();
        Predicate<Login> isDue = summary -> Math.abs(nowMillis - summary.timeMillis()) >= SUMMARY_INTERVAL_MILLIS;
        summaries.values().stream().filter(isDue).forEach(due::add);
        summaries.values().removeIf(isDue);
        return due;
    }

    /** A text in which the attempts differ becomes empty. */
    private static Login mergeLogins(Login first, Login next) {
        Actor actor = first.actor();
        return new Login(
                new Actor(
                        actor.team(),
                        keepIfEqual(actor.userName(), next.actor().userName()),
                        actor.userId(),
                        actor.isPrivileged()
                                || next.actor().isPrivileged()
                                || !actor.team().equals(next.actor().team()),
                        keepIfEqual(actor.clientAddress(), next.actor().clientAddress())),
                first.timeMillis(),
                keepIfEqual(first.method(), next.method()),
                first.sqlState(),
                first.attemptCount() + next.attemptCount());
    }

    private static String keepIfEqual(String first, String second) {
        return first.equals(second) ? first : "";
    }
}
