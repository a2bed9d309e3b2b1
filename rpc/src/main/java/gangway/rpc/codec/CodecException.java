package gangway.rpc.codec;

/** The bytes are not an encoding of the expected type. */
public final class CodecException extends RuntimeException {
    public CodecException(String message) {
        super(message);
    }

    CodecException(String message, Throwable cause) {
        super(message, cause);
    }
}
