package gangway.coordinator.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.ongres.scram.common.ScramFunctions;
import gangway.coordinator.cluster.Blocking;
import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks the passwords that HTTP clients send with every request. Thread-safe.
 *
 * <p>A key derivation can take a second, and virtual threads are not preempted. So it runs on a few platform threads, which
 * client addresses share in turn, and a match is remembered. A match names its verifier, so it ends with a password change.
 */
final class PasswordChecker {
    private static final int MAX_MATCH_COUNT = 20_000;
    private static final Duration MATCH_IDLE_TIMEOUT = Duration.ofMinutes(10);
    private static final int THREAD_COUNT = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

    private record Client(String userName, InetAddress address) {}

    private record PoolUser(InetAddress address, boolean isCostly) {}

    private final LoginLimiter limiter;
    private final BiPredicate<ScramVerifier, String> derivation;

    /** The key exists only in this process, so a remembered match reveals no password. */
    private final HashFunction matchHash = Hashing.hmacSha256(ScramFunctions.salt(32, ScramVerifier.RANDOM));

    private final Cache<HashCode, Boolean> matches = CacheBuilder.newBuilder()
            .maximumSize(MAX_MATCH_COUNT)
            .expireAfterAccess(MATCH_IDLE_TIMEOUT)
            .build();
    private final LoadingCache<Record, Semaphore> locks =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new Semaphore(1, /* fair= */ true)));
    private final ExecutorService defaultPool = createPool(THREAD_COUNT);

    /** For verifiers with more than the default iteration count, so that they delay no other login. */
    private final ExecutorService costlyPool = createPool(1);

    /** {@code derivation} tells whether a password matches a verifier. */
    PasswordChecker(LoginLimiter limiter, BiPredicate<ScramVerifier, String> derivation) {
        this.limiter = limiter;
        this.derivation = derivation;
    }

    /** Blocks, and throws like {@link LoginLimiter#checkAttempt}. */
    void checkPassword(String userName, InetAddress address, ScramVerifier verifier, String password) {
        var _ = limitAttempt(userName, address, () -> {
            HashCode match = matchHash.hashString(verifier.formatText() + password, UTF_8);
            if (matches.getIfPresent(match) != null) {
                return match;
            }
            if (!deriveAndCompare(address, verifier, password)) {
                return null;
            }
            matches.put(match, true);
            return match;
        });
    }

    /** Returns the result of {@code check}, which is null for a wrong password. Throws like {@link LoginLimiter#checkAttempt}. */
    <T> T limitAttempt(String userName, InetAddress address, Supplier<@Nullable T> check) {
        // A remembered match must not overtake the same client's wrong guesses, which would then escape the limit.
        Semaphore lock = acquireLock(new Client(userName, address));
        try {
            limiter.checkLockout(userName, address);
            T result = check.get();
            limiter.checkAttempt(userName, address, result != null);
            return requireNonNull(result);
        } finally {
            lock.release();
        }
    }

    private boolean deriveAndCompare(InetAddress address, ScramVerifier verifier, String password) {
        boolean isCostly = verifier.iterationCount() > ScramVerifier.ITERATION_COUNT;
        Semaphore lock = acquireLock(new PoolUser(address, isCostly));
        try {
            return Blocking.awaitFuture(
                    (isCostly ? costlyPool : defaultPool).submit(() -> derivation.test(verifier, password)));
        } finally {
            lock.release();
        }
    }

    private Semaphore acquireLock(Record key) {
        Semaphore lock = locks.getUnchecked(key);
        Blocking.acquirePermit(lock);
        return lock;
    }

    private static ExecutorService createPool(int threadCount) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("password-check").daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
