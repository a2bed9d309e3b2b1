package gangway.control.catalog;

import com.google.common.collect.ImmutableMap;
import gangway.columnar.ColumnStatistics;
import gangway.plan.catalog.TableDefinition;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stored table.
 *
 * @param groupId the id of its {@link PlacementGroup}
 * @param statistics keyed by column id
 * @param dataVersion the catalog version of the latest change of its rows
 * @param layoutChange the latest one, which may have finished
 */
public record Table(
        TableDefinition definition,
        ObjectAttributes attributes,
        long groupId,
        WriteSet writes,
        Map<Integer, ColumnStatistics> statistics,
        long dataVersion,
        WriteHistory history,
        RewriteMarks rewriteMarks,
        @Nullable LayoutChange layoutChange) {

    static Table createEmpty(TableDefinition definition, ObjectAttributes attributes, long groupId) {
        return new Table(
                definition,
                attributes,
                groupId,
                WriteSet.createEmpty(definition.getShardCount()),
                Map.of(),
                0,
                WriteHistory.EMPTY,
                RewriteMarks.NONE,
                null);
    }

    public long getId() {
        return definition.id();
    }

    Table withDefinition(TableDefinition newDefinition) {
        return new Table(
                newDefinition,
                attributes,
                groupId,
                writes,
                statistics,
                dataVersion,
                history,
                rewriteMarks,
                layoutChange);
    }

    Table withAttributes(ObjectAttributes newAttributes) {
        return new Table(
                definition,
                newAttributes,
                groupId,
                writes,
                statistics,
                dataVersion,
                history,
                rewriteMarks,
                layoutChange);
    }

    Table withData(WriteSet newWrites, Map<Integer, ColumnStatistics> newStatistics, long newDataVersion) {
        return new Table(
                definition,
                attributes,
                groupId,
                newWrites,
                ImmutableMap.copyOf(newStatistics),
                newDataVersion,
                history,
                rewriteMarks,
                layoutChange);
    }

    Table withHistory(WriteHistory newHistory) {
        return new Table(
                definition,
                attributes,
                groupId,
                writes,
                statistics,
                dataVersion,
                newHistory,
                rewriteMarks,
                layoutChange);
    }

    Table markForRewrite(long version, boolean includesAllSegments) {
        return new Table(
                definition,
                attributes,
                groupId,
                writes,
                statistics,
                dataVersion,
                history,
                rewriteMarks.advanceTo(version, includesAllSegments),
                layoutChange);
    }

    Table withGroupId(long newGroupId) {
        return new Table(
                definition,
                attributes,
                newGroupId,
                writes,
                statistics,
                dataVersion,
                history,
                rewriteMarks,
                layoutChange);
    }

    Table withLayoutChange(LayoutChange change) {
        return new Table(
                definition, attributes, groupId, writes, statistics, dataVersion, history, rewriteMarks, change);
    }

    /** Returns the layout change that is pending or running, or null. */
    public @Nullable LayoutChange findActiveLayoutChange() {
        return layoutChange == null || layoutChange.outcome() != null ? null : layoutChange;
    }

    /** Returns the version through which no compaction may replace the files of {@code shard}, because they are being copied, or -1. */
    public long getFrozenVersion(int shard) {
        LayoutChange change = findActiveLayoutChange();
        return change != null && change.isSourceShard(shard) ? change.progress().frozenVersion() : -1;
    }
}
