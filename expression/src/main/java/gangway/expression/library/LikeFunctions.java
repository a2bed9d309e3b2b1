package gangway.expression.library;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Not;
import gangway.expression.kernel.Row;
import gangway.expression.kernel.TextKernels;
import gangway.expression.pattern.LikePattern;
import gangway.expression.text.Utf8Slice;
import java.util.List;
import java.util.function.Function;

/** {@code LIKE} and {@code ILIKE}, whose operators are ~~ and ~~*. */
final class LikeFunctions {
    private static final String LIKE = "~~(text,text)";

    private LikeFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        library.defineUnboxedLong(LIKE + " bool", row -> matchRow(row) ? 1 : 0)
                .setKernel((call, context, boxed) ->
                        FunctionLibrary.findConstant(call, 1) instanceof String pattern && !pattern.endsWith("\\")
                                ? TextKernels.createLike(new LikePattern(pattern), new Row(call.arguments(), context))
                                : boxed)
                .markTotalIn(0);
        defineVariants(library, "~~");
        Function<List<Expression>, Expression> matchLowerCase = operands -> new Call(
                LIKE,
                operands.stream()
                        .<Expression>map(operand -> new Call("lower(text)", List.of(operand), DataType.TEXT))
                        .toList(),
                DataType.BOOLEAN);
        library.defineRewrite("~~*(text,text) bool", call -> matchLowerCase.apply(call.arguments()));
        defineVariants(library, "~~*", matchLowerCase);
        library.define(
                "like_escape(text,text) text", row -> LikePattern.normalizeEscapes(row.getText(0), row.getText(1)));
    }

    /** A join's pattern changes with each row, and is mostly one literal with percent signs at its ends. That needs no compilation. */
    private static boolean matchRow(Row row) {
        Utf8Slice text = row.getUtf8(0);
        Utf8Slice pattern = row.getUtf8(1);
        byte[] bytes = pattern.getBytes();
        boolean hasOpenStart = pattern.getByteCount() > 0 && bytes[pattern.getStart()] == '%';
        int start = pattern.getStart() + (hasOpenStart ? 1 : 0);
        boolean hasOpenEnd = pattern.getEnd() > start && bytes[pattern.getEnd() - 1] == '%';
        int end = pattern.getEnd() - (hasOpenEnd ? 1 : 0);
        for (int offset = start; offset < end; offset++) {
            if (bytes[offset] == '%' || bytes[offset] == '_' || bytes[offset] == '\\') {
                return row.getCompiled(row.getText(1), LikePattern::new)
                        .matches(text.getBytes(), text.getStart(), text.getEnd());
            }
        }
        Utf8Slice literal = pattern.setRange(start, end);
        int extraCount = text.getByteCount() - literal.getByteCount();
        if (hasOpenStart && hasOpenEnd) {
            return text.findText(literal, text.getStart()) >= 0;
        }
        return extraCount >= 0
                && (hasOpenStart || hasOpenEnd || extraCount == 0)
                && text.hasTextAt(literal, text.getStart() + (hasOpenStart ? extraCount : 0));
    }

    /** Defines the negation of a match operator, and its overloads for {@code character(n)}, which see the padding. */
    static void defineVariants(FunctionLibrary library, String symbol) {
        defineVariants(library, symbol, operands -> new Call(symbol + "(text,text)", operands, DataType.BOOLEAN));
    }

    private static void defineVariants(
            FunctionLibrary library, String symbol, Function<List<Expression>, Expression> matcher) {
        Function<Call, Expression> match = call -> matcher.apply(List.of(
                restorePadding(call.arguments().get(0)), call.arguments().get(1)));
        library.defineRewrite(symbol + "(bpchar,text) bool", match);
        library.defineRewrite("!" + symbol + "(text,text) bool", match.andThen(Not::new));
        library.defineRewrite("!" + symbol + "(bpchar,text) bool", match.andThen(Not::new));
    }

    private static Expression restorePadding(Expression operand) {
        return operand.type().kind() == TypeKind.CHAR
                ? new Call("output_text(any)", List.of(operand), DataType.TEXT)
                : operand;
    }
}
