package gangway.planner.scheduling;

import com.google.common.collect.Iterables;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.ClientInput;
import gangway.plan.node.PlanNode.ExchangeSource;
import gangway.plan.node.PlanNode.Join;
import gangway.plan.node.PlanNode.Materialize;
import gangway.plan.node.PlanNode.MaterializedScan;
import gangway.plan.node.PlanNode.Recursion;
import gangway.plan.node.PlanNode.TableScan;
import gangway.plan.node.PlanNode.TableWrite;
import gangway.plan.node.PlanNode.UnionAll;
import gangway.plan.node.PlanNode.ValuesList;
import gangway.plan.node.PlanNode.VirtualScan;
import gangway.plan.node.PlanNode.WorkTable;
import gangway.planner.scan.ShardPruner;
import java.util.BitSet;

/**
 * Finds the partitions of a stage that can contribute to its output. A shard that is pruned on one side of a co-located
 * inner join makes the same shard of the other side unnecessary.
 */
final class ActivePartitions {
    private final StageDraft stage;
    private final int shardCount;

    private ActivePartitions(StageDraft stage) {
        this.stage = stage;
        shardCount = stage.getShardCount();
    }

    static BitSet findPartitions(StageDraft stage) {
        return new ActivePartitions(stage).visitNode(stage.root);
    }

    private BitSet visitNode(PlanNode node) {
        return switch (node) {
            case TableScan scan -> getAccessedPartitions(scan.scanId());
            case TableWrite _ -> getAccessedPartitions(ShardAccess.WRITE);
            case VirtualScan _,
                    ValuesList _,
                    ExchangeSource _,
                    ClientInput _,
                    PlanNode.ExternalSource _,
                    Recursion _,
                    WorkTable _,
                    MaterializedScan _ -> ShardPruner.getAllShards(shardCount);
            case PlanNode.Unary unary -> visitNode(unary.input());
            case Materialize materialize -> visitNode(materialize.rows());
            case Join join -> visitJoin(join);
            case UnionAll union -> {
                BitSet partitions = new BitSet();
                union.inputs().forEach(input -> partitions.or(visitNode(input)));
                yield partitions;
            }
        };
    }

    private BitSet visitJoin(Join join) {
        BitSet probePartitions = visitNode(join.probe());
        BitSet buildPartitions = visitNode(join.build());
        BitSet partitions = (BitSet) probePartitions.clone();
        partitions.and(buildPartitions);
        if (join.type().emitsUnmatchedProbeRows()) {
            partitions.or(probePartitions);
        }
        if (join.type().emitsUnmatchedBuildRows()) {
            partitions.or(buildPartitions);
        }
        return partitions;
    }

    private BitSet getAccessedPartitions(int scanId) {
        ShardAccess access = Iterables.find(stage.accesses, candidate -> candidate.scanId() == scanId);
        return access.table().getShardCount() == 1
                ? ShardPruner.getAllShards(shardCount)
                : (BitSet) access.shards().clone();
    }
}
