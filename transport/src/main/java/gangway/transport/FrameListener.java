package gangway.transport;

import java.nio.ByteBuffer;

/** Receives a transport's events on its I/O threads. Implementations must not block. */
public interface FrameListener {
    /** Handles one frame. {@code payload} is a heap buffer that is overwritten after the call returns. */
    void onFrame(NodeAddress sender, ByteBuffer payload);

    /** Reports that a connection closed or could not be opened. It follows that connection's last frame. */
    void onConnectionLost(NodeAddress peer);
}
