package gangway.coordinator.pgwire;

import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.query.CopyTarget;
import gangway.expression.text.Utf8Text;
import gangway.formats.BinaryCodec;
import gangway.formats.ClientEncoding;
import java.nio.ByteBuffer;

/** Reads the fields of one message in order. A body that is too short or too long is reported as 08P01. */
final class ClientMessage {
    private final char type;
    private final ByteBuffer body;

    private ClientEncoding encoding = ClientEncoding.DEFAULT;

    ClientMessage(char type, ByteBuffer body) {
        this.type = type;
        this.body = body;
    }

    char getType() {
        return type;
    }

    char readChar() {
        requireBytes(1);
        return (char) Byte.toUnsignedInt(body.get());
    }

    int readUnsignedShort() {
        requireBytes(Short.BYTES);
        return Short.toUnsignedInt(body.getShort());
    }

    int readInt() {
        requireBytes(Integer.BYTES);
        return body.getInt();
    }

    byte[] readBytes(int length) {
        requireBytes(length);
        byte[] bytes = new byte[length];
        body.get(bytes);
        return bytes;
    }

    /** Reads a zero-terminated string. */
    String readString() {
        byte[] array = body.array();
        int arrayOffset = body.arrayOffset();
        for (int index = body.position(), limit = body.limit(); index < limit; index++) {
            if (array[arrayOffset + index] == 0) {
                byte[] bytes = readBytes(index - body.position());
                body.get();
                return decodeText(bytes);
            }
        }
        throw new SqlException(SqlState.PROTOCOL_VIOLATION, "string in message has no terminator");
    }

    String readRemainingText() {
        return decodeText(readBytes(body.remaining()));
    }

    /** Passes the unread bytes to {@code target} without copying them. */
    void transferRemainingBytes(CopyTarget target) {
        target.writeChunk(body.array(), body.arrayOffset() + body.position(), body.remaining());
    }

    void requireEnd() {
        if (body.hasRemaining()) {
            throw new SqlException(
                    SqlState.PROTOCOL_VIOLATION,
                    "message has %s bytes after its last field".formatted(body.remaining()));
        }
    }

    void setEncoding(ClientEncoding newEncoding) {
        encoding = newEncoding;
    }

    String decodeText(byte[] bytes) {
        ByteBuffer text = encoding.convertToUtf8(ByteBuffer.wrap(bytes));
        return Utf8Text.decode(text.array(), 0, text.limit());
    }

    Object decodeBinary(DataType valueType, byte[] bytes) {
        ByteBuffer value = encoding.needsConversion(valueType, /* isBinary= */ true)
                ? encoding.convertToUtf8(ByteBuffer.wrap(bytes))
                : ByteBuffer.wrap(bytes);
        return BinaryCodec.decodeValue(valueType, value.array(), 0, value.limit());
    }

    private void requireBytes(int length) {
        if (length < 0 || length > body.remaining()) {
            throw new SqlException(
                    SqlState.PROTOCOL_VIOLATION,
                    "message has a field of %s bytes, but only %s bytes remain".formatted(length, body.remaining()));
        }
    }
}
