package gangway.control.layout;

import static java.util.Objects.requireNonNull;

import gangway.columnar.ErrorKind;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.LayoutChange;
import gangway.control.catalog.LayoutChange.WritePause;
import gangway.control.catalog.ShardWrite;
import gangway.control.catalog.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a layout change, from its first copy to the swap. The caller performs each {@link Action}, reports its result and
 * asks for the next. After any exception or refused commit it aborts {@link #listWriteIds}; a new run may then start. Not thread-safe.
 *
 * <p>A round freezes the files that are new, and copies them. When the rounds are short and the open writes end quickly, the run
 * pauses new writes, waits for the open ones, copies a last round and swaps.
 */
public final class LayoutRun {
    /** The team of the tickets that copy rows. */
    public static final String TEAM = "gangway_layout";

    /** The reason of a change that removes a deleted hot key. Like an automatic one, it never forces the swap. */
    public static final String VACUUM_REASON = "VACUUM";

    private static final long MIN_POLL_MILLIS = 2;
    private static final long MAX_POLL_MILLIS = 200;
    private static final long PROGRESS_INTERVAL_MILLIS = 1_000;

    /** A verification reads all copied files, so only a swap that has been delayed for this long is preceded by one. */
    private static final long MAX_UNVERIFIED_MILLIS = 60_000;

    /** The progress at the end of the first round. */
    private static final double FIRST_ROUND_FRACTION = 0.95;

    /** What the caller does next. */
    public sealed interface Action {}

    /** The caller reports the result to {@link #onCommitted} or {@link #onRefused}. */
    public record Commit(List<CatalogChange> changes, List<Long> writeIds) implements Action {}

    /** The caller starts a ticket for each pass, and reports each success to {@link #onPassFinished}. */
    public record StartPasses(List<CopyPass> passes) implements Action {}

    /** The caller reports the result to {@link #onOpenWritesRead}. */
    public record ReadOpenWrites(List<Long> tableIds) implements Action {}

    /** The caller has the replicas verify the files of {@code writes}, and reports those without the lost copies to {@link #onWritesVerified}. */
    public record VerifyWrites(List<CatalogChange> writes, Set<Long> writeIds) implements Action {}

    /** The wait ends early when a pass finishes. */
    public record Wait(long millis) implements Action {}

    /** The layouts are swapped. */
    public record Finish() implements Action {}

    private enum Step {
        START,
        FREEZE,
        PLAN,
        COPY,
        DECIDE,
        PROBE,
        VERIFY,
        PAUSE,
        DRAIN,
        SWAP,
        RESUME,
        FINISH
    }

    private final long changeId;
    private final int runNumber;
    private final String coordinator;
    private final boolean yieldsToWrites;
    private final PausePolicy policy;
    private final Map<Long, TableCopy> copiesByTableId = new TreeMap<>();
    private final List<Long> writeIds = new ArrayList<>();
    private Step step = Step.START;
    private long stepStartMillis;
    private int runningPassCount;
    private long roundStartMillis;
    private double fraction;
    private double reportedFraction;
    private long reportedAtMillis;
    private WritePause pause = WritePause.NONE;
    private long pauseStartMillis;
    private long pauseTimeoutMillis;

    /** In a probe, the writes that have been open since its start. While draining, all open writes. Null before the first read. */
    private @Nullable Set<Long> awaitedWriteIds;

    private boolean isReadDue;
    /** The end of the first round, or of the latest verification. */
    private long verifiedAtMillis = Long.MAX_VALUE;

    private long wallClockMillis;

    /** {@code tables} are all those whose active layout change has one id. */
    public LayoutRun(Catalog catalog, List<Table> tables, String coordinator) {
        LayoutChange change = requireNonNull(tables.getFirst().findActiveLayoutChange());
        changeId = change.id();
        runNumber = change.runNumber() + 1;
        yieldsToWrites =
                change.request().isAutomatic() || change.request().reason().equals(VACUUM_REASON);
        this.coordinator = coordinator;
        policy = new PausePolicy(yieldsToWrites);
        for (Table table : tables) {
            copiesByTableId.put(table.getId(), new TableCopy(catalog, table, requireNonNull(table.layoutChange())));
        }
    }

    /** Returns the open writes of the finished passes. */
    public List<Long> listWriteIds() {
        return List.copyOf(writeIds);
    }

    /** {@code catalog} includes the run's commits, and {@code nowMillis} is monotonic. Throws if the run cannot continue. */
    public Action getNextAction(Catalog catalog, long nowMillis, long wallClockMillis) {
        this.wallClockMillis = wallClockMillis;
        return chooseAction(catalog, nowMillis);
    }

    private Action chooseAction(Catalog catalog, long nowMillis) {
        if (step != Step.START && step != Step.FINISH) {
            requireCurrentRun(catalog);
        }
        return switch (step) {
            case START ->
                createCommit(
                        copy -> new CatalogChange.StartLayoutRun(copy.getTableId(), changeId, runNumber, coordinator));
            case FREEZE, PAUSE, RESUME -> createAdvance(nowMillis);
            case PLAN -> startPasses(catalog, nowMillis);
            case COPY -> awaitPasses(catalog, nowMillis);
            case DECIDE -> continueWith(chooseStep(catalog, nowMillis), catalog, nowMillis);
            case PROBE -> probeWrites(catalog, nowMillis);
            case VERIFY ->
                new VerifyWrites(
                        copiesByTableId.values().stream()
                                .<CatalogChange>flatMap(copy -> copy.listWrites().stream())
                                .toList(),
                        Set.copyOf(writeIds));
            case DRAIN -> drainWrites(catalog, nowMillis);
            case SWAP ->
                new Commit(
                        createCommit(copy -> copy.createSwap(
                                        changeId, runNumber, pause != WritePause.ALL_WRITES, wallClockMillis))
                                .changes(),
                        listWriteIds());
            case FINISH -> new Finish();
        };
    }

    public void onCommitted(long nowMillis) {
        switch (step) {
            case START -> enterStep(Step.FREEZE, nowMillis);
            case FREEZE -> enterStep(Step.PLAN, nowMillis);
            case PAUSE, RESUME -> enterStep(Step.DECIDE, nowMillis);
            case SWAP -> {
                writeIds.clear();
                enterStep(Step.FINISH, nowMillis);
            }
            default -> {}
        }
    }

    /** Throws {@code error}, unless a further round can remove its cause. */
    public void onRefused(SqlError error, long nowMillis) {
        if (error.kind() != ErrorKind.OUTDATED_COPY) {
            throw new SqlException(error);
        }
        policy.onWritesFoundOpen(nowMillis);
        enterStep(Step.DECIDE, nowMillis);
    }

    public void onPassFinished(CopyPass pass, long writeId, List<ShardWrite> files) {
        runningPassCount--;
        writeIds.add(writeId);
        requireNonNull(copiesByTableId.get(pass.source().id())).addWrite(writeId, files);
    }

    /** Takes the fraction of their rows that the running passes have read. */
    public void onProgress(double roundFraction) {
        fraction = Math.max(fraction, FIRST_ROUND_FRACTION * Math.min(1, roundFraction));
    }

    public void onWritesVerified(List<CatalogChange> writes, long nowMillis) {
        copiesByTableId.values().forEach(copy -> copy.replaceWrites(writes));
        verifiedAtMillis = nowMillis;
        enterStep(Step.DECIDE, nowMillis);
    }

    public void onOpenWritesRead(List<Long> openWriteIds) {
        Set<Long> open = new HashSet<>(openWriteIds);
        if (step == Step.PROBE && awaitedWriteIds != null) {
            open.retainAll(awaitedWriteIds);
        }
        awaitedWriteIds = open;
        isReadDue = false;
    }

    private Action startPasses(Catalog catalog, long nowMillis) {
        List<CopyPass> passes = new ArrayList<>();
        copiesByTableId.values().forEach(copy -> passes.addAll(copy.planPasses(catalog)));
        runningPassCount = passes.size();
        roundStartMillis = nowMillis;
        enterStep(Step.COPY, nowMillis);
        return new StartPasses(passes);
    }

    private Action awaitPasses(Catalog catalog, long nowMillis) {
        if (runningPassCount == 0) {
            onProgress(1);
            verifiedAtMillis = Math.min(verifiedAtMillis, nowMillis);
            policy.onRoundFinished(nowMillis - roundStartMillis, nowMillis);
            return continueWith(pause == WritePause.NONE ? Step.DECIDE : Step.SWAP, catalog, nowMillis);
        }
        return isProgressDue(nowMillis) ? createAdvance(nowMillis) : new Wait(MAX_POLL_MILLIS);
    }

    private Step chooseStep(Catalog catalog, long nowMillis) {
        if (pause != WritePause.NONE) {
            if (nowMillis - pauseStartMillis >= pauseTimeoutMillis) {
                return endPause(nowMillis);
            }
            return pause == WritePause.ALL_WRITES ? chooseLastStep(catalog) : Step.DRAIN;
        }
        if (nowMillis - verifiedAtMillis > MAX_UNVERIFIED_MILLIS) {
            return Step.VERIFY;
        }
        if (policy.isExhausted(nowMillis)) {
            if (yieldsToWrites) {
                throw new SqlException(
                        SqlState.OBJECT_IN_USE, "the layout change gave way to the writes to its tables");
            }
            return startPause(WritePause.ALL_WRITES, nowMillis);
        }
        return policy.needsRound(nowMillis) && isOutdated(catalog) ? Step.FREEZE : Step.PROBE;
    }

    /** Measures, without a pause, how long the writes that are open take to end. */
    private Action probeWrites(Catalog catalog, long nowMillis) {
        if (policy.isExhausted(nowMillis)) {
            return continueWith(Step.DECIDE, catalog, nowMillis);
        }
        if (awaitedWriteIds == null && policy.isInBackoff(nowMillis)) {
            stepStartMillis = nowMillis;
            return new Wait(MAX_POLL_MILLIS);
        }
        if (awaitedWriteIds == null || !awaitedWriteIds.isEmpty()) {
            if (awaitedWriteIds != null) {
                policy.onWritesFoundOpen(nowMillis);
            }
            return isProgressDue(nowMillis) ? createAdvance(nowMillis) : pollOpenWrites(nowMillis);
        }
        if (nowMillis - stepStartMillis > policy.getAllowanceMillis(nowMillis)) {
            // The next probe shows whether long writes are the rule. The round keeps the last one short.
            return continueWith(isOutdated(catalog) ? Step.FREEZE : Step.PROBE, catalog, nowMillis);
        }
        return continueWith(
                nowMillis - verifiedAtMillis > MAX_UNVERIFIED_MILLIS
                        ? Step.VERIFY
                        : startPause(WritePause.NEW_WRITES, nowMillis),
                catalog,
                nowMillis);
    }

    private Action drainWrites(Catalog catalog, long nowMillis) {
        if (awaitedWriteIds != null && awaitedWriteIds.isEmpty()) {
            return continueWith(chooseLastStep(catalog), catalog, nowMillis);
        }
        return awaitedWriteIds != null && nowMillis - pauseStartMillis > policy.getAllowanceMillis(nowMillis)
                ? continueWith(endPause(nowMillis), catalog, nowMillis)
                : pollOpenWrites(nowMillis);
    }

    private Action pollOpenWrites(long nowMillis) {
        if (isReadDue) {
            return new ReadOpenWrites(List.copyOf(copiesByTableId.keySet()));
        }
        isReadDue = true;
        return new Wait(Math.clamp((nowMillis - stepStartMillis) / 8, MIN_POLL_MILLIS, MAX_POLL_MILLIS));
    }

    private Step chooseLastStep(Catalog catalog) {
        return isOutdated(catalog) ? Step.FREEZE : Step.SWAP;
    }

    private Step startPause(WritePause newPause, long nowMillis) {
        pause = newPause;
        pauseStartMillis = nowMillis;
        pauseTimeoutMillis = policy.startPause(newPause == WritePause.ALL_WRITES, nowMillis);
        return Step.PAUSE;
    }

    private Step endPause(long nowMillis) {
        pause = WritePause.NONE;
        policy.onWritesFoundOpen(nowMillis);
        policy.onPauseEnded(Math.min(nowMillis - pauseStartMillis, pauseTimeoutMillis), nowMillis);
        return Step.RESUME;
    }

    private Action continueWith(Step next, Catalog catalog, long nowMillis) {
        enterStep(next, nowMillis);
        return chooseAction(catalog, nowMillis);
    }

    private void enterStep(Step next, long nowMillis) {
        step = next;
        stepStartMillis = nowMillis;
        awaitedWriteIds = null;
        isReadDue = true;
    }

    private boolean isOutdated(Catalog catalog) {
        return copiesByTableId.values().stream().anyMatch(copy -> copy.isOutdated(catalog));
    }

    private boolean isProgressDue(long nowMillis) {
        return fraction >= reportedFraction + 0.01 && nowMillis - reportedAtMillis >= PROGRESS_INTERVAL_MILLIS;
    }

    private Commit createAdvance(long nowMillis) {
        reportedFraction = fraction;
        reportedAtMillis = nowMillis;
        return createCommit(copy -> new CatalogChange.AdvanceLayoutRun(
                copy.getTableId(), changeId, runNumber, step == Step.FREEZE, fraction, pause, pauseTimeoutMillis));
    }

    private Commit createCommit(Function<TableCopy, CatalogChange> createChange) {
        return new Commit(copiesByTableId.values().stream().map(createChange).toList(), List.of());
    }

    private void requireCurrentRun(Catalog catalog) {
        for (long tableId : copiesByTableId.keySet()) {
            Table table = catalog.tables().get(tableId);
            LayoutChange change = table == null ? null : table.findActiveLayoutChange();
            if (change == null || change.id() != changeId || change.runNumber() != runNumber) {
                throw new SqlException(SqlState.SERIALIZATION_FAILURE, "the layout change has ended or restarted");
            }
        }
    }
}
