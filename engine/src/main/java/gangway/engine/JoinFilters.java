package gangway.engine;

import gangway.engine.join.HashJoin;
import gangway.plan.node.JoinKey;
import gangway.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.List;

/**
 * The runtime filters of a join's two inputs.
 *
 * @param impliedBuild filters of probe keys, for the equal build keys. They only save work that a cached table saves too.
 */
record JoinFilters(List<RuntimeFilter> probe, List<RuntimeFilter> build, List<RuntimeFilter> impliedBuild) {
    /** Divides {@code outputFilters} between the inputs of {@code node}, and adds those that {@code join} provides. */
    static JoinFilters deriveFilters(PlanNode.Join node, HashJoin join, List<RuntimeFilter> outputFilters) {
        JoinFilters filters = new JoinFilters(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        // A filter reaches a side only if the join never pads that side, so dropping its rows creates no output row.
        boolean filtersProbe = !node.type().emitsUnmatchedBuildRows();
        boolean filtersBuild = !node.type().emitsUnmatchedProbeRows();
        for (RuntimeFilter filter : RuntimeFilter.mapColumns(outputFilters, node.outputColumns()::get)) {
            int buildColumn = filter.column() - node.probe().getOutputTypes().size();
            if (buildColumn >= 0 && filtersBuild) {
                filters.build.add(new RuntimeFilter(buildColumn, filter.keys(), filter.bound()));
            } else if (buildColumn < 0 && filtersProbe) {
                filters.probe.add(filter);
                for (JoinKey key : node.keys()) {
                    if (key.probeColumn() == filter.column() && filtersBuild && filter.bound() == null) {
                        filters.impliedBuild.add(new RuntimeFilter(key.buildColumn(), filter.keys(), null));
                    }
                }
            }
        }
        int[] filteredColumns = join.getFilteredColumns();
        for (int index = 0; index < filteredColumns.length; index++) {
            int summaryIndex = index;
            filters.probe.add(new RuntimeFilter(
                    filteredColumns[index],
                    RuntimeFilter.KeySource.of(
                            () -> join.findSummary(summaryIndex), () -> join.requestSummary(summaryIndex)),
                    null));
        }
        return filters;
    }
}
