package gangway.sql.syntax;

import com.google.common.primitives.Ints;
import gangway.columnar.SqlState;
import gangway.sql.syntax.Token.Kind;
import java.util.List;
import java.util.Set;

/** Parses type names. */
final class TypeParser {
    private static final int REAL_PRECISION_BITS = 24;
    private static final int DOUBLE_PRECISION_BITS = 53;
    private static final Set<String> INTERVAL_FIELDS = Set.of("year", "month", "day", "hour", "minute", "second");

    private final TokenCursor tokens;

    TypeParser(TokenCursor tokens) {
        this.tokens = tokens;
    }

    /** Returns whether a type name followed by a string is next, as in {@code DATE '2027-01-31'}. */
    boolean isAtTypedLiteral() {
        int distance = isAtCatalogSchema() ? 3 : 1;
        if (tokens.peek(distance).matches("precision") || tokens.peek(distance).matches("varying")) {
            distance++;
        }
        if (tokens.peek(distance).matches("(") && tokens.peek(distance + 1).kind() == Kind.NUMBER) {
            distance += tokens.peek(distance + 2).matches(",") ? 4 : 2;
            if (!tokens.peek(distance++).matches(")")) {
                return false;
            }
        }
        if (tokens.isAtAny("time", "timestamp")
                && Set.of("with", "without").contains(tokens.peek(distance).getSyntax())) {
            distance += 3;
        }
        return tokens.peek().isIdentifier() && tokens.peek(distance).kind() == Kind.STRING;
    }

    TypeName parseType() {
        int position = tokens.getPosition();
        if (isAtCatalogSchema()) {
            tokens.next();
            tokens.expect(".");
        }
        boolean isQuoted = tokens.peek().kind() == Kind.QUOTED_IDENTIFIER;
        String word = tokens.parseIdentifier();
        String name = isQuoted ? word : parseKeywordType(word);
        List<Integer> modifiers = tokens.isAt("(") ? tokens.parseParenthesizedList(this::parseModifier) : List.of();
        if (name.equals("float")) {
            name = selectFloatType(modifiers, position);
            modifiers = List.of();
        } else if (name.equals("time") || name.equals("timestamp")) {
            if (!tokens.accept("without", "time", "zone") && tokens.accept("with", "time", "zone")) {
                name += "tz";
            }
        } else if (name.equals("interval") && isAtIntervalField()) {
            throw tokens.createUnsupported("an interval type with fields");
        } else if (name.equals("bpchar")
                && !word.equals(name)
                && modifiers.isEmpty()
                && tokens.peek().kind() != Kind.STRING) {
            modifiers = List.of(1);
        }
        boolean hasArrayBounds = parseArrayBounds();
        // pg_type names an array type by its element type with this prefix, and has no array of such a type.
        return name.startsWith("_") && !hasArrayBounds
                ? new TypeName(name.substring(1), modifiers, /* isArray= */ true, position)
                : new TypeName(name, modifiers, hasArrayBounds, position);
    }

    private boolean isAtCatalogSchema() {
        return tokens.peek().isLabel()
                && tokens.peek().value().equals("pg_catalog")
                && tokens.peek(1).matches(".");
    }

    /** Parses a type name, and returns the cast of {@code operand} to it. */
    SqlExpression parseCastTarget(SqlExpression operand, int position) {
        TypeName type = tokens.isAt("interval")
                        && INTERVAL_FIELDS.contains(tokens.peek(1).getSyntax())
                ? new TypeName("interval", List.of(), false, tokens.next().position())
                : parseType();
        return parseIntervalQualifier(new SqlExpression.TypeCast(operand, type, position));
    }

    /** Parses the fields that may follow a cast to interval. Returns any cast without fields or precision unchanged. */
    SqlExpression parseIntervalQualifier(SqlExpression.TypeCast cast) {
        TypeName type = cast.type();
        if (!type.name().equals("interval")
                || type.isArray()
                || (type.modifiers().isEmpty() && !isAtIntervalField())) {
            return cast;
        }
        if (!type.modifiers().isEmpty()) {
            return new SqlExpression.QualifiedInterval(
                    cast.operand(), "second", "second", type.modifiers().getFirst(), cast.position());
        }
        String firstField = tokens.next().value();
        String lastField = tokens.accept("to") ? tokens.expectAny("month", "hour", "minute", "second") : firstField;
        int precision = lastField.equals("second") && tokens.isAt("(")
                ? tokens.parseParenthesized(this::parseModifier)
                : Integer.MAX_VALUE;
        return new SqlExpression.QualifiedInterval(cast.operand(), firstField, lastField, precision, cast.position());
    }

    private boolean isAtIntervalField() {
        return INTERVAL_FIELDS.contains(tokens.peek().getSyntax());
    }

    private String parseKeywordType(String word) {
        return switch (word) {
            case "boolean" -> "bool";
            case "smallint" -> "int2";
            case "int", "integer" -> "int4";
            case "bigint" -> "int8";
            case "real" -> "float4";
            case "double" -> tokens.accept("precision") ? "float8" : word;
            case "decimal", "dec" -> "numeric";
            case "char", "character", "nchar" -> tokens.accept("varying") ? "varchar" : "bpchar";
            default -> word;
        };
    }

    int parseModifier() {
        int sign = tokens.accept("-") ? -1 : 1;
        return sign * Ints.saturatedCast(tokens.parseUnsignedInteger());
    }

    private static String selectFloatType(List<Integer> modifiers, int position) {
        int bitCount = modifiers.isEmpty() ? DOUBLE_PRECISION_BITS : modifiers.getFirst();
        if (bitCount < 1 || bitCount > DOUBLE_PRECISION_BITS) {
            throw SqlText.createError(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "precision for type float must be between 1 and 53 bits, got " + bitCount,
                    position);
        }
        return bitCount <= REAL_PRECISION_BITS ? "float4" : "float8";
    }

    private boolean parseArrayBounds() {
        boolean isArray = tokens.accept("array");
        while (tokens.accept("[")) {
            if (!tokens.isAt("]")) {
                tokens.parseUnsignedInteger();
            }
            tokens.expect("]");
            isArray = true;
        }
        return isArray;
    }
}
