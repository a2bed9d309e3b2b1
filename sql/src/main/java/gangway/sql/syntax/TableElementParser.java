package gangway.sql.syntax;

import gangway.columnar.SqlState;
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
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses column definitions, constraints and the actions of {@code ALTER TABLE}. */
final class TableElementParser {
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
        TypeName type = types.parseType();
        boolean isNotNull = false;
        String defaultText = null;
        while (true) {
            String constraintName = parseOptionalConstraintName();
            tokens.rejectFeature("generated");
            tokens.rejectFeature("collate");
            if (tokens.accept("not", "null")) {
                isNotNull = true;
            } else if (defaultText == null && tokens.accept("default")) {
                defaultText = tokens.captureText(expressions::parseOperand);
            } else if (isAtConstraint()) {
                constraints.add(parseConstraint(constraintName, () -> List.of(name)));
            } else if (!tokens.accept("null")) {
                return new ColumnSpecification(name, type, isNotNull, defaultText);
            }
        }
    }

    /** Parses what follows {@code LIKE}. Of the properties that it can include, only defaults are copied. */
    SchemaStatement.LikeClause parseLikeClause() {
        ObjectName relation = tokens.parseQualifiedName();
        boolean includesDefaults = false;
        while (tokens.isAtAny("including", "excluding")) {
            boolean isIncluded = tokens.next().matches("including");
            if (tokens.acceptAny("all", "defaults")) {
                includesDefaults = isIncluded;
            } else {
                tokens.expectAny(
                        "comments",
                        "compression",
                        "constraints",
                        "generated",
                        "identity",
                        "indexes",
                        "statistics",
                        "storage");
            }
        }
        return new SchemaStatement.LikeClause(relation, includesDefaults);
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
        if (tokens.accept("check")) {
            kind = ConstraintKind.CHECK;
            tokens.parseParenthesized(expressions::parseExpression);
        } else if (tokens.accept("unique")) {
            kind = ConstraintKind.UNIQUE;
            columnNames = columnParser.get();
        } else if (tokens.accept("primary", "key")) {
            kind = ConstraintKind.PRIMARY_KEY;
            columnNames = columnParser.get();
        } else {
            kind = ConstraintKind.FOREIGN_KEY;
            tokens.accept("foreign", "key");
            columnNames = columnParser.get();
            tokens.expect("references");
            tokens.parseQualifiedName();
            tokens.parseOptionalColumnNames();
            tokens.rejectFeature("on", "delete");
            tokens.rejectFeature("on", "update");
        }
        tokens.rejectFeature("deferrable");
        boolean isEnforced = tokens.accept("enforced") || !tokens.accept("not", "enforced");
        return new Constraint(kind, name, columnNames, isEnforced, position);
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
        boolean isSet = tokens.expectAny("set", "drop").equals("set");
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
