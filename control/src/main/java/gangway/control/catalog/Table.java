package gangway.control.catalog;

import com.google.common.collect.ImmutableMap;
import gangway.columnar.ColumnStatistics;
import gangway.plan.catalog.TableDefinition;
import java.util.Map;

/**
 * A stored table.
 *
 * @param groupId the id of its {@link PlacementGroup}
 * @param statistics keyed by column id
 * @param dataVersion the catalog version of the latest change of its rows
 */
public record Table(
        TableDefinition definition,
        ObjectAttributes attributes,
        long groupId,
        WriteSet writes,
        Map<Integer, ColumnStatistics> statistics,
        long dataVersion,
        WriteHistory history,
        RewriteMarks rewriteMarks) {

    static Table createEmpty(TableDefinition definition, ObjectAttributes attributes, long groupId) {
        return new Table(
                definition,
                attributes,
                groupId,
                WriteSet.createEmpty(definition.getShardCount()),
                Map.of(),
                0,
                WriteHistory.EMPTY,
                RewriteMarks.NONE);
    }

    public long getId() {
        return definition.id();
    }

    Table withDefinition(TableDefinition newDefinition) {
        return new Table(newDefinition, attributes, groupId, writes, statistics, dataVersion, history, rewriteMarks);
    }

    Table withAttributes(ObjectAttributes newAttributes) {
        return new Table(definition, newAttributes, groupId, writes, statistics, dataVersion, history, rewriteMarks);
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
                rewriteMarks);
    }

    Table withHistory(WriteHistory newHistory) {
        return new Table(definition, attributes, groupId, writes, statistics, dataVersion, newHistory, rewriteMarks);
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
                rewriteMarks.advanceTo(version, includesAllSegments));
    }
}
