/**
 * Typed messages between nodes. The entry point is {@link RpcEndpoint}.
 *
 * <p>A message is any record that {@link gangway.rpc.codec.Codec} supports. Messages from one sender arrive in order
 * and at most once. They may be lost, and then the connection-lost listeners are called. A node decodes only the types
 * for which it has a handler or expects a reply.
 */
@NullMarked
package gangway.rpc;

import org.jspecify.annotations.NullMarked;
