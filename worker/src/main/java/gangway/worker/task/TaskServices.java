package gangway.worker.task;

import gangway.node.spool.SpoolSpace;
import gangway.objectstore.ObjectStores;
import gangway.storage.SegmentStore;
import gangway.worker.exchange.SendWindow;
import gangway.worker.replica.ReplicaMaintenance;
import gangway.worker.replica.SegmentTransfer;
import gangway.worker.scheduler.CpuScheduler;

/** What the tasks of one worker share. */
public record TaskServices(
        CpuScheduler scheduler,
        WorkerActivity activity,
        MemoryPool memoryPool,
        DimensionCache dimensionCache,
        SpoolSpace spoolSpace,
        SendWindow sendWindow,
        SegmentStore store,
        SegmentTransfer transfer,
        ReplicaMaintenance maintenance,
        ObjectStores objectStores,
        long maxCopiedBytes) {}
