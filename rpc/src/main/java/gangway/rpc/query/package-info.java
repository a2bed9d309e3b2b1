/** The protocol by which a coordinator and workers start, monitor and end one grant: {@link QueryMessage}. */
@NullMarked
package gangway.rpc.query;

import org.jspecify.annotations.NullMarked;
