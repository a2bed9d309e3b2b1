package gangway.sql.syntax;

import gangway.sql.syntax.AdministrationStatement.AlterDefaultPrivileges;
import gangway.sql.syntax.AdministrationStatement.AlterTeam;
import gangway.sql.syntax.AdministrationStatement.AlterUser;
import gangway.sql.syntax.AdministrationStatement.CancelTicket;
import gangway.sql.syntax.AdministrationStatement.CancelTickets;
import gangway.sql.syntax.AdministrationStatement.ChangeMembership;
import gangway.sql.syntax.AdministrationStatement.ChangePrivileges;
import gangway.sql.syntax.AdministrationStatement.CreateTeam;
import gangway.sql.syntax.AdministrationStatement.CreateUser;
import gangway.sql.syntax.AdministrationStatement.DrainNode;
import gangway.sql.syntax.AdministrationStatement.DropNode;
import gangway.sql.syntax.AdministrationStatement.DropTeam;
import gangway.sql.syntax.AdministrationStatement.DropUser;
import gangway.sql.syntax.AdministrationStatement.PauseTeam;
import gangway.sql.syntax.AdministrationStatement.PrivilegeTarget;
import gangway.sql.syntax.AdministrationStatement.UserAttributes;
import java.util.List;
import java.util.Set;

/** Parses the statements of {@link AdministrationStatement}. */
final class AdministrationStatementParser {
    private final TokenCursor tokens;
    private final ExpressionParser expressions;

    AdministrationStatementParser(TokenCursor tokens, ExpressionParser expressions) {
        this.tokens = tokens;
        this.expressions = expressions;
    }

    AdministrationStatement parseStatement() {
        String verb = tokens.next().value();
        return switch (verb) {
            case "create" -> parseCreate();
            case "alter" -> tokens.accept("default", "privileges") ? parseDefaultPrivileges() : parseAlter();
            case "drop" -> parseDrop();
            case "cancel" -> parseCancel();
            case "erase" -> new AdministrationStatement.EraseTickets(parseTicketCondition());
            default -> parseGrantOrRevoke(verb.equals("grant"));
        };
    }

    private AdministrationStatement parseCreate() {
        if (tokens.accept("location")) {
            String name = tokens.parseIdentifier();
            tokens.expect("url");
            String url = tokens.parseString();
            tokens.expect("profile");
            return new AdministrationStatement.CreateLocation(name, url, tokens.parseString());
        }
        if (tokens.expectAny("team", "user").equals("user")) {
            return new CreateUser(tokens.parseIdentifier(), parseUserAttributes());
        }
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        return new CreateTeam(
                tokens.parseIdentifier(), ifNotExists, tokens.accept("with") ? tokens.parseOptions() : List.of());
    }

    private AdministrationStatement parseAlter() {
        if (tokens.accept("cluster")) {
            tokens.expect("finalize");
            tokens.expect("upgrade");
            return new AdministrationStatement.FinalizeUpgrade();
        }
        if (tokens.accept("ticket")) {
            long ticketId = tokens.parseUnsignedInteger();
            tokens.expect("set");
            return new AdministrationStatement.AlterTicket(ticketId, tokens.parseOptions());
        }
        String objectKind = tokens.next().value();
        String name = tokens.parseIdentifier();
        if (objectKind.equals("user") && tokens.isAtAny("set", "reset")) {
            SessionStatement change = new SessionStatementParser(tokens, new QueryParser(tokens)).parseStatement();
            if (change instanceof SessionStatement.SetTransaction) {
                throw tokens.createSyntaxError();
            }
            return new AdministrationStatement.AlterUserSetting(name, change);
        }
        if (objectKind.equals("user")) {
            return new AlterUser(name, parseUserAttributes());
        }
        if (objectKind.equals("node")) {
            tokens.expect("drain");
            return new DrainNode(name);
        }
        String action = tokens.expectAny("set", "pause", "resume");
        return action.equals("set")
                ? new AlterTeam(name, tokens.parseOptions())
                : new PauseTeam(name, action.equals("pause"));
    }

    private AdministrationStatement parseDrop() {
        if (tokens.accept("location")) {
            boolean ifExists = tokens.accept("if", "exists");
            return new AdministrationStatement.DropLocation(tokens.parseIdentifier(), ifExists);
        }
        if (tokens.accept("node")) {
            return new DropNode(tokens.parseIdentifier());
        }
        boolean isTeam = tokens.next().matches("team");
        boolean ifExists = tokens.accept("if", "exists");
        String name = tokens.parseIdentifier();
        return isTeam ? new DropTeam(name, ifExists) : new DropUser(name, ifExists);
    }

    private UserAttributes parseUserAttributes() {
        tokens.accept("with");
        String password = null;
        List<String> teams = List.of();
        Boolean isAdministrator = null;
        while (!tokens.isAtStatementEnd()) {
            if (tokens.accept("password") || tokens.accept("encrypted", "password")) {
                password = tokens.parseString();
            } else if (tokens.accept("team")) {
                teams = tokens.parseList(tokens::parseIdentifier);
            } else if (!tokens.accept("login")) {
                isAdministrator = tokens.expectAny("superuser", "nosuperuser").equals("superuser");
            }
        }
        return new UserAttributes(password, teams, isAdministrator);
    }

    private AdministrationStatement parseCancel() {
        if (tokens.accept("ticket")) {
            return new CancelTicket(tokens.parseUnsignedInteger());
        }
        return new CancelTickets(parseTicketCondition());
    }

    private String parseTicketCondition() {
        tokens.expect("tickets", "where");
        return tokens.captureText(expressions::parseExpression);
    }

    private AdministrationStatement parseGrantOrRevoke(boolean isGrant) {
        List<String> names = parsePrivileges();
        if (tokens.isAt("(")) {
            throw tokens.createUnsupported("a column privilege");
        }
        if (!tokens.accept("on")) {
            return new ChangeMembership(isGrant, names, parseGrantees(isGrant));
        }
        if (tokens.accept("database", "gangway")) {
            if (!names.equals(List.of("create"))) {
                throw tokens.createUnsupported("a database privilege other than CREATE");
            }
            return new AdministrationStatement.ChangeSchemaCreation(isGrant, parseGrantees(isGrant));
        }
        if (tokens.isAt("function") && tokens.peek(1).isIdentifier()) {
            tokens.expect("function");
            return new ChangePrivileges(
                    isGrant,
                    names,
                    PrivilegeTarget.FUNCTIONS,
                    List.of(),
                    tokens.parseList(new FunctionStatementParser(tokens, expressions)::parseName),
                    parseGrantees(isGrant));
        }
        PrivilegeTarget target = PrivilegeTarget.TABLE;
        if (tokens.accept("all", "functions", "in", "schema")) {
            target = PrivilegeTarget.FUNCTIONS;
        } else if (tokens.accept("all", "tables", "in", "schema")) {
            target = PrivilegeTarget.ALL_TABLES_IN_SCHEMA;
        } else if (tokens.isAt("location")
                && !Set.of("to", "from", ",", ".").contains(tokens.peek(1).getSyntax())) {
            tokens.expect("location");
            target = PrivilegeTarget.LOCATION;
        } else if (!tokens.accept("table") && tokens.accept("schema")) {
            target = PrivilegeTarget.SCHEMA;
        }
        return new ChangePrivileges(
                isGrant, names, target, tokens.parseList(tokens::parseQualifiedName), parseGrantees(isGrant));
    }

    private AdministrationStatement parseDefaultPrivileges() {
        String team = tokens.accept("for", "role") || tokens.accept("for", "user") ? tokens.parseIdentifier() : null;
        if (!tokens.accept("in", "schema")) {
            throw tokens.createUnsupported("ALTER DEFAULT PRIVILEGES without IN SCHEMA");
        }
        List<ObjectName> schemas = tokens.parseList(tokens::parseQualifiedName);
        boolean isGrant = tokens.expectAny("grant", "revoke").equals("grant");
        List<String> privileges = parsePrivileges();
        tokens.expect("on");
        if (!tokens.accept("tables")) {
            throw tokens.createUnsupported("a default privilege on objects other than TABLES");
        }
        return new AlterDefaultPrivileges(
                team,
                new ChangePrivileges(
                        isGrant, privileges, PrivilegeTarget.FUTURE_TABLES_IN_SCHEMA, schemas, parseGrantees(isGrant)));
    }

    private List<String> parsePrivileges() {
        return tokens.accept("all", "privileges") ? List.of("all") : tokens.parseList(tokens::parseLabel);
    }

    private List<String> parseGrantees(boolean isGrant) {
        tokens.expect(isGrant ? "to" : "from");
        List<String> grantees = tokens.parseList(tokens::parseIdentifier);
        tokens.rejectFeature("with", "grant", "option");
        return grantees;
    }
}
