package gangway.migration;

import static gangway.migration.Transcoder.transcodeRecord;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import gangway.columnar.ColumnStatistics;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogHistory;
import gangway.control.catalog.ChangeQueue;
import gangway.control.catalog.ExternalStorage;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.RewriteMarks;
import gangway.control.catalog.Segment;
import gangway.control.catalog.StorageUsage;
import gangway.control.catalog.Table;
import gangway.control.catalog.Team;
import gangway.control.catalog.User;
import gangway.control.catalog.View;
import gangway.control.catalog.ViewIndex;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WriteHistory;
import gangway.control.catalog.WriteSet;
import gangway.plan.catalog.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Converts the catalog of release 0.2.0. */
final class CatalogConverter {
    private CatalogConverter() {}

    static Catalog convertCatalog(gangway.migration.v2.catalog.Catalog released) {
        PlacementConverter placement = new PlacementConverter();
        Map<Long, Table> tables = new TreeMap<>();
        released.tables().forEach((tableId, table) -> tables.put(tableId, convertTable(table, placement)));
        Map<Long, View> views = transcodeValues(released.views(), View.class);
        return new Catalog(
                released.version(),
                transcodeValues(released.schemas(), ObjectAttributes.class),
                released.relationIds(),
                tables,
                placement.buildGroups(),
                views,
                transcodeValues(released.teams(), Team.class),
                transcodeValues(released.users(), User.class),
                released.workers().stream()
                        .map(worker -> transcodeRecord(worker, Worker.class))
                        .toList(),
                released.liveWorkers(),
                new ChangeQueue(released.version(), Set.of()),
                ViewIndex.EMPTY.addViews(views.values()),
                StorageUsage.fromTables(tables.values()),
                CatalogHistory.EMPTY,
                ExternalStorage.EMPTY);
    }

    private static Table convertTable(gangway.migration.v2.catalog.Table released, PlacementConverter placement) {
        TableDefinition definition = transcodeRecord(released.definition(), TableDefinition.class);
        List<List<Segment>> segmentsByShard = Lists.transform(
                released.shards(),
                shard -> Lists.transform(shard.segments(), segment -> transcodeRecord(segment, Segment.class)));
        return new Table(
                definition,
                transcodeRecord(released.attributes(), ObjectAttributes.class),
                placement.addTable(definition, released.shards()),
                WriteSet.fromSegments(segmentsByShard),
                transcodeValues(released.statistics(), ColumnStatistics.class),
                0,
                WriteHistory.EMPTY,
                RewriteMarks.NONE,
                /* layoutChange= */ null);
    }

    private static <K, V> Map<K, V> transcodeValues(Map<K, ? extends Record> released, Class<V> currentType) {
        return ImmutableMap.copyOf(Maps.transformValues(released, value -> transcodeRecord(value, currentType)));
    }
}
