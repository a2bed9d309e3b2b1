package gangway.worker.scheduler;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import gangway.control.ticket.Demand;
import gangway.control.ticket.WorkerGrant;
import gangway.rpc.query.WarmUpScript;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs virtual threads cooperatively on a fixed number of cores, in the order of a {@link RunQueue}. Thread-safe.
 *
 * <p>The threads of light teams run on foreground carriers, and all others on background carriers, which have a lower
 * priority in the kernel. A foreground thread does not wait for a background thread's next checkpoint: it starts at
 * once, the kernel preempts the other, and that one yields its core when it can.
 */
public final class CpuScheduler {
    /** A slice that lasts this long is in a step without checkpoints. */
    private static final long STALLED_SLICE_NANOS = 100_000_000;

    /**
     * A write is short up to this multiple of a query's limit. A feed sends its next batch only after the last has committed, so its
     * waits add up, and a long query may lend its turns for seconds. See journal/writes-during-close.md.
     */
    private static final int SHORT_WRITE_FACTOR = 8;

    final Executor lockSuccessorPool;

    private final int coreCount;
    private final Map<String, TeamRunQueue<ScheduledThread>> teamsByName = new ConcurrentHashMap<>();
    private final Queue<CpuAccount> closedAccounts = new ConcurrentLinkedQueue<>();

    private final Object lock = new Object();
    private final RunQueue<ScheduledThread> runQueue;
    private final CarrierPool foreground = new CarrierPool();
    private final CarrierPool background = new CarrierPool();

    /** The sum over the accounts. */
    private final AtomicLong backlogNanos = new AtomicLong();

    private final SlowdownMeter slowdownMeter;
    private volatile double slowdown = 1;

    /** The foreground carriers whose slices have stalled. */
    private final Set<Carrier> stalledCarriers = new HashSet<>();

    // The sums over all slices. They are written under the lock.
    private long sliceNanos;
    private long sliceCpuNanos;
    private long warmUpCpuNanos;

    private CpuScheduler(int coreCount) {
        checkArgument(coreCount > 0, "coreCount must be positive, got %s", coreCount);
        this.coreCount = coreCount;
        runQueue = new RunQueue<>(coreCount);
        slowdownMeter = new SlowdownMeter(coreCount, System.nanoTime());
        lockSuccessorPool = LockSuccessorPool.start(coreCount);
    }

    /** Starts all carriers, because one that a background carrier started later would inherit its priority. */
    public static CpuScheduler start(int coreCount) {
        CpuScheduler scheduler = new CpuScheduler(coreCount);
        scheduler.foreground.startCarriers(scheduler, coreCount + 1, /* isBackground= */ false);
        scheduler.background.startCarriers(scheduler, coreCount, /* isBackground= */ true);
        return scheduler;
    }

    /** Returns about how long the queries that wait for a core will still run. */
    public long estimateBacklogNanos() {
        return (long) (slowdown * (double) backlogNanos.get() / coreCount);
    }

    /** See {@link SlowdownMeter}. */
    public double getSlowdown() {
        return slowdown;
    }

    /** Returns the elapsed time of all slices so far. */
    public long getSliceNanos() {
        synchronized (lock) {
            return sliceNanos;
        }
    }

    public long getSliceCpuNanos() {
        synchronized (lock) {
            return sliceCpuNanos;
        }
    }

    /** Returns the CPU time of all slices but those of the warm-up. */
    public long getRealQueryCpuNanos() {
        synchronized (lock) {
            return sliceCpuNanos - warmUpCpuNanos;
        }
    }

    /** Returns the CPU time that the query has used, or nothing unless one of its threads has a core or waits for one. */
    public OptionalLong findServiceNanosIfRunnable(CpuAccount account) {
        synchronized (lock) {
            return account.runnableThreadCount > 0
                    ? OptionalLong.of(account.deadline.getServiceNanos())
                    : OptionalLong.empty();
        }
    }

    public long getServiceNanos(CpuAccount account) {
        synchronized (lock) {
            return account.deadline.getServiceNanos();
        }
    }

    public int getCoreCount() {
        return coreCount;
    }

    /** Opens the account of a query whose estimated CPU time is {@code estimatedCpuNanos} on its mean worker, and {@code localCpuNanos} on this one. */
    public CpuAccount openAccount(
            WorkerGrant grant, long estimatedCpuNanos, int workerCount, long localCpuNanos, boolean isWrite) {
        long nowNanos = System.nanoTime();
        TeamRunQueue<ScheduledThread> team = teamsByName.computeIfAbsent(
                grant.team(), name -> new TeamRunQueue<>(/* isWarmUp= */ name.equals(WarmUpScript.TEAM), nowNanos));
        team.updateStatus(grant.teamWeight(), MILLISECONDS.toNanos(grant.shortQueueAgeMillis()), nowNanos);
        return new CpuAccount(
                this,
                team,
                localCpuNanos,
                new QueryDeadline(
                        estimatedCpuNanos,
                        (isWrite ? SHORT_WRITE_FACTOR : 1) * Demand.computeMaxShortCpuNanos(workerCount) / workerCount,
                        MILLISECONDS.toNanos(grant.waitMillis()),
                        grant.cpuRank(),
                        nowNanos));
    }

    /**
     * Keeps one foreground carrier beside the stalled ones, and starts a thread whose team has become light again while no slice
     * ended. The worker calls it periodically, on a thread of normal priority.
     */
    public void onTick(boolean isMemoryScarce) {
        Carrier carrier;
        synchronized (lock) {
            runQueue.setMemoryScarce(isMemoryScarce);
            long nowNanos = System.nanoTime();
            for (Carrier candidate : foreground.getBusyCarriers()) {
                if (nowNanos - candidate.assignedAtNanos > STALLED_SLICE_NANOS) {
                    stalledCarriers.add(candidate);
                }
            }
            foreground.startCarriers(this, stalledCarriers.size() + 1, /* isBackground= */ false);
            carrier = assignNextThread(nowNanos);
            fillAvailableCores(nowNanos);
        }
        LockSupport.unpark(carrier);
    }

    /** Returns how many more threads could start on the given kind of carrier. If it is negative, background threads yield. */
    int countAvailableCores(boolean isBackground) {
        return coreCount - foreground.getBusyCount() - (isBackground ? background.getBusyCount() : 0);
    }

    void closeAccount(CpuAccount account) {
        closedAccounts.add(account);
    }

    void submitThread(ScheduledThread thread) {
        Carrier carrier;
        synchronized (lock) {
            if (thread.holdsCore) {
                thread.isResubmitted = true;
                return;
            }
            long nowNanos = System.nanoTime();
            enqueueThread(thread, nowNanos);
            carrier = assignNextThread(nowNanos);
        }
        LockSupport.unpark(carrier);
    }

    /** Charges a slice that held no core. */
    void chargeSlice(CpuAccount account, Slice slice) {
        synchronized (lock) {
            runQueue.chargeSlice(account.team, account.deadline, slice);
        }
    }

    void finishSlice(Carrier caller, ScheduledThread thread, Slice slice) {
        Carrier carrier;
        synchronized (lock) {
            runQueue.chargeSlice(thread.account.team, thread.account.deadline, slice);
            (caller.isBackground ? background : foreground).returnCarrier(caller);
            stalledCarriers.remove(caller);
            sliceNanos += slice.elapsedNanos();
            sliceCpuNanos += slice.cpuNanos();
            warmUpCpuNanos += thread.account.team.isWarmUp ? slice.cpuNanos() : 0;
            slowdownMeter.removeThread(slice);
            slowdown = slowdownMeter.getSlowdown();
            thread.account.runnableThreadCount--;
            thread.holdsCore = false;
            thread.account.team.runningCount--;
            thread.account.team.urgentRunningCount -= thread.account.deadline.isUrgent() ? 1 : 0;
            if (thread.isResubmitted) {
                thread.isResubmitted = false;
                enqueueThread(thread, slice.endNanos());
            }
            carrier = assignNextThread(slice.endNanos());
            fillAvailableCores(slice.endNanos());
        }
        if (!caller.equals(carrier)) {
            LockSupport.unpark(carrier);
        }
    }

    private void enqueueThread(ScheduledThread thread, long nowNanos) {
        thread.account.runnableThreadCount++;
        backlogNanos.addAndGet(thread.account.addQueuedThreads(1));
        runQueue.addThread(thread, thread.account.team, thread.account.deadline, nowNanos);
        slowdownMeter.addThread(nowNanos);
    }

    /** Several threads become eligible at once when an urgent query stops restricting them. */
    private void fillAvailableCores(long nowNanos) {
        while (countAvailableCores(/* isBackground= */ true) > 0) {
            Carrier carrier = assignNextThread(nowNanos);
            if (carrier == null) {
                return;
            }
            LockSupport.unpark(carrier);
        }
    }

    /** Returns the carrier that got a thread, which the caller wakes after it has released the lock. */
    private @Nullable Carrier assignNextThread(long nowNanos) {
        for (CpuAccount account = closedAccounts.poll(); account != null; account = closedAccounts.poll()) {
            account.team.finishQuery(account.deadline, nowNanos);
        }
        boolean hasAvailableCore = countAvailableCores(/* isBackground= */ true) > 0;
        ScheduledThread thread = pollLightThread(hasAvailableCore, nowNanos);
        if (thread != null) {
            return assignCarrier(thread, foreground, nowNanos);
        }
        thread = hasAvailableCore ? runQueue.pollThread(nowNanos) : null;
        return thread == null ? null : assignCarrier(thread, background, nowNanos);
    }

    /**
     * Light teams together may run one thread more than any one of them, whose steps may have no checkpoints. If all of those
     * threads have stalled, the remaining teams may run one more.
     */
    private @Nullable ScheduledThread pollLightThread(boolean hasAvailableCore, long nowNanos) {
        if (foreground.getBusyCount() <= coreCount) {
            return runQueue.pollLightThread(hasAvailableCore, nowNanos);
        }
        return foreground.getBusyCount() == stalledCarriers.size() && foreground.hasIdleCarrier()
                ? runQueue.pollLightThread(/* threadLimit= */ 1, hasAvailableCore, nowNanos)
                : null;
    }

    private Carrier assignCarrier(ScheduledThread thread, CarrierPool pool, long nowNanos) {
        Carrier carrier = pool.takeCarrier();
        carrier.assignedAtNanos = nowNanos;
        backlogNanos.addAndGet(thread.account.addQueuedThreads(-1));
        thread.holdsCore = true;
        thread.account.team.runningCount++;
        thread.account.team.urgentRunningCount += thread.account.deadline.isUrgent() ? 1 : 0;
        carrier.assignThread(thread);
        return carrier;
    }
}
