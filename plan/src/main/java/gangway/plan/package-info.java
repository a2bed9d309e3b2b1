/**
 * The executable form of a statement. The entry point is {@link DistributedPlan}.
 *
 * <p>Every type here and in the subpackages is an immutable, serializable value; nobody modifies an array component. A
 * worker is identified by the dense index that the manager assigned to it.
 */
@NullMarked
package gangway.plan;

import org.jspecify.annotations.NullMarked;
