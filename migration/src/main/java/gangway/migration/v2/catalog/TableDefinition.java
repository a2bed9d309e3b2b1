package gangway.migration.v2.catalog;

import gangway.plan.catalog.QualifiedName;
import java.util.List;

/**
 * A stored table.
 *
 * @param id is never reused
 * @param schemaVersion increases with each change of the definition
 * @param nextColumnId the id of the next column to be added
 */
public record TableDefinition(
        long id,
        QualifiedName name,
        List<ColumnDefinition> columns,
        Distribution distribution,
        int schemaVersion,
        int nextColumnId) {

    public int getShardCount() {
        return distribution.shardCount();
    }

    public boolean isReplicated() {
        return distribution instanceof Distribution.Replicated;
    }
}
