package gangway.sql.syntax;

import com.google.common.base.Ascii;
import gangway.columnar.SqlState;
import gangway.plan.catalog.FunctionHeader;
import gangway.sql.syntax.SchemaStatement.FunctionName;
import gangway.sql.syntax.SchemaStatement.FunctionParameter;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the statements that define SQL functions, from the token after {@code FUNCTION}. */
final class FunctionStatementParser {
    private static final Set<String> TOKENS_AFTER_TYPE = Set.of(",", ")", "=", "default");

    private final TokenCursor tokens;
    private final ExpressionParser expressions;

    private @Nullable String language;
    private @Nullable String querySql;
    private @Nullable List<String> searchPath;
    private boolean hasStringBody;
    private boolean isStrict;
    private FunctionHeader.Volatility volatility = FunctionHeader.Volatility.VOLATILE;

    FunctionStatementParser(TokenCursor tokens, ExpressionParser expressions) {
        this.tokens = tokens;
        this.expressions = expressions;
    }

    SchemaStatement parseCreate(boolean orReplace) {
        ObjectName name = tokens.parseQualifiedName();
        List<FunctionParameter> parameters = parseParameters();
        tokens.expect("returns");
        FunctionHeader.Result result = tokens.accept("table")
                ? FunctionHeader.Result.TABLE
                : tokens.accept("setof") ? FunctionHeader.Result.SET_OF_VALUES : FunctionHeader.Result.VALUE;
        ObjectName resultRelation = result == FunctionHeader.Result.SET_OF_VALUES
                        && tokens.peek(1).matches(".")
                        && !tokens.isAt("pg_catalog")
                ? tokens.parseQualifiedName()
                : null;
        List<FunctionParameter> columns = result == FunctionHeader.Result.TABLE
                ? tokens.parseParenthesizedList(
                        () -> new FunctionParameter(tokens.parseIdentifier(), parseType(), null))
                : resultRelation == null
                        ? List.of(new FunctionParameter(name.getName(), parseType(), null))
                        : List.of();
        while (!tokens.isAtStatementEnd()) {
            parseOption();
        }
        if (language != null && !language.equals("sql")) {
            throw SqlText.createUnsupported("a function in the language " + language, name.position());
        }
        if (querySql == null || (hasStringBody && language == null)) {
            throw SqlText.createError(
                    SqlState.INVALID_FUNCTION_DEFINITION,
                    querySql == null ? "no function body specified" : "no language specified",
                    name.position());
        }
        return new SchemaStatement.CreateFunction(
                name,
                orReplace,
                parameters,
                result,
                columns,
                resultRelation,
                querySql,
                hasStringBody,
                searchPath,
                isStrict,
                volatility);
    }

    SchemaStatement parseDrop(TableElementParser elements) {
        boolean ifExists = tokens.accept("if", "exists");
        return new SchemaStatement.DropFunction(
                tokens.parseList(this::parseName), ifExists, elements.parseDropBehavior());
    }

    SchemaStatement parseAlter(TableElementParser elements) {
        FunctionName name = parseName();
        if (!tokens.isAt("rename", "to") && !tokens.isAt("owner", "to") && !tokens.isAt("set", "schema")) {
            throw tokens.createUnsupported("this form of ALTER FUNCTION");
        }
        return new SchemaStatement.AlterFunction(
                name, elements.parseAlterActions().getFirst());
    }

    FunctionName parseName() {
        return new FunctionName(tokens.parseQualifiedName(), tokens.isAt("(") ? parseParameters() : null);
    }

    private List<FunctionParameter> parseParameters() {
        return tokens.accept("(", ")") ? List.of() : tokens.parseParenthesizedList(this::parseParameter);
    }

    private FunctionParameter parseParameter() {
        if (tokens.isAtAny("out", "inout", "variadic")) {
            throw tokens.createUnsupported(
                    "the parameter mode " + Ascii.toUpperCase(tokens.peek().value()));
        }
        tokens.accept("in");
        // Only the token after it tells a name from the first word of a type, such as "timestamp with time zone".
        int startIndex = tokens.getIndex();
        TypeName type = parseType();
        String name = "";
        if (!TOKENS_AFTER_TYPE.contains(tokens.peek().getSyntax())) {
            tokens.setIndex(startIndex);
            name = tokens.parseIdentifier();
            type = parseType();
        }
        return new FunctionParameter(
                name, type, tokens.acceptAny("default", "=") ? tokens.captureText(expressions::parseExpression) : null);
    }

    private TypeName parseType() {
        return new TypeParser(tokens).parseType();
    }

    private void parseOption() {
        tokens.rejectFeature("security", "definer");
        tokens.rejectFeature("begin", "atomic");
        if (tokens.accept("language")) {
            language = Ascii.toLowerCase(tokens.parseOptionValue());
        } else if (querySql == null && tokens.accept("as")) {
            querySql = tokens.parseString();
            hasStringBody = true;
        } else if (querySql == null && tokens.accept("return")) {
            querySql = FunctionHeader.RETURN_PREFIX + tokens.captureText(expressions::parseExpression);
        } else if (tokens.isAtAny("immutable", "stable", "volatile")) {
            volatility = FunctionHeader.Volatility.valueOf(
                    Ascii.toUpperCase(tokens.next().value()));
        } else if (tokens.accept("strict") || tokens.accept("returns", "null", "on", "null", "input")) {
            isStrict = true;
        } else if (tokens.accept("set")) {
            if (!tokens.accept("search_path")) {
                throw tokens.createUnsupported("a function's setting other than search_path");
            }
            tokens.expectAny("to", "=");
            searchPath = tokens.parseList(tokens::parseOptionValue);
        } else if (tokens.acceptAny("parallel", "cost", "rows")) {
            // The planner sees the function's query, and needs no declaration.
            tokens.parseOptionValue();
        } else if (!tokens.accept("called", "on", "null", "input") && !tokens.accept("security", "invoker")) {
            throw tokens.createSyntaxError();
        }
    }
}
