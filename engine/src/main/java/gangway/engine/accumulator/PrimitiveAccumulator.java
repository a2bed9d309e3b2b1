package gangway.engine.accumulator;

import gangway.columnar.Buffers;
import gangway.columnar.simd.FlagLoops;
import org.jspecify.annotations.Nullable;

/** An accumulator with 64 bits of state per group, whose result is NULL until the group receives a value. */
abstract class PrimitiveAccumulator implements MergeableAccumulator {
    final LongStates states;
    final GroupPresence presence = new GroupPresence();

    private long[] replacedValues = {};

    PrimitiveAccumulator(long initialState) {
        states = new LongStates(initialState);
    }

    /** Returns {@code values} with {@code identity} in each NULL row, so that the update loop needs no NULL test. */
    final long[] replaceNulls(long[] values, boolean @Nullable [] nulls, int rowCount, long identity) {
        if (nulls == null) {
            return values;
        }
        replacedValues = Buffers.ensureCapacity(replacedValues, rowCount);
        FlagLoops.replaceFlagged(values, nulls, rowCount, identity, replacedValues);
        return replacedValues;
    }

    @Override
    public void growGroups(int groupCount) {
        states.growGroups(groupCount);
        presence.growGroups(groupCount);
    }

    @Override
    public void clear() {
        states.clear();
        presence.clear();
    }

    @Override
    public long getRetainedBytes() {
        return states.getRetainedBytes() + presence.getRetainedBytes();
    }
}
