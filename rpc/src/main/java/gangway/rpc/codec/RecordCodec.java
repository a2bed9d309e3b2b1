package gangway.rpc.codec;

import com.google.common.base.Throwables;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/** Encodes a record's fields, and decodes through its canonical constructor, so that its validation runs. */
final class RecordCodec implements ValueCodec {
    private record Layout(Constructor<?> constructor, Field[] fields, ValueCodec[] codecs) {}

    private final Class<?> type;

    /** Resolved on first use, which permits recursive types. A race only repeats the work. */
    private @Nullable Layout cachedLayout;

    RecordCodec(Class<?> type) {
        this.type = type;
    }

    @Override
    public void writeValue(ByteWriter writer, Object value) {
        try {
            Layout layout = getLayout();
            Field[] fields = layout.fields();
            writer.writeLength(fields.length);
            for (int index = 0; index < fields.length; index++) {
                layout.codecs()[index].writeNullable(writer, fields[index].get(value));
            }
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException("cannot encode " + type.getName(), exception);
        }
    }

    @Override
    public Object readValue(ByteReader reader) {
        try {
            Layout layout = getLayout();
            ValueCodec[] codecs = layout.codecs();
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
            return layout.constructor().newInstance(components);
        } catch (ReflectiveOperationException exception) {
            throw new CodecException(
                    "cannot construct %s: %s".formatted(type.getName(), Throwables.getRootCause(exception)), exception);
        }
    }

    private Layout getLayout() throws ReflectiveOperationException {
        Layout layout = cachedLayout;
        if (layout == null) {
            layout = resolveLayout();
            cachedLayout = layout;
        }
        return layout;
    }

    private Layout resolveLayout() throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        Class<?>[] parameterTypes = new Class<?>[components.length];
        Field[] fields = new Field[components.length];
        ValueCodec[] codecs = new ValueCodec[components.length];
        for (int index = 0; index < components.length; index++) {
            parameterTypes[index] = components[index].getType();
            fields[index] = type.getDeclaredField(components[index].getName());
            fields[index].setAccessible(true);
            codecs[index] = ValueCodecs.getCodec(components[index].getGenericType());
        }
        Constructor<?> constructor = type.getDeclaredConstructor(parameterTypes);
        constructor.setAccessible(true);
        return new Layout(constructor, fields, codecs);
    }
}
