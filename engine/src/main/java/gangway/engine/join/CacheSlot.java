package gangway.engine.join;

import com.google.common.primitives.Ints;
import gangway.engine.context.BuildCache;
import gangway.engine.context.TaskContext;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.plan.node.ColumnDomain;
import gangway.plan.node.JoinInequality;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import gangway.plan.node.ScanColumn;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entry of a {@link BuildCache} for one join's table. Immutable. */
record CacheSlot(BuildCache cache, Key key) {
    /** Everything that a table depends on, besides the files. {@code inequalities} refer to build columns by the probe's width. */
    record Key(
            List<ScanColumn> columns,
            List<ColumnDomain> domains,
            JoinType type,
            List<JoinKey> keys,
            List<Integer> payloadColumns,
            boolean needsPairs,
            List<JoinInequality> inequalities,
            int probeColumnCount,
            boolean hasSummaries) {}

    record Build(JoinTable table, List<@Nullable BuildKeySummary> summaries) {
        long getRetainedBytes() {
            long retainedBytes = table.getRetainedBytes();
            for (BuildKeySummary summary : summaries) {
                retainedBytes += summary == null ? 0 : summary.getRetainedBytes();
            }
            return retainedBytes;
        }
    }

    /** Returns null unless {@code build} only selects columns of a cacheable scan, and probing never changes the table. */
    static @Nullable CacheSlot findSlot(PlanNode build, JoinLayout layout, boolean hasSummaries, TaskContext context) {
        PlanNode source = build instanceof PlanNode.Project project ? project.input() : build;
        if (!(source instanceof PlanNode.TableScan scan)
                || layout.keys.isEmpty()
                || layout.tracksBuildRows()
                || layout.type == JoinType.NULL_AWARE_MARK) {
            return null;
        }
        List<ScanColumn> columns = scan.columns();
        if (build instanceof PlanNode.Project project) {
            columns = new ArrayList<>();
            for (Expression expression : project.expressions()) {
                if (!(expression instanceof ColumnReference column)) {
                    return null;
                }
                columns.add(scan.columns().get(column.index()));
            }
        }
        BuildCache cache = context.findBuildCache(scan);
        return cache == null
                ? null
                : new CacheSlot(
                        cache,
                        new Key(
                                columns,
                                scan.domains(),
                                layout.type,
                                layout.keys,
                                Ints.asList(layout.payloadColumns),
                                layout.needsPairs(),
                                layout.inequalities,
                                layout.inequalities.isEmpty() ? 0 : layout.probeTypes.size(),
                                hasSummaries));
    }

    @Nullable
    Build findBuild() {
        return (Build) cache.findValue(key);
    }

    void storeBuild(Build build) {
        long keyBytes = key.domains.stream()
                .mapToLong(domain -> BuildKeySummary.estimateBytes(domain.domain()))
                .sum();
        cache.storeValue(key, build, keyBytes + build.getRetainedBytes());
    }
}
