package gangway.rpc;

import gangway.rpc.codec.Codec;
import java.util.List;

/** A concrete message class, with the identifier that precedes its encoding in a frame. */
record MessageType(int id, Class<?> messageClass, Codec<?> codec) {
    private static final ClassValue<List<MessageType>> CASES = new ClassValue<>() {
        @Override
        protected List<MessageType> computeValue(Class<?> type) {
            return Codec.listCases(type).stream()
                    .map(messageClass ->
                            new MessageType(messageClass.getName().hashCode(), messageClass, Codec.of(messageClass)))
                    .toList();
        }
    };

    static MessageType of(Object message) {
        return listCases(Codec.getCase(message)).getFirst();
    }

    static List<MessageType> listCases(Class<?> declaredType) {
        return CASES.get(declaredType);
    }
}
