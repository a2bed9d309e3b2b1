package gangway.expression.library;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Cast;
import gangway.expression.Volatility;
import gangway.expression.kernel.Row;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.Utf8Slice;
import gangway.expression.text.Utf8Text;
import gangway.expression.value.Texts;
import gangway.expression.value.ValueErrors;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/** String functions. Positions count code points from 1, and case mapping is Unicode's one-to-one mapping. */
final class StringFunctions {
    private static final Utf8Slice EMPTY = Utf8Slice.of("");

    private StringFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        defineConcatenation(library);
        defineMeasures(library);

        defineTransformations(library);
    }

    static String convertToLowerCase(String text) {
        return CharMatcher.ascii().matchesAllOf(text)
                ? Ascii.toLowerCase(text)
                : mapCodePoints(text, Character::toLowerCase);
    }

    private static void defineConcatenation(FunctionLibrary library) {
        library.defineUnboxedText("||(text,text) text", (row, output) -> {
            row.getUtf8(0).writeTo(output);
            row.getUtf8(1).writeTo(output);
        });
        Function<Call, Expression> castOperands = call -> new Call(
                "||(text,text)",
                call.arguments().stream()
                        .<Expression>map(operand -> new Cast(operand, DataType.TEXT, true))
                        .toList(),
                DataType.TEXT);
        library.defineRewrite("||(anynonarray,text) text", castOperands);
        library.defineRewrite("||(text,anynonarray) text", castOperands);
        library.defineUnboxedText("output_text(any) text", (row, output) -> row.formatValue(0, output))
                .setVolatility(Volatility.STABLE);
        library.defineUnboxedText("concat(any...) text", (row, output) -> joinArguments(row, 0, EMPTY, output))
                .acceptNulls()
                .setVolatility(Volatility.STABLE);
        library.defineUnboxedText("concat_ws(text,any...) text", (row, output) -> {
                    if (row.isNull(0)) {
                        row.setResultNull();
                    } else {
                        joinArguments(row, 1, row.getUtf8(0), output);
                    }
                })
                .acceptNulls()
                .setVolatility(Volatility.STABLE);
        library.define("repeat(text,int4) text", row -> repeatText(row.getText(0), Math.max(row.getInt(1), 0)));
        library.define(
                "lpad(text,int4,text?) text",
                row -> createPadding(row) + Texts.getSlice(row.getText(0), 0, row.getInt(1)));
        library.define(
                "rpad(text,int4,text?) text",
                row -> Texts.getSlice(row.getText(0), 0, row.getInt(1)) + createPadding(row));
    }

    private static void defineMeasures(FunctionLibrary library) {
        library.defineUnboxedLong("length(text) int4", row -> row.getUtf8(0).countCodePoints());
        library.defineAlias("char_length", "length");
        library.defineAlias("character_length", "length");
        library.defineUnboxedLong(
                "octet_length(text) int4", row -> row.getUtf8(0).getByteCount());
        library.define("octet_length(bpchar) int4", row -> (long) Utf8.encodedLength(row.formatValue(0)));
        library.defineUnboxedLong(
                "bit_length(text) int4", row -> 8L * row.getUtf8(0).getByteCount());

        library.define(
                "ascii(text) int4",
                row -> row.getText(0).isEmpty() ? 0L : (long) row.getText(0).codePointAt(0));
    }

    private static void defineTransformations(FunctionLibrary library) {
        library.defineUnboxedText(
                "lower(text) text", (row, output) -> convertCase(row.getUtf8(0), 'A', Character::toLowerCase, output));
        library.defineUnboxedText(
                "upper(text) text", (row, output) -> convertCase(row.getUtf8(0), 'a', Character::toUpperCase, output));
        library.define("initcap(text) text", row -> capitalizeWords(row.getText(0)));
        library.define(
                "reverse(text) text",
                row -> new StringBuilder(row.getText(0)).reverse().toString());

        library.define(
                "translate(text,text,text) text",
                row -> mapCodePoints(
                        row.getText(0),
                        row.getCompiled(
                                List.of(row.getText(1), row.getText(2)),
                                _ -> createTranslation(row.getText(1), row.getText(2)))));
        library.define("chr(int4) text", row -> convertCodePoint(row.getInt(0)));
    }

    private static void joinArguments(Row row, int firstIndex, Utf8Slice separator, OutputBuffer output) {
        int start = output.getLength();
        Utf8Slice prefix = EMPTY;
        for (int index = firstIndex; index < row.getCount(); index++) {
            if (!row.isNull(index)) {
                prefix.writeTo(output);
                prefix = separator;
                row.formatValue(index, output);
                if (output.getLength() - start > Texts.MAX_RESULT_LENGTH) {
                    Texts.checkResultLength(Utf8Text.countCodePoints(output.getBytes(), start, output.getLength()));
                }
            }
        }
    }

    /** Inverts the case of the 26 letters from {@code firstLetter} in ASCII text, and applies {@code mapper} to other text. */
    private static void convertCase(Utf8Slice text, char firstLetter, IntUnaryOperator mapper, OutputBuffer output) {
        int start = output.getLength();
        text.writeTo(output);
        if (!Utf8Text.invertAsciiCase(output.getBytes(), start, output.getLength(), firstLetter)) {
            output.truncate(start);
            output.writeUtf8(mapCodePoints(text.toString(), mapper));
        }
    }

    private static String repeatText(String text, int count) {
        Texts.checkResultLength((long) text.length() * count);
        return text.repeat(count);
    }

    private static String createPadding(Row row) {
        String fill = row.getText(2, " ");
        long length = row.getLong(1) - Texts.getLength(row.getText(0));
        return length <= 0 || fill.isEmpty()
                ? ""
                : Texts.getSlice(repeatText(fill, Math.ceilDiv((int) length, Texts.getLength(fill))), 0, length);
    }

    /** Replaces each code point by the result of {@code mapper}, or removes it if that is negative. */
    private static String mapCodePoints(String text, IntUnaryOperator mapper) {
        int[] codePoints = new int[text.length()];
        int count = 0;
        for (int offset = 0; offset < text.length(); ) {
            int codePoint = text.codePointAt(offset);
            offset += Character.charCount(codePoint);
            codePoints[count] = mapper.applyAsInt(codePoint);
            count += codePoints[count] >= 0 ? 1 : 0;
        }
        return new String(codePoints, 0, count);
    }

    private static String capitalizeWords(String text) {
        StringBuilder result = new StringBuilder();
        boolean isInWord = false;
        for (int codePoint : text.codePoints().toArray()) {
            result.appendCodePoint(isInWord ? Character.toLowerCase(codePoint) : Character.toUpperCase(codePoint));
            isInWord = Character.isLetterOrDigit(codePoint);
        }
        return result.toString();
    }

    /** Maps each code point of {@code from} to its counterpart in {@code to}, or to -1 if that is too short. */
    private static IntUnaryOperator createTranslation(String from, String to) {
        Map<Integer, Integer> replacements = new HashMap<>();
        PrimitiveIterator.OfInt targets = to.codePoints().iterator();
        from.codePoints()
                .forEach(source -> replacements.putIfAbsent(source, targets.hasNext() ? targets.nextInt() : -1));
        return codePoint -> replacements.getOrDefault(codePoint, codePoint);
    }

    private static String convertCodePoint(int codePoint) {
        if (codePoint < 0) {
            throw ValueErrors.createInvalidParameter("character number must be positive");
        }
        if (codePoint == 0
                || codePoint > Character.MAX_CODE_POINT
                || Character.getType(codePoint) == Character.SURROGATE) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "requested character not valid for encoding: " + codePoint);
        }
        return Character.toString(codePoint);
    }
}
