package gangway.manager;

import gangway.control.catalog.WriteHistory;
import gangway.control.catalog.WriteSet;
import gangway.rpc.codec.Codec;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Creates a value of any type that has an encoding. Each collection has one element, and no component is null unless it is recursive. */
final class SampleValues {
    private SampleValues() {}

    /** Returns the records that a value of {@code root} can contain. */
    static Set<Class<?>> listRecords(Class<?> root) {
        Set<Class<?>> records = new LinkedHashSet<>();
        addRecords(root, records);
        return records;
    }

    private static void addRecords(Type type, Set<Class<?>> records) {
        switch (type) {
            case ParameterizedType generic ->
                Arrays.stream(generic.getActualTypeArguments()).forEach(argument -> addRecords(argument, records));
            case WildcardType wildcard -> addRecords(wildcard.getUpperBounds()[0], records);
            case Class<?> plain when plain == WriteSet.class -> addRecords(WriteSet.Contents.class, records);
            case Class<?> plain -> {
                for (Class<?> subtype : Codec.listCases(plain)) {
                    if (subtype.isRecord() && records.add(subtype)) {
                        Arrays.stream(subtype.getRecordComponents())
                                .forEach(component -> addRecords(component.getGenericType(), records));
                    }
                }
            }
            default -> throw new IllegalArgumentException(type + " has no sample");
        }
    }

    static Object createValue(Type type) {
        return createValue(type, new ArrayList<>());
    }

    private static Object createValue(Type type, List<Class<?>> enclosingRecords) {
        if (type instanceof WildcardType wildcard) {
            return createValue(wildcard.getUpperBounds()[0], enclosingRecords);
        }
        if (type instanceof ParameterizedType generic) {
            Object[] elements = Arrays.stream(generic.getActualTypeArguments())
                    .map(argument -> createValue(argument, enclosingRecords))
                    .toArray();
            if (generic.getRawType() == Map.class) {
                return Map.of(elements[0], elements[1]);
            }
            List<Object> list = elements[0] == null ? List.of() : List.of(elements);
            return generic.getRawType() == Set.class ? Set.copyOf(list) : list;
        }
        Class<?> plain = Codec.listCases((Class<?>) type).getFirst();
        if (plain.isEnum()) {
            return plain.getEnumConstants()[0];
        }
        if (plain.isRecord()) {
            return enclosingRecords.contains(plain) ? null : createRecord(plain, enclosingRecords);
        }
        return switch (plain.getSimpleName()) {
            case "boolean", "Boolean" -> true;
            case "int", "Integer" -> 200;
            case "long", "Long" -> 1_000_000_000L;
            case "double", "Double" -> 0.5;
            case "String", "Object" -> "a name of 20 letters";
            case "byte[]" -> new byte[100];
            case "int[]" -> new int[] {200, 200};
            case "long[]" -> new long[] {-1L >>> 1, -1L >>> 1};
            case "WriteSet" -> new WriteSet((WriteSet.Contents) createValue(WriteSet.Contents.class, enclosingRecords));
            default -> throw new IllegalArgumentException(type + " has no sample");
        };
    }

    private static Object createRecord(Class<?> type, List<Class<?>> enclosingRecords) {
        if (type == WriteHistory.class) {
            return WriteHistory.EMPTY;
        }
        RecordComponent[] components = type.getRecordComponents();
        enclosingRecords.add(type);
        Object[] values = Arrays.stream(components)
                .map(component -> component.getName().equals("shardCount")
                        ? 400
                        : createValue(component.getGenericType(), enclosingRecords))
                .toArray();
        enclosingRecords.removeLast();
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(
                    Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return constructor.newInstance(values);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException(type + " has no sample", exception);
        }
    }
}
