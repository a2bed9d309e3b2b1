package gangway.control.catalog;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Hashes every component of a record, so that a new one cannot be forgotten. The hash is part of the log format. As in the encoding, a
 * component that is zero, false, empty or null adds nothing, so appending one leaves earlier hashes unchanged.
 */
final class RecordHasher {
    private RecordHasher() {}

    static long hashValue(@Nullable Object value) {
        return switch (value) {
            case null -> 0;
            case Boolean flag -> flag ? 1 : 0;
            case Integer number -> number;
            case Long number -> number;
            case Enum<?> constant -> hashValue(constant.name());
            case String text -> Hashing.murmur3_128().hashUnencodedChars(text).asLong();
            case List<?> elements -> {
                Hasher hasher = Hashing.murmur3_128().newHasher();
                elements.forEach(element -> hasher.putLong(hashValue(element)));
                yield elements.isEmpty() ? 0 : hasher.hash().asLong();
            }
            case Collection<?> elements ->
                elements.stream().mapToLong(element -> hashPair(0, element)).sum();
            case Map<?, ?> map ->
                map.entrySet().stream()
                        .mapToLong(entry -> hashPair(hashValue(entry.getKey()), entry.getValue()))
                        .sum();
            case Record components -> hashRecord(components);
            default ->
                throw new IllegalArgumentException("value must have a type with a stable hash, got "
                        + value.getClass().getName());
        };
    }

    private static long hashRecord(Record value) {
        RecordComponent[] components = value.getClass().getRecordComponents();
        long hash = hashValue(value.getClass().getSimpleName());
        for (int index = 0; index < components.length; index++) {
            Object component;
            try {
                component = components[index].getAccessor().invoke(value);
            } catch (ReflectiveOperationException exception) {
                throw new LinkageError("cannot read " + components[index], exception);
            }
            long componentHash = "".equals(component) ? 0 : hashValue(component);
            hash += componentHash == 0 ? 0 : hashPair(index, componentHash);
        }
        return hash;
    }

    private static long hashPair(long key, @Nullable Object value) {
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(key)
                .putLong(hashValue(value))
                .hash()
                .asLong();
    }
}
