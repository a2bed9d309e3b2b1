package gangway.engine.accumulator;

import gangway.columnar.Vector;
import gangway.columnar.VectorBuilder;
import gangway.expression.AggregateFunction;
import gangway.plan.node.AggregateCall;
import org.jspecify.annotations.Nullable;

/** A statistical aggregate that reads the state of an earlier call with the same rows, as {@code corr} and {@code regr_slope} can. */
public final class SharedMoments implements MergeableAccumulator {
    private final MomentsAccumulator source;
    private final AggregateFunction function;
    private final VectorBuilder results;

    private SharedMoments(MomentsAccumulator source, AggregateCall call) {
        this.source = source;
        function = call.function();
        results = new VectorBuilder(call.resultType());
    }

    public static boolean canShare(Accumulator accumulator) {
        return accumulator instanceof MomentsAccumulator;
    }

    /** Returns null unless {@code call} has the state that {@code accumulator} holds for {@code earlierCall}. */
    public static @Nullable SharedMoments tryCreate(
            AggregateCall call, AggregateCall earlierCall, Accumulator accumulator) {
        return accumulator instanceof MomentsAccumulator moments
                        && call.function().getState() == earlierCall.function().getState()
                        && call.argumentColumns().equals(earlierCall.argumentColumns())
                        && call.filterColumn() == earlierCall.filterColumn()
                        && call.getStateTypes().equals(earlierCall.getStateTypes())
                ? new SharedMoments(moments, call)
                : null;
    }

    @Override
    public void growGroups(int groupCount) {}

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {}

    @Override
    public Vector[] getStates(int startGroup, int count) {
        return source.getStates(startGroup, count);
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        return source.computeResults(function, startGroup, count, results);
    }

    @Override
    public void clear() {}

    @Override
    public long getRetainedBytes() {
        return 0;
    }
}
