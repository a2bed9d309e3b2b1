package gangway.storage;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.zip.CRC32C;

/**
 * A byte range of a segment file with its CRC-32C. Every reference inside a segment is an extent. Since format 2, a data
 * extent of several pages is followed by a little-endian checksum for each page, so that a part can be read alone.
 */
record Extent(long offset, int length, int checksum) {
    static final int ENCODED_BYTES = Long.BYTES + 2 * Integer.BYTES;
    static final int PAGE_BYTES = 512;

    static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    static Extent readFrom(DataInput input) throws IOException {
        return new Extent(input.readLong(), input.readInt(), input.readInt());
    }

    /** Returns the number of page checksums. */
    int getPageCount() {
        return length <= PAGE_BYTES ? 0 : Math.ceilDiv(length, PAGE_BYTES);
    }

    /** The result depends on the extent and the page's index, so that an intact page at a wrong offset is detected. */
    int computePageChecksum(int pageIndex, byte[] bytes, int pageOffset) {
        return computeChecksum(bytes, pageOffset, Math.min(PAGE_BYTES, length - pageIndex * PAGE_BYTES))
                ^ (checksum + pageIndex);
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeLong(offset);
        output.writeInt(length);
        output.writeInt(checksum);
    }
}
