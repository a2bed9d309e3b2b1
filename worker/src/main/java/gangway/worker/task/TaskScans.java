package gangway.worker.task;

import com.google.common.collect.Iterables;
import gangway.engine.context.BatchSource;
import gangway.engine.context.BuildCache;
import gangway.plan.ScanAssignment;
import gangway.plan.node.PlanNode;
import gangway.rpc.query.TaskAssignment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens the scans of one task, and records which shards they have covered. Thread-safe. */
final class TaskScans {
    private final QueryContext query;
    private final TaskAssignment assignment;
    private final TaskServices services;
    private final List<ScanSource> sources = new ArrayList<>();
    private final List<ScanAssignment> coveredShards = new ArrayList<>();

    TaskScans(QueryContext query, TaskAssignment assignment, TaskServices services) {
        this.query = query;
        this.assignment = assignment;
        this.services = services;
    }

    private TaskAssignment.ShardScan getShards(PlanNode.TableScan scan) {
        return Iterables.find(assignment.scans(), shards -> shards.scanId() == scan.scanId());
    }

    BatchSource openScan(PlanNode.TableScan scan) {
        ScanSource source = new ScanSource(
                services.store(), query.getMemoryQuota(), scan, getShards(scan), assignment.isCompaction());
        synchronized (this) {
            sources.add(source);
        }
        recordShards(scan);
        return source;
    }

    synchronized void recordShards(PlanNode.TableScan scan) {
        coveredShards.add(new ScanAssignment(
                scan.scanId(), scan.tableId(), getShards(scan).shards()));
    }

    @Nullable
    BuildCache findBuildCache(PlanNode.TableScan scan) {
        TaskAssignment.ShardScan shards = getShards(scan);
        return shards.isCacheable()
                ? services.dimensionCache().openVersion(scan.tableId(), shards.shards(), shards.writeIds())
                : null;
    }

    synchronized List<ScanAssignment> listCoveredShards() {
        return List.copyOf(coveredShards);
    }

    synchronized long countScannedRows() {
        return sources.stream().mapToLong(ScanSource::getScannedRowCount).sum();
    }

    synchronized void releaseMemory() {
        sources.forEach(ScanSource::releaseMemory);
    }
}
