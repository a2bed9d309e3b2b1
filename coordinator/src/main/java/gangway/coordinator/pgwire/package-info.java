/**
 * The server side of PostgreSQL's protocol, version 3.0. The entry point is {@link PostgresServer}.
 *
 * <p>Each connection is one virtual thread that reads a message, calls its session and buffers the reply. Replies are
 * sent when the client must see them, so a small query costs one read and one write. This package knows message
 * formats and nothing about SQL.
 */
@NullMarked
package gangway.coordinator.pgwire;

import org.jspecify.annotations.NullMarked;
