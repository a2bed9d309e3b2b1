package gangway.expression.library;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;

/**
 * One overload, declared as in {@code lpad(text,int4,text?) text}. A question mark makes a trailing parameter optional,
 * and {@code ...} lets the last one repeat.
 *
 * @param id the declaration without its result type, which {@code Call.signature} holds
 */
public record FunctionSignature(
        String id,
        String name,
        List<DeclaredType> parameters,
        int minArgumentCount,
        boolean isVariadic,
        DeclaredType result) {
    public static FunctionSignature parseDeclaration(String declaration) {
        int open = declaration.indexOf('(');
        int close = declaration.indexOf(')');
        List<DeclaredType> parameters = new ArrayList<>();
        int minArgumentCount = 0;
        for (String parameter : Splitter.on(',').omitEmptyStrings().split(declaration.substring(open + 1, close))) {
            parameters.add(DeclaredType.parseName(CharMatcher.anyOf("?.").trimTrailingFrom(parameter)));
            minArgumentCount += parameter.contains("?") ? 0 : 1;
        }
        return new FunctionSignature(
                declaration.substring(0, close + 1),
                declaration.substring(0, open),
                List.copyOf(parameters),
                minArgumentCount,
                declaration.contains("...)"),
                DeclaredType.parseName(declaration.substring(close + 2)));
    }

    /** Returns a signature with the same parameters. */
    FunctionSignature deriveSignature(String newName, DeclaredType newResult) {
        return new FunctionSignature(
                newName + id.substring(name.length()), newName, parameters, minArgumentCount, isVariadic, newResult);
    }

    public boolean acceptsArgumentCount(int argumentCount) {
        return argumentCount >= minArgumentCount && (isVariadic || argumentCount <= parameters.size());
    }

    public DeclaredType getParameter(int argumentIndex) {
        return parameters.get(Math.min(argumentIndex, parameters.size() - 1));
    }
}
