package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SinceVersion;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Measures how much of a manager's heap a replicated value needs: its objects, with references of 8 bytes, and its part of two
 * encoded snapshots. The measure follows the record structure, as the codec does, so it includes every component.
 *
 * <p>It depends only on the value, and not on the classes of its collections or on which objects are shared. It is therefore equal
 * on all managers, and a rule of the log.
 */
public final class StateSizes {
    /** A byte of data is held as an object, in the stored snapshot, and in the one that is being written or received. */
    public static final int COPY_COUNT = 3;

    private static final int HEADER_BYTES = 8;
    private static final int REFERENCE_BYTES = 8;
    private static final int ARRAY_BYTES = 16;
    private static final int STRING_BYTES = 24;
    private static final int BOX_BYTES = 24;
    private static final int DECIMAL_BYTES = 96;
    private static final int LIST_BYTES = 64;
    private static final int SET_BYTES = 40;
    private static final int SET_ELEMENT_BYTES = 48;
    private static final int MAP_BYTES = 128;
    private static final int MAP_ENTRY_BYTES = 72;
    private static final int WRITE_SET_BYTES = 24;
    private static final int MAX_BYTES_PER_CHARACTER = 3;

    /** A collector may give an array of this size whole regions, which doubles it. */
    private static final int MIN_LARGE_ARRAY_BYTES = 256 << 10;

    /** Takes each changed value of a map, at any depth. {@code changeBytes} is the difference of their sizes. */
    interface EntryListener {
        void onChange(@Nullable Object before, @Nullable Object after, long changeBytes);
    }

    /** {@code getters} read the components that are references, and {@code gatedGetters} the primitives of later cluster versions. */
    record Layout(long byteCount, MethodHandle[] getters, MethodHandle[] gatedGetters) {
        long measureGatedPrimitives(Record value) {
            long gatedBytes = 0;
            for (MethodHandle getter : gatedGetters) {
                Object component = readComponent(getter, value);
                if (component instanceof Number number ? number.doubleValue() != 0 : Boolean.TRUE.equals(component)) {
                    gatedBytes += measureSlot(long.class);
                }
            }
            return gatedBytes;
        }
    }

    private static final ClassValue<Layout> LAYOUTS = new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
            return createLayout(type);
        }
    };

    private StateSizes() {}

    /** Empty values measure 0, like null, because decoding may turn one into the other. */
    public static long measureValue(@Nullable Object value) {
        if (value instanceof Record record) {
            return measureRecord(record);
        }
        return switch (value) {
            case null -> 0;
            case String text -> measureText(text);
            case Enum<?> _, Boolean _ -> 0;
            case Long _, Integer _, Double _ -> BOX_BYTES;
            case byte[] bytes -> measureArray(bytes.length);
            case long[] elements -> measureArray((long) Long.BYTES * elements.length);
            case int[] elements -> measureArray((long) Integer.BYTES * elements.length);
            case WriteSet writes -> WRITE_SET_BYTES + measureValue(writes.getContents());
            case Collection<?> elements -> measureContainer(elements) + measureElements(elements);
            case Map<?, ?> map -> measureMap(map);
            case Object[] elements -> measureValue(Arrays.asList(elements));
            case BigDecimal decimal ->
                DECIMAL_BYTES + measureArray(decimal.unscaledValue().bitLength() / Byte.SIZE);
            default -> throw new IllegalArgumentException(value.getClass() + " has no measure");
        };
    }

    /** Returns the size of {@code after} minus that of {@code before}. It skips what they share, so its cost follows the change. */
    @SuppressWarnings("ReferenceEquality")
    static long measureChange(@Nullable Object before, @Nullable Object after, EntryListener listener) {
        if (before == after) {
            return 0;
        }
        if (before instanceof Record first && after instanceof Record second && first.getClass() == second.getClass()) {
            return measureRecordChange(first, second, listener);
        }
        if (before instanceof WriteSet first && after instanceof WriteSet second) {
            return measureChange(first.getContents(), second.getContents(), listener);
        }
        if (before instanceof List<?> first && after instanceof List<?> second) {
            return measureListChange(first, second, listener);
        }
        long[] changeBytes = {0};
        if (before instanceof Map<?, ?> first && after instanceof Map<?, ?> second) {
            CollectionDifferences.compareMaps(first, second, (key, oldValue, newValue, countChange) -> {
                long valueBytes = measureChange(oldValue, newValue, listener);
                listener.onChange(oldValue, newValue, valueBytes);
                changeBytes[0] += valueBytes + (countChange == 0 ? 0 : countChange * measureValue(key));
            });
            return changeBytes[0] + measureContainer(second) - measureContainer(first);
        }
        if (before instanceof Set<?> first && after instanceof Set<?> second) {
            CollectionDifferences.compareSets(
                    first, second, (element, countChange) -> changeBytes[0] += countChange * measureValue(element));
            return changeBytes[0] + measureContainer(second) - measureContainer(first);
        }
        return measureValue(after) - measureValue(before);
    }

    static Layout getLayout(Record value) {
        return LAYOUTS.get(value.getClass());
    }

    private static long measureRecord(Record value) {
        Record stored = selectMeasuredForm(value);
        Layout layout = LAYOUTS.get(value.getClass());
        long byteCount = layout.byteCount() + layout.measureGatedPrimitives(stored);
        for (MethodHandle getter : layout.getters()) {
            byteCount += measureValue(readComponent(getter, stored));
        }
        return byteCount;
    }

    private static long measureRecordChange(Record before, Record after, EntryListener listener) {
        Record first = selectMeasuredForm(before);
        Record second = selectMeasuredForm(after);
        Layout layout = LAYOUTS.get(before.getClass());
        long changeBytes = layout.measureGatedPrimitives(second) - layout.measureGatedPrimitives(first);
        for (MethodHandle getter : layout.getters()) {
            changeBytes += measureChange(readComponent(getter, first), readComponent(getter, second), listener);
        }
        return changeBytes;
    }

    /** {@link WriteHistoryIndex} counts the write histories, because they shrink instead of refusing a commit. */
    private static Record selectMeasuredForm(Record value) {
        if (value instanceof TableHistory history) {
            return SharedDefinitions.omitRepeats(history);
        }
        return value instanceof WriteHistory ? WriteHistory.EMPTY : value;
    }

    /** Pairs the elements from the start, except for the common end, so that one addition or removal misaligns none. */
    @SuppressWarnings("ReferenceEquality")
    private static long measureListChange(List<?> before, List<?> after, EntryListener listener) {
        int oldEnd = before.size();
        int newEnd = after.size();
        while (oldEnd > 0 && newEnd > 0 && before.get(oldEnd - 1) == after.get(newEnd - 1)) {
            oldEnd--;
            newEnd--;
        }
        long changeBytes = measureContainer(after) - measureContainer(before);
        for (int index = 0; index < Math.max(oldEnd, newEnd); index++) {
            changeBytes += measureChange(
                    index < oldEnd ? before.get(index) : null, index < newEnd ? after.get(index) : null, listener);
        }
        return changeBytes;
    }

    private static long measureMap(Map<?, ?> map) {
        long byteCount = measureContainer(map);
        for (Map.Entry<?, ?> entry : map.entrySet()) {
            byteCount += measureValue(entry.getKey()) + measureValue(entry.getValue());
        }
        return byteCount;
    }

    private static long measureElements(Collection<?> elements) {
        long byteCount = 0;
        for (Object element : elements) {
            byteCount += measureValue(element);
        }
        return byteCount;
    }

    private static long measureContainer(Map<?, ?> map) {
        return map.isEmpty() ? 0 : MAP_BYTES + (long) MAP_ENTRY_BYTES * map.size();
    }

    private static long measureContainer(Collection<?> elements) {
        if (elements.isEmpty()) {
            return 0;
        }
        return elements instanceof Set
                ? SET_BYTES + (long) SET_ELEMENT_BYTES * elements.size()
                : LIST_BYTES + (long) REFERENCE_BYTES * elements.size();
    }

    private static long measureText(String text) {
        int bits = 0;
        for (int index = 0; index < text.length(); index++) {
            bits |= text.charAt(index);
        }
        long dataBytes = (long) text.length() * (bits < 0x80 ? 1 : MAX_BYTES_PER_CHARACTER);
        return text.isEmpty() ? 0 : STRING_BYTES + measureArray(dataBytes);
    }

    private static long measureArray(long dataBytes) {
        return dataBytes == 0
                ? 0
                : ARRAY_BYTES + dataBytes * (dataBytes < MIN_LARGE_ARRAY_BYTES ? COPY_COUNT : COPY_COUNT + 1);
    }

    /** A component of a later cluster version counts nothing while it has its default value, so adding one changes no earlier measure. */
    private static Layout createLayout(Class<?> type) {
        long byteCount = HEADER_BYTES;
        List<MethodHandle> getters = new ArrayList<>();
        List<MethodHandle> gatedGetters = new ArrayList<>();
        for (RecordComponent component : requireNonNull(type.getRecordComponents())) {
            Class<?> componentType = component.getType();
            if (!component.isAnnotationPresent(SinceVersion.class)) {
                byteCount += measureSlot(componentType);
            } else if (componentType.isPrimitive()) {
                gatedGetters.add(findGetter(type, component.getName()));
            }
            if (!componentType.isPrimitive()) {
                getters.add(findGetter(type, component.getName()));
            }
        }
        return new Layout(byteCount, getters.toArray(MethodHandle[]::new), gatedGetters.toArray(MethodHandle[]::new));
    }

    /** The encoding of an integer has a variable length, and most are small. */
    private static int measureSlot(Class<?> type) {
        if (type == double.class) {
            return COPY_COUNT * Double.BYTES;
        }
        if (type == long.class) {
            return 2 * Long.BYTES;
        }
        return type.isPrimitive() ? 2 * Integer.BYTES : REFERENCE_BYTES + COPY_COUNT - 1;
    }

    /** Returns a handle of type {@code (Object)Object} that reads the field {@code name} of {@code type}. */
    static MethodHandle findGetter(Class<?> type, String name) {
        try {
            return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .unreflectGetter(type.getDeclaredField(name))
                    .asType(MethodType.genericMethodType(1));
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot read the field %s of %s".formatted(name, type.getName()), exception);
        }
    }

    static @Nullable Object readComponent(MethodHandle getter, Object value) {
        try {
            return getter.invokeExact(value);
        } catch (RuntimeException | Error exception) {
            throw exception;
        } catch (Throwable exception) {
            throw new AssertionError("a getter throws no checked exception", exception);
        }
    }
}
