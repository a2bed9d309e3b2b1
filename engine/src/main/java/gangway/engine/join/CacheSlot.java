package gangway.engine.join;

import com.google.common.collect.Iterables;
import gangway.engine.context.BuildCache;
import gangway.engine.context.TaskContext;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entry of a {@link BuildCache} for one join's table. Immutable. */
record CacheSlot(BuildCache cache, Key key, long keyBytes) {
    /** Everything that a table depends on, besides the files. */
    record Key(PlanNode build, TableLayout layout, BitSet requestedSummaries) {}

    record Build(JoinTable table, List<@Nullable BuildKeySummary> summaries) {
        long getRetainedBytes() {
            long retainedBytes = table.getRetainedBytes();
            for (BuildKeySummary summary : summaries) {
                retainedBytes += summary == null ? 0 : summary.getRetainedBytes();
            }
            return retainedBytes;
        }
    }

    /** Returns null unless {@code build} only filters and projects a cacheable scan, and probing never changes the table. */
    static @Nullable CacheSlot findSlot(
            PlanNode build, TableLayout layout, BitSet requestedSummaries, TaskContext context) {
        List<Expression> expressions = new ArrayList<>();
        PlanNode source = build;
        while (source instanceof PlanNode.Project || source instanceof PlanNode.Filter) {
            expressions.addAll(
                    source instanceof PlanNode.Filter filter
                            ? List.of(filter.condition())
                            : ((PlanNode.Project) source).expressions());
            source = ((PlanNode.Unary) source).input();
        }
        if (!(source instanceof PlanNode.TableScan scan)
                || layout.tracksBuildRows()
                || layout.type() == JoinType.NULL_AWARE_MARK
                || !Iterables.all(expressions, FunctionRegistry::isImmutable)) {
            return null;
        }
        BuildCache cache = context.findBuildCache(scan);
        return cache == null
                ? null
                : new CacheSlot(
                        cache,
                        new Key(clearScanId(build), layout, requestedSummaries),
                        estimateKeyBytes(scan, expressions));
    }

    private static PlanNode clearScanId(PlanNode node) {
        return node instanceof PlanNode.TableScan scan
                ? new PlanNode.TableScan(0, scan.tableId(), scan.columns(), scan.domains())
                : PlanNodes.mapInputs(node, CacheSlot::clearScanId);
    }

    private static long estimateKeyBytes(PlanNode.TableScan scan, List<Expression> expressions) {
        long[] byteCount = {0};
        scan.domains().forEach(domain -> byteCount[0] += BuildKeySummary.estimateBytes(domain.domain()));
        for (Expression expression : expressions) {
            Expressions.visitNodes(
                    expression,
                    node -> byteCount[0] += BuildKeySummary.estimateValueBytes(
                            node instanceof Expression.Constant constant ? constant.value() : null));
        }
        return byteCount[0];
    }

    @Nullable
    Build findBuild() {
        return (Build) cache.findValue(key);
    }

    void storeBuild(Build build) {

        cache.storeValue(key, build, keyBytes + build.getRetainedBytes());
    }
}
