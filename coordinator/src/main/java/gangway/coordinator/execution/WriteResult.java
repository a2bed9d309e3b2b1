package gangway.coordinator.execution;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import gangway.columnar.ColumnStatistics;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.ShardWrite;
import gangway.plan.catalog.TableDefinition;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.TaskReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A write whose files are durable but not yet visible. Its owner must pass it to {@link ControlPlane#commitTransaction}
 * or {@link ControlPlane#abortWrites}. Both lists are empty if the statement joined a ticket that has committed.
 *
 * @param rowCount the number of inserted, updated or deleted rows
 */
public record WriteResult(long rowCount, List<CatalogChange> changes, List<Long> writeIds) {

    /** Merges the reports of the table writers of an attempt that read {@code catalog}. */
    static WriteResult fromReports(
            QuerySpecification specification,
            TableDefinition table,
            long writeId,
            Catalog catalog,
            List<QueryReport> reports) {
        List<ShardWrite> shards = new ArrayList<>();
        Map<Integer, ColumnStatistics> statistics = new TreeMap<>();
        long rowCount = 0;
        for (TaskReport task : Iterables.concat(Lists.transform(reports, QueryReport::tasks))) {
            TaskReport.Write write = task.write();
            if (write == null) {
                continue;
            }
            write.statistics().forEach((columnId, added) -> statistics.merge(columnId, added, ColumnStatistics::merge));
            rowCount -= write.updatedRowCount();
            for (TaskReport.ShardFile file : write.files()) {
                rowCount += file.rowCount() + file.deletedRowCount();
                List<Long> readWriteIds = file.deletedRowCount() == 0 && !specification.isCompaction()
                        ? List.of()
                        : List.copyOf(
                                Longs.asList(specification.selectWriteIds(catalog.getTable(table.id()), file.shard())));
                shards.add(new ShardWrite(
                        file.shard(),
                        file.rowCount(),
                        file.deletedRowCount(),
                        file.byteCount(),
                        file.durableWorkers(),
                        readWriteIds));
            }
        }

        CatalogChange change = new CatalogChange.AppendWrite(
                table.id(), table.schemaVersion(), writeId, specification.isCompaction(), shards, statistics);
        return new WriteResult(rowCount, shards.isEmpty() ? List.of() : List.of(change), List.of(writeId));
    }
}
