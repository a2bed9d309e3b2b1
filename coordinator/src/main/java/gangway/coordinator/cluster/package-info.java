/** A coordinator's access to other nodes: {@link ControlPlane} to the managers and the catalog, and {@link WorkerDirectory} to workers. */
@NullMarked
package gangway.coordinator.cluster;

import org.jspecify.annotations.NullMarked;
