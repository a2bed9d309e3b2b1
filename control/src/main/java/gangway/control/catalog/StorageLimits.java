package gangway.control.catalog;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Enforces each team's {@code storage_limit} on the tables that it owns. */
public final class StorageLimits {
    private StorageLimits() {}

    /**
     * Throws if {@code changes}, which lead to {@code result}, add a table or rows beyond a limit of
     * {@code base}. Deletions and compactions are always allowed, so that a team can free space.
     */
    public static void checkChanges(Catalog base, List<CatalogChange> changes, Catalog result) {
        Set<String> growingTeams = new TreeSet<>();
        for (CatalogChange change : changes) {
            Table table = findGrowingTable(change, result);
            if (table != null) {
                growingTeams.add(table.attributes().owner());
            }
        }
        for (CatalogChange change : changes) {
            if (change instanceof CatalogChange.AlterTeam alter && alter.waivesStorageLimit()) {
                growingTeams.remove(alter.name());
            }
        }
        growingTeams.forEach(team -> checkTeam(team, base, result, 0));
    }

    private static @Nullable Table findGrowingTable(CatalogChange change, Catalog catalog) {
        return switch (change) {
            case CatalogChange.CreateTable create ->
                catalog.tables().get(create.definition().id());
            case CatalogChange.UndropTable undrop -> findGrowingTable(undrop.creation(), catalog);
            case CatalogChange.AlterRelationAttributes(long relationId, AttributeChange.SetOwner _) ->
                catalog.tables().get(relationId);
            case CatalogChange.SwapLayout swap -> catalog.tables().get(swap.tableId());
            case CatalogChange.AppendWrite write
            when !write.isCompaction() && write.shards().stream().anyMatch(shard -> shard.rowCount() > 0) ->
                catalog.tables().get(write.tableId());
            default -> null;
        };
    }

    /** Throws if the team grows beyond its limit from {@code base} to {@code result} and {@code pendingBytes} more. */
    public static void checkTeam(String team, Catalog base, Catalog result, long pendingBytes) {
        Long limitBytes = base.getTeamSettings(team).storageLimitBytes();
        if (limitBytes == null) {
            return;
        }
        checkCanOwnTables(base, team);

        long storedBytes = countChargedBytes(result, team) + pendingBytes;
        if (storedBytes > limitBytes && storedBytes > countChargedBytes(base, team)) {

            throw new SqlException(
                    SqlState.DISK_FULL,
                    "the tables of team \"%s\" would take %s bytes, but its storage_limit is %s bytes"
                            .formatted(team, storedBytes, limitBytes),
                    "Drop or truncate tables, drop snapshots, or ask an administrator to raise storage_limit.");
        }
    }

    /** Throws if the team may own no table, which is known before any rows are written. */
    public static void checkCanOwnTables(Catalog catalog, String team) {
        if (Objects.equals(catalog.getTeamSettings(team).storageLimitBytes(), 0L)) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "team \"%s\" may not create or fill tables, because its storage_limit is 0".formatted(team));
        }
    }

    /** History counts only while a snapshot holds it. The leader removes the rest when a team reaches its limit. */
    private static long countChargedBytes(Catalog catalog, String team) {
        return catalog.usage().getByteCount(team)
                + catalog.history().heldUsage().getByteCount(team);
    }
}
