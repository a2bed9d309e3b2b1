/** The leaves and sinks of tasks that read or write object storage. The entry point is {@link gangway.worker.external.ExternalOperators}. */
@NullMarked
package gangway.worker.external;

import org.jspecify.annotations.NullMarked;
