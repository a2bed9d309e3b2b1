package gangway.storage;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.zip.CRC32C;

/** A byte range of a segment file with its CRC-32C. Every reference inside a segment is an extent. */
record Extent(long offset, int length, int checksum) {
    static final int ENCODED_BYTES = Long.BYTES + 2 * Integer.BYTES;

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    static Extent readFrom(DataInput input) throws IOException {
        return new Extent(input.readLong(), input.readInt(), input.readInt());
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeLong(offset);
        output.writeInt(length);
        output.writeInt(checksum);
    }
}
