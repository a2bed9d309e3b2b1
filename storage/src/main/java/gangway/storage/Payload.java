package gangway.storage;

import gangway.columnar.ValueCodec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The concatenated variable-length values of one block. Every value lies between the two inclusive bounds in unsigned
 * byte order; the bounds are shortened, and need not be values themselves.
 */
record Payload(Extent extent, byte[] lowerBound, byte[] upperBound) {

    static Payload readFrom(DataInput input) throws IOException {
        return new Payload(Extent.readFrom(input), ValueCodec.readBytes(input), ValueCodec.readBytes(input));
    }

    void writeTo(DataOutput output) throws IOException {
        extent.writeTo(output);
        ValueCodec.writeBytes(output, lowerBound);
        ValueCodec.writeBytes(output, upperBound);
    }
}
