package gangway.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;

/** The {@code ENCODING} of a {@code COPY}: UTF-8, or a single-byte encoding, so that any chunk converts by itself. */
record CopyEncoding(Charset charset) {
    static CopyEncoding parseName(String name) {
        String key = CharMatcher.anyOf("-_").removeFrom(Ascii.toUpperCase(name)).replace("WINDOWS", "WIN");
        return new CopyEncoding(
                switch (key) {
                    case "UTF8", "UNICODE", "SQLASCII" -> UTF_8;
                    case "LATIN1", "ISO88591" -> ISO_8859_1;
                    case "LATIN2", "ISO88592" -> Charset.forName("ISO-8859-2");
                    case "LATIN9", "ISO885915" -> Charset.forName("ISO-8859-15");
                    case "WIN1250", "WIN1251", "WIN1252", "WIN1253", "WIN1254", "WIN1255", "WIN1256", "WIN1257" ->
                        Charset.forName(key.replace("WIN", "windows-"));
                    default -> throw SqlException.createUnsupported("COPY encoding \"%s\"".formatted(name));
                });
    }

    boolean isUtf8() {
        return charset.equals(UTF_8);
    }

    ByteBuffer convertToUtf8(ByteBuffer bytes) {
        return isUtf8() ? bytes : convertBytes(bytes, charset, UTF_8);
    }

    ByteBuffer convertFromUtf8(ByteBuffer bytes) {
        return convertBytes(bytes, UTF_8, charset);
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
