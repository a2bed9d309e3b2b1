package gangway.engine.accumulator;

import gangway.columnar.Vector;

/** Computes {@code any_value} as some extremum, and ignores all rows while every group has a value. */
record AnyValueAccumulator(MergeableAccumulator extremum, GroupPresence presence) implements MergeableAccumulator {
    @Override
    public void growGroups(int groupCount) {
        extremum.growGroups(groupCount);
        presence.growGroups(groupCount);
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        if (!presence.isComplete()) {
            presence.markGroups(groups, arguments[0].nulls(), rowCount);
            extremum.addValues(groups, arguments, rowCount);
        }
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        return extremum.getResults(startGroup, count);
    }

    @Override
    public void clear() {
        extremum.clear();
        presence.clear();
    }

    @Override
    public long getRetainedBytes() {
        return extremum.getRetainedBytes() + presence.getRetainedBytes();
    }
}
