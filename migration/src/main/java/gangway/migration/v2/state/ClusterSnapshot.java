package gangway.migration.v2.state;

import gangway.migration.v2.admission.AdmissionScheduler;
import gangway.migration.v2.catalog.Catalog;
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
