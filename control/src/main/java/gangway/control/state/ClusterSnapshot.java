package gangway.control.state;

import gangway.control.admission.AdmissionScheduler;
import gangway.control.catalog.Catalog;
import java.util.List;

/** The whole replicated state as an immutable value, which any thread may encode. */
public record ClusterSnapshot(
        long clusterId,
        long stateIndex,
        long clusterTimeMillis,
        Catalog catalog,
        List<Long> fences,
        CoordinatorRegistry.Snapshot coordinators,
        AdmissionScheduler.Snapshot scheduler,
        TicketRegistry.Snapshot tickets,
        List<DeferredReply> deferredReplies) {}
