/** Measures the machine of a worker, so that the managers can compare it with the others. */
@NullMarked
package gangway.worker.health;

import org.jspecify.annotations.NullMarked;
