package gangway.rpc.codec;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import gangway.columnar.Interval;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** The codecs of types whose values are one of several alternatives. */
final class UnionCodecs {
    private UnionCodecs() {}

    static final class EnumCodec implements TypeCodec {
        private final NameTags<Enum<?>> constants;

        private final Map<Enum<?>, VersionGate> gatesByConstant = new HashMap<>();

        EnumCodec(Class<?> type) {
            constants = new NameTags<>(type, List.of((Enum<?>[]) type.getEnumConstants()), Enum::name);

            Map<String, Field> fieldsByName = Maps.uniqueIndex(List.of(type.getFields()), Field::getName);
            for (Enum<?> constant : (Enum<?>[]) type.getEnumConstants()) {
                VersionGate gate = VersionGate.findGate(
                        requireNonNull(fieldsByName.get(constant.name())), type.getName() + "." + constant.name());
                if (gate != null) {
                    gatesByConstant.put(constant, gate);
                }
            }
        }

        @Override
        public void writeValue(ByteWriter writer, Object value) {
            Enum<?> constant = (Enum<?>) value;
            VersionGate gate = gatesByConstant.get(constant);
            if (gate != null) {
                gate.checkWrite();
            }
            writer.writeFixedInt(NameTags.computeTag(constant.name()));
        }

        @Override
        public Object readValue(ByteReader reader) {
            Enum<?> constant = constants.readAlternative(reader);
            VersionGate gate = gatesByConstant.get(constant);
            if (gate != null) {
                gate.recordRead();
            }
            return constant;
        }
    }

    static final class SealedCodec implements TypeCodec {
        private record Case(String name, TypeCodec codec) {}

        private final IdentityHashMap<Class<?>, Case> casesByClass = new IdentityHashMap<>();
        private final NameTags<Case> cases;

        SealedCodec(Class<?> type) {
            for (Class<?> caseClass : Codec.listCases(type)) {
                casesByClass.put(caseClass, new Case(caseClass.getSimpleName(), TypeCodecs.getCodec(caseClass)));
            }
            cases = new NameTags<>(type, List.copyOf(casesByClass.values()), Case::name);
        }

        @Override
        public void writeValue(ByteWriter writer, Object value) {
            Case valueCase = requireNonNull(casesByClass.get(Codec.getCase(value)));
            writer.writeFixedInt(NameTags.computeTag(valueCase.name()));
            valueCase.codec().writeValue(writer, value);
        }

        @Override
        public Object readValue(ByteReader reader) {
            return cases.readAlternative(reader).codec().readValue(reader);
        }
    }

    /** A nullable wrapper of a primitive. */
    record BoxedCodec(PrimitiveCodec primitive) implements TypeCodec {
        @Override
        public void writeValue(ByteWriter writer, Object value) {
            writer.writeByte(1);
            primitive.writeValue(writer, value);
        }

        @Override
        public Object readValue(ByteReader reader) {
            reader.readByte();
            return primitive.readValue(reader);
        }
    }

    /** A component declared as {@code Object}, which holds a boxed SQL value. */
    static final class SqlValueCodec implements TypeCodec {
        /** A value's tag is its index here plus 1, so new classes are appended. */
        private static final List<Class<?>> CLASSES = List.of(
                Long.class,
                String.class,
                BigDecimal.class,
                Double.class,
                Boolean.class,
                Integer.class,
                Interval.class,
                List.class);

        @Override
        public void writeValue(ByteWriter writer, Object value) {
            for (int index = 0; index < CLASSES.size(); index++) {
                if (CLASSES.get(index).isInstance(value)) {
                    writer.writeByte(index + 1);
                    TypeCodecs.getCodec(CLASSES.get(index)).writeValue(writer, value);
                    return;
                }
            }
            throw new IllegalArgumentException(value.getClass() + " is not the class of a boxed SQL value");
        }

        @Override
        public Object readValue(ByteReader reader) {
            int tag = reader.readByte();
            if (tag > CLASSES.size()) {
                throw new CodecException("unknown SQL value tag " + tag);
            }
            return TypeCodecs.getCodec(CLASSES.get(tag - 1)).readValue(reader);
        }
    }
}
