package gangway.transport;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Receives a transport's events on its I/O threads. Implementations must not block. */
public interface FrameListener {
    /**
     * Handles one frame. {@code payload} is a heap buffer that is overwritten after the call returns.
     *
     * @param replySender sends on the frame's own connection, from any thread, so that the sender learns of any loss of a reply
     */
    void onFrame(NodeAddress sender, ByteBuffer payload, Consumer<Frame> replySender);

    /** Reports that a connection closed or could not be opened. It follows that connection's last frame. */
    void onConnectionLost(NodeAddress peer);
}
