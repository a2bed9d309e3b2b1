/** How nodes learn and change the managers' addresses. The entry point is {@link ManagerDirectory}. */
@NullMarked
package gangway.rpc.managers;

import org.jspecify.annotations.NullMarked;
