package gangway.expression.library;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Cast;
import gangway.expression.Volatility;
import gangway.expression.kernel.Row;
import gangway.expression.kernel.TextKernels;
import gangway.expression.value.Texts;
import gangway.expression.value.ValueErrors;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/** String functions. Positions count code points from 1, and case mapping is Unicode's one-to-one mapping. */
final class StringFunctions {
    private StringFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        defineConcatenation(library);
        defineMeasures(library);
        defineSubstrings(library);
        defineTransformations(library);
    }

    static String convertToLowerCase(String text) {
        return CharMatcher.ascii().matchesAllOf(text)
                ? Ascii.toLowerCase(text)
                : mapCodePoints(text, Character::toLowerCase);
    }

    private static void defineConcatenation(FunctionLibrary library) {
        library.define("||(text,text) text", row -> row.getText(0) + row.getText(1))
                .setKernel((_, _, _) -> TextKernels.createConcatenation());
        Function<Call, Expression> castOperands = call -> new Call(
                "||(text,text)",
                call.arguments().stream()
                        .<Expression>map(operand -> new Cast(operand, DataType.TEXT, true))
                        .toList(),
                DataType.TEXT);
        library.defineRewrite("||(anynonarray,text) text", castOperands);
        library.defineRewrite("||(text,anynonarray) text", castOperands);
        library.define("output_text(any) text", row -> row.formatValue(0)).setVolatility(Volatility.STABLE);
        library.define("concat(any...) text", row -> joinArguments(row, 0, ""))
                .acceptNulls()
                .setVolatility(Volatility.STABLE);
        library.define(
                        "concat_ws(text,any...) text",
                        row -> row.isNull(0) ? null : joinArguments(row, 1, row.getText(0)))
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
        library.define("length(text) int4", row -> (long) Texts.getLength(row.getText(0)))
                .setKernel((_, _, _) -> TextKernels.createLength());
        library.defineAlias("char_length", "length");
        library.defineAlias("character_length", "length");
        library.define("octet_length(text) int4", row -> (long) Utf8.encodedLength(row.getText(0)));
        library.define("octet_length(bpchar) int4", row -> (long) Utf8.encodedLength(row.formatValue(0)));
        library.define("bit_length(text) int4", row -> 8L * Utf8.encodedLength(row.getText(0)));
        library.define("strpos(text,text) int4", row -> {
            int index = row.getText(0).indexOf(row.getText(1));
            return index < 0 ? 0L : row.getText(0).codePointCount(0, index) + 1L;
        });
        library.defineAlias("position", "strpos");
        library.define("starts_with(text,text) bool", row -> row.getText(0).startsWith(row.getText(1)));
        library.defineAlias("^@", "starts_with");
        library.define(
                "ascii(text) int4",
                row -> row.getText(0).isEmpty() ? 0L : (long) row.getText(0).codePointAt(0));
    }

    private static void defineSubstrings(FunctionLibrary library) {
        library.define(
                        "substring(text,int4,int4?) text",
                        row -> row.getCount() == 2
                                ? Texts.getSlice(row.getText(0), row.getLong(1) - 1, Long.MAX_VALUE)
                                : getSubstring(row.getText(0), row.getLong(1), row.getLong(2)))
                .setKernel((call, _, boxed) -> FunctionLibrary.findConstant(call, 1) instanceof Long start
                                && start >= 1
                                && FunctionLibrary.findConstant(call, 2) instanceof Long count
                                && count >= 0
                        ? TextKernels.createSlice(start - 1, count)
                        : boxed);
        library.defineAlias("substr", "substring");
        library.define(
                        "left(text,int4) text",
                        row -> Texts.getSlice(
                                row.getText(0),
                                0,
                                row.getLong(1) + (row.getLong(1) < 0 ? Texts.getLength(row.getText(0)) : 0)))
                .setKernel((call, _, boxed) -> FunctionLibrary.findConstant(call, 1) instanceof Long count && count >= 0
                        ? TextKernels.createSlice(0, count)
                        : boxed);
        library.define(
                "right(text,int4) text",
                row -> Texts.getSlice(
                        row.getText(0),
                        (row.getLong(1) < 0 ? 0 : Texts.getLength(row.getText(0))) - row.getLong(1),
                        Long.MAX_VALUE));
        library.define(
                "overlay(text,text,int4,int4?) text",
                row -> getSubstring(row.getText(0), 1, row.getLong(2) - 1)
                        + row.getText(1)
                        + Texts.getSlice(
                                row.getText(0),
                                row.getLong(2) - 1 + row.getInt(3, Texts.getLength(row.getText(1))),
                                Long.MAX_VALUE));
        library.define(
                "split_part(text,text,int4) text", row -> getPart(row.getText(0), row.getText(1), row.getInt(2)));
        library.define("ltrim(text,text?) text", row -> trimStart(row.getText(0), row.getText(1, " ")));
        library.define("rtrim(text,text?) text", row -> trimEnd(row.getText(0), row.getText(1, " ")));
        library.define(
                "btrim(text,text?) text",
                row -> trimEnd(trimStart(row.getText(0), row.getText(1, " ")), row.getText(1, " ")));
    }

    private static void defineTransformations(FunctionLibrary library) {
        library.define("lower(text) text", row -> convertToLowerCase(row.getText(0)));
        library.define(
                "upper(text) text",
                row -> CharMatcher.ascii().matchesAllOf(row.getText(0))
                        ? Ascii.toUpperCase(row.getText(0))
                        : mapCodePoints(row.getText(0), Character::toUpperCase));
        library.define("initcap(text) text", row -> capitalizeWords(row.getText(0)));
        library.define(
                "reverse(text) text",
                row -> new StringBuilder(row.getText(0)).reverse().toString());
        library.define(
                "replace(text,text,text) text", row -> replaceText(row.getText(0), row.getText(1), row.getText(2)));
        library.define(
                "translate(text,text,text) text", row -> translateText(row.getText(0), row.getText(1), row.getText(2)));
        library.define("chr(int4) text", row -> convertCodePoint(row.getInt(0)));
    }

    private static String joinArguments(Row row, int firstIndex, String separator) {
        StringJoiner result = new StringJoiner(separator);
        for (int index = firstIndex; index < row.getCount(); index++) {
            if (!row.isNull(index)) {
                Texts.checkResultLength(result.add(row.formatValue(index)).length());
            }
        }
        return result.toString();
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

    private static String getSubstring(String text, long start, long count) {
        if (count < 0) {
            throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
        }
        return Texts.getSlice(text, start - 1, start - 1 + count);
    }

    private static String getPart(String text, String delimiter, int position) {
        if (position == 0) {
            throw ValueErrors.createInvalidParameter("field position must not be zero");
        }
        List<String> parts =
                delimiter.isEmpty() ? List.of(text) : Splitter.on(delimiter).splitToList(text);
        int index = position > 0 ? position - 1 : parts.size() + position;
        return index >= 0 && index < parts.size() ? parts.get(index) : "";
    }

    private static String trimStart(String text, String characters) {
        int start = 0;
        while (start < text.length() && characters.indexOf(text.codePointAt(start)) >= 0) {
            start = text.offsetByCodePoints(start, 1);
        }
        return text.substring(start);
    }

    private static String trimEnd(String text, String characters) {
        int end = text.length();
        while (end > 0 && characters.indexOf(text.codePointBefore(end)) >= 0) {
            end = text.offsetByCodePoints(end, -1);
        }
        return text.substring(0, end);
    }

    /** Replaces each code point by the result of {@code mapper}, or removes it if that is negative. */
    private static String mapCodePoints(String text, IntUnaryOperator mapper) {
        int[] codePoints = text.codePoints()
                .map(mapper)
                .filter(codePoint -> codePoint >= 0)
                .toArray();
        return new String(codePoints, 0, codePoints.length);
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

    private static String replaceText(String text, String target, String replacement) {
        if (target.isEmpty()) {
            return text;
        }
        if (replacement.length() > target.length()) {
            long matchCount = Iterables.size(Splitter.on(target).split(text)) - 1L;
            Texts.checkResultLength(text.length() + matchCount * (replacement.length() - target.length()));
        }
        return text.replace(target, replacement);
    }

    private static String translateText(String text, String from, String to) {
        int[] replacements = to.codePoints().toArray();
        return mapCodePoints(text, codePoint -> {
            int offset = from.indexOf(codePoint);
            if (offset < 0) {
                return codePoint;
            }
            int index = from.codePointCount(0, offset);
            return index < replacements.length ? replacements[index] : -1;
        });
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
