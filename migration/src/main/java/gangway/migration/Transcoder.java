package gangway.migration;

import gangway.rpc.codec.ByteReader;
import gangway.rpc.codec.ByteWriter;
import gangway.rpc.codec.Codec;

/** Converts a released record to a current one that has the same encoding, apart from appended components. */
final class Transcoder {
    private Transcoder() {}

    /** An appended component, at any depth, becomes zero, false, an empty collection or null. */
    static <T> T transcodeRecord(Record released, Class<T> currentType) {
        ByteWriter writer = new ByteWriter(0);
        Codec.of(released.getClass()).write(writer, released);
        return Codec.of(currentType).read(new ByteReader(writer.getArray(), 0, writer.getLength()));
    }
}
