package gangway.storage;

import java.io.IOException;

/** Immutable stored bytes. Thread-safe. */
interface ByteSource extends AutoCloseable {
    long getByteCount();

    /** Copies a range that lies within the source to the start of {@code target}. */
    void copyBytes(long offset, byte[] target, int length) throws IOException;

    @Override
    default void close() {}

    record InMemory(byte[] bytes) implements ByteSource {
        @Override
        public long getByteCount() {
            return bytes.length;
        }

        @Override
        public void copyBytes(long offset, byte[] target, int length) {
            System.arraycopy(bytes, (int) offset, target, 0, length);
        }
    }
}
