package gangway.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.columnar.TypeKind;
import gangway.expression.text.OutputBuffer;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;

/** The encoding of a connection or a {@code COPY}: UTF-8, or a single-byte encoding, so that any chunk converts by itself. */
public record ClientEncoding(Charset charset) {
    public static final ClientEncoding DEFAULT = new ClientEncoding(UTF_8);

    public static ClientEncoding parseName(String name) {
        String key = CharMatcher.anyOf("-_").removeFrom(Ascii.toUpperCase(name)).replace("WINDOWS", "WIN");
        return new ClientEncoding(
                switch (key) {
                    case "UTF8", "UNICODE", "SQLASCII" -> UTF_8;
                    case "LATIN1", "ISO88591" -> ISO_8859_1;
                    case "LATIN2", "ISO88592" -> Charset.forName("ISO-8859-2");
                    case "LATIN9", "ISO885915" -> Charset.forName("ISO-8859-15");
                    case "WIN1250", "WIN1251", "WIN1252", "WIN1253", "WIN1254", "WIN1255", "WIN1256", "WIN1257" ->
                        Charset.forName(key.replace("WIN", "windows-"));
                    default -> throw SqlException.createUnsupported("encoding \"%s\"".formatted(name));
                });
    }

    /** Returns PostgreSQL's name. */
    public String getName() {
        return charset.name()
                .replace("ISO-8859-15", "LATIN9")
                .replace("ISO-8859-", "LATIN")
                .replace("windows-", "WIN")
                .replace("-", "");
    }

    /** Returns whether a value's bytes on the wire differ from those in UTF-8. */
    public boolean needsConversion(DataType type, boolean isBinary) {
        if (isUtf8() || !isBinary) {
            return !isUtf8();
        }
        if (type.elementType() != null && needsConversion(type.elementType(), /* isBinary= */ true)) {
            throw SqlException.createUnsupported("a binary array of strings in client_encoding " + getName());
        }
        return type.getRepresentation() == TypeKind.Representation.TEXT
                && type.kind() != TypeKind.BYTEA
                && type.kind() != TypeKind.UUID;
    }

    /** Converts the UTF-8 text that {@code output} has from {@code offset} on. */
    public void convertTail(OutputBuffer output, int offset) {
        if (!isUtf8()) {
            ByteBuffer converted = convertBytes(
                    ByteBuffer.wrap(output.getBytes(), offset, output.getLength() - offset), UTF_8, charset);
            output.truncate(offset);
            output.writeBytes(converted.array(), 0, converted.limit());
        }
    }

    public boolean isUtf8() {
        return charset.equals(UTF_8);
    }

    public ByteBuffer convertToUtf8(ByteBuffer bytes) {
        return isUtf8() ? bytes : convertBytes(bytes, charset, UTF_8);
    }

    private static ByteBuffer convertBytes(ByteBuffer bytes, Charset source, Charset target) {
        try {
            return target.newEncoder().encode(source.newDecoder().decode(bytes));
        } catch (CharacterCodingException exception) {
            throw new SqlException(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                    "a character in encoding \"%s\" has no equivalent in encoding \"%s\"".formatted(source, target),
                    exception);
        }
    }
}
