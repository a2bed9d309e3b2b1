package gangway.rpc.codec;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;

/** Identifies the alternatives of an enum or sealed interface by name hash, which is independent of their order. */
final class NameTags<T> {
    private final Class<?> type;
    private final int[] sortedTags;
    private final List<T> sortedAlternatives;

    NameTags(Class<?> type, List<T> alternatives, Function<T, String> nameFunction) {
        this.type = type;
        TreeMap<Integer, T> alternativesByTag = new TreeMap<>();
        for (T alternative : alternatives) {
            T previous = alternativesByTag.put(computeTag(nameFunction.apply(alternative)), alternative);
            checkArgument(previous == null, "%s and %s have the same name hash in %s", previous, alternative, type);
        }
        sortedTags = Ints.toArray(alternativesByTag.keySet());
        sortedAlternatives = List.copyOf(alternativesByTag.values());
    }

    /** The lowest bit is set, so that the first encoded byte differs from that of null. */
    static int computeTag(String name) {
        return (name.hashCode() << 1) | 1;
    }

    T readAlternative(ByteReader reader) {
        int tag = reader.readFixedInt();
        int index = Arrays.binarySearch(sortedTags, tag);
        if (index < 0) {
            throw new CodecException(
                    "%s has no alternative with tag %08x; a newer version wrote it".formatted(type.getName(), tag));
        }
        return sortedAlternatives.get(index);
    }
}
