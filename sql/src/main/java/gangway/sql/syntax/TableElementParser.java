package gangway.sql.syntax;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import gangway.columnar.SqlState;
import gangway.plan.catalog.ColumnSequence;
import gangway.sql.syntax.AlterAction.AddColumn;
import gangway.sql.syntax.AlterAction.AddConstraint;
import gangway.sql.syntax.AlterAction.DropColumn;
import gangway.sql.syntax.AlterAction.Rename;
import gangway.sql.syntax.AlterAction.RenameColumn;
import gangway.sql.syntax.AlterAction.SetColumnType;
import gangway.sql.syntax.AlterAction.SetDefault;
import gangway.sql.syntax.AlterAction.SetNotNull;
import gangway.sql.syntax.AlterAction.SetOwner;
import gangway.sql.syntax.AlterAction.SetSchema;
import gangway.sql.syntax.SchemaStatement.ClusterItem;
import gangway.sql.syntax.SchemaStatement.ColumnSpecification;
import gangway.sql.syntax.SchemaStatement.Constraint;
import gangway.sql.syntax.SchemaStatement.ConstraintKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses column definitions, constraints and the actions of {@code ALTER TABLE}. */
final class TableElementParser {
    private static final ImmutableMap<String, String> TYPES_BY_SERIAL_NAME = ImmutableMap.of(
            "smallserial",
            "int2",
            "serial2",
            "int2",
            "serial",
            "int4",
            "serial4",
            "int4",
            "bigserial",
            "int8",
            "serial8",
            "int8");

    private static final ImmutableList<String> LIKE_PROPERTIES = ImmutableList.of(
            "comments",
            "compression",
            "constraints",
            "defaults",
            "generated",
            "identity",
            "indexes",
            "statistics",
            "storage");

    private final TokenCursor tokens;
    private final ExpressionParser expressions;
    private final TypeParser types;

    TableElementParser(TokenCursor tokens, ExpressionParser expressions) {
        this.tokens = tokens;
        this.expressions = expressions;
        this.types = new TypeParser(tokens);
    }

    boolean isAtConstraint() {
        return tokens.isAtAny("constraint", "primary", "unique", "foreign", "references", "check");
    }

    /** Parses a column definition, and adds the constraints written on it to {@code constraints}. */
    ColumnSpecification parseColumn(List<Constraint> constraints) {
        String name = tokens.parseIdentifier();
        String serialType = TYPES_BY_SERIAL_NAME.get(tokens.peek().getSyntax());
        SchemaStatement.SequenceSpecification sequence = null;
        if (serialType != null) {
            tokens.next();
            sequence = new SchemaStatement.SequenceSpecification(ColumnSequence.Kind.SERIAL, null, null, 1);
        }
        TypeName type = serialType == null ? types.parseType() : SqlParser.parseTypeName(serialType);
        boolean isNotNull = serialType != null;
        String defaultText = null;
        while (true) {
            String constraintName = parseOptionalConstraintName();

            tokens.rejectFeature("collate");
            if (tokens.accept("not", "null")) {
                isNotNull = true;
            } else if (sequence == null && isAtSerialDefault()) {
                sequence = parseSerialDefault();
            } else if (defaultText == null && tokens.accept("default")) {
                defaultText = tokens.captureText(expressions::parseOperand);
            } else if (sequence == null && tokens.isAt("generated")) {
                sequence = parseIdentity();
                isNotNull = true;
            } else if (isAtConstraint()) {
                constraints.add(parseConstraint(constraintName, () -> List.of(name)));
            } else if (!tokens.accept("null")) {
                if (sequence != null && defaultText != null) {
                    throw SqlText.createError(
                            SqlState.SYNTAX_ERROR,
                            "both a default and a sequence are specified for column \"%s\"".formatted(name),
                            tokens.getPosition());
                }
                return new ColumnSpecification(name, type, isNotNull, defaultText, sequence);
            }
        }
    }

    private boolean isAtSerialDefault() {
        return tokens.isAt("default", "nextval", "(")
                && tokens.peek(4).matches("::")
                && tokens.peek(5).matches("regclass")
                && tokens.peek(7).kind() != Token.Kind.OPERATOR
                && !tokens.peek(7).matches("::");
    }

    /** Parses {@code DEFAULT nextval('name'::regclass)}, which is how the catalogs and pg_dump show a {@code serial} column. The name is kept as written. */
    private SchemaStatement.SequenceSpecification parseSerialDefault() {
        tokens.expect("default", "nextval", "(");
        String name = tokens.parseString();
        tokens.expect("::", "regclass", ")");
        return new SchemaStatement.SequenceSpecification(ColumnSequence.Kind.SERIAL, name, null, 1);
    }

    private SchemaStatement.SequenceSpecification parseIdentity() {
        ColumnSequence.Kind kind = parseIdentityKind();
        tokens.expect("as");
        if (tokens.isAt("(")) {
            throw tokens.createUnsupported("a generated column");
        }
        tokens.expect("identity");
        String name = null;
        Long start = null;
        long increment = 1;
        for (boolean isOpen = tokens.accept("("); isOpen; isOpen = !tokens.accept(")")) {
            if (tokens.accept("start", "with") || tokens.accept("start")) {
                start = parseLong();
            } else if (tokens.accept("increment", "by") || tokens.accept("increment")) {
                increment = parseLong();
            } else if (tokens.accept("sequence", "name")) {
                name = tokens.parseQualifiedName().getName();
            } else if (tokens.accept("cache")) {
                long _ = parseLong();
            } else if (tokens.accept("no")) {
                tokens.expectAny("minvalue", "maxvalue", "cycle");
            } else {
                throw tokens.createUnsupported(
                        "a sequence option other than SEQUENCE NAME, START, INCREMENT and CACHE");
            }
        }
        return new SchemaStatement.SequenceSpecification(kind, name, start, increment);
    }

    private ColumnSequence.Kind parseIdentityKind() {
        tokens.expect("generated");
        if (tokens.accept("always")) {
            return ColumnSequence.Kind.ALWAYS;
        }
        tokens.expect("by", "default");
        return ColumnSequence.Kind.BY_DEFAULT;
    }

    private long parseLong() {
        String sign = tokens.accept("-") ? "-" : "";
        Long value = tokens.peek().kind() == Token.Kind.NUMBER
                ? Longs.tryParse(sign + tokens.peek().value())
                : null;
        if (value == null) {
            throw tokens.createSyntaxError();
        }
        tokens.next();
        return value;
    }

    /** Parses what follows {@code LIKE}. */
    SchemaStatement.LikeClause parseLikeClause() {
        ObjectName relation = tokens.parseQualifiedName();
        Set<String> included = new HashSet<>();
        while (tokens.isAtAny("including", "excluding")) {
            boolean isIncluded = tokens.next().matches("including");
            List<String> properties = tokens.accept("all")
                    ? LIKE_PROPERTIES
                    : List.of(tokens.expectAny(LIKE_PROPERTIES.toArray(String[]::new)));
            properties.forEach(isIncluded ? included::add : included::remove);
        }
        return new SchemaStatement.LikeClause(relation, Set.copyOf(included));
    }

    Constraint parseTableConstraint() {
        return parseConstraint(parseOptionalConstraintName(), tokens::parseColumnNames);
    }

    private @Nullable String parseOptionalConstraintName() {
        return tokens.accept("constraint") ? tokens.parseIdentifier() : null;
    }

    private Constraint parseConstraint(@Nullable String name, Supplier<List<String>> columnParser) {
        int position = tokens.getPosition();
        ConstraintKind kind;
        List<String> columnNames = List.of();
        String checkText = null;
        SchemaStatement.KeyReference reference = null;
        if (tokens.accept("check")) {
            kind = ConstraintKind.CHECK;
            checkText = tokens.parseParenthesized(() -> tokens.captureText(expressions::parseExpression));
        } else if (tokens.accept("unique")) {
            kind = ConstraintKind.UNIQUE;
            tokens.rejectFeature("nulls", "not", "distinct");
            tokens.accept("nulls", "distinct");
            columnNames = columnParser.get();
        } else if (tokens.accept("primary", "key")) {
            kind = ConstraintKind.PRIMARY_KEY;
            columnNames = columnParser.get();
        } else {
            kind = ConstraintKind.FOREIGN_KEY;
            tokens.accept("foreign", "key");
            columnNames = columnParser.get();
            tokens.expect("references");
            reference =
                    new SchemaStatement.KeyReference(tokens.parseQualifiedName(), tokens.parseOptionalColumnNames());
            tokens.rejectFeature("on", "delete");
            tokens.rejectFeature("on", "update");
        }
        tokens.rejectFeature("deferrable");
        tokens.accept("not", "deferrable");
        tokens.accept("initially", "immediate");
        tokens.rejectFeature("not", "valid");
        boolean isEnforced = tokens.accept("enforced") || !tokens.accept("not", "enforced");
        return new Constraint(kind, name, columnNames, checkText, reference, isEnforced, position);
    }

    /** Parses one action. A new column is followed by an action for each of its constraints. */
    List<AlterAction> parseAlterActions() {
        if (!tokens.accept("add")) {
            return List.of(parseChange());
        }
        if (isAtConstraint()) {
            return List.of(new AddConstraint(parseTableConstraint()));
        }
        tokens.accept("column");
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        List<Constraint> constraints = new ArrayList<>();
        List<AlterAction> actions = new ArrayList<>(List.of(new AddColumn(parseColumn(constraints), ifNotExists)));
        constraints.forEach(constraint -> actions.add(new AddConstraint(constraint)));
        return actions;
    }

    boolean parseDropBehavior() {
        return !tokens.accept("restrict") && tokens.accept("cascade");
    }

    List<ClusterItem> parseClusterItems() {
        return tokens.parseParenthesizedList(() -> {
            String unit = null;
            if (tokens.accept("date_trunc", "(")) {
                unit = tokens.parseString();
                tokens.expect(",");
            }
            if (!(expressions.parseExpression() instanceof SqlExpression.ColumnName column)) {
                throw tokens.createUnsupported("a CLUSTER BY key other than a column or date_trunc of a column");
            }
            if (unit != null) {
                tokens.expect(")");
            }
            return new ClusterItem(column.parts().getLast(), unit);
        });
    }

    private AlterAction parseChange() {
        if (tokens.accept("cluster", "by")) {
            return new AlterAction.ClusterBy(parseClusterItems());
        }
        if (tokens.accept("set", "without", "cluster")) {
            return new AlterAction.ClusterBy(List.of());
        }
        if (tokens.accept("set", "distributed")) {
            String method = tokens.expectAny("by", "replicated", "randomly");
            return new AlterAction.SetDistribution(
                    method.equals("by") ? tokens.parseColumnNames() : List.of(), method.equals("replicated"));
        }
        if (tokens.isAt("set", "(")) {
            tokens.expect("set");
            return new AlterAction.SetOptions(tokens.parseOptions());
        }
        if (tokens.accept("rename", "to")) {
            return new Rename(tokens.parseIdentifier());
        }
        if (tokens.accept("set", "schema")) {
            return new SetSchema(tokens.parseIdentifier());
        }
        if (tokens.accept("owner", "to")) {
            return new SetOwner(tokens.parseIdentifier());
        }
        if (tokens.accept("drop", "constraint")) {
            boolean ifExists = tokens.accept("if", "exists");
            String name = tokens.parseIdentifier();
            parseDropBehavior();
            return new AlterAction.DropConstraint(name, ifExists);
        }
        if (tokens.accept("rename", "constraint")) {
            String name = tokens.parseIdentifier();
            tokens.expect("to");
            return new AlterAction.RenameConstraint(name, tokens.parseIdentifier());
        }
        tokens.rejectFeature(tokens.peek().value(), "constraint");
        String verb = tokens.expectAny("rename", "drop", "alter");
        tokens.accept("column");
        if (verb.equals("drop")) {
            boolean ifExists = tokens.accept("if", "exists");
            return new DropColumn(tokens.parseIdentifier(), ifExists, parseDropBehavior());
        }
        String columnName = tokens.parseIdentifier();
        if (verb.equals("rename")) {
            tokens.expect("to");
            return new RenameColumn(columnName, tokens.parseIdentifier());
        }
        if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
            return new SetColumnType(
                    columnName,
                    types.parseType(),
                    tokens.accept("using") ? tokens.captureText(this::parseConversion) : null);
        }
        if (tokens.accept("add")) {
            return new AlterAction.AddIdentity(columnName, parseIdentity());
        }
        if (tokens.accept("drop", "identity")) {
            return new AlterAction.DropIdentity(columnName, tokens.accept("if", "exists"));
        }
        if (tokens.accept("restart")) {
            boolean hasValue = tokens.accept("with") || !(tokens.isAtStatementEnd() || tokens.isAt(","));
            return new AlterAction.RestartSequence(columnName, hasValue ? parseLong() : null);
        }
        boolean isSet = tokens.expectAny("set", "drop").equals("set");
        if (isSet && tokens.isAt("generated")) {
            return new AlterAction.SetIdentityKind(columnName, parseIdentityKind());
        }
        if (tokens.accept("default")) {
            return new SetDefault(columnName, isSet ? tokens.captureText(expressions::parseExpression) : null);
        }
        tokens.expect("not", "null");
        return new SetNotNull(columnName, isSet);
    }

    /** The expression becomes the value of an {@code UPDATE}, which would accept {@code DEFAULT}. */
    private void parseConversion() {
        if (expressions.parseExpression() instanceof SqlExpression.DefaultValue(int position)) {
            throw SqlText.createError(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context", position);
        }
    }
}
