package gangway.manager;

import gangway.columnar.ClusterVersion;
import gangway.control.protocol.LogEntry;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.UnsupportedLogException;
import gangway.migration.ReleasedState;
import gangway.rpc.codec.ByteReader;
import gangway.rpc.codec.ByteWriter;
import gangway.rpc.codec.Codec;
import java.util.Arrays;

/**
 * The encoding of log entries and snapshots. Format version 2 has only the record, whose first byte is never 0.
 *
 * <pre>
 * int8 0 | int8 format version | record
 * </pre>
 *
 * <p>The format version rises with the cluster version, so that an earlier release decodes no further.
 */
final class StateEncoding {
    private static final int HEADER_BYTES = 2;
    private static final int FORMAT_VERSION_OFFSET = LogEntry.CURRENT_FORMAT_VERSION - ClusterVersion.FIRST;
    private static final Codec<LogEntry> ENTRY_CODEC = Codec.of(LogEntry.class);
    private static final Codec<ClusterSnapshot> SNAPSHOT_CODEC = Codec.of(ClusterSnapshot.class);

    private StateEncoding() {}

    static boolean hasCurrentFormat(byte[] bytes) {
        return bytes[0] == 0;
    }

    static byte[] encodeEntry(LogEntry entry) {
        return encodeRecord(ENTRY_CODEC, entry, entry.clusterVersion());
    }

    static byte[] encodeSnapshot(ClusterSnapshot snapshot) {
        return encodeRecord(SNAPSHOT_CODEC, snapshot, snapshot.clusterVersion());
    }

    static LogEntry decodeEntry(byte[] bytes) {
        return ENTRY_CODEC.read(openRecord(bytes));
    }

    static ClusterSnapshot decodeSnapshot(byte[] bytes) {
        return SNAPSHOT_CODEC.read(openRecord(bytes));
    }

    /** Accepts an entry of either format version. */
    static long readWallTimeMillis(byte[] entry) {
        return hasCurrentFormat(entry) ? decodeEntry(entry).wallTimeMillis() : ReleasedState.readWallTimeMillis(entry);
    }

    /** Decodes only the first component of a snapshot, which is the cluster id in either format version. */
    static long readClusterId(byte[] snapshot) {
        ByteReader reader = openRecord(snapshot);
        reader.readUnsigned(); // The component count.
        return reader.readSigned();
    }

    /** Decodes only the second component of a snapshot of the current format version. */
    static long readStateIndex(byte[] snapshot) {
        ByteReader reader = openRecord(snapshot);
        reader.readUnsigned(); // The component count.
        reader.readSigned(); // The cluster id.
        return reader.readSigned();
    }

    private static byte[] encodeRecord(Codec<?> codec, Record value, int clusterVersion) {
        ByteWriter writer = new ByteWriter(0);
        writer.writeByte(0);
        writer.writeByte(FORMAT_VERSION_OFFSET + Math.max(clusterVersion, ClusterVersion.FIRST));
        codec.write(writer, value);
        return Arrays.copyOf(writer.getArray(), writer.getLength());
    }

    private static ByteReader openRecord(byte[] bytes) {
        if (hasCurrentFormat(bytes)) {
            UnsupportedLogException.requireKnownVersion(Byte.toUnsignedInt(bytes[1]) - FORMAT_VERSION_OFFSET);
        }
        int offset = hasCurrentFormat(bytes) ? HEADER_BYTES : 0;
        return new ByteReader(bytes, offset, bytes.length - offset);
    }
}
