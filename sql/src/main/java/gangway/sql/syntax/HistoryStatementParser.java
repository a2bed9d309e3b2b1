package gangway.sql.syntax;

import java.util.ArrayList;
import java.util.List;

/** Parses the statements about snapshots and the past of tables. */
record HistoryStatementParser(TokenCursor tokens, ExpressionParser expressions) {
    boolean isAtStatement() {
        return tokens.isAtAny("restore", "undrop")
                || tokens.isAt("create", "snapshot")
                || tokens.isAt("drop", "snapshot");
    }

    SchemaStatement.HistoryStatement parseStatement() {
        if (tokens.accept("create", "snapshot")) {
            return parseCreateSnapshot();
        }
        if (tokens.accept("drop", "snapshot")) {
            boolean ifExists = tokens.accept("if", "exists");
            return new SchemaStatement.DropSnapshot(tokens.parseList(tokens::parseIdentifier), ifExists);
        }
        boolean isUndrop = tokens.next().matches("undrop");
        tokens.expect("table");
        ObjectName name = tokens.parseQualifiedName();
        if (isUndrop) {
            return new SchemaStatement.UndropTable(name);
        }
        List<FromItem.Version> versions = new ArrayList<>(1);
        String versionText = tokens.captureText(() -> {
            FromItem.Version version = FromParser.parseOptionalVersion(tokens, expressions);
            if (version == null) {
                throw tokens.createSyntaxError();
            }
            versions.add(version);
        });
        return new SchemaStatement.RestoreTable(name, versions.getFirst(), versionText);
    }

    private SchemaStatement.CreateSnapshot parseCreateSnapshot() {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        String name = tokens.parseIdentifier();
        String kind = tokens.accept("for") ? tokens.expectAny("schema", "table") : "";
        return new SchemaStatement.CreateSnapshot(
                name,
                ifNotExists,
                kind.equals("schema") ? tokens.parseList(tokens::parseIdentifier) : List.of(),
                kind.equals("table") ? tokens.parseList(tokens::parseQualifiedName) : List.of());
    }
}
