package gangway.rpc.codec;

import static java.util.Map.entry;

import gangway.columnar.ClusterVersion;
import gangway.control.catalog.CatalogChunk;
import gangway.control.catalog.SharedDefinitions;
import gangway.control.catalog.TableHistory;
import gangway.control.catalog.WriteSet;
import gangway.control.protocol.Event;
import gangway.rpc.codec.ContainerCodecs.ArrayCodec;
import gangway.rpc.codec.ContainerCodecs.CollectionCodec;
import gangway.rpc.codec.ContainerCodecs.MapCodec;
import gangway.rpc.codec.UnionCodecs.BoxedCodec;
import gangway.rpc.codec.UnionCodecs.EnumCodec;
import gangway.rpc.codec.UnionCodecs.SealedCodec;
import gangway.rpc.codec.UnionCodecs.SqlValueCodec;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Maps a declared type to its codec. */
final class TypeCodecs {
    private static final Map<Class<?>, TypeCodec> BUILT_IN_CODECS = Map.ofEntries(
            entry(boolean.class, PrimitiveCodec.BOOLEAN),
            entry(int.class, PrimitiveCodec.INT),
            entry(long.class, PrimitiveCodec.LONG),
            entry(double.class, PrimitiveCodec.DOUBLE),
            entry(Boolean.class, new BoxedCodec(PrimitiveCodec.BOOLEAN)),
            entry(Integer.class, new BoxedCodec(PrimitiveCodec.INT)),
            entry(Long.class, new BoxedCodec(PrimitiveCodec.LONG)),
            entry(Double.class, new BoxedCodec(PrimitiveCodec.DOUBLE)),
            entry(String.class, ScalarCodec.STRING),
            entry(BigDecimal.class, ScalarCodec.DECIMAL),
            entry(byte[].class, ScalarCodec.BYTE_ARRAY),
            entry(int[].class, ScalarCodec.INT_ARRAY),
            entry(long[].class, ScalarCodec.LONG_ARRAY),
            entry(Object.class, new SqlValueCodec()),
            entry(List.class, new CollectionCodec(new SqlValueCodec(), false)));

    private static final ClassValue<TypeCodec> CODECS = new ClassValue<>() {
        @Override
        protected TypeCodec computeValue(Class<?> type) {
            return createCodec(type);
        }
    };

    private TypeCodecs() {}

    static TypeCodec getCodec(Type type) {
        if (type instanceof Class<?> plainType) {
            return CODECS.get(plainType);
        }
        if (type instanceof WildcardType wildcard) {
            return getCodec(wildcard.getUpperBounds()[0]);
        }
        if (type instanceof ParameterizedType generic) {
            Type rawType = generic.getRawType();
            Type[] arguments = generic.getActualTypeArguments();
            if (rawType.equals(List.class) || rawType.equals(Set.class)) {
                return new CollectionCodec(getCodec(arguments[0]), rawType.equals(Set.class));
            }
            if (rawType.equals(Map.class)) {
                return new MapCodec(getCodec(arguments[0]), getCodec(arguments[1]));
            }
        }
        throw createUnsupportedError(type);
    }

    private static TypeCodec createCodec(Class<?> type) {
        TypeCodec builtInCodec = BUILT_IN_CODECS.get(type);
        if (builtInCodec != null) {
            return builtInCodec;
        }
        if (type == WriteSet.class) {
            return new ConvertingCodec<>(
                    WriteSet.class,
                    WriteSet.Contents.class,
                    new RecordCodec(WriteSet.Contents.class),
                    WriteSet::getContents,
                    WriteSet::new);
        }
        if (type == TableHistory.class) {
            return new ConvertingCodec<>(
                    TableHistory.class,
                    TableHistory.class,
                    new RecordCodec(type),
                    history -> ClusterVersion.isActive(2) ? SharedDefinitions.omitRepeats(history) : history,
                    SharedDefinitions::restoreRepeats);
        }
        if (type == Event.CatalogChanged.class || type == CatalogChunk.class) {
            return new BroadcastCodec(new RecordCodec(type));
        }
        if (type.isRecord()) {
            return new RecordCodec(type);
        }
        if (type.isEnum()) {
            return new EnumCodec(type);
        }
        if (type.isSealed()) {
            return new SealedCodec(type);
        }
        if (type.isArray()) {
            return new ArrayCodec(type.getComponentType(), getCodec(type.getComponentType()));
        }
        throw createUnsupportedError(type);
    }

    private static IllegalArgumentException createUnsupportedError(Type type) {
        return new IllegalArgumentException(
                type.getTypeName() + " has no encoding; use a record, sealed interface, enum, array, List, Set or Map");
    }
}
