package gangway.coordinator.execution;

import gangway.coordinator.cache.ResultCache;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.cluster.TicketHandover;
import gangway.coordinator.cluster.WorkerDirectory;
import gangway.coordinator.result.ResultTransfer;
import gangway.coordinator.result.RetainedResults;
import gangway.node.NodeTimer;
import gangway.node.quota.SharedResource;
import gangway.node.spool.SpoolSpace;
import gangway.rpc.RpcEndpoint;
import java.util.Map;
import java.util.Set;

/**
 * What the queries of one coordinator share.
 *
 * @param attempts the running attempts by grant index
 */
record ExecutionServices(
        RpcEndpoint endpoint,
        ControlPlane controlPlane,
        WorkerDirectory workers,
        TicketHandover ticketHandover,
        RetainedResults retainedResults,
        ResultTransfer resultTransfer,
        ResultCache resultCache,
        QueryProfiles profiles,
        CpuTimeHistory cpuTimes,
        SpoolSpace spoolSpace,
        NodeTimer timer,
        DetachedAnalyzer detachedAnalyzer,
        PlanningQueue planningQueue,
        SharedResource analysisMemory,
        Set<String> overcommittedTeams,
        Map<Long, Attempt> attempts,
        boolean isLocalCluster) {}
