package gangway.worker.task;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import gangway.engine.context.BatchSource;
import gangway.engine.context.BuildCache;
import gangway.engine.context.Quota;
import gangway.engine.context.TaskContext;
import gangway.plan.ScanAssignment;
import gangway.plan.node.PlanNode;
import gangway.rpc.query.TaskAssignment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Opens the scans of one task, and records which shards they have covered. Thread-safe. */
final class TaskScans {
    private final QueryContext query;
    private final TaskAssignment assignment;
    private final TaskServices services;
    private final List<ScanSource> sources = new ArrayList<>();

    /** One element for each scan that was opened or skipped, with the shards of all its parts. */
    private final Map<Integer, ScanAssignment> coveredShardsByScan = new LinkedHashMap<>();

    TaskScans(QueryContext query, TaskAssignment assignment, TaskServices services) {
        this.query = query;
        this.assignment = assignment;
        this.services = services;
    }

    TaskAssignment.ShardScan getShards(PlanNode.TableScan scan) {
        return Iterables.find(assignment.scans(), shards -> shards.scanId() == scan.scanId());
    }

    BatchSource openScan(PlanNode.TableScan scan, TaskAssignment.ShardScan shards) {
        ScanSource source =
                new ScanSource(services.store(), query.getMemoryQuota(), scan, shards, assignment.isCompaction());
        synchronized (this) {
            sources.add(source);
        }
        recordShards(scan, shards);
        return source;
    }

    synchronized void recordShards(PlanNode.TableScan scan, TaskAssignment.ShardScan shards) {
        coveredShardsByScan.merge(
                scan.scanId(), new ScanAssignment(scan.scanId(), scan.tableId(), shards.shards()), (first, second) -> {
                    int[] allShards = Ints.concat(first.shards(), second.shards());
                    Arrays.sort(allShards);
                    return new ScanAssignment(scan.scanId(), scan.tableId(), allShards);
                });
    }

    @Nullable
    BuildCache findBuildCache(PlanNode.TableScan scan, TaskAssignment.ShardScan shards) {
        return shards.isCacheable()
                ? services.dimensionCache().openVersion(scan.tableId(), shards.shards(), shards.writeIds())
                : null;
    }

    /** Implements {@link TaskContext#selectShards} for {@code task}. */
    TaskContext selectShards(TaskContext task, BitSet selectedShards) {
        return new TaskContext() {
            @Override
            public BatchSource openSource(PlanNode leaf) {
                return openScan((PlanNode.TableScan) leaf, getSelectedShards((PlanNode.TableScan) leaf));
            }

            @Override
            public BatchSource skipScan(PlanNode.TableScan scan) {
                recordShards(scan, getSelectedShards(scan));
                return TaskContext.super.skipScan(scan);
            }

            @Override
            public @Nullable BuildCache findBuildCache(PlanNode.TableScan scan) {
                return TaskScans.this.findBuildCache(scan, getSelectedShards(scan));
            }

            @Override
            public Quota getMemoryQuota() {
                return task.getMemoryQuota();
            }

            @Override
            public Quota getDiskQuota() {
                return task.getDiskQuota();
            }

            @Override
            public Path getSpillDirectory() {
                return task.getSpillDirectory();
            }

            private TaskAssignment.ShardScan getSelectedShards(PlanNode.TableScan scan) {
                return getShards(scan).selectShards(selectedShards);
            }
        };
    }

    synchronized List<ScanAssignment> listCoveredShards() {
        return List.copyOf(coveredShardsByScan.values());
    }

    synchronized long countScannedRows() {
        return sources.stream().mapToLong(ScanSource::getScannedRowCount).sum();
    }

    synchronized void releaseMemory() {
        sources.forEach(ScanSource::releaseMemory);
    }
}
