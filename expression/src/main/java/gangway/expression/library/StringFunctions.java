package gangway.expression.library;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.expression.Checkpoints;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Cast;
import gangway.expression.Volatility;
import gangway.expression.kernel.ConcatenationKernel;
import gangway.expression.kernel.Row;
import gangway.expression.kernel.TextKernels;
import gangway.expression.text.CaseConverter;
import gangway.expression.text.OutputBuffer;
import gangway.expression.text.Utf8Slice;
import gangway.expression.text.Utf8Text;
import gangway.expression.value.Texts;
import gangway.expression.value.ValueErrors;
import java.util.HashMap;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** String functions. Positions count code points from 1, and case mapping is Unicode's one-to-one mapping. */
final class StringFunctions {
    private static final Utf8Slice EMPTY = Utf8Slice.of("");
    private static final Utf8Slice SPACE = Utf8Slice.of(" ");

    private StringFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        defineConcatenation(library);
        defineMeasures(library);

        defineTransformations(library);
    }

    private static void defineConcatenation(FunctionLibrary library) {
        library.defineKernel("||(text,text) text", ConcatenationKernel::new).markTotal();
        Function<Call, Expression> castOperands = call -> new Call(
                "||(text,text)",
                call.arguments().stream()
                        .<Expression>map(operand -> new Cast(operand, DataType.TEXT, true))
                        .toList(),
                DataType.TEXT);
        library.defineRewrite("||(anynonarray,text) text", castOperands);
        library.defineRewrite("||(text,anynonarray) text", castOperands);
        library.defineUnboxedText("output_text(any) text", (row, output) -> row.formatValue(0, output))
                .setCacheableVolatility(Volatility.STABLE);
        library.defineUnboxedText("concat(any...) text", (row, output) -> joinArguments(row, 0, EMPTY, output))
                .acceptNulls()
                .setCacheableVolatility(Volatility.STABLE);
        library.defineUnboxedText("concat_ws(text,any...) text", (row, output) -> {
                    if (row.isNull(0)) {
                        row.setResultNull();
                    } else {
                        joinArguments(row, 1, row.getUtf8(0), output);
                    }
                })
                .acceptNulls()
                .setCacheableVolatility(Volatility.STABLE);
        library.define("repeat(text,int4) text", row -> repeatText(row.getText(0), Math.max(row.getInt(1), 0)));
        library.defineUnboxedText("lpad(text,int4,text?) text", (row, output) -> {
            writePadding(row, output);
            row.getUtf8(0).writeCodePoints(0, row.getLong(1), output);
        });
        library.defineUnboxedText("rpad(text,int4,text?) text", (row, output) -> {
            row.getUtf8(0).writeCodePoints(0, row.getLong(1), output);
            writePadding(row, output);
        });
    }

    private static void defineMeasures(FunctionLibrary library) {
        library.defineUnboxedLong("length(text) int4", row -> row.getUtf8(0).countCodePoints())
                .markTotal();
        library.defineAlias("char_length", "length");
        library.defineAlias("character_length", "length");
        library.defineUnboxedLong(
                        "octet_length(text) int4", row -> row.getUtf8(0).getByteCount())
                .markTotal();
        library.define("octet_length(bpchar) int4", row -> (long) Utf8.encodedLength(row.formatValue(0)))
                .markTotal();
        library.defineUnboxedLong(
                "bit_length(text) int4", row -> 8L * row.getUtf8(0).getByteCount());

        library.defineUnboxedLong("ascii(text) int4", row -> {
            Utf8Slice text = row.getUtf8(0);
            return text.getByteCount() == 0 ? 0 : text.getCodePointAt(text.getStart());
        });
    }

    private static void defineTransformations(FunctionLibrary library) {
        library.defineKernel(
                        "lower(text) text", row -> TextKernels.createCaseConversion(CaseConverter.createToLower(), row))
                .markTotal();
        library.defineKernel(
                        "upper(text) text", row -> TextKernels.createCaseConversion(CaseConverter.createToUpper(), row))
                .markTotal();
        library.defineUnboxedText("initcap(text) text", (row, output) -> capitalizeWords(row.getUtf8(0), output))
                .markTotal();
        library.defineUnboxedText("reverse(text) text", (row, output) -> {
                    Utf8Slice text = row.getUtf8(0);
                    int stepCount = 0;
                    for (int offset = text.getEnd(); offset > text.getStart(); ) {
                        stepCount = Checkpoints.passIfDue(stepCount + 1);
                        offset = Utf8Text.findPreviousCodePoint(text.getBytes(), offset);
                        output.writeCodePoint(text.getCodePointAt(offset));
                    }
                })
                .markTotal();

        library.defineUnboxedText(
                "translate(text,text,text) text",
                (row, output) -> row.getUtf8(0)
                        .writeMapped(
                                row.getCompiled(row.getText(1), row.getText(2), StringFunctions::createTranslation),
                                output));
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

    private static String repeatText(String text, int count) {
        Texts.checkResultLength((long) text.length() * count);
        return text.repeat(count);
    }

    private static void writePadding(Row row, OutputBuffer output) {
        Utf8Slice fill = row.getCount() == 2 ? SPACE : row.getUtf8(2);
        int fillLength = fill.getByteCount() == 1 ? 1 : fill.countCodePoints();
        long length = fillLength == 0 ? 0 : row.getLong(1) - row.getUtf8(0).countCodePoints();
        Texts.checkResultLength(length);
        int stepCount = 0;
        for (; length > 0; length -= fillLength) {
            stepCount = Checkpoints.passIfDue(stepCount + fillLength);
            if (fill.getByteCount() == 1) {
                output.writeByte(fill.getBytes()[fill.getStart()]);
            } else {
                fill.writeCodePoints(0, length, output);
            }
        }
    }

    private static void capitalizeWords(Utf8Slice text, OutputBuffer output) {
        boolean isInWord = false;
        int stepCount = 0;
        for (int offset = text.getStart(); offset < text.getEnd(); ) {
            stepCount = Checkpoints.passIfDue(stepCount + 1);
            int codePoint = text.getCodePointAt(offset);
            output.writeCodePoint(isInWord ? Character.toLowerCase(codePoint) : Character.toUpperCase(codePoint));
            isInWord = Character.isLetterOrDigit(codePoint);
            offset += Utf8Text.getEncodedLength(codePoint);
        }
    }

    /** Maps each code point of {@code from} to its counterpart in {@code to}, or to -1 if that is too short. */
    private static IntUnaryOperator createTranslation(String from, String to) {
        Map<Integer, Integer> replacements = new HashMap<>();
        PrimitiveIterator.OfInt targets = to.codePoints().iterator();
        from.codePoints().forEach(source -> {
            Checkpoints.passSampledCheckpoint();
            replacements.putIfAbsent(source, targets.hasNext() ? targets.nextInt() : -1);
        });
        int[] asciiResults = IntStream.rangeClosed(0, Ascii.MAX)
                .map(codePoint -> replacements.getOrDefault(codePoint, codePoint))
                .toArray();
        return codePoint ->
                codePoint <= Ascii.MAX ? asciiResults[codePoint] : replacements.getOrDefault(codePoint, codePoint);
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
