package gangway.engine.accumulator;

/** An accumulator with 64 bits of state per group, whose result is NULL until the group receives a value. */
abstract class PrimitiveAccumulator implements MergeableAccumulator {
    final LongStates states;
    final GroupPresence presence = new GroupPresence();

    PrimitiveAccumulator(long initialState) {
        states = new LongStates(initialState);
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
