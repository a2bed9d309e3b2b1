/**
 * Checksummed frames between nodes, over one TCP connection per pair that is opened on demand. The entry point is
 * {@link Transport}.
 *
 * <p>Frames from one sender arrive in order on one connection. When a connection closes, a suffix of its frames may be
 * lost, and each side's {@link FrameListener} is notified. Sending never blocks.
 */
@NullMarked
package gangway.transport;

import org.jspecify.annotations.NullMarked;
