package gangway.control.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.LayoutChange;
import gangway.control.catalog.LayoutRules;
import gangway.control.catalog.Segment;
import gangway.control.catalog.ShardWrite;
import gangway.control.catalog.Table;
import gangway.control.catalog.Write;
import gangway.control.catalog.WriteFootprint;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What one run has copied of one table. */
final class TableCopy {
    private final long tableId;
    private final BitSet sourceShards;
    private final CatalogChange.CreateTable placement;
    private final List<CatalogChange.AppendWrite> writes = new ArrayList<>();
    private long startVersion = -1;
    private long copiedVersion = -1;
    private long copiedFileCount;

    TableCopy(Catalog catalog, Table table, LayoutChange change) {
        tableId = table.getId();
        sourceShards = change.getSourceShards();
        TableDefinition target =
                table.definition().applyDistribution(change.request().target());
        placement = sourceShards.cardinality() == table.definition().getShardCount()
                ? catalog.planTableCreation(target, LayoutRun.TEAM)
                : new CatalogChange.CreateTable(
                        target,
                        LayoutRun.TEAM,
                        table.groupId(),
                        List.of(),
                        /* omitsDrainedWorkers= */ true,
                        /* hasDefaultShardCount= */ false);
        if (placement.groupId() != table.groupId()) {
            LayoutRules.checkPlacement(
                    target, Lists.transform(placement.workersByShard(), Ints::asList), catalog.workers());
        }
    }

    long getTableId() {
        return tableId;
    }

    boolean isOutdated(Catalog catalog) {
        return catalog.getTable(tableId).writes().getContents().writes().stream()
                .anyMatch(write -> write.commitVersion() > copiedVersion
                        && BitSet.valueOf(write.shardBitmap()).intersects(sourceShards));
    }

    /** Returns the passes for the files that the latest freeze has added. */
    List<CopyPass> planPasses(Catalog catalog) {
        Table table = catalog.getTable(tableId);
        long frozenVersion = requireNonNull(table.layoutChange()).progress().frozenVersion();
        LayoutRules.checkTarget(table.definition(), placement.definition().distribution());
        Map<Integer, long[]> insertingIds = new TreeMap<>();
        Map<Integer, long[]> deletingIds = new TreeMap<>();
        Map<Integer, long[]> copiedIds = new TreeMap<>();
        long insertedRowCount = 0;
        long deletedRowCount = 0;
        long earlierFileCount = 0;
        long newFileCount = 0;
        for (int shard : sourceShards.stream().toArray()) {
            long[] copied = listWriteIds(table, shard, -1, copiedVersion);
            long[] added = listWriteIds(table, shard, copiedVersion, frozenVersion);
            earlierFileCount += copied.length;
            newFileCount += added.length;
            Set<Long> addedIds = new HashSet<>(Longs.asList(added));
            for (Segment segment :
                    Iterables.filter(table.writes().listSegments(shard), file -> addedIds.contains(file.writeId()))) {
                if (segment.rowCount() > 0) {
                    insertingIds.put(shard, added);
                    insertedRowCount += segment.rowCount();
                }
                if (segment.deletedRowCount() > 0 && copied.length > 0) {
                    deletingIds.put(shard, added);
                    copiedIds.put(shard, copied);
                    deletedRowCount += segment.deletedRowCount();
                }
            }
        }
        if (earlierFileCount != copiedFileCount) {
            throw LayoutRules.createRemovedFilesError(table.definition());
        }
        startVersion = startVersion < 0 ? frozenVersion : startVersion;
        copiedVersion = frozenVersion;
        copiedFileCount += newFileCount;
        CatalogChange.CreateTable staging = createStaging(table.definition());
        return Stream.of(
                        new CopyPass(
                                table.definition(),
                                staging,
                                List.of(),
                                /* isDeletion= */ false,
                                insertingIds,
                                Map.of(),
                                insertedRowCount),
                        new CopyPass(
                                table.definition(),
                                staging,
                                listInsertions(staging.definition()),
                                /* isDeletion= */ true,
                                deletingIds,
                                copiedIds,
                                deletedRowCount))
                .filter(pass -> pass.rowCount() > 0)
                .toList();
    }

    void addWrite(long writeId, List<ShardWrite> files) {
        writes.add(createWrite(tableId, /* schemaVersion= */ 0, writeId, files));
    }

    List<CatalogChange.AppendWrite> listWrites() {
        return List.copyOf(writes);
    }

    /** Takes this table's writes from {@code changes}. */
    void replaceWrites(List<CatalogChange> changes) {
        writes.clear();
        for (CatalogChange.AppendWrite write : Iterables.filter(changes, CatalogChange.AppendWrite.class)) {
            if (write.tableId() == tableId) {
                writes.add(write);
            }
        }
    }

    CatalogChange.SwapLayout createSwap(long changeId, int runNumber, boolean yieldsToWrites, long timeMillis) {
        return new CatalogChange.SwapLayout(
                tableId,
                changeId,
                runNumber,
                placement,
                List.copyOf(writes),
                startVersion,
                copiedVersion,
                copiedFileCount,
                yieldsToWrites,
                timeMillis);
    }

    private List<CatalogChange.AppendWrite> listInsertions(TableDefinition staging) {
        return writes.stream()
                .filter(write -> write.shards().stream().anyMatch(file -> file.rowCount() > 0))
                .map(write -> createWrite(staging.id(), staging.schemaVersion(), write.writeId(), write.shards()))
                .toList();
    }

    private static CatalogChange.AppendWrite createWrite(
            long writtenTableId, int schemaVersion, long writeId, List<ShardWrite> files) {
        return new CatalogChange.AppendWrite(
                writtenTableId,
                schemaVersion,
                writeId,
                /* isCompaction= */ false,
                files,
                Map.of(),
                WriteFootprint.createWithoutDeletions(0, /* hasInsertions= */ false));
    }

    private CatalogChange.CreateTable createStaging(TableDefinition source) {
        QualifiedName name = new QualifiedName(
                source.name().schema(), "%s (layout %s)".formatted(source.name().name(), startVersion));
        return placement.withPlacement(
                source.applyDistribution(placement.definition().distribution())
                        .withIdentity(Long.MAX_VALUE - tableId, name),
                placement.workersByShard());
    }

    private static long[] listWriteIds(Table table, int shard, long afterVersion, long throughVersion) {
        return table.writes().listWrites(shard).stream()
                .filter(write -> write.commitVersion() > afterVersion && write.commitVersion() <= throughVersion)
                .mapToLong(Write::writeId)
                .toArray();
    }
}
