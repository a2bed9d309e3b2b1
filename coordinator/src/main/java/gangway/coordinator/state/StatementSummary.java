package gangway.coordinator.state;

import gangway.control.ticket.RequestRecord;
import gangway.rpc.codec.ByteReader;
import gangway.rpc.codec.ByteWriter;
import java.util.Arrays;

/**
 * The contents of {@link RequestRecord#summary}. The encoding is stored.
 *
 * @param digest covers all statements
 * @param firstDigest covers the first one, so that most other transactions fail before their commit
 * @param idDigest tells apart the commits that have several ids; 0 for a commit with one
 */
record StatementSummary(long digest, int firstDigest, int parameterKindDigest, long idDigest, CommandTags tags) {
    byte[] encodeSummary() {
        ByteWriter writer = new ByteWriter(0);
        writer.writeFixedInt((int) (digest >>> Integer.SIZE));
        writer.writeFixedInt((int) digest);
        writer.writeUnsigned(firstDigest);
        writer.writeFixedInt(parameterKindDigest);
        writer.writeUnsigned(idDigest);
        tags.writeTags(writer);
        return Arrays.copyOf(writer.getArray(), writer.getLength());
    }

    static StatementSummary decodeSummary(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes, 0, bytes.length);
        return new StatementSummary(
                ((long) reader.readFixedInt() << Integer.SIZE) | Integer.toUnsignedLong(reader.readFixedInt()),
                (int) reader.readUnsigned(),
                reader.readFixedInt(),
                reader.readUnsigned(),
                CommandTags.readTags(reader));
    }
}
