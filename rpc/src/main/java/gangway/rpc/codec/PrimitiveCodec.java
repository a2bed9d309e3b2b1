package gangway.rpc.codec;

/** The codecs of primitive types, which have no encoding for null. */
enum PrimitiveCodec implements TypeCodec {
    BOOLEAN,
    INT,
    LONG,
    DOUBLE;

    @Override
    public void writeValue(ByteWriter writer, Object value) {
        switch (this) {
            case BOOLEAN -> writer.writeByte((Boolean) value ? 1 : 0);
            case INT -> writer.writeSigned((Integer) value);
            case LONG -> writer.writeSigned((Long) value);
            case DOUBLE -> writer.writeDouble((Double) value);
        }
    }

    @Override
    public Object readValue(ByteReader reader) {
        return switch (this) {
            case BOOLEAN -> reader.readByte() != 0;
            case INT -> (int) reader.readSigned();
            case LONG -> reader.readSigned();
            case DOUBLE -> reader.readDouble();
        };
    }

    @Override
    public Object readNullable(ByteReader reader) {
        return readValue(reader);
    }

    @Override
    public Object getDefaultValue() {
        return readValue(new ByteReader(new byte[Double.BYTES], 0, Double.BYTES));
    }
}
