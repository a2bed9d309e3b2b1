package gangway.rpc.codec;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/** Encodes a record's fields, and decodes through its canonical constructor, so that its validation runs. */
final class RecordCodec implements TypeCodec {
    private record Layout(Constructor<?> constructor, Field[] fields, TypeCodec[] codecs) {}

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
        writer.writeLength(codecs.length);
        try {
            for (int index = 0; index < codecs.length; index++) {
                codecs[index].writeNullable(writer, layout.fields()[index].get(value));
            }
        } catch (IllegalAccessException exception) {
            throw new IllegalStateException("cannot read the fields of " + type.getName(), exception);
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
            return layout.constructor().newInstance(components);
        } catch (ReflectiveOperationException exception) {
            Throwable cause = requireNonNullElse(exception.getCause(), exception);
            Throwables.throwIfInstanceOf(cause, Error.class);
            throw new CodecException("cannot construct %s: %s".formatted(type.getName(), cause), cause);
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
        RecordComponent[] components = type.getRecordComponents();
        Field[] fields = new Field[components.length];
        Class<?>[] fieldTypes = new Class<?>[components.length];
        TypeCodec[] codecs = new TypeCodec[components.length];
        try {
            for (int index = 0; index < components.length; index++) {
                fields[index] = type.getDeclaredField(components[index].getName());
                fields[index].setAccessible(true);
                fieldTypes[index] = components[index].getType();
                codecs[index] = TypeCodecs.getCodec(components[index].getGenericType());
            }
            Constructor<?> constructor = type.getDeclaredConstructor(fieldTypes);
            constructor.setAccessible(true);
            return new Layout(constructor, fields, codecs);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException("cannot access the components of " + type.getName(), exception);
        }
    }
}
