package gangway.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.ProtocolException;
import java.nio.ByteBuffer;

/**
 * The first frame in each direction.
 *
 * <pre>
 * int32 "GWAY" | int32 protocol version | int64 boot id | int64 cluster id | int32 oldest cluster version |
 * int32 newest cluster version | int32 port | UTF-8 host
 * </pre>
 *
 * @param bootId a random number that distinguishes successive processes at one address
 * @param clusterId 0 for a node that accepts the peers of any cluster
 */
record Handshake(NodeAddress address, long bootId, long clusterId, int oldestVersion, int newestVersion) {
    static final int MAX_BYTES = 1024;
    static final int MAGIC = 0x47574159;
    /** Releases with cluster versions all have the same one. */
    static final int PROTOCOL_VERSION = 10;

    private static final int FIXED_BYTES = 36;

    /** The rest differs between versions. */
    private static final int VERSION_END_OFFSET = 8;

    static Handshake decode(ByteBuffer payload) throws ProtocolException {
        if (payload.remaining() < VERSION_END_OFFSET || payload.getInt() != MAGIC) {
            throw new ProtocolException("the peer is not a Gangway node");
        }
        int version = payload.getInt();
        if (version != PROTOCOL_VERSION) {
            throw new ProtocolException(
                    "the peer uses node protocol version %s, but this node supports only version %s; release 0.5.0 and earlier need a stop of all nodes for their upgrade"
                            .formatted(version, PROTOCOL_VERSION));
        }
        if (payload.remaining() < FIXED_BYTES - VERSION_END_OFFSET) {
            throw new ProtocolException("the peer's handshake is truncated");
        }
        long bootId = payload.getLong();
        long clusterId = payload.getLong();
        int oldestVersion = payload.getInt();
        int newestVersion = payload.getInt();
        int port = payload.getInt();
        return new Handshake(
                new NodeAddress(UTF_8.decode(payload).toString(), port),
                bootId,
                clusterId,
                oldestVersion,
                newestVersion);
    }

    void requireCommonVersion(Handshake peer) throws ProtocolException {
        if (peer.newestVersion < oldestVersion || peer.oldestVersion > newestVersion) {
            throw new ProtocolException(("the peer supports cluster versions %s to %s, but this node supports %s to %s;"
                            + " upgrade to one release at a time, and finalize each upgrade")
                    .formatted(peer.oldestVersion, peer.newestVersion, oldestVersion, newestVersion));
        }
    }

    Handshake withClusterId(long newClusterId) {
        return new Handshake(address, bootId, newClusterId, oldestVersion, newestVersion);
    }

    Frame toFrame() {
        byte[] host = address.host().getBytes(UTF_8);
        return Frame.copyOf(ByteBuffer.allocate(FIXED_BYTES + host.length)
                .putInt(MAGIC)
                .putInt(PROTOCOL_VERSION)
                .putLong(bootId)
                .putLong(clusterId)
                .putInt(oldestVersion)
                .putInt(newestVersion)
                .putInt(address.port())
                .put(host)
                .array());
    }
}
