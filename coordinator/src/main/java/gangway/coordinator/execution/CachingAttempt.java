package gangway.coordinator.execution;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.query.FailureCause;
import gangway.coordinator.cache.AggregateStates;
import gangway.coordinator.cache.CachedResult;
import gangway.coordinator.cache.PageRecorder;
import gangway.coordinator.cache.ResultCache;
import gangway.coordinator.cache.ResultKey;
import gangway.coordinator.cache.ResultVerifier;
import gangway.coordinator.cache.TableVersion;
import gangway.coordinator.result.ResultSpool;
import gangway.plan.node.Determinism;
import gangway.planner.PlanIdentity;
import gangway.planner.split.AppendablePlan;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The part of an attempt that fills the {@link ResultCache}, continues an entry or verifies one. Confined to the query's events. */
final class CachingAttempt implements AutoCloseable {
    private final ResultCache cache;
    private final ResultKey key;
    private final PlanIdentity plan;
    private final List<TableVersion> versions;
    private final @Nullable CachedResult entry;
    private final boolean isRepeat;
    private final PageRecorder recorder;
    private final PageRecorder stateRecorder;
    private @Nullable IncrementalAggregation aggregation;
    private boolean isIncremental;

    /** In a verification, these receive the rows of the incremental run, which precedes the whole one. */
    private @Nullable ResultSpool trialSpool;

    private @Nullable PageRecorder trialRecorder;

    /** {@code entry} is what the cache has, and {@code isRepeat} tells whether it has seen the statement before. */
    CachingAttempt(
            ResultCache cache,
            ResultKey key,
            PlanIdentity plan,
            List<TableVersion> versions,
            @Nullable CachedResult entry,
            boolean isRepeat) {
        this.cache = cache;
        this.key = key;
        this.plan = plan;
        this.versions = versions;
        this.entry = entry;
        this.isRepeat = isRepeat;
        recorder = cache.openRecorder(key);
        stateRecorder = cache.openRecorder(key);
    }

    /** Returns what the attempt runs next in place of {@code wholePlan}. */
    SplitRun createNextRun(SplitRun wholePlan, Supplier<ResultSpool> spoolFactory) {
        if (isIncremental) {
            return wholePlan;
        }
        wholePlan.spool().setPageListener(recorder::addPages);
        AppendablePlan appendable = AppendablePlan.findStage(wholePlan.plan());
        if (appendable == null) {
            return wholePlan;
        }
        aggregation = new IncrementalAggregation(
                appendable, wholePlan.readCatalog(), stateRecorder, cache.getMaxResultBytes(), isRepeat);
        if (entry != null && cache.isVerifying()) {
            trialRecorder = cache.openRecorder(key);
            trialSpool = spoolFactory.get();
            trialSpool.setPageListener(trialRecorder::addPages);
        }
        SplitRun continuation = entry == null
                ? null
                : aggregation.tryContinue(
                        entry,
                        versions,
                        trialSpool == null ? wholePlan.spool() : trialSpool,
                        /* isLast= */ trialSpool == null);
        isIncremental = continuation != null;
        return continuation == null ? aggregation.addRecording(wholePlan) : continuation;
    }

    /** Returns whether the attempt has read only the appended rows, with a plan of its own. */
    boolean isIncremental() {
        return isIncremental;
    }

    /** Stores the result of an attempt that has succeeded. Returns the failure of its verification, or null. */
    @Nullable
    FailureCause storeResult() {
        CachedResult result = recorder.createResult(versions);
        CachedResult expected = findExpectedResult();
        AggregateStates states = aggregation == null ? null : aggregation.collectStates();
        close();
        if (result == null) {
            return null;
        }
        if (expected != null
                && plan.classifyDeterminism() == Determinism.DETERMINISTIC
                && !ResultVerifier.haveEqualRows(expected, result, plan.getOutputTypes())) {
            return new FailureCause.StatementError(new SqlError(
                    SqlState.INTERNAL_ERROR,
                    "the cached result of %s rows differs from the computed one of %s rows"
                            .formatted(expected.rowCount(), result.rowCount())));
        }
        cache.storeResult(key, result.withStates(states));
        return null;
    }

    @Override
    public void close() {
        recorder.close();
        stateRecorder.close();
        if (trialRecorder != null && trialSpool != null) {
            trialRecorder.close();
            trialSpool.close();
            trialSpool = null;
        }
    }

    private @Nullable CachedResult findExpectedResult() {
        if (isIncremental && trialRecorder != null) {
            return trialRecorder.createResult(versions);
        }
        return entry != null && entry.versions().equals(versions) ? entry : null;
    }
}
