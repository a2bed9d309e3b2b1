package gangway.expression.library;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Not;
import gangway.expression.kernel.TextKernels;
import gangway.expression.pattern.LikePattern;
import java.util.List;
import java.util.function.Function;

/** {@code LIKE} and {@code ILIKE}, whose operators are ~~ and ~~*. */
final class LikeFunctions {
    private static final String LIKE = "~~(text,text)";

    private LikeFunctions() {}

    static void defineFunctions(FunctionLibrary library) {
        library.define(
                        LIKE + " bool",
                        row -> row.getCompiled(row.getText(1), LikePattern::new).matches(row.getText(0)))
                .setKernel((call, _, boxed) ->
                        FunctionLibrary.findConstant(call, 1) instanceof String pattern && !pattern.endsWith("\\")
                                ? TextKernels.createLike(new LikePattern(pattern))
                                : boxed);
        library.define(
                "~~*(text,text) bool",
                row -> row.getCompiled(
                                row.getText(1), pattern -> new LikePattern(StringFunctions.convertToLowerCase(pattern)))
                        .matches(StringFunctions.convertToLowerCase(row.getText(0))));
        defineVariants(library, "~~");
        defineVariants(library, "~~*");
        library.define(
                "like_escape(text,text) text", row -> LikePattern.normalizeEscapes(row.getText(0), row.getText(1)));
    }

    /** Defines the negation of a match operator, and its overloads for {@code character(n)}, which see the padding. */
    static void defineVariants(FunctionLibrary library, String symbol) {
        Function<Call, Expression> match = call -> new Call(
                symbol + "(text,text)",
                List.of(
                        restorePadding(call.arguments().get(0)),
                        call.arguments().get(1)),
                DataType.BOOLEAN);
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
