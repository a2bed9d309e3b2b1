package gangway.rpc.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes a record's fields, and decodes through its canonical constructor, so that its validation runs. */
final class RecordCodec implements TypeCodec {
    private record Layout(RecordAccessor accessor, TypeCodec[] codecs) {}

    private final Class<?> type;

    /** Resolved on first use, which permits recursive types. A race only repeats the work. */
    private @Nullable Layout cachedLayout;

    RecordCodec(Class<?> type) {
        this.type = type;
    }

    @Override
    public void writeValue(ByteWriter writer, Object value) {
        Layout layout = getLayout();
        TypeCodec[] codecs = layout.codecs();
        @Nullable Object[] components = layout.accessor().getComponents(value);
        writer.writeLength(codecs.length);
        for (int index = 0; index < codecs.length; index++) {
            codecs[index].writeNullable(writer, components[index]);
        }
    }

    @Override
    public Object readValue(ByteReader reader) {
        Layout layout = getLayout();
        TypeCodec[] codecs = layout.codecs();
        int encodedCount = reader.readLength();
        if (encodedCount > codecs.length) {
            throw new CodecException("%s has %s components, but the input has %s; a newer version wrote it"
                    .formatted(type.getName(), codecs.length, encodedCount));
        }
        @Nullable Object[] components = new Object[codecs.length];
        for (int index = 0; index < codecs.length; index++) {
            components[index] =
                    index < encodedCount ? codecs[index].readNullable(reader) : codecs[index].getDefaultValue();
        }
        try {
            return layout.accessor().createRecord(components);
        } catch (RuntimeException exception) {
            throw new CodecException("cannot construct %s: %s".formatted(type.getName(), exception), exception);
        }
    }

    private Layout getLayout() {
        Layout layout = cachedLayout;
        if (layout == null) {
            layout = resolveLayout();
            cachedLayout = layout;
        }
        return layout;
    }

    private Layout resolveLayout() {
        TypeCodec[] codecs = Arrays.stream(type.getRecordComponents())
                .map(component -> TypeCodecs.getCodec(component.getGenericType()))
                .toArray(TypeCodec[]::new);
        return new Layout(RecordAccessorGenerator.generateAccessor(type), codecs);
    }
}
