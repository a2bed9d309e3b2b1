package gangway.coordinator.execution;

import gangway.control.ticket.QueryRequest;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.cluster.WorkerDirectory;
import gangway.coordinator.result.ResultTransfer;
import gangway.coordinator.result.RetainedResults;
import gangway.node.NodeTimer;
import gangway.node.spool.SpoolSpace;
import gangway.rpc.RpcEndpoint;
import java.util.Map;
import java.util.function.Function;

/**
 * What the queries of one coordinator share.
 *
 * @param attempts the running attempts by grant index
 */
record ExecutionServices(
        RpcEndpoint endpoint,
        ControlPlane controlPlane,
        WorkerDirectory workers,
        RetainedResults retainedResults,
        ResultTransfer resultTransfer,
        QueryProfiles profiles,
        SpoolSpace spoolSpace,
        NodeTimer timer,
        Function<QueryRequest, QuerySpecification> detachedAnalyzer,
        Map<Long, Attempt> attempts) {}
