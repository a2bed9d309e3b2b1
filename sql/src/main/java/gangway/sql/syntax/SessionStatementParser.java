package gangway.sql.syntax;

import com.google.common.base.Ascii;
import gangway.sql.syntax.SessionStatement.Begin;
import gangway.sql.syntax.SessionStatement.CloseCursor;
import gangway.sql.syntax.SessionStatement.Commit;
import gangway.sql.syntax.SessionStatement.Deallocate;
import gangway.sql.syntax.SessionStatement.DeclareCursor;
import gangway.sql.syntax.SessionStatement.DiscardAll;
import gangway.sql.syntax.SessionStatement.Execute;
import gangway.sql.syntax.SessionStatement.Fetch;
import gangway.sql.syntax.SessionStatement.Prepare;
import gangway.sql.syntax.SessionStatement.ReleaseSavepoint;
import gangway.sql.syntax.SessionStatement.ResetAll;
import gangway.sql.syntax.SessionStatement.Rollback;
import gangway.sql.syntax.SessionStatement.RollbackToSavepoint;
import gangway.sql.syntax.SessionStatement.Savepoint;
import gangway.sql.syntax.SessionStatement.SetSetting;
import gangway.sql.syntax.SessionStatement.SetTransaction;
import gangway.sql.syntax.SessionStatement.Show;
import gangway.sql.syntax.SessionStatement.TransactionModes;
import gangway.sql.syntax.Token.Kind;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses the statements of {@link SessionStatement}. */
final class SessionStatementParser {
    private final TokenCursor tokens;
    private final QueryParser queries;

    SessionStatementParser(TokenCursor tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
    }

    SessionStatement parseStatement() {
        String verb = tokens.next().value();
        return switch (verb) {
            case "set" -> parseSet();
            case "reset" ->
                tokens.accept("all") ? new ResetAll() : new SetSetting(parseSettingName(), List.of(), false);
            case "show" -> new Show(parseSettingName());
            case "begin", "start" -> {
                tokens.acceptAny("work", "transaction");
                yield new Begin(parseTransactionModes());
            }
            case "commit", "end" -> new Commit(parseTransactionEnd());
            case "rollback", "abort" -> {
                boolean isChained = parseTransactionEnd();
                yield tokens.accept("to") ? new RollbackToSavepoint(parseSavepointName()) : new Rollback(isChained);
            }
            case "savepoint" -> new Savepoint(tokens.parseIdentifier());
            case "release" -> new ReleaseSavepoint(parseSavepointName());
            case "declare" -> parseDeclare();
            case "fetch", "move" -> parseFetch(verb.equals("move"));
            case "close" -> new CloseCursor(parseNameOrAll());
            case "prepare" -> parsePrepare();
            case "execute" -> parseExecute();
            case "deallocate" -> {
                tokens.accept("prepare");
                yield new Deallocate(parseNameOrAll());
            }
            case "discard" ->
                switch (tokens.expectAny("all", "temp", "temporary", "plans", "sequences")) {
                    case "all" -> new DiscardAll();
                    case "plans" -> new SessionStatement.NoOperation("DISCARD PLANS");
                    case "sequences" -> new SessionStatement.DiscardSequences();
                    default -> new SessionStatement.DiscardTemporary();
                };
            case "unlisten" -> {
                if (!tokens.accept("*")) {
                    tokens.parseIdentifier();
                }
                yield new SessionStatement.NoOperation("UNLISTEN");
            }
            case "lock" -> parseLock();
            default -> throw new IllegalArgumentException("no session statement starts with " + verb);
        };
    }

    private SessionStatement parseLock() {
        tokens.accept("table");
        List<ObjectName> tables = tokens.parseList(tokens::parseQualifiedName);
        if (!tokens.accept("in", "access", "share", "mode")) {
            throw tokens.createUnsupported("LOCK in a mode other than ACCESS SHARE");
        }
        tokens.accept("nowait");
        return new SessionStatement.LockForReading(tables);
    }

    private SessionStatement parseSet() {
        if (tokens.accept("session", "characteristics", "as", "transaction")) {
            return new SetTransaction(parseTransactionModes(), true);
        }
        boolean isLocal = tokens.accept("local");
        if (!isLocal && !tokens.isAt("session", "authorization")) {
            tokens.accept("session");
        }
        if (tokens.accept("transaction")) {
            return new SetTransaction(parseTransactionModes(), false);
        }
        boolean isSpecialSyntax = tokens.isAtAny("time", "session", "role", "schema", "names");
        String name = parseSettingName();
        if (!tokens.acceptAny("to", "=") && !isSpecialSyntax) {
            throw tokens.createSyntaxError();
        }
        boolean isReset = tokens.accept("default") || (isSpecialSyntax && tokens.acceptAny("local", "none"));
        return new SetSetting(name, isReset ? List.of() : tokens.parseList(tokens::parseOptionValue), isLocal);
    }

    private String parseSettingName() {
        if (tokens.accept("time", "zone")) {
            return "timezone";
        }
        if (tokens.accept("transaction", "isolation", "level")) {
            return "transaction_isolation";
        }
        if (tokens.accept("session", "authorization")) {
            return "session_authorization";
        }
        if (tokens.accept("schema")) {
            return "search_path";
        }
        if (tokens.accept("names")) {
            return "client_encoding";
        }
        StringJoiner name = new StringJoiner(".");
        do {
            name.add(tokens.parseLabel());
        } while (tokens.accept("."));
        return Ascii.toLowerCase(name.toString());
    }

    private TransactionModes parseTransactionModes() {
        String isolationLevel = null;
        Boolean isReadOnly = null;
        while (!tokens.isAtStatementEnd()) {
            if (tokens.accept("isolation", "level")) {
                isolationLevel = switch (tokens.expectAny("serializable", "repeatable", "read")) {
                    case "repeatable" -> "repeatable " + tokens.expectAny("read");
                    case "read" -> "read " + tokens.expectAny("committed", "uncommitted");
                    default -> "serializable";
                };
            } else if (tokens.accept("read")) {
                isReadOnly = tokens.expectAny("only", "write").equals("only");
            } else {
                tokens.accept("not");
                tokens.expect("deferrable");
            }
            tokens.accept(",");
        }
        return new TransactionModes(isolationLevel, isReadOnly);
    }

    /** Returns whether the statement has {@code AND CHAIN}. */
    private boolean parseTransactionEnd() {
        tokens.acceptAny("work", "transaction");
        return !tokens.accept("and", "no", "chain") && tokens.accept("and", "chain");
    }

    private String parseSavepointName() {
        tokens.accept("savepoint");
        return tokens.parseIdentifier();
    }

    private @Nullable String parseNameOrAll() {
        return tokens.accept("all") ? null : tokens.parseIdentifier();
    }

    private DeclareCursor parseDeclare() {
        String name = tokens.parseIdentifier();
        boolean isBinary = tokens.accept("binary");
        tokens.acceptAny("insensitive", "asensitive");
        tokens.rejectFeature("scroll");
        tokens.accept("no", "scroll");
        tokens.expect("cursor");
        boolean isHoldable = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
        tokens.expect("for");
        return new DeclareCursor(name, isBinary, isHoldable, tokens.captureStatement(queries::parseQuery));
    }

    private Fetch parseFetch(boolean isMove) {
        tokens.acceptAny("next", "forward");
        if (tokens.isAtAny("prior", "first", "last", "absolute", "relative", "backward", "-")) {
            throw tokens.createUnsupported("a cursor direction other than FORWARD");
        }
        long rowCount = 1;
        if (tokens.accept("all")) {
            rowCount = Long.MAX_VALUE;
        } else if (tokens.peek().kind() == Kind.NUMBER) {
            rowCount = tokens.parseUnsignedInteger();
        }
        tokens.acceptAny("from", "in");
        return new Fetch(tokens.parseIdentifier(), rowCount, isMove);
    }

    private Prepare parsePrepare() {
        String name = tokens.parseIdentifier();
        List<TypeName> types =
                tokens.isAt("(") ? tokens.parseParenthesizedList(new TypeParser(tokens)::parseType) : List.of();
        tokens.expect("as");
        return new Prepare(
                name, types, tokens.captureStatement(new DataStatementParser(tokens, queries)::parseQueryOrWrite));
    }

    private Execute parseExecute() {
        String name = tokens.parseIdentifier();
        Supplier<String> argumentParser = () -> tokens.captureText(queries.getExpressionParser()::parseExpression);
        return new Execute(name, tokens.isAt("(") ? tokens.parseParenthesizedList(argumentParser) : List.of());
    }
}
