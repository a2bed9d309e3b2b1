package gangway.node.quota;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import gangway.columnar.ErrorKind;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bytes of memory or disk space that teams share. Thread-safe; no method waits.
 *
 * <p>The teams that use the resource have equal shares, and may borrow what is free. When it runs out, the team that
 * holds most bears the cost: its request is refused, or its accounts are revoked in favor of another team's request.
 * That request proceeds at once, so the capacity is exceeded until the revoked owners have freed their bytes.
 */
public final class SharedResource {
    /** An account up to this size counts as within its team's share for {@link Account#tryReserve}. */
    private static final long SMALL_ACCOUNT_BYTES = 64 << 10;

    /**
     * The constants of a resource.
     *
     * @param name the subject of error messages, such as "query memory"
     * @param maxAccountBytes the most that one account may hold, even on an idle node
     * @param hint how an administrator raises the limits
     */
    public record Limits(String name, SqlState state, long capacityBytes, long maxAccountBytes, String hint) {}

    /** The revocable accounts of one team that hold bytes. */
    private static final class TeamAccounts {
        final Set<Account> accounts = new LinkedHashSet<>();
        long reservedBytes;
    }

    private volatile Limits limits;
    private final Object lock = new Object();
    private final Map<String, TeamAccounts> accountsByTeam = new HashMap<>();
    private final Map<String, Long> priorityBytesByTeam = new HashMap<>();
    private final Set<Account> optionalAccounts = new LinkedHashSet<>();
    private long reservedBytes;

    public SharedResource(Limits limits) {
        checkArgument(
                limits.maxAccountBytes() <= limits.capacityBytes(),
                "maxAccountBytes exceeds capacityBytes: %s",
                limits);
        this.limits = limits;
    }

    public Account openAccount(ResourceOwner owner) {
        return new Account(owner, /* isOptional= */ false);
    }

    /** Opens an account whose owner can do without its bytes. It revokes nothing, and is revoked before any team's required request fails. */
    public Account openOptionalAccount(ResourceOwner owner) {
        return new Account(owner, /* isOptional= */ true);
    }

    public Limits getLimits() {
        return limits;
    }

    /** Applies to later requests. */
    public void setLimits(Limits newLimits) {
        limits = newLimits;
    }

    public long getReservedBytes() {
        synchronized (lock) {
            return reservedBytes;
        }
    }

    /** Returns the team that holds over {@code minBytes} and three quarters of all reserved bytes, or null. */
    public @Nullable String findDominantTeam(long minBytes) {
        synchronized (lock) {
            return Sets.union(accountsByTeam.keySet(), priorityBytesByTeam.keySet()).stream()
                    .filter(team -> getTeamBytes(team) + priorityBytesByTeam.getOrDefault(team, 0L)
                            > Math.max(minBytes, reservedBytes / 4 * 3))
                    .findAny()
                    .orElse(null);
        }
    }

    private static long getLendableBytes(long maxTotalBytes) {
        return maxTotalBytes - maxTotalBytes / 8;
    }

    private long getTeamBytes(String team) {
        TeamAccounts teamAccounts = accountsByTeam.get(team);
        return teamAccounts == null ? 0 : teamAccounts.reservedBytes;
    }

    /** Returns the largest account of the team that holds most, or null if that is at most {@code exemptTeamBytes}. */
    private @Nullable Account findRevocableAccount(long exemptTeamBytes) {
        return accountsByTeam.values().stream()
                .max(Comparator.comparingLong(team -> team.reservedBytes))
                .filter(team -> team.reservedBytes > exemptTeamBytes)
                .map(team -> findLargestAccount(team.accounts))
                .orElse(null);
    }

    private static Account findLargestAccount(Set<Account> accounts) {
        return Collections.max(accounts, Comparator.comparingLong(account -> account.heldBytes));
    }

    /** The bytes of one owner. A revoked account is closed: it holds nothing, and refuses every request. */
    public final class Account implements AutoCloseable {
        private final ResourceOwner owner;
        private final boolean isOptional;
        private long heldBytes;
        private boolean isClosed;

        private Account(ResourceOwner owner, boolean isOptional) {
            this.owner = owner;
            this.isOptional = isOptional;
        }

        public boolean tryReserve(long byteCount) {
            return tryReserve(byteCount, limits.capacityBytes());
        }

        /**
         * Reserves bytes that the owner can do without, if all accounts together stay within {@code maxTotalBytes}. The
         * last eighth of that is kept for teams within their share, so a team above its share is refused first.
         */
        public boolean tryReserve(long byteCount, long maxTotalBytes) {
            synchronized (lock) {
                boolean isWithinShare =
                        isWithinShare(byteCount, maxTotalBytes) || heldBytes + byteCount <= SMALL_ACCOUNT_BYTES;
                if (isClosed
                        || heldBytes + byteCount > limits.maxAccountBytes()
                        || reservedBytes + byteCount
                                > (isWithinShare ? maxTotalBytes : getLendableBytes(maxTotalBytes))) {
                    return false;
                }
                addBytes(byteCount);
                return true;
            }
        }

        /** Returns whether the team, with {@code addedBytes}, would hold at most its share of {@code maxTotalBytes}. */
        public boolean isWithinShare(long addedBytes, long maxTotalBytes) {
            synchronized (lock) {
                long teamBytes = getTeamBytes(owner.team());
                return teamBytes + addedBytes
                        <= getLendableBytes(maxTotalBytes) / (accountsByTeam.size() + (teamBytes == 0 ? 1 : 0));
            }
        }

        /**
         * Reserves bytes that the owner needs, and makes room by revoking accounts of teams that hold more than this
         * one would. Returns false if that is not enough.
         *
         * @throws SqlException if the account would exceed {@link Limits#maxAccountBytes}
         */
        public boolean tryReserveRequired(long byteCount) {
            return tryReserveRequired(byteCount, Long.MAX_VALUE);
        }

        /** Like {@link #tryReserveRequired(long)}, but also returns false if the team already holds over {@code maxTeamBytes}. */
        public boolean tryReserveRequired(long byteCount, long maxTeamBytes) {
            if (isOptional) {
                return tryReserve(byteCount);
            }
            List<Runnable> revocations = new ArrayList<>();
            boolean isReserved;
            synchronized (lock) {
                if (isClosed) {
                    return false;
                }
                checkAccountLimit(heldBytes + byteCount);
                // The team that holds most leaves a margin, so that other teams' small requests revoke nothing.
                long marginStartBytes =
                        Math.max(limits.maxAccountBytes(), limits.capacityBytes() - limits.capacityBytes() / 16);
                while (reservedBytes + byteCount > marginStartBytes && !optionalAccounts.isEmpty()) {
                    revocations.add(findLargestAccount(optionalAccounts).revoke());
                }
                long exemptTeamBytes = owner.hasPriority() ? 0 : getTeamBytes(owner.team()) + byteCount;
                boolean exceedsMargin = !owner.hasPriority()
                        && reservedBytes + byteCount > marginStartBytes
                        && findRevocableAccount(exemptTeamBytes) == null;
                boolean isRefused = exceedsMargin || getTeamBytes(owner.team()) > maxTeamBytes;
                while (!isRefused && reservedBytes + byteCount > limits.capacityBytes()) {
                    Account revoked = findRevocableAccount(exemptTeamBytes);
                    if (revoked == null) {
                        break;
                    }
                    revocations.add(revoked.revoke());
                }
                isReserved = !isRefused && reservedBytes + byteCount <= limits.capacityBytes();
                if (isReserved) {
                    addBytes(byteCount);
                }
            }
            revocations.forEach(Runnable::run);
            return isReserved;
        }

        /** Like {@link #tryReserveRequired}, but reports a refusal to the owner as a revocation, and throws it. */
        public void reserve(long byteCount) {
            if (!tryReserveRequired(byteCount)) {
                SqlError error = createShortageError();
                owner.onRevoked().accept(error);
                throw new SqlException(error);
            }
        }

        public void release(long byteCount) {
            synchronized (lock) {
                if (!isClosed) {
                    addBytes(-byteCount);
                }
            }
        }

        /** Returns the error of a request that only other accounts keep from being granted. */
        public SqlError createShortageError() {
            synchronized (lock) {
                return new SqlError(
                                limits.state(),
                                "the node's %s bytes of %s are exhausted, and team \"%s\" is furthest above its share, with %s bytes"
                                        .formatted(
                                                limits.capacityBytes(),
                                                limits.name(),
                                                owner.team(),
                                                getTeamBytes(owner.team())))
                        .withHint("Close cursors, or run fewer large statements at once. " + limits.hint())
                        .withKind(ErrorKind.RESOURCE_SHORTAGE);
            }
        }

        /** Releases all bytes. */
        @Override
        public void close() {
            synchronized (lock) {
                release(heldBytes);
                isClosed = true;
            }
        }

        /** Closes the account, and returns the notification of its owner, which must run without the lock. */
        private Runnable revoke() {
            SqlError error = createShortageError();
            close();
            return () -> owner.onRevoked().accept(error);
        }

        private void checkAccountLimit(long byteCount) {
            if (byteCount > limits.maxAccountBytes()) {
                throw new SqlException(
                        limits.state(),
                        "the statement needs at least %s bytes of %s, but the limit is %s bytes"
                                .formatted(byteCount, limits.name(), limits.maxAccountBytes()),
                        limits.hint());
            }
        }

        private void addBytes(long byteCount) {
            heldBytes += byteCount;
            reservedBytes += byteCount;
            if (byteCount == 0) {
                return;
            }
            if (isOptional && heldBytes > 0) {
                optionalAccounts.add(this);
            } else if (isOptional) {
                optionalAccounts.remove(this);
            }
            if (owner.hasPriority()) {
                priorityBytesByTeam.merge(owner.team(), byteCount, Long::sum);
                priorityBytesByTeam.remove(owner.team(), 0L);
                return;
            }
            TeamAccounts team = accountsByTeam.computeIfAbsent(owner.team(), _ -> new TeamAccounts());
            team.reservedBytes += byteCount;
            if (heldBytes > 0) {
                team.accounts.add(this);
            } else if (team.accounts.remove(this) && team.accounts.isEmpty()) {
                accountsByTeam.remove(owner.team());
            }
        }
    }
}
