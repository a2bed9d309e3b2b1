package gangway.rpc.codec;

import org.jspecify.annotations.Nullable;

/** The encoding of one declared type. The encoding of a non-null reference never starts with a zero byte. */
interface TypeCodec {
    void writeValue(ByteWriter writer, Object value);

    Object readValue(ByteReader reader);

    /** Returns the value of a record component that is absent from data written by an older version. */
    default @Nullable Object getDefaultValue() {
        return null;
    }

    default void writeNullable(ByteWriter writer, @Nullable Object value) {
        if (value == null) {
            writer.writeByte(0);
        } else {
            writeValue(writer, value);
        }
    }

    default @Nullable Object readNullable(ByteReader reader) {
        return reader.skipNull() ? null : readValue(reader);
    }
}
