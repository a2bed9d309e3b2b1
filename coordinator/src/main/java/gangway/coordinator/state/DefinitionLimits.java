package gangway.coordinator.state;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.Values;
import gangway.control.catalog.AttributeChange;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Epoch;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.Table;
import gangway.control.catalog.TableHistory;
import gangway.control.catalog.View;
import gangway.node.options.ByteSizeConverter;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.Relation;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.catalog.ViewDefinition;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the definitions that one transaction changes. Before cluster version 2, from which the managers bound the whole catalog, or
 * if {@code gangway.definition_limit} is set, it also bounds those that one team owns. Commits through other coordinators are noticed within seconds. Thread-safe.
 */
public final class DefinitionLimits {
    private static final String LIMIT_PROPERTY = "gangway.definition_limit";
    private static final int OBJECT_BYTES = 512;
    private static final int COLUMN_BYTES = 128;

    /** Text is also held by log entries and snapshots. */
    private static final int BYTES_PER_CHARACTER = 4;

    private final long limitBytes = new ByteSizeConverter().convert(System.getProperty(LIMIT_PROPERTY, "128MB"));

    /** Upper bounds that save most commits a pass over the catalog. */
    private final Cache<String, AtomicLong> bytesByTeam =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(5)).build();

    /** Returns at least the bytes that {@code change} adds to the definitions. */
    static long estimateAddedBytes(CatalogChange change) {
        return switch (change) {
            case CatalogChange.CreateSchema _ -> OBJECT_BYTES;
            case CatalogChange.CreateTable create -> estimateRelationBytes(create.definition());
            case CatalogChange.AlterTable(TableDefinition table) -> estimateRelationBytes(table);
            case CatalogChange.CreateView create -> estimateRelationBytes(create.definition());
            case CatalogChange.AlterView(ViewDefinition view) -> estimateRelationBytes(view);
            case CatalogChange.AlterRelationAttributes(long _, AttributeChange.SetComment comment) ->
                estimateTextBytes(comment.text());
            case CatalogChange.AlterSchemaAttributes(String _, AttributeChange.SetComment comment) ->
                estimateTextBytes(comment.text());
            default -> 0;
        };
    }

    /** Throws SQLSTATE 54000 unless {@code team} may commit definitions of {@code addedBytes} to {@code catalog}. */
    void checkCommit(Catalog catalog, String team, long addedBytes, long maxCommitBytes) {
        // The managers admit no query while they apply a commit.
        checkLimit("one transaction", addedBytes, limitBytes / 4);
        if (ClusterVersion.isActive(2) && System.getProperty(LIMIT_PROPERTY) == null) {
            return;
        }
        // With its statistics, a column takes six times COLUMN_BYTES, so the default limit follows the managers' heap.
        long maxTeamBytes =
                System.getProperty(LIMIT_PROPERTY) == null ? Math.min(limitBytes, maxCommitBytes * 2 / 3) : limitBytes;
        AtomicLong bound = bytesByTeam.getIfPresent(team);
        if (bound == null || bound.addAndGet(addedBytes) > maxTeamBytes) {
            long byteCount = sumTeamBytes(catalog, team) + addedBytes;
            checkLimit("team \"%s\"".formatted(team), byteCount, maxTeamBytes);
            bytesByTeam.put(team, new AtomicLong(byteCount));
        }
    }

    private static void checkLimit(String subject, long byteCount, long maxBytes) {
        if (byteCount > maxBytes) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the definitions of %s would take %s bytes of the catalog, but the limit is %s bytes"
                            .formatted(subject, byteCount, maxBytes),
                    "Drop tables, views or snapshots, or commit more often. An administrator can raise %s."
                            .formatted(LIMIT_PROPERTY));
        }
    }

    private static long sumTeamBytes(Catalog catalog, String team) {
        long byteCount = 0;
        for (ObjectAttributes schema : catalog.schemas().values()) {
            byteCount += estimateOwnedBytes(team, schema, null);
        }
        for (Table table : catalog.tables().values()) {
            byteCount += estimateOwnedBytes(team, table.attributes(), table.definition());
        }

        for (Map.Entry<Long, TableHistory> entry : catalog.history().tables().entrySet()) {
            byteCount += entry.getValue().owner().equals(team)
                    ? estimateHeldBytes(catalog, entry.getKey(), entry.getValue())
                    : 0;
        }
        for (View view : catalog.views().values()) {
            byteCount += estimateOwnedBytes(team, view.attributes(), view.definition());
        }
        return byteCount;
    }

    /** The leader removes the earlier definitions that no snapshot holds when they fill the catalog. */
    private static long estimateHeldBytes(Catalog catalog, long tableId, TableHistory history) {
        long byteCount = 0;
        for (Epoch epoch : history.epochs()) {
            if (epoch.table() != null
                    && catalog.history()
                                    .getRetainedTimes(tableId, 0)
                                    .countSnapshots(epoch.startMicros(), epoch.endMicros())
                            > 0) {
                byteCount += estimateRelationBytes(epoch.table().definition());
            }
        }
        return byteCount == 0 || history.drop() == null
                ? byteCount
                : byteCount + estimateOwnedBytes(history.owner(), history.drop().attributes(), null);
    }

    private static long estimateOwnedBytes(String team, ObjectAttributes attributes, @Nullable Relation relation) {
        if (!attributes.owner().equals(team)) {
            return 0;
        }
        return (relation == null ? OBJECT_BYTES : estimateRelationBytes(relation))
                + attributes.comments().values().stream()
                        .mapToLong(DefinitionLimits::estimateTextBytes)
                        .sum();
    }

    private static long estimateRelationBytes(Relation relation) {
        long byteCount =
                OBJECT_BYTES + (relation instanceof ViewDefinition view ? estimateTextBytes(view.querySql()) : 0);
        byteCount += relation instanceof TableDefinition table ? table.estimateConstraintBytes() : 0;
        for (ColumnDefinition column : relation.columns()) {
            byteCount += COLUMN_BYTES
                    + estimateTextBytes(column.defaultSql())
                    + BYTES_PER_CHARACTER * Values.estimateVariableBytes(column.missingValue());
        }
        return byteCount;
    }

    private static long estimateTextBytes(@Nullable String text) {
        return BYTES_PER_CHARACTER * Values.estimateVariableBytes(text);
    }
}
