package gangway.control.worker;

import gangway.columnar.SqlError;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.StorageManifest;
import gangway.control.protocol.WorkerSet;
import gangway.control.ticket.WorkerGrant;
import java.util.List;

/** An action that the host of a {@link WorkerController} performs. */
public sealed interface WorkerEffect {
    record Send(String address, ManagerMessage message) implements WorkerEffect {}

    /** The host stores {@code clusterId} durably, and passes it to the controller on every later boot. */
    record Registered(int workerIndex, long clusterId) implements WorkerEffect {}

    /** The host reports {@code reason} and exits. */
    record RegistrationRefused(String reason) implements WorkerEffect {}

    /** The host measures its machine, and sends the managers a {@link ManagerMessage.SpeedReport}. */
    record RunSpeedTest(boolean isDegraded) implements WorkerEffect {}

    /** The worker may have been cut off for so long that peers have closed their ends of its idle connections. */
    record CheckConnections() implements WorkerEffect {}

    /** Probes the connections to {@code addresses}. A message on one to an earlier process, whose host lost power, would be lost. */
    record CheckPeerConnections(List<String> addresses) implements WorkerEffect {}

    /** The threads are reserved. The host runs the tasks, and calls {@code onGrantExited} when all have exited. */
    record StartGrant(WorkerGrant grant) implements WorkerEffect {}

    /** Like {@link StartGrant}, for a further split on the threads that the grant has kept. */
    record StartSplit(long grantIndex) implements WorkerEffect {}

    /** The host reports the finished split to the coordinator, without confirming the grant. */
    record ReportSplit(long grantIndex) implements WorkerEffect {}

    /** A requested start will never happen. A {@link ConfirmGrant} follows. */
    record RejectGrant(long grantIndex, SqlError error) implements WorkerEffect {}

    /** The host cancels the tasks of a started grant. It is emitted at most once per grant. */
    record StopGrant(long grantIndex, SqlError error) implements WorkerEffect {}

    /** The grant has no threads here and never will. The host tells the coordinator. */
    record ConfirmGrant(long grantIndex) implements WorkerEffect {}

    /**
     * The host runs {@link StorageReconciler#reconcileFiles} in the background and then calls {@code
     * onStorageReconciled}. No further one is emitted until then.
     */
    record ReconcileStorage(StorageManifest manifest) implements WorkerEffect {}

    /** Ends the attempts to connect to these workers. A handshake has a long timeout, because a live worker may be busy. */
    record AbortHandshakes(WorkerSet deadWorkers) implements WorkerEffect {}
}
