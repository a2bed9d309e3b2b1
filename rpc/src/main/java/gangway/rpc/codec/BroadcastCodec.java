package gangway.rpc.codec;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.Arrays;

/** Encodes an immutable value that goes to many nodes only once, and keeps its bytes while the value is reachable. */
final class BroadcastCodec implements TypeCodec {
    private final TypeCodec delegate;
    private final LoadingCache<Object, byte[]> encodings =
            CacheBuilder.newBuilder().weakKeys().softValues().build(CacheLoader.from(this::encodeValue));

    BroadcastCodec(TypeCodec delegate) {
        this.delegate = delegate;
    }

    @Override
    public void writeValue(ByteWriter writer, Object value) {
        writer.appendBytes(encodings.getUnchecked(value));
    }

    @Override
    public Object readValue(ByteReader reader) {
        return delegate.readValue(reader);
    }

    private byte[] encodeValue(Object value) {
        ByteWriter writer = new ByteWriter(0);
        delegate.writeValue(writer, value);
        return Arrays.copyOf(writer.getArray(), writer.getLength());
    }
}
