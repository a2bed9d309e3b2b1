package gangway.rpc.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes a record's fields, and decodes through its canonical constructor, so that its validation runs. */
final class RecordCodec implements TypeCodec {
    /** {@code gates} has the gate of an encoding with each number of components, or null where it needs none. */
    private record Layout(
            Constructor<?> constructor,
            Field[] fields,
            TypeCodec[] codecs,
            @Nullable VersionGate[] gates,
            int requiredCount) {
        /** Omits the trailing components of later cluster versions that have their default values. */
        int countWrittenComponents(Object value) throws IllegalAccessException {
            int count = codecs.length;
            while (count > requiredCount
                    && Objects.equals(fields[count - 1].get(value), codecs[count - 1].getDefaultValue())) {
                count--;
            }
            return count;
        }
    }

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
        try {
            int writtenCount = layout.countWrittenComponents(value);
            VersionGate gate = layout.gates()[writtenCount];
            if (gate != null) {
                gate.checkWrite();
            }
            writer.writeLength(writtenCount);
            for (int index = 0; index < writtenCount; index++) {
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
        VersionGate gate = layout.gates()[encodedCount];
        if (gate != null) {
            gate.recordRead();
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
        @Nullable VersionGate[] gates = new VersionGate[components.length + 1];
        gates[0] = VersionGate.findGate(type, type.getName());
        int requiredCount = 0;
        try {
            for (int index = 0; index < components.length; index++) {
                fields[index] = type.getDeclaredField(components[index].getName());
                fields[index].setAccessible(true);
                fieldTypes[index] = components[index].getType();
                codecs[index] = TypeCodecs.getCodec(components[index].getGenericType());
                String name = type.getName() + "." + components[index].getName();
                checkArgument(
                        index == 0
                                || VersionGate.getVersion(components[index - 1])
                                        <= VersionGate.getVersion(components[index]),
                        "%s follows a component of a later cluster version",
                        name);
                VersionGate gate = VersionGate.findGate(components[index], name);
                gates[index + 1] = gate == null ? gates[0] : gate;
                requiredCount += gate == null ? 1 : 0;
            }
            Constructor<?> constructor = type.getDeclaredConstructor(fieldTypes);
            constructor.setAccessible(true);
            return new Layout(constructor, fields, codecs, gates, requiredCount);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException("cannot access the components of " + type.getName(), exception);
        }
    }
}
