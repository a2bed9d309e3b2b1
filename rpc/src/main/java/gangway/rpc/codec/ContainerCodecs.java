package gangway.rpc.codec;

import com.google.common.collect.ImmutableSet;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The codecs of containers. Decoded collections are unmodifiable, keep the iteration order and may hold nulls. */
final class ContainerCodecs {
    private ContainerCodecs() {}

    record CollectionCodec(TypeCodec elementCodec, boolean isSet) implements TypeCodec {
        @Override
        public void writeValue(ByteWriter writer, Object value) {
            Collection<?> elements = (Collection<?>) value;
            writer.writeLength(elements.size());
            for (Object element : elements) {
                elementCodec.writeNullable(writer, element);
            }
        }

        @Override
        public Object readValue(ByteReader reader) {
            @Nullable Object[] elements = new Object[reader.readLength()];
            if (elements.length == 0) {
                return getDefaultValue();
            }
            for (int index = 0; index < elements.length; index++) {
                elements[index] = elementCodec.readNullable(reader);
            }
            List<@Nullable Object> list = Arrays.asList(elements);
            if (!isSet) {
                return Collections.unmodifiableList(list);
            }
            // A small ImmutableSet takes a tenth of the heap, but holds no null.
            return list.contains(null)
                    ? Collections.unmodifiableSet(new LinkedHashSet<>(list))
                    : ImmutableSet.copyOf(list);
        }

        @Override
        public Object getDefaultValue() {
            return isSet ? Set.of() : List.of();
        }
    }

    record MapCodec(TypeCodec keyCodec, TypeCodec valueCodec) implements TypeCodec {
        @Override
        public void writeValue(ByteWriter writer, Object value) {
            Map<?, ?> map = (Map<?, ?>) value;
            writer.writeLength(map.size());
            for (Map.Entry<?, ?> entry : map.entrySet()) {
                keyCodec.writeNullable(writer, entry.getKey());
                valueCodec.writeNullable(writer, entry.getValue());
            }
        }

        @Override
        public Object readValue(ByteReader reader) {
            int entryCount = reader.readLength();
            if (entryCount == 0) {
                return Collections.emptyMap();
            }
            Map<@Nullable Object, @Nullable Object> map = LinkedHashMap.newLinkedHashMap(entryCount);
            for (int index = 0; index < entryCount; index++) {
                map.put(keyCodec.readNullable(reader), valueCodec.readNullable(reader));
            }
            return Collections.unmodifiableMap(map);
        }

        @Override
        public Object getDefaultValue() {
            return Map.of();
        }
    }

    record ArrayCodec(Class<?> elementType, TypeCodec elementCodec) implements TypeCodec {
        @Override
        public void writeValue(ByteWriter writer, Object value) {
            int length = Array.getLength(value);
            writer.writeLength(length);
            for (int index = 0; index < length; index++) {
                elementCodec.writeNullable(writer, Array.get(value, index));
            }
        }

        @Override
        public Object readValue(ByteReader reader) {
            int length = reader.readLength();
            Object array = Array.newInstance(elementType, length);
            for (int index = 0; index < length; index++) {
                Array.set(array, index, elementCodec.readNullable(reader));
            }
            return array;
        }
    }
}
