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
import java.util.HashSet;
import java.util.Set;

/**
 * The encoding of log entries and snapshots. Format version 2 has only the record, whose first byte is never 0.
 *
 * <pre>
 * int8 0 | int8 format version | record
 * </pre>
 *
 * <p>The format version rises with the cluster version, so that an earlier release decodes no further. From cluster version 2 on,
 * the number and the ids of the absent managers precede the record of a snapshot.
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
        ByteWriter writer = new ByteWriter(0);
        writeHeader(writer, entry.clusterVersion());
        ENTRY_CODEC.write(writer, entry);
        return Arrays.copyOf(writer.getArray(), writer.getLength());
    }

    static byte[] encodeSnapshot(ClusterSnapshot snapshot) {
        return ByteWriter.collectBytes(writer -> {
            writeHeader(writer, snapshot.clusterVersion());
            if (snapshot.clusterVersion() >= 2) {
                writer.writeUnsigned(snapshot.absentManagers().size());
                snapshot.absentManagers().keySet().forEach(writer::writeUnsigned);
            }
            SNAPSHOT_CODEC.write(writer, snapshot);
        });
    }

    static LogEntry decodeEntry(byte[] bytes) {
        return ENTRY_CODEC.read(openRecord(bytes));
    }

    static ClusterSnapshot decodeSnapshot(byte[] bytes) {
        return SNAPSHOT_CODEC.read(openSnapshot(bytes));
    }

    /** Accepts an entry of either format version. */
    static long readWallTimeMillis(byte[] entry) {
        return hasCurrentFormat(entry) ? decodeEntry(entry).wallTimeMillis() : ReleasedState.readWallTimeMillis(entry);
    }

    /** Decodes only the first component of a snapshot, which is the cluster id in either format version. */
    static long readClusterId(byte[] snapshot) {
        ByteReader reader = openSnapshot(snapshot);
        reader.readUnsigned(); // The component count.
        return reader.readSigned();
    }

    /** Decodes only the second component of a snapshot of the current format version. */
    static long readStateIndex(byte[] snapshot) {
        ByteReader reader = openSnapshot(snapshot);
        reader.readUnsigned(); // The component count.
        reader.readSigned(); // The cluster id.
        return reader.readSigned();
    }

    /** Returns the keys of {@link ClusterSnapshot#absentManagers}. From cluster version 2 on, that needs no second copy of the state. */
    static Set<Integer> readAbsentMembers(byte[] snapshot) {
        return listsAbsentMembers(snapshot)
                ? readMembers(openRecord(snapshot))
                : decodeSnapshot(snapshot).absentManagers().keySet();
    }

    private static void writeHeader(ByteWriter writer, int clusterVersion) {
        writer.writeByte(0);
        writer.writeByte(FORMAT_VERSION_OFFSET + Math.max(clusterVersion, ClusterVersion.FIRST));
    }

    private static boolean listsAbsentMembers(byte[] snapshot) {
        return hasCurrentFormat(snapshot) && Byte.toUnsignedInt(snapshot[1]) - FORMAT_VERSION_OFFSET >= 2;
    }

    private static Set<Integer> readMembers(ByteReader reader) {
        Set<Integer> members = new HashSet<>();
        for (long remainingCount = reader.readUnsigned(); remainingCount > 0; remainingCount--) {
            members.add((int) reader.readUnsigned());
        }
        return members;
    }

    private static ByteReader openSnapshot(byte[] snapshot) {
        ByteReader reader = openRecord(snapshot);
        if (listsAbsentMembers(snapshot)) {
            readMembers(reader);
        }
        return reader;
    }

    private static ByteReader openRecord(byte[] bytes) {
        if (hasCurrentFormat(bytes)) {
            UnsupportedLogException.requireKnownVersion(Byte.toUnsignedInt(bytes[1]) - FORMAT_VERSION_OFFSET);
        }
        int offset = hasCurrentFormat(bytes) ? HEADER_BYTES : 0;
        return new ByteReader(bytes, offset, bytes.length - offset);
    }
}
