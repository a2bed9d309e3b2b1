package gangway.sql.syntax;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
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
        String objectKind = tokens.expectAny("team", "user", "role");
        if (!objectKind.equals("team")) {
            return new CreateUser(tokens.parseIdentifier(), parseUserAttributes(), objectKind.equals("role"));
        }
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        return new CreateTeam(
                tokens.parseIdentifier(), ifNotExists, tokens.accept("with") ? tokens.parseOptions() : List.of());
    }

    private AdministrationStatement parseAlter() {
        if (tokens.accept("cluster")) {
            if (tokens.accept("add", "manager")) {
                return new AdministrationStatement.AddManager(tokens.parseString());
            }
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
        boolean isUser = objectKind.equals("user") || objectKind.equals("role");
        if (isUser && tokens.isAtAny("set", "reset")) {
            SessionStatement change = new SessionStatementParser(tokens, new QueryParser(tokens)).parseStatement();
            if (change instanceof SessionStatement.SetTransaction) {
                throw tokens.createSyntaxError();
            }
            return new AdministrationStatement.AlterUserSetting(name, change);
        }
        if (isUser) {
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
        Boolean canLogIn = null;
        Boolean isReadOnly = null;
        String validUntil = null;
        boolean isExternal = false;
        List<String> groups = null;
        while (!tokens.isAtStatementEnd()) {
            if (tokens.accept("password") || tokens.accept("encrypted", "password")) {
                password = tokens.parseString();
            } else if (tokens.accept("team")) {
                teams = tokens.parseList(tokens::parseIdentifier);
            } else if (tokens.isAtAny("login", "nologin")) {
                canLogIn = tokens.next().matches("login");
            } else if (tokens.accept("read")) {
                isReadOnly = tokens.expectAny("only", "write").equals("only");
            } else if (tokens.accept("valid", "until")) {
                validUntil = tokens.parseString();
            } else if (tokens.accept("external")) {
                isExternal = true;
            } else if (tokens.accept("for", "group")) {
                groups = tokens.parseList(tokens::parseString);
            } else if (tokens.accept("nogroup")) {
                groups = List.of();
            } else if (tokens.isAtAny(
                    "createdb", "createrole", "noinherit", "replication", "bypassrls", "connection", "in", "rename")) {
                throw tokens.createUnsupported(
                        "the role option " + Ascii.toUpperCase(tokens.peek().value()));
            } else if (!tokens.acceptAny("inherit", "nocreatedb", "nocreaterole", "noreplication", "nobypassrls")) {
                isAdministrator = tokens.expectAny("superuser", "nosuperuser").equals("superuser");
            }
        }
        return new UserAttributes(
                password, teams, isAdministrator, canLogIn, isReadOnly, validUntil, isExternal, groups);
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
            return new AdministrationStatement.ChangeSchemaCreation(
                    isGrant,
                    List.copyOf(Lists.transform(parseGrantees(isGrant), AdministrationStatement.Grantee::name)));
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

    private AdministrationStatement.Grantee parseGrantee() {
        // A team can be named "team" or "role".
        String following = tokens.peek(1).getSyntax();
        boolean hasKeyword = tokens.isAtAny("team", "user", "role")
                && !tokens.peek(1).value().isEmpty()
                && !Set.of(",", ";", "with").contains(following);
        AdministrationStatement.GranteeKind kind = !hasKeyword
                ? AdministrationStatement.GranteeKind.UNSPECIFIED
                : tokens.next().matches("team")
                        ? AdministrationStatement.GranteeKind.TEAM
                        : AdministrationStatement.GranteeKind.USER;
        return new AdministrationStatement.Grantee(tokens.parseIdentifier(), kind);
    }

    private List<AdministrationStatement.Grantee> parseGrantees(boolean isGrant) {
        tokens.expect(isGrant ? "to" : "from");
        List<AdministrationStatement.Grantee> grantees = tokens.parseList(this::parseGrantee);
        tokens.rejectFeature("with", "admin", "option");
        tokens.rejectFeature("with", "grant", "option");
        return grantees;
    }
}
