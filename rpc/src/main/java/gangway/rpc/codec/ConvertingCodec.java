package gangway.rpc.codec;

import java.util.function.Function;

/** Encodes an object that caches or shares data as the record from which it can be rebuilt. */
record ConvertingCodec<T, R extends Record>(
        Class<T> type, Class<R> recordType, TypeCodec recordCodec, Function<T, R> toRecord, Function<R, T> fromRecord)
        implements TypeCodec {
    @Override
    public void writeValue(ByteWriter writer, Object value) {
        recordCodec.writeValue(writer, toRecord.apply(type.cast(value)));
    }

    @Override
    public Object readValue(ByteReader reader) {
        return fromRecord.apply(recordType.cast(recordCodec.readValue(reader)));
    }
}
