package gangway.expression.text;

import gangway.columnar.DataType;
import gangway.expression.Checkpoints;
import gangway.expression.SessionValues;
import gangway.expression.text.JsonText.Member;
import gangway.expression.value.Texts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the text of jsonb values: fixed white space, and distinct keys in PostgreSQL's order. */
public final class JsonbText {
    private static final int MAX_PLAIN_NUMBER_LENGTH = 1000;
    private static final Utf8Slice MEMBER_SEPARATOR = Utf8Slice.of(", ");
    private static final Utf8Slice KEY_SEPARATOR = Utf8Slice.of(": ");
    private static final Comparator<Utf8Slice> KEY_ORDER = JsonbText::compareKeys;

    private JsonbText() {}

    /** Converts JSON text to jsonb, or throws 22P02. */
    public static String normalizeJson(String json) {
        JsonText.validate(Utf8Slice.of(json));
        OutputBuffer output = new OutputBuffer();
        writeValue(Utf8Slice.of(json.strip()), output);
        return output.toString();
    }

    /** Returns the object of {@code members}, whose values are jsonb. Of several with one key, the last counts. */
    public static String formatObject(Stream<Member> members) {
        Map<Utf8Slice, String> valuesByKey = new TreeMap<>(KEY_ORDER);
        members.forEachOrdered(member -> valuesByKey.put(Utf8Slice.of(member.key()), member.value()));
        StringJoiner object = new StringJoiner(", ", "{", "}");
        valuesByKey.forEach((key, value) -> object.add(JsonText.quoteString(key.toString()) + ": " + value));
        return object.toString();
    }

    public static String formatArray(Stream<Member> elements) {
        return elements.map(Member::value).collect(Collectors.joining(", ", "[", "]"));
    }

    /** Returns an object of {@code members} if {@code container} is an object, and otherwise an array. */
    public static String replaceMembers(String container, Stream<Member> members) {
        return container.startsWith("{") ? formatObject(members) : formatArray(members);
    }

    private static int compareKeys(Utf8Slice left, Utf8Slice right) {
        Checkpoints.passSampledCheckpoint();
        return left.getByteCount() != right.getByteCount()
                ? Integer.compare(left.getByteCount(), right.getByteCount())
                : Arrays.compareUnsigned(
                        left.getBytes(),
                        left.getStart(),
                        left.getEnd(),
                        right.getBytes(),
                        right.getStart(),
                        right.getEnd());
    }

    /** A member with its decoded key, which is empty for an element of an array. */
    private record SourceMember(Utf8Slice name, Utf8Slice key, Utf8Slice value) {}

    private static void writeValue(Utf8Slice json, OutputBuffer output) {
        byte firstByte = json.getBytes()[json.getStart()];
        if (firstByte == '{' || firstByte == '[') {
            writeContainer(json, firstByte == '{', output);
        } else if (firstByte == '"' && JsonText.hasEscapes(json)) {
            output.writeUtf8(JsonText.quoteString(JsonText.unquoteString(json.toString())));
        } else if (firstByte != '"' && firstByte <= '9' && !isPlainNumber(json)) {
            TextCodec codec = TextCodec.forType(DataType.NUMERIC, SessionValues.DEFAULT);
            output.writeUtf8(codec.formatValue(codec.parseValue(json.toString())));
        } else {
            json.writeTo(output);
        }
    }

    private static void writeContainer(Utf8Slice json, boolean isObject, OutputBuffer output) {
        byte[] bytes = json.getBytes();
        List<SourceMember> members = new ArrayList<>();
        JsonScanner.scanDocument(json, (keyStart, keyEnd, valueStart, valueEnd) -> {
            Utf8Slice key = new Utf8Slice().setRange(bytes, keyStart, keyEnd);
            Utf8Slice name = isObject ? JsonText.unquoteString(new Utf8Slice().setRange(bytes, keyStart, keyEnd)) : key;
            members.add(new SourceMember(name, key, new Utf8Slice().setRange(bytes, valueStart, valueEnd)));
            Texts.checkElementCount(members.size());
        });
        members.sort(Comparator.comparing(SourceMember::name, KEY_ORDER));
        output.writeByte(isObject ? '{' : '[');
        int start = output.getLength();
        int stepCount = json.getByteCount(); // Each level of a nested document is scanned again.
        for (int index = 0; index < members.size(); index++) {
            SourceMember member = members.get(index);
            if (isObject
                    && index + 1 < members.size()
                    && KEY_ORDER.compare(member.name, members.get(index + 1).name) == 0) {
                continue;
            }
            int memberStart = output.getLength();
            if (memberStart > start) {
                MEMBER_SEPARATOR.writeTo(output);
            }
            if (isObject) {
                writeValue(member.key, output);
                KEY_SEPARATOR.writeTo(output);
            }
            writeValue(member.value, output);
            Texts.checkResultLength(output.getLength()); // A number such as 1e100000 grows.
            stepCount = Checkpoints.passIfDue(stepCount + output.getLength() - memberStart);
        }
        output.writeByte(isObject ? '}' : ']');
    }

    /** Returns false for a number that has an exponent, or may be negative zero or out of range. */
    private static boolean isPlainNumber(Utf8Slice number) {
        byte[] bytes = number.getBytes();
        for (int offset = number.getStart(); offset < number.getEnd(); offset++) {
            if (bytes[offset] > '9') {
                return false;
            }
        }
        return number.getByteCount() <= MAX_PLAIN_NUMBER_LENGTH
                && !(bytes[number.getStart()] == '-' && bytes[number.getStart() + 1] == '0');
    }
}
